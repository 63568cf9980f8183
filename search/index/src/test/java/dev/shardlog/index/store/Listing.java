package dev.shardlog.index.store;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/** All that a segment says, field by field, as lines to compare. */
final class Listing {
    private final LeafReader segment;
    private final FieldInfo field;
    private final List<String> lines = new ArrayList<>();

    private Listing(LeafReader segment, FieldInfo field) {
        this.segment = segment;
        this.field = field;
    }

    static Map<String, List<String>> of(LeafReader segment) throws IOException {
        Map<String, List<String>> fields = new TreeMap<>();
        for (FieldInfo field : segment.getFieldInfos()) {
            fields.put(field.name, new Listing(segment, field).list());
        }
        return fields;
    }

    private List<String> list() throws IOException {
        note(field.getIndexOptions(), field.omitsNorms(), field.getDocValuesType(), field.docValuesSkipIndexType());
        note(field.getPointDimensionCount(), field.getPointNumBytes(), new TreeMap<>(field.attributes()).keySet());
        postings(Terms.getTerms(segment, field.name));
        if (field.hasNorms()) {
            NumericDocValues norms = segment.getNormValues(field.name);
            while (norms.nextDoc() != NO_MORE_DOCS) {
                note("norm", norms.docID(), norms.longValue());
            }
        }
        if (field.getPointDimensionCount() > 0) {
            points(segment.getPointValues(field.name));
        }
        switch (field.getDocValuesType()) {
            case SORTED_SET -> keywords(DocValues.getSortedSet(segment, field.name));
            case SORTED_NUMERIC -> numbers(DocValues.getSortedNumeric(segment, field.name));
            default -> note("no column");
        }
        return lines;
    }

    private void postings(Terms terms) throws IOException {
        note(terms.size(), terms.getDocCount(), terms.getSumDocFreq(), terms.getSumTotalTermFreq());
        TermsEnum each = terms.iterator();
        for (BytesRef term = each.next(); term != null; term = each.next()) {
            note(term.utf8ToString(), each.docFreq(), each.totalTermFreq());
            PostingsEnum docs = each.postings(null, PostingsEnum.POSITIONS);
            while (docs.nextDoc() != NO_MORE_DOCS) {
                for (int i = 0; i < docs.freq(); i++) {
                    note(docs.docID(), terms.hasPositions() ? docs.nextPosition() : -1);
                }
            }
        }
    }

    private void points(PointValues points) throws IOException {
        int first = lines.size();
        points.intersect(new PointValues.IntersectVisitor() {
            @Override
            public void visit(int doc) {
                throw new AssertionError("no cell is inside");
            }

            @Override
            public void visit(int doc, byte[] packed) {
                note("point", doc, LongPoint.decodeDimension(packed, 0));
            }

            @Override
            public PointValues.Relation compare(byte[] least, byte[] most) {
                return PointValues.Relation.CELL_CROSSES_QUERY;
            }
        });
        lines.subList(first, lines.size()).sort(null);
        note(points.getDocCount(), points.size());
    }

    private void keywords(SortedSetDocValues column) throws IOException {
        while (column.nextDoc() != NO_MORE_DOCS) {
            for (int i = 0; i < column.docValueCount(); i++) {
                long rank = column.nextOrd();
                note(column.docID(), rank, column.lookupOrd(rank).utf8ToString());
            }
        }
    }

    private void numbers(SortedNumericDocValues column) throws IOException {
        while (column.nextDoc() != NO_MORE_DOCS) {
            for (int i = 0; i < column.docValueCount(); i++) {
                note(column.docID(), column.nextValue());
            }
        }
    }

    private void note(Object... facts) {
        lines.add(List.of(facts).toString());
    }
}
