package dev.shardlog.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.MetadataProtocol;
import dev.shardlog.cluster.MetadataProtocol.Delta;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** This member's applied state, with the latest commands that led to it and the clients that wait for more. */
final class Feed {
    private static final int MAX_POLLS = 10_000;

    private final int capacity;
    private final ArrayDeque<Command> recent = new ArrayDeque<>();
    private final Trigger wake;
    private ClusterState state = ClusterState.UNCREATED;
    private CompletableFuture<Done> woken = new CompletableFuture<>();
    private int polls;

    Feed(Loop loop, int capacity) {
        this.capacity = capacity;
        this.wake = new Trigger(loop, Duration.ofMillis(1), this::answerPolls);
        loop.every(MetadataProtocol.POLL_HOLD, wake::request);
    }

    ClusterState state() {
        return state;
    }

    Applied apply(Command command) {
        Applied applied = Applied.of(state, command);
        if (applied.refusal() == null) {
            state = applied.state();
            recent.addLast(command);
            if (recent.size() > capacity) {
                recent.removeFirst();
            }
            wake.request();
        }
        return applied;
    }

    void install(ClusterState snapshot) {
        state = snapshot;
        recent.clear();
        wake.request();
    }

    Delta since(long version) {
        long lacking = state.version() - version;
        List<Command> commands = lacking <= 0 || lacking > recent.size()
                ? List.of()
                : recent.reversed().stream().limit(lacking).toList().reversed();
        return new Delta(state.version(), commands);
    }

    /** Answers when there is something after {@code version}, and in any case within the hold time. */
    CompletableFuture<Delta> poll(long version) {
        if (state.version() > version) {
            return completedFuture(since(version));
        }
        if (polls == MAX_POLLS) {
            throw new Failure(Failure.Kind.OVERLOADED, "too many nodes follow this metadata member");
        }
        polls++;
        return woken.thenApply(done -> since(version));
    }

    private void answerPolls() {
        CompletableFuture<Done> waiting = woken;
        woken = new CompletableFuture<>();
        polls = 0;
        waiting.complete(Done.DONE);
    }
}
