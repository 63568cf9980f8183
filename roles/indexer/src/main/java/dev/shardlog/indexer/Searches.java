package dev.shardlog.indexer;

import dev.shardlog.indexer.query.Aggregator;
import dev.shardlog.indexer.query.HitFinder;
import dev.shardlog.indexer.query.LiveCounts;
import dev.shardlog.indexer.query.Scoring;
import dev.shardlog.indexer.query.Survey;
import dev.shardlog.indexer.query.Translator;
import dev.shardlog.indexer.store.Store;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import dev.shardlog.search.Messages;
import dev.shardlog.search.query.Search;
import dev.shardlog.search.query.Statistics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.search.FuzzyTermsEnum;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.store.AlreadyClosedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs searches on a few lanes. A search treats all its partitions as one index, so it keeps one list of hits. */
final class Searches {
    private static final Logger LOG = LoggerFactory.getLogger(Searches.class);
    private static final int MAX_QUEUED_PER_LANE = 256;

    private interface Job<T> {
        T run(IndexReader partitions) throws IOException;
    }

    private final List<Worker> lanes;
    private final int[] queued;
    private final LiveCounts counts = new LiveCounts();

    Searches(Loop loop, int laneCount) {
        this.lanes = IntStream.range(0, laneCount)
                .mapToObj(lane -> loop.worker("search-" + lane))
                .toList();
        this.queued = new int[laneCount];
    }

    CompletableFuture<Statistics> survey(List<Replica> replicas, Search search) {
        return run(replicas, reader -> Survey.of(reader, counts, search));
    }

    /** @param statistics null if these partitions are all there are, or the search needs none */
    CompletableFuture<Messages.Parts> search(List<Replica> replicas, Search search, @Nullable Statistics statistics) {
        return run(replicas, reader -> {
            Statistics known = statistics == null ? Survey.of(reader, counts, search) : statistics;
            Scoring scoring = new Scoring(reader, known);
            HitFinder hits = new HitFinder(scoring, search);
            Aggregator aggregator = new Aggregator(scoring, search);
            List<Messages.Part> parts = new ArrayList<>();
            for (Search.Scope scope : search.scopes()) {
                Translator translator = new Translator(scope.index(), scoring);
                org.apache.lucene.search.Query query = translator.translate(scope.query(), search.scored());
                HitFinder.Found found = hits.find(scope, translator, query);
                parts.add(new Messages.Part(
                        parts.size(),
                        found.total(),
                        found.exact(),
                        found.bestScore(),
                        found.best(),
                        aggregator.run(scope, translator, query)));
            }
            return new Messages.Parts(parts);
        });
    }

    private <T> CompletableFuture<T> run(List<Replica> replicas, Job<T> job) {
        int lane = IntStream.range(0, queued.length)
                .reduce((one, other) -> queued[other] < queued[one] ? other : one)
                .orElseThrow();
        if (queued[lane] >= MAX_QUEUED_PER_LANE) {
            throw new Failure(Failure.Kind.OVERLOADED, "too many searches are queued");
        }
        queued[lane]++;
        List<Store> stores = replicas.stream().map(Replica::store).toList();
        return Replica.guard(lanes.get(lane), replicas, () -> runOn(stores, job))
                .whenComplete((result, error) -> queued[lane]--);
    }

    private static <T> T runOn(List<Store> stores, Job<T> job) throws IOException {
        List<IndexSearcher> views = new ArrayList<>();
        try {
            for (Store store : stores) {
                views.add(store.acquire());
            }
            IndexReader[] readers =
                    views.stream().map(IndexSearcher::getIndexReader).toArray(IndexReader[]::new);
            try (MultiReader all = new MultiReader(readers, false)) {
                return refusing(job, all);
            }
        } finally {
            for (IndexSearcher view : views) {
                Store.release(view);
            }
        }
    }

    /** A search changes nothing, and goes to every indexer. So whatever it upsets costs only itself, not the nodes. */
    private static <T> T refusing(Job<T> job, IndexReader reader) throws IOException {
        try {
            return job.run(reader);
        } catch (Failure | UncheckedIOException | AlreadyClosedException handledAbove) {
            throw handledAbove;
        } catch (IndexSearcher.TooManyClauses tooMany) {
            throw Translator.tooManyClauses();
        } catch (IllegalArgumentException | FuzzyTermsEnum.FuzzyTermsException refused) {
            throw Failure.invalid("the query cannot be run: " + refused.getMessage());
        } catch (RuntimeException unexpected) {
            LOG.error("A search failed", unexpected);
            throw Failure.invalid("the query cannot be run: " + unexpected);
        }
    }
}
