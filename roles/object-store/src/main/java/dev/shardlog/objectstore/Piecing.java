package dev.shardlog.objectstore;

import static dev.shardlog.objectstore.ObjectFile.CHUNK_BYTES;

import dev.shardlog.objectstore.StoreMessages.Remains;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts a stretch of an object together from damaged copies. Each chunk comes from a copy in which it fits its checksum.
 * If there is none, the copies may be damaged in different sectors or bytes of that chunk, so mixes of them are tried.
 */
final class Piecing {
    /** Each try has a chance of 2^-32 to fit by luck. */
    private static final int MAX_MIXES = 256;

    private static final long MAX_MIXED_BYTES = 256 << 20;

    /** A stretch in which the copies differ, and one copy for each of its readings. */
    private record Dispute(int from, int to, List<byte[]> readings) {}

    private final List<byte[]> copies;
    private final byte[] result;

    /** Where {@link #result} starts in a file, which says where its sectors start. */
    private final long fileOffset;

    private Piecing(List<byte[]> copies, long fileOffset) {
        this.copies = copies;
        this.fileOffset = fileOffset;
        this.result = copies.getFirst().clone();
    }

    /** The bytes of {@code chunks}, a range of whole chunks, or null if some cannot be had from these remains of it. The first sound header judges them. */
    static byte @Nullable [] assemble(KeyVersion entry, Quorums.Range chunks, List<Remains> remains) {
        List<Remains> useful = remains.stream()
                .filter(each -> each.bodyAt() > 0 && each.bytes().length == chunks.length())
                .toList();
        if (useful.isEmpty()) {
            return null;
        }
        Remains guide = useful.stream()
                .filter(each -> each.chunkChecksums().length > 0)
                .findFirst()
                .orElse(useful.getFirst());
        Piecing piecing =
                new Piecing(useful.stream().map(Remains::bytes).toList(), (long) guide.bodyAt() + chunks.offset());
        if (guide.chunkChecksums().length == 0) { // No header is left, but the entry has a checksum of the whole.
            return chunks.length() == entry.size() && piecing.mend(0, entry.size(), entry.checksum())
                    ? piecing.result
                    : null;
        }
        for (int at = 0; at < chunks.length(); at += CHUNK_BYTES) {
            int checksum = guide.chunkChecksums()[(chunks.offset() + at) / CHUNK_BYTES];
            if (!piecing.mend(at, Math.min(at + CHUNK_BYTES, chunks.length()), checksum)) {
                return null;
            }
        }
        return piecing.result;
    }

    private boolean mend(int from, int to, int checksum) {
        for (byte[] copy : copies) {
            if (Bytes.crc32c(copy, from, to - from) == checksum) {
                System.arraycopy(copy, from, result, from, to - from);
                return true;
            }
        }
        return mix(from, to, checksum, Disk.SECTOR_BYTES) || mix(from, to, checksum, 1);
    }

    private boolean mix(int from, int to, int checksum, int grainBytes) {
        List<Dispute> disputes = new ArrayList<>();
        long mixes = 1;
        for (int at = nextDifference(from, to);
                at < to;
                at = nextDifference(disputes.getLast().to(), to)) {
            int start = at - (int) ((fileOffset + at) % grainBytes);
            disputes.add(dispute(Math.max(from, start), Math.min(to, start + grainBytes)));
            mixes *= disputes.getLast().readings().size();
            if (mixes > MAX_MIXES || mixes * (to - from) > MAX_MIXED_BYTES) {
                return false;
            }
        }
        for (int mix = 0; mix < mixes; mix++) {
            int digits = mix;
            for (Dispute dispute : disputes) {
                byte[] reading =
                        dispute.readings().get(digits % dispute.readings().size());
                System.arraycopy(reading, dispute.from(), result, dispute.from(), dispute.to() - dispute.from());
                digits /= dispute.readings().size();
            }
            if (Bytes.crc32c(result, from, to - from) == checksum) {
                return true;
            }
        }
        return false;
    }

    private int nextDifference(int from, int to) {
        int first = to;
        for (byte[] copy : copies) {
            int differs = Arrays.mismatch(copies.getFirst(), from, first, copy, from, first);
            first = differs < 0 ? first : from + differs;
        }
        return first;
    }

    private Dispute dispute(int from, int to) {
        List<byte[]> readings = new ArrayList<>();
        for (byte[] copy : copies) {
            if (readings.stream().noneMatch(other -> Arrays.equals(other, from, to, copy, from, to))) {
                readings.add(copy);
            }
        }
        return new Dispute(from, to, readings);
    }
}
