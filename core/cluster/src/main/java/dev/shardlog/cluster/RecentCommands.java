package dev.shardlog.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.MetadataProtocol.Delta;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The latest commands that a metadata member or a relay has applied, and the nodes that wait for more. */
public final class RecentCommands {
    private static final int MAX_POLLS = 10_000;

    private final int capacity;
    private final ArrayDeque<Command> recent = new ArrayDeque<>();
    private final Trigger wake;
    private long version;
    private CompletableFuture<Done> woken = new CompletableFuture<>();
    private int polls;

    public RecentCommands(Loop loop, int capacity) {
        this.capacity = capacity;
        this.wake = new Trigger(loop, Duration.ofMillis(1), this::answerPolls);
        loop.every(MetadataProtocol.POLL_HOLD, wake::request);
    }

    /** Adds the command that made the next version. */
    public void add(Command command) {
        version++;
        recent.addLast(command);
        if (recent.size() > capacity) {
            recent.removeFirst();
        }
        wake.request();
    }

    /** Moves to a version that came as a whole state. */
    public void skipTo(long whole) {
        version = whole;
        recent.clear();
        wake.request();
    }

    public Delta since(long known) {
        long lacking = version - known;
        List<Command> commands = lacking <= 0 || lacking > recent.size()
                ? List.of()
                : recent.reversed().stream().limit(lacking).toList().reversed();
        return new Delta(version, commands);
    }

    /** Answers when there is something after {@code known}, and in any case within the hold time. */
    public CompletableFuture<Delta> poll(long known) {
        if (version > known) {
            return completedFuture(since(known));
        }
        if (polls == MAX_POLLS) {
            throw new Failure(Failure.Kind.OVERLOADED, "too many nodes follow this one");
        }
        polls++;
        return woken.thenApply(done -> since(known));
    }

    private void answerPolls() {
        CompletableFuture<Done> waiting = woken;
        woken = new CompletableFuture<>();
        polls = 0;
        waiting.complete(Done.DONE);
    }
}
