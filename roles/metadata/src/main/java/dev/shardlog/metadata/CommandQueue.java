package dev.shardlog.metadata;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.feed.MetadataProtocol.Refusal;
import dev.shardlog.cluster.feed.MetadataProtocol.Stamp;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * The nodes' commands, on their way to the leader's log. A fault makes every node send some, and copies of them while it waits. The
 * leader decides only a few before it looks at its sockets again, or its followers would hear nothing and elect another.
 */
final class CommandQueue {
    private static final int DECIDED_IN_A_TURN = 32;
    private static final int MOST_WAITING = 2048;

    private record Waiting(Command command, Stamp stamp, CompletableFuture<Optional<Refusal>> answer) {}

    private final Loop loop;
    private final Consensus consensus;
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private final Map<Stamp, CompletableFuture<Optional<Refusal>>> unanswered = new HashMap<>();
    private int decided;

    CommandQueue(Loop loop, Consensus consensus) {
        this.loop = loop;
        this.consensus = consensus;
    }

    /** As {@link Consensus#commit}. A copy of a command that is not answered yet shares its answer. */
    CompletableFuture<Optional<Refusal>> commit(Command command, Stamp stamp) {
        CompletableFuture<Optional<Refusal>> answer = unanswered.get(stamp);
        if (answer != null) {
            return answer;
        }
        if (waiting.size() >= MOST_WAITING) {
            return failedFuture(Failure.retryable("too many commands wait for the metadata leader"));
        }
        answer = new CompletableFuture<>();
        unanswered.put(stamp, answer);
        waiting.add(new Waiting(command, stamp, answer));
        decideSome();
        return answer;
    }

    private void decideSome() {
        while (decided < DECIDED_IN_A_TURN && !waiting.isEmpty()) {
            if (++decided == DECIDED_IN_A_TURN) {
                // Unlike a task, a timer waits for the next turn.
                loop.schedule(Duration.ZERO, () -> {
                    decided = 0;
                    decideSome();
                });
            }
            Waiting next = waiting.remove();
            loop.when(
                    consensus
                            .commit(next.command(), next.stamp())
                            .whenComplete((refusal, error) -> unanswered.remove(next.stamp())),
                    next.answer()::complete,
                    next.answer()::completeExceptionally);
        }
    }
}
