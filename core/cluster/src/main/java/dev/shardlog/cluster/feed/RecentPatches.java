package dev.shardlog.cluster.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.feed.MetadataProtocol.Delta;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The latest patches that a metadata member or a relay has applied, and the nodes that wait for more. */
public final class RecentPatches {
    private static final int MAX_POLLS = 10_000;
    private static final int MAX_BYTES = 16 << 20;

    private final int capacity;
    private final NavigableMap<Long, Patch> recent = new TreeMap<>();
    private final Trigger wake;
    private long version;
    private long bytes;
    private CompletableFuture<Done> woken = new CompletableFuture<>();
    private int polls;

    public RecentPatches(Loop loop, int capacity) {
        this.capacity = capacity;
        this.wake = new Trigger(loop, Duration.ofMillis(1), this::answerPolls);
        loop.every(loop.timings().feedPoll(), wake::request);
    }

    /** Adds the patch that made the next version. */
    public void add(Patch patch) {
        version = patch.version();
        recent.put(version, patch);
        bytes += patch.rows().length;
        while (recent.size() > capacity || bytes > MAX_BYTES) {
            bytes -= recent.pollFirstEntry().getValue().rows().length;
        }
        wake.request();
    }

    /** Moves to a version that came as a whole state. */
    public void skipTo(long whole) {
        version = whole;
        recent.clear();
        bytes = 0;
        wake.request();
    }

    public Delta since(long known) {
        List<Patch> patches = new ArrayList<>();
        if (known < version && recent.containsKey(known + 1)) {
            long size = 0;
            for (Patch patch : recent.tailMap(known, false).values()) {
                size += patch.rows().length;
                if (size > Transfers.PIECE_BYTES && !patches.isEmpty()) {
                    break;
                }
                patches.add(patch);
            }
        }
        return new Delta(version, patches);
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
