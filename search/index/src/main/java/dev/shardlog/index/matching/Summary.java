package dev.shardlog.index.matching;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.columns.Column;
import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.columns.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * What each parent's children come to, of those that meet some conditions. A search reads it in place of their columns, and joins only
 * the parents that it leaves in doubt. Any thread may read.
 */
public final class Summary implements Derivation.Structure {
    /** Building one takes about as long as this many searches lose without it. */
    private static final int SEARCHES_PER_BUILD = 16;

    /** Fewer children are joined as quickly. */
    private static final int LEAST_CHILDREN = 256;

    private static final int SAMPLES = 2048;
    private static final int BATCH = 4096;

    public enum Kind {
        /** A bit: whether it has any. */
        ANY,
        /** 64 bits: in which <b>bands</b> of a field they have values. The bands hold about as many values each. */
        SPREAD,
        LEAST,
        GREATEST
    }

    /**
     * @param parents the path of the parents
     * @param children that of the children, whose segment it is derived from
     * @param field a column of numbers; empty for {@link Kind#ANY}
     * @param missing what a parent gets if none of those children has a value
     */
    public record Recipe(
            String index, String parents, String children, Conditions conditions, Kind kind, String field, long missing)
            implements Derivation<Summary>, Accountable {
        @Override
        public long price(SearchedSegment segment) {
            return SEARCHES_PER_BUILD;
        }

        @Override
        public long likelyBytes(SearchedSegment segment) {
            long count = requireNonNull(segment.at(index, parents)).maxDoc();
            return kind == Kind.ANY ? count / Byte.SIZE : count * Long.BYTES;
        }

        @Override
        public List<String> liveFields() {
            return kind == Kind.ANY || conditions.fields().contains(field)
                    ? conditions.fields()
                    : Stream.concat(conditions.fields().stream(), Stream.of(field))
                            .toList();
        }

        @Override
        public Summary build(SearchedSegment newest) throws IOException {
            return new Summary(this, joinOf(newest));
        }

        private Join joinOf(SearchedSegment newest) throws IOException {
            return requireNonNull(Join.above(newest, index, parents)).withChildren(newest);
        }

        @Override
        public long ramBytesUsed() {
            return conditions.bytes();
        }
    }

    private final Recipe recipe;
    private final List<String> fields;

    /** For each parent a bit, or else a number. */
    private final long[] cells;

    /** The least value of each band. The first is open. */
    private final long[] bands;

    private final int likelyCount;

    private Summary(Recipe recipe, Join join) throws IOException {
        int parents = join.parents().maxDoc();
        this.recipe = recipe;
        this.fields = recipe.liveFields();
        this.cells = new long[recipe.kind == Kind.ANY ? FixedBitSet.bits2words(parents) : parents];
        this.bands = recipe.kind == Kind.SPREAD ? bandsOf(join.children(), recipe.field) : new long[0];
        for (int first = 0; first < parents; first += BATCH) {
            int[] some =
                    IntStream.range(first, Math.min(parents, first + BATCH)).toArray();
            summarize(join, some, some.length);
        }
        this.likelyCount = recipe.kind == Kind.ANY ? new FixedBitSet(cells, parents).cardinality() : parents;
    }

    private static long[] bandsOf(SearchedSegment children, String field) throws IOException {
        int[] sample = new int[Math.min(SAMPLES, children.maxDoc())];
        Arrays.setAll(sample, i -> (int) ((long) i * children.maxDoc() / sample.length));
        LongArrayList values = LongArrayList.from(0);
        children.column(field, false)
                .read(sample, sample.length, entries -> values.add(entries.values, 0, Math.min(entries.size, SAMPLES)));
        values.sort();
        long[] bands = new long[Long.SIZE];
        Arrays.setAll(bands, band -> values.get(band * values.size() / bands.length));
        return bands;
    }

    /** It never falls as the value rises. */
    int bandOf(long value) {
        int band = 0;
        for (int step = Long.SIZE / 2; step > 0; step >>= 1) {
            band += bands[band + step] <= value ? step : 0;
        }
        return band;
    }

    @Override
    public long bytes() {
        return (long) Long.BYTES * (cells.length + bands.length);
    }

    @Override
    public void refresh(SearchedSegment newest, int[] docs, int count) throws IOException {
        Join join = recipe.joinOf(newest);
        int[] parents = new int[count];
        Arrays.setAll(parents, i -> join.parentOf(docs[i]));
        int size = 0;
        for (int parent : parents) {
            if (parent != Join.NONE && (size == 0 || parents[size - 1] != parent)) {
                parents[size++] = parent;
            }
        }
        summarize(join, parents, size);
    }

    private void summarize(Join join, int[] parents, int count) throws IOException {
        ColumnReader column = recipe.kind == Kind.ANY ? null : join.children().column(recipe.field, false);
        Families.visit(join, parents, count, recipe.conditions, (from, to, children, size) -> {
            if (column == null) {
                for (int i = from; i < to; i++) {
                    cells[parents[i] >> 6] &= ~(1L << parents[i]);
                }
                for (int i = 0; i < size; i++) {
                    int parent = join.parentOf(children[i]);
                    cells[parent >> 6] |= 1L << parent;
                }
                return;
            }
            for (int i = from; i < to; i++) {
                cells[parents[i]] = recipe.missing;
            }
            int[] last = {Join.NONE};
            column.read(children, size, entries -> last[0] = take(join, entries, last[0]));
        });
    }

    /** Is given the parent of the value before these, and returns that of the last. */
    private int take(Join join, Entries entries, int before) {
        int last = before;
        for (int i = 0; i < entries.size; i++) {
            int parent = join.parentOf(entries.docs[i]);
            long value = entries.values[i];
            cells[parent] = switch (recipe.kind) {
                case ANY, SPREAD -> cells[parent] | (1L << bandOf(value));
                case LEAST -> parent == last ? Math.min(cells[parent], value) : value;
                case GREATEST -> parent == last ? Math.max(cells[parent], value) : value;
            };
            last = parent;
        }
        return last;
    }

    /** Null unless searches have asked for it often enough. */
    public static @Nullable Reader read(Join join, Recipe recipe) throws IOException {
        Summary summary = join.children().maxDoc() < LEAST_CHILDREN
                ? null
                : join.children().derived(recipe, 1);
        return summary == null ? null : new Reader(summary, join);
    }

    /** One thread's reader, for the view of a search. */
    public static final class Reader {
        private final Summary summary;
        private final Join join;
        private final List<ColumnReader> changing = new ArrayList<>();

        private Reader(Summary summary, Join join) {
            this.summary = summary;
            this.join = join;
            View.Leaf children = join.children().leaf();
            for (String field : summary.fields) {
                Column column = children.changing(field);
                if (column != null) {
                    changing.add(children.read(column));
                }
            }
        }

        /** Not to be changed. They may be wrong for the parents that {@link #forChanged} then gives. */
        public long[] cells() {
            return summary.cells;
        }

        int bandOf(long value) {
            return summary.bandOf(value);
        }

        /** About how many parents it leaves to be visited. */
        int likelyCount() {
            return summary.likelyCount;
        }

        /** Gives the parents of a stretch whose children have changed since the view, in no order, and some of them twice. */
        public void forChanged(int from, int to, IntConsumer parents) {
            for (ColumnReader column : changing) {
                if (column.isBehind()) {
                    column.forChanged(join.startOf(from), join.startOf(to), child -> {
                        if (join.parentOf(child) != Join.NONE) {
                            parents.accept(join.parentOf(child));
                        }
                    });
                }
            }
        }
    }
}
