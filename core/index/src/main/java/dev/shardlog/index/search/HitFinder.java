package dev.shardlog.index.search;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.store.Schema;
import dev.shardlog.index.store.TieHashes;
import dev.shardlog.query.IndexerMessages;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.Query.Best;
import dev.shardlog.query.model.Query.Bool;
import dev.shardlog.query.model.Query.Boost;
import dev.shardlog.query.model.Query.Constant;
import dev.shardlog.query.model.Query.Exact;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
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
import org.apache.lucene.search.TotalHitCountCollectorManager;
import org.apache.lucene.search.TotalHits;

/** Finds the first hits of one search, and reads their documents. */
final class HitFinder {

    /** What a hit weighs besides its source. */
    private static final int HIT_BYTES = 256;

    private static final int KEY_BYTES = 64;

    record Found(long total, boolean exact, float bestScore, List<IndexerMessages.Hit> best) {}

    private final IndexSearcher searcher;
    private final Search search;
    private final TieHashes ties;
    private final Budget budget;

    HitFinder(IndexSearcher searcher, Search search, TieHashes ties, Budget budget) {
        this.budget = budget;
        this.ties = ties;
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
        boolean scoresDiffer = scoresDiffer(scope.index(), scope.query());
        TopDocs top = searcher.search(
                query,
                Sorts.collector(
                        scope.index(),
                        search,
                        scoresDiffer,
                        TieComparator.level(ties, searcher.getLeafContexts()),
                        budget));
        if (search.isBestFirst() && scoresDiffer) {
            for (ScoreDoc hit : top.scoreDocs) {
                hit.score = (Float) ((FieldDoc) hit).fields[0];
            }
        } else if (search.scored() && !scoresDiffer) {
            scoreAlike(top.scoreDocs, query);
        } else if (search.scored()) {
            TopFieldCollector.populateScores(top.scoreDocs, searcher, query);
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

    /** Scoring a hit runs the query again in its segment, which can cost half as much as finding it did. */
    private void scoreAlike(ScoreDoc[] hits, Query query) throws IOException {
        boolean onlyFilters =
                query instanceof BooleanQuery bool && bool.clauses().stream().noneMatch(BooleanClause::isScoring);
        float score = 0;
        if (!onlyFilters && hits.length > 0) {
            TopFieldCollector.populateScores(new ScoreDoc[] {hits[0]}, searcher, query);
            score = hits[0].score;
        }
        for (ScoreDoc hit : hits) {
            hit.score = score;
        }
    }

    /** False if every match is sure to have the same score, so that only the order of ties counts. */
    private boolean scoresDiffer(String index, dev.shardlog.query.model.Query query) {
        return switch (query) {
            case Bool bool ->
                !bool.should().isEmpty() || bool.must().stream().anyMatch(must -> scoresDiffer(index, must));
            case Boost boost -> scoresDiffer(index, boost.query());
            // A keyword has neither lengths nor frequencies.
            case Exact exact ->
                searcher.getLeafContexts().stream()
                        .map(leaf -> leaf.reader().getFieldInfos().fieldInfo(Schema.scoped(index, exact.path())))
                        .anyMatch(field -> field != null && field.hasNorms());
            case Best _ -> true;
            case Constant _ -> false;
            default -> query.needsStatistics(true);
        };
    }

    /** Keeps the hits' order, but reads them in the index's. */
    private List<IndexerMessages.Hit> fetch(ScoreDoc[] top) throws IOException {
        int[] places = IntStream.range(0, top.length)
                .boxed()
                .sorted(Comparator.comparingInt(place -> top[place].doc))
                .mapToInt(Integer::intValue)
                .toArray();
        Documents documents = new Documents(searcher.getLeafContexts());
        SourceFilter filter = search.source();
        IndexerMessages.Hit[] hits = new IndexerMessages.Hit[top.length];
        for (int place : places) {
            ScoreDoc hit = top[place];
            if (search.scored() && !Float.isFinite(hit.score)) {
                throw Failure.invalid("the boosts are so large that a score overflows");
            }
            Document whole = documents.read(hit.doc);
            byte[] source = filter == null || place >= search.sources() ? new byte[0] : filter.apply(whole.source());
            List<Key> keys = Sorts.keysOf(search.sort(), (FieldDoc) hit);
            budget.keep(HIT_BYTES
                    + 2L * whole.id().length()
                    + source.length
                    + keys.stream()
                            .mapToLong(key -> KEY_BYTES + key.termBytes())
                            .sum());
            hits[place] = new IndexerMessages.Hit(
                    hit.score, keys, new Document(whole.id(), whole.version(), whole.seqNo(), source));
        }
        return List.of(hits);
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
