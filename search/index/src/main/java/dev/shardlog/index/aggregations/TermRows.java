package dev.shardlog.index.aggregations;

import static dev.shardlog.index.aggregations.Counts.FIRST;
import static dev.shardlog.index.aggregations.Counts.NONES;
import static org.apache.lucene.util.BitUtil.VH_LE_LONG;

import dev.shardlog.documents.values.FieldType;
import dev.shardlog.index.columns.Column;
import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.hits.FieldReader;
import dev.shardlog.index.matching.Derivation;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One segment's terms of some keywords that searches count together, in one row for each document. So a match costs one wait for
 * memory, however many facets it counts in. A slot has the {@linkplain Counts code} of a term's number in its dictionary, or one
 * that means none. A row of zeros is <b>unknown</b>: that document's terms did not fit, and must be read from the columns.
 */
final class TermRows implements Derivation.Structure {
    private static final int MOST_SLOTS = 24;
    private static final int LIKELY_SLOT_BYTES = 3;

    /** A facet gets as many slots as leave one document in this many unknown. */
    private static final int FEW_UNKNOWN = 128;

    /** It gets none if it has a term for under one document in this many. */
    private static final int SPARSE = 32;

    /** @param dictionary the {@linkplain TermDictionaries.TermDictionary#serial serial} of the one that numbers its terms */
    record Facet(String path, @Nullable Key missing, long dictionary) {}

    /**
     * @param live whether the rows follow the columns. Otherwise they have the terms that the segment was built with
     * @param patience how many times the segment's documents are counted without
     */
    record Recipe(TermDictionaries dictionaries, String index, List<Facet> facets, boolean live, int patience)
            implements Derivation<TermRows>, Accountable {
        @Override
        public long price(SearchedSegment segment) {
            return patience * (segment.maxDoc() + 2L * Bucketing.COST_OF_OPENING);
        }

        @Override
        public long likelyBytes(SearchedSegment segment) throws IOException {
            long slots = 0;
            for (String field : fields()) {
                slots += Math.clamp(segment.column(field, true).column().usualMostValues(), 1, MOST_SLOTS);
            }
            return LIKELY_SLOT_BYTES * slots * segment.maxDoc();
        }

        List<String> fields() {
            return facets.stream()
                    .map(facet -> Schema.scoped(index, facet.path()))
                    .toList();
        }

        @Override
        public List<String> liveFields() {
            return live ? fields() : List.of();
        }

        @Override
        public TermRows build(SearchedSegment newest) throws IOException {
            return new TermRows(this, newest);
        }

        @Override
        public long ramBytesUsed() {
            return facets.stream()
                    .mapToLong(facet -> 128
                            + 2L * facet.path().length()
                            + (facet.missing() == null ? 0 : facet.missing().termBytes()))
                    .sum();
        }
    }

    final RowLayout layout;

    private final Recipe recipe;

    /** With room after the last row for reading a whole long. */
    private final byte[] rows;

    private TermRows(Recipe recipe, SearchedSegment newest) throws IOException {
        this.recipe = recipe;
        int maxDoc = newest.maxDoc();
        Source[] sources = open(newest);
        int[] slots = new int[sources.length];
        int[] bits = new int[sources.length];
        for (int facet = 0; facet < sources.length; facet++) {
            Source source = sources[facet];
            Census census = source.census(maxDoc);
            // Terms that changes bring need room too.
            long greatest = FIRST + (recipe.live() ? 2L * source.terms() + 64 : census.greatest);
            bits[facet] = Long.SIZE - Long.numberOfLeadingZeros(greatest);
            slots[facet] = bits[facet] > Counts.MOST_PACKED_BITS ? 0 : census.slots(maxDoc);
        }
        RowLayout wanted = new RowLayout(slots, bits);
        long bytes = (long) wanted.rowBytes * maxDoc;
        // Its likely size was only a guess.
        boolean fits = bytes < ArrayUtil.MAX_ARRAY_LENGTH - Long.BYTES
                && newest.hasRoomFor(recipe, bytes - (long) LIKELY_SLOT_BYTES * sources.length * maxDoc);
        this.layout = fits ? wanted : new RowLayout(new int[slots.length], bits);
        this.rows = new byte[layout.rowBytes * maxDoc + Long.BYTES];
        Matches.listAll(maxDoc, (docs, count) -> write(sources, docs, count));
    }

    /** How many terms the documents have. */
    private static final class Census implements IOConsumer<Entries> {
        private final int[] withAtLeast = new int[MOST_SLOTS + 2];
        long greatest;

        @Override
        public void accept(Entries terms) {
            for (int i = 0, nth = 0; i < terms.size; i++) {
                nth = i > 0 && terms.docs[i] == terms.docs[i - 1] ? nth + 1 : 1;
                withAtLeast[Math.min(nth, MOST_SLOTS + 1)]++;
                greatest = Math.max(greatest, terms.values[i]);
            }
        }

        int slots(int maxDoc) {
            for (int slots = 1; withAtLeast[1] > maxDoc / SPARSE && slots <= MOST_SLOTS; slots++) {
                if (withAtLeast[slots + 1] <= maxDoc / FEW_UNKNOWN) {
                    return slots;
                }
            }
            return 0;
        }
    }

    private static final class GivenUp extends RuntimeException {}

    /** Reads the numbers that one facet's terms have in its dictionary. */
    private final class Source {
        private final SearchedSegment newest;
        private final @Nullable Key missing;
        private final FieldReader values;
        private final Column column;

        /** Null once it has been given up, and then no new search asks for these rows. */
        private final TermDictionaries.@Nullable TermDictionary dictionary;

        private Grouping.@Nullable Grouper grouper;

        Source(SearchedSegment newest, Facet facet) throws IOException {
            this.values = FieldReader.of(
                    newest, recipe.index(), new SearchColumn(facet.path(), FieldType.KEYWORD), facet.missing());
            this.column = values.column().column();
            this.dictionary =
                    recipe.dictionaries().find(Schema.scoped(recipe.index(), facet.path()), facet.dictionary());
            this.newest = newest;
            this.missing = facet.missing();
        }

        /** No search pays for the terms that it adds, so it adds them only while the dictionary is counted. */
        private Grouping.Grouper grouper(TermDictionaries.TermDictionary kept) throws IOException {
            if (grouper == null) {
                LongConsumer memory = bytes -> {
                    if (kept.isGivenUp()) {
                        throw new GivenUp();
                    }
                };
                grouper = new TermGrouping(kept, missing, memory).open(newest, values::column);
            }
            return grouper;
        }

        /** An empty one if its terms are too many to number. */
        Census census(int maxDoc) throws IOException {
            Census census = new Census();
            boolean[] whole = {recipe.dictionaries().mayHold(column.termCount())};
            Matches.listAll(maxDoc, (docs, count) -> whole[0] = whole[0] && read(docs, count, census));
            return whole[0] ? census : new Census();
        }

        int terms() {
            return dictionary == null ? 0 : dictionary.size();
        }

        /** Returns false if the terms have no numbers any more. */
        boolean read(int[] docs, int count, IOConsumer<Entries> batches) throws IOException {
            if (dictionary == null) {
                return false;
            }
            try {
                Grouping.Grouper known = grouper(dictionary);
                values.read(docs, count, batch -> batches.accept(known.group(recipe.live() ? real(batch) : batch)));
                return true;
            } catch (GivenUp stopped) {
                return false;
            }
        }

        /** A document that is changing just now may seem to have terms that there are not. */
        private Entries real(Entries batch) {
            int terms = column.termCount();
            int least = values.isDirect() ? 0 : FieldReader.NO_TERM;
            int size = 0;
            for (int i = 0; i < batch.size; i++) {
                batch.docs[size] = batch.docs[i];
                batch.values[size] = batch.values[i];
                size += batch.values[i] >= least && batch.values[i] < terms ? 1 : 0;
            }
            batch.size = size;
            return batch;
        }
    }

    private Source[] open(SearchedSegment newest) throws IOException {
        Source[] sources = new Source[recipe.facets().size()];
        for (int facet = 0; facet < sources.length; facet++) {
            sources[facet] = new Source(newest, recipe.facets().get(facet));
        }
        return sources;
    }

    private void write(Source[] sources, int[] docs, int count) throws IOException {
        boolean[] unknown = new boolean[count];
        int[][] codes = new int[sources.length][];
        for (int facet = 0; facet < sources.length; facet++) {
            codes[facet] = codesOf(facet, sources[facet], docs, count, unknown);
        }
        // Whoever reads a code must find its term in the dictionary.
        VarHandle.releaseFence();
        int[] written = new int[sources.length];
        long[] words = new long[count];
        for (RowLayout.Word word : layout.words) {
            Arrays.fill(words, 0);
            for (RowLayout.Slot slot : word.slots()) {
                int[] its = codes[slot.facet()];
                for (int i = 0, first = count * written[slot.facet()]++; i < count; i++) {
                    words[i] |= (long) its[first + i] << slot.shift();
                }
            }
            for (int i = 0; i < count; i++) {
                int at = docs[i] * layout.rowBytes + word.offset();
                for (int part = 0; part < word.bytes(); part++) {
                    rows[at + part] = unknown[i] ? 0 : (byte) (words[i] >>> (Byte.SIZE * part));
                }
            }
        }
    }

    /** All the documents' codes for the first slot, then for the second, and so on. */
    private int[] codesOf(int facet, Source source, int[] docs, int count, boolean[] unknown) throws IOException {
        int slots = layout.slotsOf(facet);
        int[] codes = new int[slots * count];
        Arrays.setAll(codes, at -> Counts.NONE + docs[at % count] % NONES);
        int[] place = {0};
        IOConsumer<Entries> fill = terms -> {
            for (int i = 0, nth = 0; i < terms.size; i++) {
                nth = i > 0 && terms.docs[i] == terms.docs[i - 1] ? nth + 1 : 0;
                while (docs[place[0]] < terms.docs[i]) {
                    place[0]++;
                }
                if (nth < slots && layout.fits(facet, FIRST + terms.values[i])) {
                    codes[nth * count + place[0]] = FIRST + (int) terms.values[i];
                } else {
                    unknown[place[0]] = true;
                }
            }
        };
        if (slots > 0 && !source.read(docs, count, fill)) {
            Arrays.fill(unknown, true);
        }
        return codes;
    }

    @Override
    public void refresh(SearchedSegment newest, int[] docs, int count) throws IOException {
        Source[] sources = open(newest);
        for (int from = 0; from < count; from += Matches.BATCH) {
            int[] some = Arrays.copyOfRange(docs, from, Math.min(count, from + Matches.BATCH));
            write(sources, some, some.length);
        }
    }

    @Override
    public long bytes() {
        return rows.length + 512L * (1 + layout.words.length);
    }

    /** Reads one word of some documents' rows. Bits beyond its slots mean nothing. */
    void gather(RowLayout.Word word, int[] docs, int from, int count, long[] into) {
        byte[] all = rows;
        int rowBytes = layout.rowBytes;
        int offset = word.offset();
        for (int i = 0; i < count; i++) {
            into[i] = (long) VH_LE_LONG.get(all, docs[from + i] * rowBytes + offset);
        }
    }
}
