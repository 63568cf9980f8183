package dev.shardlog.index.aggregations;

import static dev.shardlog.index.aggregations.NumberClasses.OTHER;

import dev.shardlog.documents.values.Values;
import dev.shardlog.index.hits.FieldReader;
import dev.shardlog.index.matching.Derivation;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.Accountable;
import org.jspecify.annotations.Nullable;

/**
 * One segment's class of each document, for one way to cut a column's numbers into buckets. It follows the column.
 *
 * <p>A document's code is a byte, the lowest for the commonest classes, or {@code OTHER} if only its values can tell. The lowest
 * codes are in {@link Planes} too.
 */
final class NumberCodes implements Derivation.Structure {
    static final int CODES = OTHER + 1;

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

    /** Empty if most documents would be {@code OTHER}. */
    private final byte[] codes;

    /** Null unless most documents have low codes. */
    private final @Nullable Planes planes;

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
            low += Byte.toUnsignedInt(all[doc]) < Planes.HIGH ? 1 : 0;
        }
        this.codes = counts[OTHER] > maxDoc / 2 ? new byte[0] : all;
        Planes marked = low > maxDoc / 2 ? new Planes(maxDoc) : null;
        for (int doc = 0; marked != null && doc < maxDoc; doc++) {
            marked.set(doc, Byte.toUnsignedInt(all[doc]));
        }
        this.planes = marked;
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

    @Override
    public void refresh(SearchedSegment newest, int[] docs, int count) throws IOException {
        if (isUseful()) {
            classify(open(newest), docs, count, codes);
            for (int i = 0; planes != null && i < count; i++) {
                planes.set(docs[i], Byte.toUnsignedInt(codes[docs[i]]));
            }
        }
    }

    @Override
    public long bytes() {
        return NumberClasses.BYTES + codes.length + (planes == null ? 0 : planes.bytes());
    }

    boolean isUseful() {
        return codes.length > 0;
    }

    @Nullable
    Planes planes() {
        return planes;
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
}
