package dev.shardlog.documents.writes;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Mapping;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A store's documents as some writes would leave them. The store itself does not change. */
final class TrialDocuments implements Documents {
    /** Bounds both the heap that a trial takes and what it reads. */
    private static final long MOST_BYTES = 8 << 20;

    private record Key(String scope, String id) {}

    private record Changed(String id, long version, long seqNo, Cut cut) implements StoredDocument {
        @Override
        public byte[] skeleton() {
            return cut.skeleton();
        }

        @Override
        public int textBytes() {
            return cut.textBytes();
        }

        @Override
        public Document whole() {
            return new Document(id, version, seqNo, Cut.join(cut.skeleton(), cut.text()));
        }
    }

    private final Documents store;

    /** Null for one that is deleted. */
    private final Map<Key, @Nullable Changed> changed = new HashMap<>();

    private long bytes;
    private boolean isExact = true;

    TrialDocuments(Documents store) {
        this.store = store;
    }

    /** Whether another write may be tried, and is sure to find what it will find in its turn. */
    boolean mayGoOn(int shard) {
        return isExact && bytes < MOST_BYTES && !store.isFull(shard);
    }

    @Override
    public @Nullable StoredDocument locate(String scope, String id) throws IOException {
        Key key = new Key(scope, id);
        StoredDocument found = changed.containsKey(key) ? changed.get(key) : store.locate(scope, id);
        bytes += found == null ? 0 : (long) found.skeleton().length + found.textBytes();
        return found;
    }

    @Override
    public SourceParser parser() {
        return store.parser();
    }

    @Override
    public @Nullable String tryIndexing(Mapping mapping, byte[] source, int writeBytes, boolean strict) {
        return store.tryIndexing(mapping, source, writeBytes, strict);
    }

    @Override
    public boolean isLight(Mapping mapping, Amendment amendment, int patchBytes) throws IOException {
        return store.isLight(mapping, amendment, patchBytes);
    }

    @Override
    public void put(int shard, Mapping mapping, String id, @Nullable Document now) {
        bytes += now == null ? 0 : now.source().length;
        changed.put(
                new Key(mapping.index(), id),
                now == null ? null : new Changed(id, now.version(), now.seqNo(), cut(mapping, now.source())));
    }

    private static Cut cut(Mapping mapping, byte[] source) {
        return mapping.index().equals(Notes.INDEX) ? Cut.allText(source) : Cut.of(mapping, source);
    }

    @Override
    public void amend(Mapping mapping, String id, long version, long seqNo, Amendment amendment) throws IOException {
        StoredDocument old = requireNonNull(locate(mapping.index(), id));
        Cut cut = cut(mapping, old.whole().source());
        // An earlier mapping may have cut it elsewhere, and the new skeleton fits only that text.
        isExact &= Arrays.equals(cut.skeleton(), old.skeleton());
        if (isExact) {
            put(0, mapping, id, new Document(id, version, seqNo, Cut.join(amendment.skeleton(), cut.text())));
        }
    }

    /** A trial ends before a drop, and no write's outcome depends on when notes are swept. */
    @Override
    public void purge(int shard, String scope, long beforeMicros) {}

    @Override
    public boolean isFull(int shard) {
        return store.isFull(shard);
    }
}
