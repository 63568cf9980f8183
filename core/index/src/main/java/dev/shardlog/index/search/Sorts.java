package dev.shardlog.index.search;

import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Values;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.SortOrder;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.FilterBinaryDocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.TopFieldCollectorManager;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Lucene's side of {@link SortOrder}. */
final class Sorts {
    private static final BytesRef FALSE = new BytesRef("false");
    private static final BytesRef TRUE = new BytesRef("true");

    private Sorts() {}

    /** @param ties the last level */
    static TopFieldCollectorManager collector(
            String index, Search search, boolean scoresDiffer, SortField ties, Budget budget) {
        List<SortOrder> levels = search.sort();
        Stream<SortField> asked = levels.isEmpty() && scoresDiffer
                ? Stream.of(SortField.FIELD_SCORE)
                : levels.stream().map(level -> fieldOf(index, level, budget));
        if (levels.size() == 1 && levels.getFirst().by() == SortOrder.By.COLUMN) {
            asked = asked.map(field -> TieSkipping.of(field, ties));
        }
        Sort sort = new Sort(Stream.concat(asked, Stream.of(ties)).toArray(SortField[]::new));
        Object[] values = new Object[sort.getSort().length];
        for (int level = 0; level < search.after().size(); level++) {
            values[level] = valueOf(levels.get(level), search.after().get(level));
        }
        // Coming after every document, it also passes over those that tie with it.
        FieldDoc after = search.after().isEmpty() ? null : new FieldDoc(Integer.MAX_VALUE, Float.NaN, values);
        return new TopFieldCollectorManager(sort, search.top(), after, search.countUpTo());
    }

    private static SortField fieldOf(String index, SortOrder level, Budget budget) {
        String field = Schema.scoped(index, level.column().path());
        if (level.column().mixedIn().contains(index)) {
            return MixedNumbers.sortField(field, level);
        }
        return switch (level.by()) {
            case SCORE -> new SortField(null, SortField.Type.SCORE, !level.descending());
            case ID -> new SortField(Schema.KEY, new ById(), level.descending());
            case COLUMN ->
                level.column().type() == FieldType.BOOLEAN || level.column().hasTerms()
                        ? new SortField(field, new ByTerm(level, budget), level.descending())
                        : new SortedNumericSortField(
                                field,
                                SortField.Type.LONG,
                                level.descending(),
                                level.greatest() ? SortedNumericSelector.Type.MAX : SortedNumericSelector.Type.MIN,
                                level.missing());
        };
    }

    private static @Nullable Object valueOf(SortOrder level, Key key) {
        if (level.by() == SortOrder.By.SCORE) {
            return (float) Values.real(key.number());
        }
        if (level.column().type() == FieldType.BOOLEAN) {
            return key.number() == 0 ? FALSE : key.number() == 1 ? TRUE : null;
        }
        if (level.column().hasTerms()) {
            return key.term() == null ? null : new BytesRef(key.term());
        }
        return key.number();
    }

    static List<Key> keysOf(List<SortOrder> levels, FieldDoc hit) {
        return IntStream.range(0, levels.size())
                .mapToObj(i -> switch (hit.fields[i]) {
                    case Float score -> Key.ofReal(score);
                    case Long number -> Key.of(number);
                    case BytesRef term -> Columns.keyOf(levels.get(i).column(), term);
                    case null, default -> Key.of(levels.get(i).missing());
                })
                .toList();
    }

    /** Ids have no column, since few searches sort by them and all writes would pay. It reads them from the documents. */
    private static final class ById extends FieldComparatorSource {
        @Override
        public FieldComparator<?> newComparator(String field, int hits, Pruning pruning, boolean reversed) {
            return new FieldComparator.TermValComparator(hits, field, false) {
                @Override
                protected BinaryDocValues getBinaryDocValues(LeafReaderContext leaf, String name) throws IOException {
                    return new FilterBinaryDocValues(Schema.documentsOf(leaf.reader())) {
                        @Override
                        public BytesRef binaryValue() throws IOException {
                            return new BytesRef(Schema.read(in, in.docID()).id());
                        }
                    };
                }
            };
        }
    }
}
