package dev.shardlog.index.search;

import dev.shardlog.index.store.Schema;
import dev.shardlog.query.Document;
import dev.shardlog.query.IndexerMessages;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TopDocs;
import org.apache.lucene.search.TopFieldCollector;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.search.TotalHitCountCollectorManager;
import org.apache.lucene.search.TotalHits;

/** Finds the first hits of one search, and reads their documents. */
final class HitFinder {
    private static final long MAX_ANSWER_BYTES = 64 << 20;

    /** What a hit weighs besides its source. */
    private static final int HIT_BYTES = 128;

    record Found(long total, boolean exact, float bestScore, List<IndexerMessages.Hit> best) {}

    private final IndexSearcher searcher;
    private final Search search;
    private long bytes;

    HitFinder(IndexSearcher searcher, Search search) {
        this.searcher = searcher;
        this.search = search;
    }

    Found find(Search.Scope scope, Translator translator, Query unfiltered) throws IOException {
        Query query = scope.postFilter() == null
                ? unfiltered
                : new BooleanQuery.Builder()
                        .add(unfiltered, BooleanClause.Occur.MUST)
                        .add(translator.translate(scope.postFilter(), false), BooleanClause.Occur.FILTER)
                        .build();
        if (search.top() == 0) {
            boolean counts = search.countUpTo() > 0;
            int total = counts ? searcher.search(query, new TotalHitCountCollectorManager(searcher.getSlices())) : 0;
            return new Found(total, counts, 0, List.of());
        }
        TopDocs top;
        if (search.sort().isEmpty()) {
            top = searcher.search(query, new TopScoreDocCollectorManager(search.top(), search.countUpTo()));
        } else {
            top = searcher.search(query, Sorts.collector(scope.index(), search));
            if (search.scored()) {
                TopFieldCollector.populateScores(top.scoreDocs, searcher, query);
            }
        }
        // The best score need not be among the first hits of another order.
        ScoreDoc[] best =
                search.trackScores() && !search.isBestFirst() ? searcher.search(query, 1).scoreDocs : top.scoreDocs;
        return new Found(
                top.totalHits.value(),
                top.totalHits.relation() == TotalHits.Relation.EQUAL_TO,
                best.length == 0 ? 0 : best[0].score,
                fetch(top.scoreDocs));
    }

    /** Reads the hits in the index's order, which is also Lucene's order for ties. The client sorts them. */
    private List<IndexerMessages.Hit> fetch(ScoreDoc[] top) throws IOException {
        Arrays.sort(top, Comparator.comparingInt(hit -> hit.doc));
        Documents documents = new Documents(searcher.getLeafContexts());
        SourceFilter filter = search.source();
        List<IndexerMessages.Hit> hits = new ArrayList<>();
        for (ScoreDoc hit : top) {
            if (search.scored() && !Float.isFinite(hit.score)) {
                throw Failure.invalid("the boosts are so large that a score overflows");
            }
            Document whole = documents.read(hit.doc);
            byte[] source = filter == null ? new byte[0] : filter.apply(whole.source());
            List<Key> keys = hit instanceof FieldDoc sorted ? Sorts.keysOf(search.sort(), sorted) : List.of();
            bytes += HIT_BYTES
                    + source.length
                    + keys.stream()
                            .mapToInt(key -> key.term() == null ? 0 : key.term().length())
                            .sum();
            if (bytes > MAX_ANSWER_BYTES) {
                throw new Failure(
                        Failure.Kind.TOO_LARGE, "the hits hold over " + MAX_ANSWER_BYTES + " bytes; ask for fewer");
            }
            hits.add(new IndexerMessages.Hit(
                    hit.score, keys, new Document(whole.id(), whole.version(), whole.seqNo(), source)));
        }
        return hits;
    }

    /** Reads documents in rising order. */
    private static final class Documents {
        private final List<LeafReaderContext> leaves;
        private BinaryDocValues column = DocValues.emptyBinary();
        private int openLeaf = -1;

        Documents(List<LeafReaderContext> leaves) {
            this.leaves = leaves;
        }

        Document read(int doc) throws IOException {
            LeafReaderContext leaf = leaves.get(ReaderUtil.subIndex(doc, leaves));
            if (leaf.ord != openLeaf) {
                openLeaf = leaf.ord;
                column = Schema.documentsOf(leaf.reader());
            }
            return Schema.read(column, doc - leaf.docBase);
        }
    }
}
