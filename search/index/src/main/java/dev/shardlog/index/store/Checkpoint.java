package dev.shardlog.index.store;

import dev.shardlog.index.sources.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.FixedBitSet;

/**
 * The file that names all the others, and says what state of the log they are. With them it holds every write below its
 * positions, and no other.
 *
 * @param inherited whether it was made from an earlier release's commit, and nothing has been applied since
 */
record Checkpoint(
        String clusterId,
        String lineage,
        boolean inherited,
        Map<Integer, Shard> shards,
        List<Part> parts,
        List<Waiting> pending) {
    private static final PackedFile FILE = new PackedFile("shardlog checkpoint", 2);
    private static final String PREFIX = "checkpoint-";

    /** @param metadataVersion the newest by which any of its writes was applied; 0 in a file of version 1 */
    record Shard(long position, long documents, long metadataVersion) {}

    /** A segment. {@code changes} names its files of changed rows, oldest first. */
    record Part(String id, List<String> files, List<String> changes, int installed, FixedBitSet live) {}

    /** A pending document. */
    record Waiting(Row row, byte[] text, long since) {}

    /** Later ones sort later. The id keeps it apart from those of other copies and partitions. */
    static String nameOf(long number, String id) {
        return PREFIX + "%016x-".formatted(number) + id;
    }

    static long numberOf(String name) {
        return Long.parseLong(name, PREFIX.length(), name.indexOf('-', PREFIX.length()), 16);
    }

    /** Oldest first. */
    static List<String> namesIn(Directory folder) throws IOException {
        return Arrays.stream(folder.listAll())
                .filter(name -> name.startsWith(PREFIX))
                .sorted()
                .toList();
    }

    /** Whether it has the shard, and none of these is further with it. */
    boolean isFurthestWith(int shard, Collection<Checkpoint> others) {
        return positionOf(shard) >= 0
                && others.stream().allMatch(other -> other.positionOf(shard) <= positionOf(shard));
    }

    /** -1 if it lacks the shard. */
    long positionOf(int shard) {
        Shard saved = shards.get(shard);
        return saved == null ? -1 : saved.position();
    }

    /** All that it names. */
    List<String> files() {
        List<String> names = new ArrayList<>();
        for (Part part : parts) {
            names.addAll(part.files());
            names.addAll(part.changes());
        }
        return names;
    }

    /** It gets its name only when it and all that it names are whole. */
    void write(Directory folder, String name) throws IOException {
        String unfinished = "unfinished-" + name;
        FILE.write(folder, unfinished, this::writeTo);
        folder.sync(files());
        folder.sync(List.of(unfinished));
        folder.syncMetaData();
        folder.rename(unfinished, name);
        folder.syncMetaData();
    }

    private void writeTo(DataOutput out) throws IOException {
        out.writeString(clusterId);
        out.writeString(lineage);
        out.writeByte((byte) (inherited ? 1 : 0));
        out.writeVInt(shards.size());
        for (Map.Entry<Integer, Shard> shard : shards.entrySet()) {
            out.writeVInt(shard.getKey());
            out.writeVLong(shard.getValue().position());
            out.writeVLong(shard.getValue().documents());
            out.writeVLong(shard.getValue().metadataVersion());
        }
        out.writeVInt(parts.size());
        for (Part part : parts) {
            out.writeString(part.id());
            writeNames(out, part.files());
            writeNames(out, part.changes());
            out.writeVInt(part.installed());
            out.writeVInt(part.live().length());
            for (int word = 0; word < FixedBitSet.bits2words(part.live().length()); word++) {
                out.writeLong(part.live().getBits()[word]);
            }
        }
        out.writeVInt(pending.size());
        for (Waiting waiting : pending) {
            waiting.row().writeTo(out);
            out.writeBytes(waiting.text(), waiting.text().length);
            out.writeVLong(waiting.since());
        }
    }

    private static void writeNames(DataOutput out, List<String> names) throws IOException {
        out.writeVInt(names.size());
        for (String name : names) {
            out.writeString(name);
        }
    }

    static Checkpoint read(Directory folder, String name) throws IOException {
        return FILE.readByVersion(folder, name, version -> in -> readFrom(in, version));
    }

    private static Checkpoint readFrom(DataInput in, int version) throws IOException {
        String clusterId = in.readString();
        String lineage = in.readString();
        boolean inherited = in.readByte() != 0;
        Map<Integer, Shard> shards = new TreeMap<>();
        for (int left = in.readVInt(); left > 0; left--) {
            shards.put(in.readVInt(), new Shard(in.readVLong(), in.readVLong(), version > 1 ? in.readVLong() : 0));
        }
        List<Part> parts = readList(
                in,
                part -> new Part(
                        part.readString(),
                        readList(part, DataInput::readString),
                        readList(part, DataInput::readString),
                        part.readVInt(),
                        readBits(part)));
        return new Checkpoint(clusterId, lineage, inherited, shards, parts, readList(in, Checkpoint::readWaiting));
    }

    private static FixedBitSet readBits(DataInput in) throws IOException {
        FixedBitSet bits = new FixedBitSet(in.readVInt());
        in.readLongs(bits.getBits(), 0, bits.getBits().length);
        return bits;
    }

    private static Waiting readWaiting(DataInput in) throws IOException {
        Row row = Row.readFrom(in);
        byte[] text = new byte[row.textBytes()];
        in.readBytes(text, 0, text.length);
        return new Waiting(row, text, in.readVLong());
    }

    private static <T> List<T> readList(DataInput in, PackedFile.Reading<T> element) throws IOException {
        List<T> list = new ArrayList<>();
        for (int left = in.readVInt(); left > 0; left--) {
            list.add(element.from(in));
        }
        return list;
    }
}
