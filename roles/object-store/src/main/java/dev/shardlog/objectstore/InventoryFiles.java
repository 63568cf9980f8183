package dev.shardlog.objectstore;

import dev.shardlog.bucket.Holders;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files of the {@link Inventory}. Its methods block.
 *
 * <pre>
 * root:  | CRC32C 4 | "SLRT" | version 4 | horizon 8 | coverage 1 | node 4 | nodes 4 | placement 4 | count 4 | references | lines |
 * sheet: | CRC32C 4 | "SLIN" | version 4 | lines |
 *
 * reference: | length 2 | sheet's name | sheet's CRC32C 4 | length 2 | a bit for each line that no longer counts |
 * line:      | length 2 | file name, or nothing | length 2 | key | version 8 | size 4 | checksum 4 | CRC-32 4 | modified 8 |
 * </pre>
 *
 * Version 2 lacks the placement, and version 1 also the node, the nodes and the CRC-32.
 */
final class InventoryFiles {
    static final String ROOT = "store";
    private static final int ROOT_MAGIC = 0x534C5254;
    private static final int SHEET_MAGIC = 0x534C494E;
    private static final int VERSION = 3;
    private static final int VERSION_AT = 8;
    private static final int PREFIX_BYTES = 12;

    /** How far an inventory can be relied on. A pass that compares the node with all others makes it complete. */
    enum Coverage {
        /** The disk was empty at a start. */
        BLANK('b'),
        /** Part of the inventory was lost, so the lack of a key here means nothing. */
        PARTIAL('p'),
        /** It has every object up to the horizon. */
        COMPLETE('c');

        private final char code;

        Coverage(char code) {
            this.code = code;
        }

        private static Coverage of(int code) {
            return code == BLANK.code ? BLANK : code == COMPLETE.code ? COMPLETE : PARTIAL;
        }
    }

    /** An object, and the name of its file, which is empty if it has none. */
    record Line(String file, KeyVersion entry) {}

    record Reference(String sheet, int checksum, BitSet gone) {}

    /** A node's number in the list of the store's processes, and that list's length. Together they say which keys it holds. */
    record Place(int node, int nodes) {
        /** That of a disk which has never caught up. */
        static final Place NONE = new Place(0, 0);

        private static final Pattern MARK = Pattern.compile("process-(\\d{1,9})-of-(\\d{1,9})");

        /** Null unless the name is a {@link #mark}. */
        static @Nullable Place ofMark(String name) {
            Matcher parts = MARK.matcher(name);
            return parts.matches()
                    ? new Place(Integer.parseInt(parts.group(1)) - 1, Integer.parseInt(parts.group(2)))
                    : null;
        }

        /** The name of an empty file, which records the place a second time, where no damage to contents can reach it. */
        String mark() {
            return "process-" + (node + 1) + "-of-" + nodes;
        }

        /** Refuses a disk that has recorded another place. */
        void requireSameKeysAs(Place recorded) {
            if (!recorded.equals(NONE) && !holdsTheSameKeysAs(recorded)) {
                throw Failure.invalid(
                        "this disk is that of " + recorded + " of the object store, but 'object_stores' makes it "
                                + this + "; that list is fixed for life");
            }
        }

        private boolean holdsTheSameKeysAs(Place other) {
            return nodes == other.nodes && (nodes <= Holders.COPIES || node == other.node);
        }

        @Override
        public String toString() {
            return "process " + (node + 1) + " of " + nodes;
        }
    }

    record Root(
            long horizon, Coverage coverage, Place place, int placement, List<Reference> sheets, List<Line> lines) {}

    /** What a sound file holds, with the checksum that tells it from any other. */
    record Found<T>(T contents, int checksum) {}

    private InventoryFiles() {}

    /** Null if it is damaged. A root of release 0.2.0 or before has a horizon and nothing else. */
    static @Nullable Found<Root> readRoot(Disk disk) throws IOException {
        byte[] bytes = read(disk, ROOT, ROOT_MAGIC);
        if (bytes == null) {
            ObjectFile old = ObjectFile.open(disk, ROOT);
            return old == null || !old.header().entries().isEmpty()
                    ? null
                    : new Found<>(
                            new Root(
                                    old.header().horizon(),
                                    Coverage.PARTIAL,
                                    Place.NONE,
                                    Placement.ZONELESS,
                                    List.of(),
                                    List.of()),
                            0);
        }
        DataInputStream in = afterPrefix(bytes);
        long horizon = in.readLong();
        Coverage coverage = Coverage.of(in.readByte());
        Place place = isVersion1(bytes) ? Place.NONE : new Place(in.readInt(), in.readInt());
        int placement = Bytes.getInt(bytes, VERSION_AT) < 3 ? Placement.ZONELESS : in.readInt();
        List<Reference> sheets = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            sheets.add(new Reference(readText(in), in.readInt(), BitSet.valueOf(readField(in))));
        }
        return new Found<>(
                new Root(horizon, coverage, place, placement, sheets, readLines(in, isVersion1(bytes))),
                Bytes.getInt(bytes, 0));
    }

    /** Null if it is damaged. */
    static @Nullable Found<List<Line>> readSheet(Disk disk, String name) throws IOException {
        byte[] bytes = read(disk, name, SHEET_MAGIC);
        return bytes == null
                ? null
                : new Found<>(readLines(afterPrefix(bytes), isVersion1(bytes)), Bytes.getInt(bytes, 0));
    }

    /** Whether a root or a sheet is still the one that was written with this checksum. */
    static boolean isSound(Disk disk, String name, int checksum) throws IOException {
        byte[] bytes = read(disk, name, name.equals(ROOT) ? ROOT_MAGIC : SHEET_MAGIC);
        return bytes != null && Bytes.getInt(bytes, 0) == checksum;
    }

    static byte[] encode(Root root) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = withPrefix(bytes, ROOT_MAGIC);
        out.writeLong(root.horizon());
        out.writeByte(root.coverage().code);
        out.writeInt(root.place().node());
        out.writeInt(root.place().nodes());
        out.writeInt(root.placement());
        out.writeInt(root.sheets().size());
        for (Reference reference : root.sheets()) {
            writeText(out, reference.sheet());
            out.writeInt(reference.checksum());
            writeField(out, reference.gone().toByteArray());
        }
        writeLines(out, root.lines());
        return Bytes.stamp(bytes.toByteArray());
    }

    static byte[] encodeSheet(List<Line> lines) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        writeLines(withPrefix(bytes, SHEET_MAGIC), lines);
        return Bytes.stamp(bytes.toByteArray());
    }

    /** Durably replaces a root or a sheet, and returns its checksum. A full disk is left as it was. */
    static int replace(Disk disk, String name, byte[] encoded) throws IOException {
        try {
            disk.replace(name, encoded);
        } catch (Failure full) {
            disk.delete(name + ObjectFile.DRAFT);
            throw full;
        }
        return Bytes.getInt(encoded, 0);
    }

    private static byte @Nullable [] read(Disk disk, String name, int magic) throws IOException {
        byte[] bytes;
        try (Disk.File file = disk.open(name)) {
            bytes = new byte[Math.toIntExact(file.size())];
            file.read(0, ByteBuffer.wrap(bytes));
        } catch (Failure unreadable) {
            return null;
        }
        if (bytes.length < PREFIX_BYTES || Bytes.getInt(bytes, 4) != magic || !Bytes.isIntact(bytes)) {
            return null;
        }
        if (!isVersion1(bytes) && Bytes.getInt(bytes, VERSION_AT) != 2) {
            ObjectFile.checkFormat(name, Bytes.getInt(bytes, VERSION_AT), VERSION);
        }
        return bytes;
    }

    private static boolean isVersion1(byte[] bytes) {
        return Bytes.getInt(bytes, VERSION_AT) == 1;
    }

    private static DataInputStream afterPrefix(byte[] bytes) {
        return new DataInputStream(new ByteArrayInputStream(bytes, PREFIX_BYTES, bytes.length - PREFIX_BYTES));
    }

    private static DataOutputStream withPrefix(ByteArrayOutputStream bytes, int magic) throws IOException {
        DataOutputStream out = new DataOutputStream(bytes);
        out.writeInt(0);
        out.writeInt(magic);
        out.writeInt(VERSION);
        return out;
    }

    private static List<Line> readLines(DataInputStream in, boolean isVersion1) throws IOException {
        List<Line> lines = new ArrayList<>();
        while (in.available() > 0) {
            lines.add(new Line(
                    readText(in),
                    new KeyVersion(
                            readText(in),
                            in.readLong(),
                            in.readInt(),
                            in.readInt(),
                            isVersion1 ? 0 : in.readInt(),
                            in.readLong())));
        }
        return lines;
    }

    private static void writeLines(DataOutputStream out, List<Line> lines) throws IOException {
        for (Line line : lines) {
            KeyVersion entry = line.entry();
            writeText(out, line.file());
            writeText(out, entry.key());
            out.writeLong(entry.version());
            out.writeInt(entry.size());
            out.writeInt(entry.checksum());
            out.writeInt(entry.crc32());
            out.writeLong(entry.modifiedMillis());
        }
    }

    private static String readText(DataInputStream in) throws IOException {
        return new String(readField(in), StandardCharsets.UTF_8);
    }

    private static void writeText(DataOutputStream out, String text) throws IOException {
        writeField(out, text.getBytes(StandardCharsets.UTF_8));
    }

    private static byte[] readField(DataInputStream in) throws IOException {
        return in.readNBytes(in.readUnsignedShort());
    }

    private static void writeField(DataOutputStream out, byte[] field) throws IOException {
        out.writeShort(field.length);
        out.write(field);
    }
}
