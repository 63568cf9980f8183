package dev.shardlog.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** Decides when a shard's log repeats its producer table, so that a takeover has little to replay. */
final class CheckpointSchedule {
    /** Checkpoints take at most about one part in this many of the log. */
    private static final int RATIO = 16;
    /** And at least this, so that a takeover has little to replay when there are few producers. */
    private static final int CHEAP_RATIO = 64;

    private final ProducerTable producers;
    private final LogTuning tuning;
    private final IntPredicate hasRoom;
    private long newest = -1;
    private long bytesUntilNext;
    private int openingBytes;
    private boolean needsNewSegment;

    /** @param hasRoom whether one of so many bytes may go with a batch now. If not, it goes with a later one */
    CheckpointSchedule(ProducerTable producers, LogTuning tuning, IntPredicate hasRoom) {
        this.hasRoom = hasRoom;
        this.producers = producers;
        this.tuning = tuning;
    }

    /** The checkpoint for the batch of what is staged; usually {@link Batch#NO_CHECKPOINT}. */
    byte[] forNextBatch(WriteQueue queue) {
        byte[] checkpoint = Batch.NO_CHECKPOINT;
        if (bytesUntilNext <= 0 && !needsNewSegment) {
            int bytes = producers.maxCheckpointBytes();
            needsNewSegment = bytes > tuning.checkpointBlockBytes();
            if (!needsNewSegment && hasRoom.test(bytes)) {
                checkpoint = take(queue.released());
                newest = queue.flushed();
            }
        }
        bytesUntilNext -= queue.stagedBytes();
        return checkpoint;
    }

    /** The checkpoint that opens a segment, in a piece for each block. */
    List<byte[]> opening(long start) {
        byte[] checkpoint = take(start);
        needsNewSegment = false;
        openingBytes = checkpoint.length;
        int pieceBytes =
                Math.max(tuning.checkpointBlockBytes(), Math.ceilDiv(checkpoint.length, Segment.MAX_OPENING_BLOCKS));
        List<byte[]> pieces = new ArrayList<>();
        for (int from = 0; from < checkpoint.length; from += pieceBytes) {
            pieces.add(Arrays.copyOfRange(checkpoint, from, Math.min(checkpoint.length, from + pieceBytes)));
        }
        return pieces;
    }

    private byte[] take(long asOf) {
        byte[] checkpoint = producers.checkpoint(asOf);
        bytesUntilNext = Math.clamp(
                tuning.checkpointEveryBytes(),
                (long) RATIO * checkpoint.length,
                (long) CHEAP_RATIO * checkpoint.length);
        return checkpoint;
    }

    /** The position of the last batch that held one, or -1. */
    long newest() {
        return newest;
    }

    /** The size of the one that the newest segment opens with. */
    int openingBytes() {
        return openingBytes;
    }

    /** Whether one is due that is too large to go with a batch. */
    boolean needsNewSegment() {
        return needsNewSegment;
    }
}
