package dev.shardlog.query.hits;

import dev.shardlog.documents.writes.Cut;
import dev.shardlog.documents.writes.TokenTable;
import java.io.IOException;

/**
 * A hit's source as its indexer stores it, in under half of its bytes. A gateway unpacks only those that it shows.
 *
 * @param table the place of its {@link TokenTable} among those that the gateway {@linkplain Wanted knows}
 */
public record PackedSource(int table, byte[] skeleton, byte[] codes, int textBytes) {
    public static final int LEVEL = 6;

    /**
     * Lets an indexer leave sources packed.
     *
     * @param tables the ids of those that the gateway can unpack by
     * @param learns whether the answer should bring another, if one of its sources needed it
     */
    public record Wanted(long[] tables, boolean learns) {}

    public byte[] unpack(TokenTable by) throws IOException {
        byte[] text = new byte[textBytes];
        by.read(codes, 0, codes.length, text);
        return Cut.join(skeleton, text);
    }
}
