package dev.shardlog.index.store;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.Amendment;
import dev.shardlog.documents.writes.Cut;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Documents;
import dev.shardlog.documents.writes.LiveValues;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.documents.writes.ParsedSource;
import dev.shardlog.documents.writes.SourceParser;
import dev.shardlog.documents.writes.StoredDocument;
import dev.shardlog.index.sources.DocumentKey;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.sources.RowMark;
import dev.shardlog.index.store.ColumnChanges.Edit;
import dev.shardlog.index.store.PendingDocuments.Pending;
import dev.shardlog.index.store.TableSegment.Place;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/**
 * A partition's documents as the log has made them, for one thread. A document's present state is among the
 * {@link PendingDocuments}, or else among the {@link ShownDocuments}. One that is pending may be shown too, in an older state.
 */
final class DocumentTable implements Documents {
    private static final int OFFERED_BYTES = 64 << 10;

    /** A document that exists: it is pending, or else it has a place. */
    private record Found(
            Row row, @Nullable Pending pending, @Nullable Place place, long[] readBytes) implements StoredDocument {
        @Override
        public long version() {
            return row.version();
        }

        @Override
        public long seqNo() {
            return row.seqNo();
        }

        @Override
        public byte[] skeleton() {
            return row.skeleton();
        }

        @Override
        public int textBytes() {
            return row.textBytes();
        }

        @Override
        public Document whole() throws IOException {
            readBytes[0] += row.textBytes();
            return row.with(
                    place == null
                            ? requireNonNull(pending).text
                            : place.segment().reader.entry(place.doc()).text(row));
        }
    }

    /** A write looks its document up and then changes it, and the second step need not search again. */
    private record Lookup(
            String scope,
            String id,
            DocumentKey key,
            @Nullable Found found) {}

    /** The latest mapping that a write has come with since the opening, and the shards that have not dropped those writes. */
    private static final class Written {
        final BitSet shards = new BitSet();
        Mapping mapping;

        Written(Mapping mapping) {
            this.mapping = mapping;
        }
    }

    private final ShownDocuments shown;
    private final PendingDocuments pending;
    private final Workload workload;
    private final SourceParser parser = new SourceParser();
    private final Function<String, @Nullable Mapping> mappingsAtOpening;
    private final long mostInShard;

    /** By scope. */
    private final Map<String, Written> mappings = new HashMap<>();

    /** By shard, without notes. */
    private final IntObjectHashMap<long[]> counts = new IntObjectHashMap<>();

    private final long[] readBytes = new long[1];

    private @Nullable Lookup last;
    private UpcomingKeys upcoming = new UpcomingKeys(0);

    DocumentTable(
            ShownDocuments shown,
            PendingDocuments pending,
            Function<String, @Nullable Mapping> mappingsAtOpening,
            long mostInShard) {
        this.shown = shown;
        this.pending = pending;
        this.workload = new Workload(pending);
        this.mappingsAtOpening = mappingsAtOpening;
        this.mostInShard = mostInShard;
    }

    @Override
    public @Nullable StoredDocument locate(String scope, String id) throws IOException {
        Lookup lookup = lookUp(scope, id);
        last = lookup;
        readBytes[0] += lookup.found == null ? 0 : lookup.found.row.bytes().length;
        return lookup.found;
    }

    @Override
    public SourceParser parser() {
        return parser;
    }

    void expect(UpcomingKeys keys) {
        upcoming = keys;
    }

    private Lookup lookUp(String scope, String id) throws IOException {
        Lookup known = last;
        last = null;
        if (known != null && known.id.equals(id) && known.scope.equals(scope)) {
            return known;
        }
        DocumentKey key = upcoming.keyOf(scope, id);
        Pending waiting = pending.get(key);
        if (waiting != null) {
            return new Lookup(scope, id, key, new Found(waiting.row, waiting, null, readBytes));
        }
        Place place = shown.find(key);
        return new Lookup(scope, id, key, place == null ? null : new Found(place.row(), null, place, readBytes));
    }

    @Override
    public @Nullable String tryIndexing(Mapping mapping, byte[] source, int writeBytes, boolean strict) {
        return workload.tryIndexing(mapping, source, parser.parse(mapping, source), writeBytes, strict);
    }

    @Override
    public boolean isLight(Mapping mapping, Amendment amendment, int patchBytes) throws IOException {
        return workload.isLight(mapping, amendment, patchBytes);
    }

    @Override
    public void put(int shard, Mapping mapping, String id, @Nullable Document now) throws IOException {
        Lookup lookup = lookUp(mapping.index(), id);
        Found old = lookup.found;
        boolean note = mapping.index().equals(Notes.INDEX);
        if (!note && (old == null) != (now == null)) {
            countOf(shard)[0] += now == null ? -1 : 1;
        }
        if (now == null) {
            if (old != null) {
                delete(old);
            }
            return;
        }
        ParsedSource parsed = note ? null : parser.parse(mapping, now.source());
        Cut cut = parsed != null ? parsed.cut() : note ? Cut.allText(now.source()) : Cut.of(mapping, now.source());
        Row row = Row.of(lookup.key, shard, now.version(), now.seqNo(), cut);
        if (!note) {
            learn(mapping, shard);
        }
        if (old != null && row.hasTextOf(old.row)) {
            amend(old, row, mapping, between(mapping, old.row, row, parsed));
        } else if (old != null && old.pending != null) {
            pending.change(old.pending, row, cut.text());
        } else {
            Pending added = pending.add(lookup.key, row, cut.text(), note ? PendingDocuments.NEVER : now.seqNo());
            added.unseen = old == null;
            if (old != null && old.place != null) {
                added.shownIn = old.place.segment().stored.id();
                added.shownAt = old.place.doc();
            }
        }
        Pending waiting = pending.get(lookup.key);
        if (waiting != null) {
            pending.setCost(waiting, workload.costOf(now.source()));
        }
    }

    @Override
    public void amend(Mapping mapping, String id, long version, long seqNo, Amendment amendment) throws IOException {
        Found old = requireNonNull(lookUp(mapping.index(), id).found);
        learn(mapping, old.row.shard());
        amend(old, old.row.amended(version, seqNo, amendment.skeleton()), mapping, amendment.changes());
        if (old.pending != null && !workload.wasLight(amendment)) {
            pending.setCost(old.pending, null);
        }
    }

    private void amend(Found old, Row row, Mapping mapping, LiveValues.Changes changes) throws IOException {
        Place place = old.place;
        if (place == null) {
            pending.change(requireNonNull(old.pending), row, null);
            return;
        }
        List<Edit> edits = mapping.index().equals(Notes.INDEX) ? List.of() : shown.prepare(place, mapping, changes);
        if (edits != null) {
            shown.change(place, row, edits);
        } else {
            // Indexing it again needs no column, so no write has to wait for a merge to free some.
            pending.add(
                    row.key(), row, place.segment().reader.entry(place.doc()).text(old.row), row.seqNo());
        }
    }

    private void delete(Found old) throws IOException {
        if (old.pending != null) {
            pending.remove(old.pending);
            hide(old.pending);
        } else if (old.place != null) {
            shown.kill(old.place.segment(), old.place.doc());
        }
    }

    /** Ends the older state that views may show. Its row is read only if it has moved. */
    private void hide(Pending waiting) throws IOException {
        TableSegment known = waiting.shownIn == null ? null : shown.withId(waiting.shownIn);
        if (known != null && known.live.get(waiting.shownAt)) {
            shown.kill(known, waiting.shownAt);
            return;
        }
        Place place = waiting.unseen ? null : shown.find(waiting.key);
        if (place != null) {
            shown.kill(place.segment(), place.doc());
        }
    }

    @Override
    public void purge(int shard, String scope, long beforeMicros) throws IOException {
        remove(shard, scope, beforeMicros == EVERYTHING ? null : row -> Notes.hasExpired(row.seqNo(), beforeMicros));
    }

    /** @param chosen null for all, which spares reading their rows */
    void remove(int shard, String scope, @Nullable Predicate<Row> chosen) throws IOException {
        last = null;
        long removed = 0;
        List<Pending> doomed = pending.of(scope, shard).stream()
                .filter(each -> chosen == null || chosen.test(each.row))
                .toList();
        for (Pending each : doomed) {
            delete(new Found(each.row, each, null, readBytes));
            removed++;
        }
        for (TableSegment segment : shown.segments()) {
            if (chosen == null && !segment.scopes.mayHave(shard, scope)) {
                continue;
            }
            DocIdSetIterator docs = segment.stored.documentsOf(shard, scope);
            for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                if (segment.live.get(doc) && (chosen == null || chosen.test(segment.rowOf(doc)))) {
                    shown.kill(segment, doc);
                    removed++;
                }
            }
        }
        if (!scope.equals(Notes.INDEX)) {
            countOf(shard)[0] -= removed;
            forget(scope, shard);
        }
    }

    @Override
    public boolean isFull(int shard) {
        return roomIn(shard) <= 0;
    }

    long roomIn(int shard) {
        return mostInShard - count(shard);
    }

    /** Offers a page of a segment's next documents, and returns how many. */
    int offer(TableSegment segment) throws IOException {
        int first = segment.installed;
        int count = Math.min(KeptRows.PER_PAGE - first % KeptRows.PER_PAGE, segment.leftToInstall());
        @Nullable Row[] rows = new Row[count];
        last = null;
        RowMark[] marks = new RowMark[count];
        for (int i = 0; i < count; i++) {
            marks[i] = segment.reader.mark(first + i);
        }
        shown.moveUnchanged(segment, first, marks, rows);
        takeUnchangedPending(segment, marks, rows);
        for (int done = 0; done < count; ) {
            done = offerOthers(segment, done, rows);
        }
        segment.kept.keep(first, rows);
        segment.installed += count;
        return count;
    }

    /** Shows the pending documents that a page has with the very same row, as most of a refresh's are, without reading them. */
    private void takeUnchangedPending(TableSegment segment, RowMark[] marks, @Nullable Row[] rows) throws IOException {
        for (int i = 0; i < marks.length; i++) {
            Pending waiting = segment.live.get(segment.installed + i) ? null : pending.withMark(marks[i]);
            if (waiting != null) {
                pending.remove(waiting);
                hide(waiting);
                shown.revive(segment, segment.installed + i);
                shown.noteKey(waiting.key, segment, segment.installed + i);
                rows[i] = KeptRows.isSmall(waiting.row) ? waiting.row : null;
            }
        }
    }

    /** Offers some of that page's documents that have not moved, and adds their rows. Returns where it has stopped. */
    private int offerOthers(TableSegment segment, int from, @Nullable Row[] rows) throws IOException {
        List<Place> places = new ArrayList<>();
        List<DocumentKey> keys = new ArrayList<>();
        int next = from;
        for (long bytes = 0; next < rows.length && bytes < OFFERED_BYTES; next++) {
            int doc = segment.installed + next;
            if (!segment.live.get(doc)) {
                Row row = segment.reader.row(doc);
                places.add(new Place(segment, doc, row));
                keys.add(row.key());
                bytes += row.bytes().length;
            }
        }
        shown.prefetch(keys);
        for (int i = 0; i < places.size(); i++) {
            Place place = places.get(i);
            offer(place, keys.get(i));
            if (segment.live.get(place.doc()) && !segment.changed.has(place.doc()) && KeptRows.isSmall(place.row())) {
                rows[place.doc() - segment.installed] = place.row();
            }
        }
        return next;
    }

    /**
     * Offers one of a segment's documents. It moves there if its text is that of a state which views may show, and which has been
     * applied here. So a segment from anywhere, at any time, changes no document.
     */
    private void offer(Place here, DocumentKey key) throws IOException {
        TableSegment segment = here.segment();
        int doc = here.doc();
        Row offered = here.row();
        Pending waiting = pending.get(key);
        List<Edit> edits = waiting == null ? null : editsToShow(here, waiting.row);
        Row row;
        if (waiting != null && edits != null) {
            row = waiting.row;
            pending.remove(waiting);
            hide(waiting);
        } else if (waiting != null && waiting.since <= offered.seqNo() && offered.seqNo() < waiting.row.seqNo()) {
            // It has changed again. Without this, a document that changes all the time would never be shown.
            row = offered;
            edits = List.of();
            // The job that had it may be this segment's.
            if (offered.hasTextOf(waiting.row)) {
                pending.change(waiting, waiting.row, waiting.text);
            }
            hide(waiting);
            waiting.unseen = false;
            long builtAt = segment.stored.positions().getOrDefault(waiting.shard, 0L);
            pending.showUpTo(waiting, Math.clamp(builtAt, offered.seqNo() + 1, waiting.row.seqNo()));
        } else {
            Place old = waiting != null && waiting.unseen ? null : shown.find(key);
            if (old == null || (here.isSetAside() && !old.isSetAside() && !old.segment().condemned)) {
                return;
            }
            row = old.row();
            edits = editsToShow(here, row);
            if (edits == null) {
                return;
            }
            shown.kill(old.segment(), old.doc());
        }
        shown.revive(segment, doc);
        shown.noteKey(key, segment, doc);
        if (!row.isSameAs(offered)) {
            shown.change(here, row, edits);
        }
    }

    /** Null if it cannot be shown there. A later row may have fields that are not known here yet, whose columns could not be put right. */
    private @Nullable List<Edit> editsToShow(Place offered, Row wanted) throws IOException {
        if (!offered.row().hasTextOf(wanted) || offered.row().seqNo() > wanted.seqNo()) {
            return null;
        }
        if (offered.row().isSameAs(wanted) || wanted.scope().equals(Notes.INDEX)) {
            return List.of();
        }
        Mapping mapping = mappingOf(wanted.scope());
        return mapping == null
                ? shown.prepare(offered, wanted, null)
                : shown.prepare(
                        offered,
                        mapping,
                        between(mapping, offered.row(), wanted, parser.parse(mapping, wanted.skeleton())));
    }

    /** @param parsed the source or the skeleton of the later row, if that is usual */
    private static LiveValues.Changes between(Mapping mapping, Row before, Row after, @Nullable ParsedSource parsed) {
        return sink -> {
            LiveValues.Changes changes = parsed == null ? null : parsed.changesFrom(before.skeleton());
            (changes != null ? changes : ColumnChanges.between(mapping, before, after)).tell(sink);
        };
    }

    private void learn(Mapping mapping, int shard) {
        Written written = mappings.computeIfAbsent(mapping.index(), first -> new Written(mapping));
        written.shards.set(shard);
        if (written.mapping.version() < mapping.version()) {
            written.mapping = mapping;
        }
    }

    private void forget(String scope, int shard) {
        mappings.computeIfPresent(scope, (key, written) -> {
            written.shards.clear(shard);
            return written.shards.isEmpty() ? null : written;
        });
    }

    /** It has the fields of all the scope's documents. Null for notes, and for an index that was deleted long before this copy came to its drop. */
    @Nullable
    Mapping mappingOf(String scope) {
        Written written = mappings.get(scope);
        if (written != null) {
            return written.mapping;
        }
        return scope.equals(Notes.INDEX) ? null : mappingsAtOpening.apply(scope);
    }

    Workload workload() {
        return workload;
    }

    long readBytes() {
        return readBytes[0];
    }

    void setCount(int shard, long documents) {
        counts.put(shard, new long[] {documents});
    }

    /** In all its shards. */
    long count() {
        long all = 0;
        for (IntObjectHashMap.IntObjectCursor<long[]> shard : counts) {
            all += shard.value[0];
        }
        return all;
    }

    long count(int shard) {
        return countOf(shard)[0];
    }

    private long[] countOf(int shard) {
        return requireNonNull(counts.get(shard));
    }
}
