package dev.shardlog.broker.store;

import static java.util.Objects.requireNonNull;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a closed data file holds, and the layout that says so.
 *
 * <pre>
 * file     | header page | {@link FileFrames} ... | a run list for each extent ... | summary |
 * header   | crc 4 | magic 4 | version 4 | file id 8 | end of frames 4 | summary's position 4 | extents 4 | grouped 1 |
 * run list | crc 4 | the runs of an {@link Extent} ... |
 * summary  | crc 4 | for each extent: shard 4, epoch 4, number 4, from 8, to 8, bytes 4, runs 4, list's position 4 |
 * </pre>
 *
 * The header names no summary until the summary is synced. A file without a sound header and summary is scanned.
 *
 * @param grouped whether the blocks lie in segment order
 */
record FileIndex(long id, int framesEnd, boolean grouped, List<Extent> extents) {
    /** Positions fit 31 bits, with room to round them up. */
    static final int MAX_FILE_BYTES = 2000 << 20;

    private static final int MAGIC = 0x534C424B; // "SLBK"
    private static final int VERSION = 2;

    /** The same layout, with no {@link BlockMask}. Releases up to 0.2.0 wrote it. */
    private static final int UNMASKED_VERSION = 1;

    private static final int HEADER_BYTES = 33;
    private static final int EXTENT_BYTES = 40;

    record Header(long id, long mask, int framesEnd, int summaryAt, int extents, boolean grouped) {
        boolean isClosed() {
            return summaryAt != 0;
        }
    }

    /** Marks a file as begun, without syncing. */
    static void begin(PageWriter out, Disk.File file, long id) throws IOException {
        new FileIndex(id, 0, false, List.of()).writeHeader(out, file, 0);
    }

    /** Returns null if the header is damaged, or was never written. */
    static @Nullable Header header(PageReader in, Disk.File file, long id) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(in.read(file, 0, HEADER_BYTES, 0)).position(Bytes.CRC_BYTES);
        if (!Bytes.isIntact(header.array()) || header.getInt() != MAGIC) {
            return null;
        }
        int version = header.getInt();
        if (version != VERSION && version != UNMASKED_VERSION) {
            throw new IOException(
                    DataFile.nameOf(id) + " has format " + version + ", and this release reads up to " + VERSION);
        }
        long ownId = header.getLong();
        long mask = version == VERSION ? ownId : BlockMask.NONE;
        return new Header(ownId, mask, header.getInt(), header.getInt(), header.getInt(), header.get() != 0);
    }

    static boolean hasMagic(Disk.File file) throws IOException {
        return file.hasIntAt(Bytes.CRC_BYTES, MAGIC);
    }

    /** Returns null unless the file was closed and its header and summary are undamaged. */
    static @Nullable FileIndex read(PageReader in, Disk.File file, long id) throws IOException {
        Header header = header(in, file, id);
        if (header == null || header.id() != id || !header.isClosed()) {
            return null;
        }
        long summaryBytes = Bytes.CRC_BYTES + (long) header.extents() * EXTENT_BYTES;
        if (header.summaryAt() + summaryBytes > file.size()) {
            return null;
        }
        ByteBuffer summary = ByteBuffer.wrap(in.read(file, header.summaryAt(), (int) summaryBytes, 0))
                .position(Bytes.CRC_BYTES);
        if (!Bytes.isIntact(summary.array())) {
            return null;
        }
        List<Extent> extents = new ArrayList<>(header.extents());
        while (summary.hasRemaining()) {
            SegmentId segment = new SegmentId(summary.getInt(), summary.getInt(), summary.getInt());
            Extent extent = new Extent(id, header.mask(), segment, summary.getLong());
            extent.to = summary.getLong();
            extent.blockBytes = summary.getInt();
            extent.runCount = summary.getInt();
            extent.movedToDisk(summary.getInt());
            extents.add(extent);
        }
        return new FileIndex(id, header.framesEnd(), header.grouped(), extents);
    }

    /** Returns an extent's runs, or null if their list is damaged. */
    static byte @Nullable [] runsOf(PageReader in, Disk.File file, Extent extent) throws IOException {
        if (extent.runs != null) {
            return extent.runs;
        }
        byte[] list = in.read(file, extent.indexAt, listBytes(extent), 0);
        byte[] runs = Arrays.copyOfRange(list, Bytes.CRC_BYTES, list.length);
        // A misdirected write can put another extent's sound list here.
        return Bytes.isIntact(list) && Extent.offsetOf(runs, 0) == extent.from ? runs : null;
    }

    /** Closes a file durably. It only reads the extents: their owner calls {@link #releaseRuns} afterwards. */
    void write(PageWriter out, Disk.File file) throws IOException {
        ByteBuffer summary = ByteBuffer.allocate(Bytes.CRC_BYTES + extents.size() * EXTENT_BYTES)
                .position(Bytes.CRC_BYTES);
        out.start(file, framesEnd);
        for (Extent extent : extents) {
            SegmentId segment = extent.segment;
            summary.putInt(segment.shard()).putInt(segment.epoch()).putInt(segment.number());
            summary.putLong(extent.from).putLong(extent.to);
            summary.putInt(extent.blockBytes).putInt(extent.runCount).putInt(out.position());
            byte[] list = new byte[listBytes(extent)];
            System.arraycopy(requireNonNull(extent.runs), 0, list, Bytes.CRC_BYTES, list.length - Bytes.CRC_BYTES);
            out.put(Bytes.stamp(list));
        }
        int summaryAt = out.position();
        out.put(Bytes.stamp(summary.array()));
        int end = out.finish();
        // Freeing space can stall other syncs, so a recycled file keeps a small excess.
        if (file.size() > end + end / 8L) {
            file.truncate(end);
        }
        file.sync();
        writeHeader(out, file, summaryAt);
        file.sync();
    }

    /** Points the extents at the lists that {@link #write} stored. */
    void releaseRuns() {
        int position = framesEnd;
        for (Extent extent : extents) {
            extent.movedToDisk(position);
            position += listBytes(extent);
        }
    }

    private static int listBytes(Extent extent) {
        return Bytes.CRC_BYTES + extent.runCount * Extent.RUN_BYTES;
    }

    private void writeHeader(PageWriter out, Disk.File file, int summaryAt) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).position(Bytes.CRC_BYTES);
        header.putInt(MAGIC).putInt(VERSION).putLong(id);
        header.putInt(framesEnd).putInt(summaryAt).putInt(extents.size()).put((byte) (grouped ? 1 : 0));
        out.start(file, 0);
        out.put(Bytes.stamp(header.array()));
        out.finish();
    }
}
