package dev.shardlog.index.hits;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.values.DynamicNumber;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Values;
import dev.shardlog.index.columns.Bounds;
import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.geo.Ruler;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.store.BooleanRepeats;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread's reader of a field to sort or aggregate by, in one segment. It gives a keyword's term numbers, a boolean's 0
 * and 1, and the longs and the doubles of a dynamic number as one column of doubles. It refuses a long that would then equal its
 * neighbour, unless it is {@linkplain #rounding for arithmetic}.
 */
public final class FieldReader {
    /** Stands for the keyword of a document that has none. */
    public static final int NO_TERM = -1;

    private static final int BATCH = 512;
    private static final BytesRef TRUE = new BytesRef("true");

    private final ColumnReader column;
    private final @Nullable LongUnaryOperator convert;

    /** The doubles of a dynamic number, if {@code column} has its longs, or a boolean's repeats. */
    private final @Nullable ColumnReader more;

    private final @Nullable Long missing;
    private final Entries first = new Entries();
    private final Entries second = new Entries();
    private final Entries joined = new Entries();

    /** The field's path, if its longs have to stay apart as doubles. */
    private @Nullable String exactPath;

    private @Nullable Ruler ruler;

    public FieldReader(ColumnReader numbers) {
        this(numbers, null, null, null);
    }

    private FieldReader(
            ColumnReader column,
            @Nullable LongUnaryOperator convert,
            @Nullable ColumnReader more,
            @Nullable Long missing) {
        this.column = column;
        this.convert = convert;
        this.more = more;
        this.missing = missing;
    }

    /** @param missing the value of a document that has none */
    public static FieldReader of(SearchedSegment segment, String index, SearchColumn column, @Nullable Key missing)
            throws IOException {
        String field = Schema.scoped(index, column.path());
        Long otherwise = missing == null ? null : column.hasTerms() ? NO_TERM : (Long) missing.number();
        if (column.origins() != null) {
            FieldReader points = new FieldReader(segment.column(field, false));
            points.ruler = new Ruler(column.origins(), segment, field);
            return points;
        }
        if (column.type() == FieldType.BOOLEAN) {
            ColumnReader terms = segment.column(field, true);
            long[] truths = new long[terms.column().termCount()];
            for (int number = 0; number < truths.length; number++) {
                truths[number] = terms.termOf(number).equals(TRUE) ? 1 : 0;
            }
            String repeats = BooleanRepeats.columnOf(field);
            return new FieldReader(
                    terms,
                    // Whoever reads the newest values may meet a term that has come since.
                    number -> number >= 0 && number < truths.length ? truths[(int) number] : 0,
                    segment.mayHave(repeats) ? segment.column(repeats, false) : null,
                    otherwise);
        }
        if (!column.mixedIn().contains(index)) {
            return new FieldReader(segment.column(field, column.hasTerms()), null, null, otherwise);
        }
        String realsField = Field.realsOf(field);
        FieldReader mixed = segment.mayHave(field)
                ? new FieldReader(
                        segment.column(field, false),
                        whole -> Values.ordered((double) whole),
                        segment.mayHave(realsField) ? segment.column(realsField, false) : null,
                        otherwise)
                : new FieldReader(segment.column(realsField, false), null, null, otherwise);
        mixed.exactPath = column.path();
        return mixed;
    }

    /** Those whose columns {@link #of} may read. */
    public static List<String> fieldsOf(String index, SearchColumn column) {
        String field = Schema.scoped(index, column.path());
        if (column.type() == FieldType.BOOLEAN) {
            return List.of(field, BooleanRepeats.columnOf(field));
        }
        return column.mixedIn().contains(index) ? List.of(field, Field.realsOf(field)) : List.of(field);
    }

    /** Has it give each long's nearest double, as sums and scores take it from any field. */
    public FieldReader rounding() {
        exactPath = null;
        return this;
    }

    /** For a keyword's terms. */
    public ColumnReader column() {
        return column;
    }

    /** Null unless it gives the distances of points. */
    public @Nullable Ruler ruler() {
        return ruler;
    }

    /** Whether it gives just what its {@link #column} does. */
    public boolean isDirect() {
        return convert == null && missing == null && ruler == null;
    }

    /** Like {@link ColumnReader#read}. */
    public void read(int[] docs, int count, IOConsumer<Entries> batches) throws IOException {
        if (isDirect()) {
            column.read(docs, count, batches);
            return;
        }
        Ruler measuring = ruler;
        if (measuring != null) {
            column.read(docs, count, batch -> {
                measuring.measure(batch);
                batches.accept(batch);
            });
            return;
        }
        for (int from = 0; from < count; from += BATCH) {
            int[] some = Arrays.copyOfRange(docs, from, Math.min(count, from + BATCH));
            readAll(column, some, first);
            for (int i = 0; convert != null && i < first.size; i++) {
                if (exactPath != null && !DynamicNumber.fitsDouble(first.values[i])) {
                    throw Failure.invalid(
                            "cannot sort or group by [" + exactPath
                                    + "], which has both fractions and whole numbers beyond 2^53; filter those out, or load a new index that declares it a long or a keyword");
                }
                first.values[i] = convert.applyAsLong(first.values[i]);
            }
            if (more != null) {
                readAll(more, some, second);
            }
            join(some);
            batches.accept(joined);
        }
    }

    private static void readAll(ColumnReader reader, int[] docs, Entries into) throws IOException {
        into.size = 0;
        reader.read(docs, docs.length, batch -> into.addAll(batch, 0, batch.size));
    }

    private void join(int[] docs) {
        joined.size = 0;
        int inFirst = 0;
        int inSecond = 0;
        for (int doc : docs) {
            int start = joined.size;
            for (; inFirst < first.size && first.docs[inFirst] == doc; inFirst++) {
                joined.add(doc, first.values[inFirst]);
            }
            for (; inSecond < second.size && second.docs[inSecond] == doc; inSecond++) {
                joined.add(doc, second.values[inSecond]);
            }
            if (joined.size > start + 1) {
                Arrays.sort(joined.values, start, joined.size);
            } else if (joined.size == start && missing != null) {
                joined.add(doc, missing);
            }
        }
    }

    /** No document in the block that has this one has a higher number, or else a lower one, counting {@code none} for none. */
    public long bound(int doc, boolean highest, long none) {
        if (ruler != null) {
            return highest ? Long.MAX_VALUE : Math.min(Values.ordered(0), none);
        }
        Bounds bounds = column.column().bounds();
        long bound = highest ? bounds.greatest(doc) : bounds.least(doc);
        if (convert != null && bounds.least(doc) <= bounds.greatest(doc)) {
            // A boolean's term numbers are in no order.
            bound = column.column().hasTerms() ? (highest ? 1 : 0) : convert.applyAsLong(bound);
        }
        if (more != null) {
            Bounds others = more.column().bounds();
            bound = highest ? Math.max(bound, others.greatest(doc)) : Math.min(bound, others.least(doc));
        }
        return !bounds.hasGaps(doc) ? bound : highest ? Math.max(bound, none) : Math.min(bound, none);
    }
}
