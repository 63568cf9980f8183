package dev.shardlog.bench.load;

import dev.shardlog.bench.verdict.Hashes;
import dev.shardlog.bench.verdict.Sent;
import dev.shardlog.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Writes that fall due together, sorted into one part for each shard. Its {@link Sender} guards its state. */
public final class DueWrites {
    /** The due time of writes whose waits do not count. */
    public static final double UNTIMED = -1;

    final double dueS;
    final int count;
    final long bytes;
    /** Rising. */
    final int[] shards;

    final long[][] hashes;
    final Sent[] parts;
    final boolean[] answered;
    /** For each write, its part if it is the first of that, and otherwise -1. */
    final int[] partLedBy;

    private final CountDownLatch ended = new CountDownLatch(1);
    private List<Write> writes;
    private volatile boolean acknowledged;

    public DueWrites(List<Workload.Drawn> drawn, double dueS) {
        this.dueS = dueS;
        count = drawn.size();
        writes = new ArrayList<>(count);
        long[] byShard = new long[count];
        long size = 0;
        for (int i = 0; i < count; i++) {
            writes.add(drawn.get(i).write());
            byShard[i] = (long) drawn.get(i).shard() << 32 | i;
            Write write = writes.getLast();
            size += write.index().length() + write.id().length() + write.doc().length;
        }
        bytes = size;
        Arrays.sort(byShard);
        int[] partShards = new int[count];
        int partCount = 0;
        partLedBy = new int[count];
        Arrays.fill(partLedBy, -1);
        hashes = new long[count][];
        for (int from = 0, to = 0; from < count; from = to) {
            int shard = (int) (byShard[from] >>> 32);
            while (to < count && byShard[to] >>> 32 == shard) {
                to++;
            }
            partShards[partCount] = shard;
            partLedBy[(int) byShard[from]] = partCount;
            hashes[partCount] = new long[to - from];
            for (int i = from; i < to; i++) {
                hashes[partCount][i - from] = Hashes.of(writes.get((int) byShard[i]));
            }
            partCount++;
        }
        shards = Arrays.copyOf(partShards, partCount);
        parts = new Sent[partCount];
        answered = new boolean[partCount];
    }

    /** Returns whether every write was acknowledged within the limit. */
    public boolean await(Duration limit) throws InterruptedException {
        return ended.await(limit.toNanos(), TimeUnit.NANOSECONDS) && acknowledged;
    }

    /** Gives the writes away, so that the batch does not keep their documents alive. */
    List<Write> takeWrites() {
        List<Write> taken = writes;
        writes = List.of();
        return taken;
    }

    void end(boolean allAcknowledged) {
        acknowledged = allAcknowledged;
        ended.countDown();
    }
}
