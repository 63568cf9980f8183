package dev.shardlog.index.hits;

import dev.shardlog.query.model.Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import org.jspecify.annotations.Nullable;

/** A candidate's keys in a sort by {@code _doc}. That key takes a read of the id, and most candidates are told apart without it. */
final class LazyKeys extends AbstractList<Key> {
    private final @Nullable Key[] keys;
    private final DocLevel level;
    private final int doc;

    /** @param keys with null for {@code _doc} */
    LazyKeys(@Nullable Key[] keys, DocLevel level, int doc) {
        this.keys = keys;
        this.level = level;
        this.doc = doc;
    }

    @Override
    public Key get(int depth) {
        Key key = keys[depth];
        if (key == null) {
            try {
                key = level.keyOf(doc, Float.NaN);
            } catch (IOException unreadable) {
                throw new UncheckedIOException(unreadable);
            }
            keys[depth] = key;
        }
        return key;
    }

    @Override
    public int size() {
        return keys.length;
    }
}
