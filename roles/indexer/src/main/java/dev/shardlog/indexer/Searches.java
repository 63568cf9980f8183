package dev.shardlog.indexer;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import dev.shardlog.search.Analysis;
import dev.shardlog.search.Document;
import dev.shardlog.search.Messages;
import dev.shardlog.search.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.search.TopDocs;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.search.TotalHits;
import org.apache.lucene.util.QueryBuilder;

/** Runs searches on a few lanes. A search treats all its partitions as one index, so it keeps one list of hits. */
final class Searches {
    private static final int MAX_QUEUED_PER_LANE = 256;
    private static final long MAX_ANSWER_BYTES = 64 << 20;

    private final List<Worker> lanes;
    private final int[] queued;
    private final Analyzer analyzer = Analyzers.of(Analysis.STANDARD);

    Searches(Loop loop, int laneCount) {
        this.lanes = IntStream.range(0, laneCount)
                .mapToObj(lane -> loop.worker("search-" + lane))
                .toList();
        this.queued = new int[laneCount];
    }

    CompletableFuture<Messages.Hits> run(List<Replica> replicas, Messages.Search search) {
        int lane = IntStream.range(0, queued.length)
                .reduce((one, other) -> queued[other] < queued[one] ? other : one)
                .orElseThrow();
        if (queued[lane] >= MAX_QUEUED_PER_LANE) {
            throw new Failure(Failure.Kind.OVERLOADED, "too many searches are queued");
        }
        queued[lane]++;
        List<Store> stores = replicas.stream().map(Replica::store).toList();
        return Replica.guard(lanes.get(lane), replicas, () -> search(stores, search))
                .whenComplete((hits, error) -> queued[lane]--);
    }

    Messages.Hits search(List<Store> stores, Messages.Search search) throws IOException {
        List<IndexSearcher> views = new ArrayList<>();
        try {
            for (Store store : stores) {
                views.add(store.acquire());
            }
            IndexReader[] readers =
                    views.stream().map(IndexSearcher::getIndexReader).toArray(IndexReader[]::new);
            try (MultiReader all = new MultiReader(readers, false)) {
                return search(new IndexSearcher(all), search);
            }
        } catch (IndexSearcher.TooManyClauses | IllegalArgumentException refused) {
            throw Failure.invalid("the query cannot be run: " + refused.getMessage());
        } finally {
            for (IndexSearcher view : views) {
                Store.release(view);
            }
        }
    }

    private Messages.Hits search(IndexSearcher searcher, Messages.Search search) throws IOException {
        // Segments live for seconds, so a cache of filters would be filled and never used.
        searcher.setQueryCache(null);
        org.apache.lucene.search.Query query = translate(search.index(), search.query());
        if (search.top() == 0) {
            return new Messages.Hits(searcher.count(query), true, List.of());
        }
        TopDocs top = searcher.search(query, new TopScoreDocCollectorManager(search.top(), search.countUpTo()));
        boolean exact = top.totalHits.relation() == TotalHits.Relation.EQUAL_TO;
        return new Messages.Hits(
                top.totalHits.value(), exact, fetch(searcher.getLeafContexts(), top.scoreDocs, search.withSource()));
    }

    /** Reads the hits in the index's order. The client sorts them by score. */
    private static List<Messages.Hit> fetch(List<LeafReaderContext> leaves, ScoreDoc[] top, boolean withSource)
            throws IOException {
        Arrays.sort(top, Comparator.comparingInt(hit -> hit.doc));
        List<Messages.Hit> hits = new ArrayList<>();
        BinaryDocValues documents = DocValues.emptyBinary();
        int openLeaf = -1;
        long bytes = 0;
        for (ScoreDoc hit : top) {
            if (!Float.isFinite(hit.score)) {
                throw Failure.invalid("the boosts are so large that a score overflows");
            }
            LeafReaderContext leaf = leaves.get(ReaderUtil.subIndex(hit.doc, leaves));
            if (leaf.ord != openLeaf) {
                openLeaf = leaf.ord;
                documents = Schema.documentsOf(leaf.reader());
            }
            Document document = Schema.read(documents, hit.doc - leaf.docBase);
            if (!withSource) {
                document = new Document(document.id(), document.version(), document.seqNo(), new byte[0]);
            }
            bytes += document.source().length;
            if (bytes > MAX_ANSWER_BYTES) {
                throw new Failure(
                        Failure.Kind.TOO_LARGE, "the hits hold over " + MAX_ANSWER_BYTES + " bytes; ask for fewer");
            }
            hits.add(new Messages.Hit(hit.score, document));
        }
        return hits;
    }

    /** Fields are scoped to their index, so only a query that names no field needs a clause for the index. */
    private org.apache.lucene.search.Query translate(String index, Query query) {
        return switch (query) {
            case Query.All() -> new ConstantScoreQuery(new TermQuery(new Term(Schema.INDEX, index)));
            case Query.None() -> new BooleanQuery.Builder().build();
            case Query.Id(String id) ->
                new ConstantScoreQuery(new TermQuery(new Term(Schema.KEY, Schema.scoped(index, id))));
            case Query.Exact(String path, String term) -> new TermQuery(new Term(Schema.scoped(index, path), term));
            case Query.Words(String path, String text, boolean all) ->
                Objects.requireNonNullElseGet(
                        new QueryBuilder(analyzer)
                                .createBooleanQuery(
                                        Schema.scoped(index, path),
                                        text,
                                        all ? BooleanClause.Occur.MUST : BooleanClause.Occur.SHOULD),
                        () -> translate(index, new Query.None()));
            case Query.TermRange range ->
                TermRangeQuery.newStringRange(
                        Schema.scoped(index, range.path()),
                        range.from(),
                        range.to(),
                        range.includeFrom(),
                        range.includeTo());
            case Query.NumberRange(String path, long from, long to, boolean docValues) ->
                docValues
                        ? LongField.newRangeQuery(Schema.scoped(index, path), from, to)
                        : LongPoint.newRangeQuery(Schema.scoped(index, path), from, to);
            case Query.Boost(Query inner, float factor) -> new BoostQuery(translate(index, inner), factor);
            case Query.Bool bool -> translate(index, bool);
        };
    }

    private org.apache.lucene.search.Query translate(String index, Query.Bool bool) {
        BooleanQuery.Builder builder = new BooleanQuery.Builder().setMinimumNumberShouldMatch(bool.minimumShould());
        bool.must().forEach(clause -> builder.add(translate(index, clause), BooleanClause.Occur.MUST));
        bool.filter().forEach(clause -> builder.add(translate(index, clause), BooleanClause.Occur.FILTER));
        bool.should().forEach(clause -> builder.add(translate(index, clause), BooleanClause.Occur.SHOULD));
        bool.mustNot().forEach(clause -> builder.add(translate(index, clause), BooleanClause.Occur.MUST_NOT));
        if (bool.must().isEmpty() && bool.filter().isEmpty() && bool.should().isEmpty()) {
            if (bool.mustNot().isEmpty()) {
                return translate(index, new Query.All());
            }
            builder.add(translate(index, new Query.All()), BooleanClause.Occur.FILTER);
        }
        return builder.build();
    }
}
