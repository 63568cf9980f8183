package dev.shardlog.query.routing;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The partitions of which no replica takes searches, as far as this gateway knows. A search needs them all, so meanwhile searches
 * wait here and send nothing, and one small question about one such partition stands for them. Otherwise refusing them takes the
 * cores that the replicas need to catch up.
 */
public final class Outages {
    private static final long LEAST_PAUSE_NS = Duration.ofMillis(100).toNanos();
    private static final long MOST_PAUSE_NS = Duration.ofMillis(1500).toNanos();

    /** A pause is this part of the time that has passed. */
    private static final int PART = 8;

    private record Waiter(long sinceNs, CompletableFuture<Done> turn, Loop.Timer deadline) {}

    private record Question(int partition, String replica) {}

    private final Access access;
    private final Loop loop;

    /** By partition, what each replica said last. */
    private final Map<Integer, Map<String, String>> out = new TreeMap<>();

    private final Set<Waiter> waiters = new LinkedHashSet<>();
    private final Set<Question> unanswered = new HashSet<>();
    private long beganNs;
    private int asked;
    private boolean pausing;

    Outages(Access access) {
        this.access = access;
        this.loop = access.loop;
    }

    /** If a request was refused for a reason of its own, the first question shows that, and others wait only a round trip. */
    void suspect(int partition, Map<String, String> refusals) {
        boolean begins = out.isEmpty();
        out.computeIfAbsent(partition, first -> new TreeMap<>()).putAll(refusals);
        if (begins) {
            beganNs = loop.nowNs();
            askAboutOne();
        }
    }

    /** Completes when every partition may be searched again, which is usually at once. Fails transiently after a while. */
    public CompletableFuture<Done> over() {
        if (out.isEmpty()) {
            return Done.now();
        }
        CompletableFuture<Done> turn = new CompletableFuture<>();
        Waiter waiter = new Waiter(
                loop.nowNs(),
                turn,
                loop.schedule(ReplicaSelector.PATIENCE, () -> turn.completeExceptionally(Failure.retryable(why()))));
        waiters.add(waiter);
        loop.after(turn, () -> waiters.remove(waiter));
        watch();
        return turn;
    }

    private String why() {
        return out.values().stream()
                .findFirst()
                .map(said -> "none of " + said.keySet() + " can answer: "
                        + String.join(
                                "; ",
                                said.entrySet().stream()
                                        .map(its -> its.getKey() + ": " + its.getValue())
                                        .toList()))
                .orElse("no replica of some partition could answer");
    }

    /** Nothing is asked while nobody waits. */
    private void watch() {
        if (pausing || waiters.isEmpty() || out.isEmpty()) {
            return;
        }
        pausing = true;
        loop.schedule(
                Duration.ofNanos(Math.clamp((loop.nowNs() - beganNs) / PART, LEAST_PAUSE_NS, MOST_PAUSE_NS)), () -> {
                    pausing = false;
                    watch();
                });
        askAboutOne();
    }

    /** Gateways choose different ones, so that no replica gets the questions of all. */
    private void askAboutOne() {
        ClusterState state = access.metadata.state();
        out.keySet().removeIf(id -> state.layout().find(id).isEmpty());
        if (out.isEmpty()) {
            release();
            return;
        }
        List<Partition> unasked = state.layout().partitions().stream()
                .filter(partition -> out.containsKey(partition.id())
                        && !partition.replicas().stream()
                                .allMatch(name -> unanswered.contains(new Question(partition.id(), name))))
                .toList();
        if (!unasked.isEmpty()) {
            Partition partition = unasked.get(Math.floorMod(access.node.hashCode() + asked++, unasked.size()));
            for (String name : partition.replicas()) {
                Member member = state.members().get(name);
                Question question = new Question(partition.id(), name);
                if (member != null && unanswered.add(question)) {
                    ask(question, member, IndexerMessages.Target.of(partition, shard -> 0));
                }
            }
        }
    }

    private void ask(Question question, Member member, IndexerMessages.Target target) {
        loop.when(
                access.network.call(
                        member.address(),
                        new IndexerMessages.AwaitSearchable(List.of(target), List.of()),
                        ReplicaSelector.FRESH_PATIENCE),
                serves -> {
                    unanswered.remove(question);
                    if (out.remove(question.partition()) != null) {
                        // Others have often returned too.
                        askAboutOne();
                        askAboutOne();
                    }
                },
                failure -> {
                    unanswered.remove(question);
                    Map<String, String> said = out.get(question.partition());
                    if (said != null) {
                        said.put(question.replica(), failure.getMessage());
                    }
                });
    }

    /** The searches of a long outage do not all set out at once. */
    private void release() {
        for (Waiter waiter : List.copyOf(waiters)) {
            waiter.deadline().cancel();
            loop.schedule(
                    Duration.ofNanos((loop.nowNs() - waiter.sinceNs()) / PART),
                    () -> waiter.turn().complete(Done.DONE));
        }
        waiters.clear();
    }
}
