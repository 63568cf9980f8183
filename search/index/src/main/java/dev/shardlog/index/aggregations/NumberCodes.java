package dev.shardlog.index.aggregations;

import static dev.shardlog.index.aggregations.NumberClasses.OTHER;

import dev.shardlog.documents.values.Values;
import dev.shardlog.index.hits.FieldReader;
import dev.shardlog.index.matching.Derivation;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * One segment's class of each document, for one way to cut a column's numbers into buckets. It follows the column.
 *
 * <pre>
 * codes    a byte for each document, the lowest for the commonest classes. OTHER if only its values can tell
 * planes   for each 64 documents, four longs: each has one bit of their codes, where 15 stands for all higher codes too
 * </pre>
 *
 * <p>Many matches are counted by the planes, 64 at a time, without being listed.
 */
final class NumberCodes implements Derivation.Structure {
    static final int CODES = OTHER + 1;

    private static final int PLANES = 4;
    private static final int HIGH = (1 << PLANES) - 1;

    /** @param column without its format */
    record Recipe(
            String index, SearchColumn column, @Nullable Key missing, Classing classing)
            implements Derivation<NumberCodes>, Accountable {
        /** In documents that are counted without. */
        @Override
        public long price(SearchedSegment segment) {
            return 2L * segment.maxDoc() + 4 * Bucketing.COST_OF_OPENING;
        }

        @Override
        public long likelyBytes(SearchedSegment segment) {
            return NumberClasses.BYTES + segment.maxDoc() * 3L / 2;
        }

        @Override
        public List<String> liveFields() {
            return FieldReader.fieldsOf(index, column);
        }

        @Override
        public NumberCodes build(SearchedSegment newest) throws IOException {
            return new NumberCodes(this, newest);
        }

        @Override
        public long ramBytesUsed() {
            return 2L * column.path().length()
                    + 64L * (column.floatIn().size() + column.mixedIn().size())
                    + (classing instanceof Classing.Spans(List<Long> starts) ? 32L * starts.size() : 0);
        }
    }

    private final Recipe recipe;
    private final NumberClasses classes;

    /** Empty if most documents would be {@code OTHER}, and then so are the planes. */
    private final byte[] codes;

    /** Empty unless most documents have low codes. */
    private final long[] planes;

    private NumberCodes(Recipe recipe, SearchedSegment newest) throws IOException {
        this.recipe = recipe;
        this.classes = new NumberClasses(recipe.classing().keys(new Edges(recipe.column(), recipe.index())));
        int maxDoc = newest.maxDoc();
        byte[] all = new byte[maxDoc];
        FieldReader values = open(newest);
        Matches.listAll(maxDoc, (docs, count) -> classify(values, docs, count, all));

        int[] counts = new int[CODES];
        for (byte code : all) {
            counts[Byte.toUnsignedInt(code)]++;
        }
        byte[] renamed = classes.reorder(counts);
        int low = 0;
        for (int doc = 0; doc < maxDoc; doc++) {
            all[doc] = renamed[Byte.toUnsignedInt(all[doc])];
            low += Byte.toUnsignedInt(all[doc]) < HIGH ? 1 : 0;
        }
        this.codes = counts[OTHER] > maxDoc / 2 ? new byte[0] : all;
        this.planes = new long[low > maxDoc / 2 ? PLANES * FixedBitSet.bits2words(codes.length) : 0];
        for (int doc = 0; planes.length > 0 && doc < maxDoc; doc++) {
            mark(doc);
        }
    }

    private FieldReader open(SearchedSegment newest) throws IOException {
        return FieldReader.of(newest, recipe.index(), recipe.column(), recipe.missing())
                .rounding();
    }

    private void classify(FieldReader values, int[] docs, int count, byte[] into) throws IOException {
        for (int i = 0; i < count; i++) {
            into[docs[i]] = (byte) classes.none();
        }
        boolean mixed = recipe.column().mixedIn().contains(recipe.index());
        values.read(docs, count, batch -> {
            for (int i = 0; i < batch.size; i++) {
                int doc = batch.docs[i];
                // A search that matches such a long is refused, and only that one.
                boolean huge = mixed && Math.abs(Values.real(batch.values[i])) >= 0x1p53;
                byte code = (byte) (huge ? OTHER : classes.codeOf(batch.values[i]));
                into[doc] = i > 0 && batch.docs[i - 1] == doc && into[doc] != code ? (byte) OTHER : code;
            }
        });
    }

    private void mark(int doc) {
        long code = Math.min(HIGH, Byte.toUnsignedInt(codes[doc]));
        for (int bit = 0, at = PLANES * (doc >> 6); bit < PLANES; bit++, at++) {
            planes[at] = (planes[at] & ~(1L << doc)) | (((code >> bit) & 1) << doc);
        }
    }

    @Override
    public void refresh(SearchedSegment newest, int[] docs, int count) throws IOException {
        if (isUseful()) {
            classify(open(newest), docs, count, codes);
            for (int i = 0; planes.length > 0 && i < count; i++) {
                mark(docs[i]);
            }
        }
    }

    @Override
    public long bytes() {
        return NumberClasses.BYTES + codes.length + (long) Long.BYTES * planes.length;
    }

    boolean isUseful() {
        return codes.length > 0;
    }

    boolean hasPlanes() {
        return planes.length > 0;
    }

    NumberClasses classes() {
        return classes;
    }

    /** Gives the codes of some documents. Counting them in the same loop would keep their waits for memory from overlapping. */
    void gather(int[] docs, int from, int count, byte[] into) {
        byte[] all = codes;
        for (int i = 0; i < count; i++) {
            into[i] = all[docs[from + i]];
        }
    }

    /**
     * Sets the counts of the low codes among some documents, and leaves just the others among those.
     *
     * @param words bits, of which the first stands for {@code base}
     */
    void countLow(long[] words, int base, int wordCount, int[] counts) {
        int first = PLANES * (base >> 6);
        // First, for each set of bits, the documents that have at least those.
        countSets(words, first, wordCount, -1L, counts, 0);
        countSets(words, first, wordCount, 0, counts, 8);
        for (int bit = 1; bit < HIGH; bit <<= 1) {
            for (int code = 0; code < HIGH; code++) {
                counts[code] -= (code & bit) == 0 ? counts[code | bit] : 0;
            }
        }
        Arrays.fill(counts, HIGH, CODES, 0);
        long[] bits = planes;
        for (int i = 0, at = first; i < wordCount; i++, at += PLANES) {
            words[i] &= bits[at] & bits[at + 1] & bits[at + 2] & bits[at + 3];
        }
    }

    /** Two counts share each sum, since the processor has too few registers for eight. */
    private void countSets(long[] words, int first, int wordCount, long anyFourth, int[] counts, int place) {
        long[] bits = planes;
        long sumOfNeither = 0;
        long sumOfFirst = 0;
        long sumOfSecond = 0;
        long sumOfBoth = 0;
        for (int i = 0, at = first; i < wordCount; i++, at += PLANES) {
            long all = words[i] & (bits[at + 3] | anyFourth);
            long withFirst = all & bits[at];
            long withSecond = all & bits[at + 1];
            long third = bits[at + 2];
            sumOfNeither += countTwice(all, third);
            sumOfFirst += countTwice(withFirst, third);
            sumOfSecond += countTwice(withSecond, third);
            sumOfBoth += countTwice(withFirst & withSecond, third);
        }
        put(sumOfNeither, counts, place);
        put(sumOfFirst, counts, place + 1);
        put(sumOfSecond, counts, place + 2);
        put(sumOfBoth, counts, place + 3);
    }

    private static long countTwice(long docs, long third) {
        return Long.bitCount(docs) + ((long) Long.bitCount(docs & third) << Integer.SIZE);
    }

    private static void put(long sums, int[] counts, int code) {
        counts[code] = (int) sums;
        counts[code + 4] = (int) (sums >>> Integer.SIZE);
    }
}
