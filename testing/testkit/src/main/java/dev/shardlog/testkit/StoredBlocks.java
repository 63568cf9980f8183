package dev.shardlog.testkit;

import dev.shardlog.loglet.Block;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the blocks in a broker's file by trying every place. It shares no code with the broker's own scan. */
public final class StoredBlocks {
    private static final int ID_IN_FILE_HEADER = 12;
    private static final int ID_IN_FRAME = 4;
    private static final int POSITION_IN_FRAME = 12;
    private static final int SIZE_IN_BLOCK = 4;
    private static final int VERSION_IN_BLOCK = 8;

    private StoredBlocks() {}

    /** By position, the sound blocks that are masked with any id that the file's name, header or frames give. */
    public static Map<Integer, Block> in(String name, byte[] bytes) {
        Map<Integer, Block> found = new TreeMap<>();
        for (long id : idsIn(name, bytes)) {
            for (int at = 0; at + Block.HEADER_BYTES <= bytes.length; ) {
                Block block = blockAt(bytes, at, id);
                if (block != null) {
                    found.put(at, block);
                }
                at += block == null ? 1 : block.size();
            }
        }
        return found;
    }

    private static @Nullable Block blockAt(byte[] bytes, int at, long id) {
        int size = Bytes.getInt(bytes, at + SIZE_IN_BLOCK);
        int version = Bytes.getInt(bytes, at + VERSION_IN_BLOCK) ^ (int) id;
        if (version >>> 24 != 1 || size < Block.HEADER_BYTES || size > bytes.length - at) {
            return null;
        }
        ByteBuffer plain = ByteBuffer.allocate(size).put(bytes, at, size);
        plain.putInt(0, plain.getInt(0) ^ (int) (id >>> 32)).putInt(VERSION_IN_BLOCK, version);
        return Block.parse(plain.array(), 0, size);
    }

    private static Set<Long> idsIn(String name, byte[] bytes) {
        Set<Long> ids = new TreeSet<>();
        if (name.contains(".blocks")) {
            ids.add(HexFormat.fromHexDigitsToLong(name, 0, name.indexOf('.')));
        }
        for (int page = 0; page + ID_IN_FILE_HEADER + Long.BYTES <= bytes.length; page += Disk.SECTOR_BYTES) {
            if (page == 0 || Bytes.getInt(bytes, page + POSITION_IN_FRAME) == page) {
                ids.add(Bytes.getLong(bytes, page + (page == 0 ? ID_IN_FILE_HEADER : ID_IN_FRAME)));
            }
        }
        return ids;
    }
}
