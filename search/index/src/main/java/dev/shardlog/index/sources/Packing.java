package dev.shardlog.index.sources;

import dev.shardlog.documents.writes.TokenTable;
import dev.shardlog.query.hits.PackedSource;
import org.jspecify.annotations.Nullable;

/** Tells which sources of one answer may stay packed, and notes a table that its gateway lacks. For the search's own thread. */
public final class Packing {
    private final PackedSource.Wanted wanted;
    private @Nullable TokenTable lacking;

    public Packing(PackedSource.Wanted wanted) {
        this.wanted = wanted;
    }

    /** Its place among the gateway's tables, or -1. */
    int placeOf(TokenTable table) {
        long[] known = wanted.tables();
        for (int place = 0; place < known.length; place++) {
            if (known[place] == table.id()) {
                return place;
            }
        }
        if (lacking == null) {
            lacking = table;
        }
        return -1;
    }

    /** The table to send with the answer, if any. */
    public byte @Nullable [] lesson() {
        return lacking == null || !wanted.learns() ? null : lacking.encode();
    }
}
