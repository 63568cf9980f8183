package dev.shardlog.query;

import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One round of a search. It costs every group about the same, so the median wait shows which answers are overdue, however cheap
 * or dear the search is. A pause of this node delays them all alike, and so makes none overdue.
 */
final class FanOut {
    /** An answer is overdue after this many times the median wait, and the slack. */
    private static final int MEDIANS = 2;

    private static final Duration SLACK = Duration.ofMillis(3);

    private final Loop loop;
    private final List<GroupSearch> groups;
    private final boolean hurries;
    private final long startNs;
    private Loop.Timer overdue = () -> {};
    private int answered;

    /** @param hurries whether to ask other replicas for the answers that are overdue */
    FanOut(Loop loop, List<GroupSearch> groups, boolean hurries) {
        this.loop = loop;
        this.groups = groups;
        this.hurries = hurries && groups.size() > 1;
        this.startNs = loop.nowNs();
    }

    <T> CompletableFuture<List<T>> ask(Function<GroupSearch, CompletableFuture<T>> question) {
        List<CompletableFuture<T>> answers = new ArrayList<>(groups.size());
        groups.forEach(group -> answers.add(question.apply(group).thenApply(this::note)));
        return Futures.all(answers).whenComplete((all, error) -> overdue.cancel());
    }

    private <T> T note(T answer) {
        if (++answered == Math.ceilDiv(groups.size(), 2) && hurries) {
            overdue = loop.schedule(
                    SLACK.plusNanos((MEDIANS - 1) * (loop.nowNs() - startNs)),
                    () -> groups.forEach(GroupSearch::hurry));
        }
        return answer;
    }
}
