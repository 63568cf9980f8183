package dev.shardlog.index.segment;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.Counter;

/** Longs: as points, as a column, or as both. */
public final class NumberDraft implements DraftField {
    private final Layout layout;
    private final DraftColumn numbers;

    NumberDraft(boolean indexed, boolean docValues, Counter memory) {
        this.layout =
                new Layout(IndexOptions.NONE, docValues ? DocValuesType.SORTED_NUMERIC : DocValuesType.NONE, indexed);
        this.numbers = new DraftColumn(memory);
    }

    public void add(int doc, long value) {
        numbers.add(doc, value);
    }

    @Override
    public Layout layout() {
        return layout;
    }

    SortedNumericDocValues column() {
        return new ColumnValues(numbers, (values, count) -> {
            Arrays.sort(values, 0, count);
            return count;
        });
    }

    PointValues points() {
        return new Points();
    }

    /** A tree of one leaf, whose cell is all longs. */
    private final class Points extends PointValues implements PointValues.PointTree {
        @Override
        public void visitDocValues(IntersectVisitor visitor) throws IOException {
            byte[] packed = new byte[Long.BYTES];
            for (int run = 0; run < numbers.runs(); run++) {
                for (int index = numbers.start(run); index < numbers.end(run); index++) {
                    LongPoint.encodeDimension(numbers.value(index), packed, 0);
                    visitor.visit(numbers.doc(run), packed);
                }
            }
        }

        @Override
        public void visitDocIDs(IntersectVisitor visitor) {
            throw DraftReader.onlyInOrder();
        }

        @Override
        public PointTree getPointTree() {
            return this;
        }

        @Override
        public PointTree clone() {
            return this;
        }

        @Override
        public boolean moveToChild() {
            return false;
        }

        @Override
        public boolean moveToSibling() {
            return false;
        }

        @Override
        public boolean moveToParent() {
            return false;
        }

        @Override
        public byte[] getMinPackedValue() {
            return LongPoint.pack(Long.MIN_VALUE).bytes;
        }

        @Override
        public byte[] getMaxPackedValue() {
            return LongPoint.pack(Long.MAX_VALUE).bytes;
        }

        @Override
        public int getNumDimensions() {
            return 1;
        }

        @Override
        public int getNumIndexDimensions() {
            return 1;
        }

        @Override
        public int getBytesPerDimension() {
            return Long.BYTES;
        }

        @Override
        public long size() {
            return numbers.size();
        }

        @Override
        public int getDocCount() {
            return numbers.runs();
        }
    }
}
