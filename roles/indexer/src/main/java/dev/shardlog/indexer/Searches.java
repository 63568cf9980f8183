package dev.shardlog.indexer;

import dev.shardlog.index.search.Finder;
import dev.shardlog.index.search.SegmentWorkers;
import dev.shardlog.index.search.Translator;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.query.IndexerMessages;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

    /** Visiting this many documents takes several times as long as waking a thread. */
    private static final int DOCUMENTS_PER_THREAD = 10_000;

    private interface Job<T> {
        T run(IndexReader partitions) throws IOException;
    }

    private final SearchWorkers lanes;
    private final Finder finder;

    Searches(SearchWorkers lanes) {
        this.lanes = lanes;
        this.finder =
                new Finder(new SegmentWorkers(lanes::offer, Math.max(1, lanes.count() - 1), DOCUMENTS_PER_THREAD));
    }

    CompletableFuture<Statistics> survey(List<Replica> replicas, Search search) {
        return run(replicas, reader -> finder.survey(reader, search));
    }

    CompletableFuture<IndexerMessages.Parts> search(
            List<Replica> replicas, Search search, @Nullable Statistics statistics) {
        return run(replicas, reader -> finder.search(reader, search, statistics));
    }

    private <T> CompletableFuture<T> run(List<Replica> replicas, Job<T> job) {
        List<IndexStore> stores = replicas.stream().map(Replica::store).toList();
        return FileGuard.run(lanes, replicas.stream().map(Replica::guard).toList(), () -> runOn(stores, job));
    }

    private static <T> T runOn(List<IndexStore> stores, Job<T> job) throws IOException {
        List<IndexSearcher> views = new ArrayList<>();
        try {
            for (IndexStore store : stores) {
                views.add(store.acquire());
            }
            IndexReader[] readers =
                    views.stream().map(IndexSearcher::getIndexReader).toArray(IndexReader[]::new);
            try (MultiReader all = new MultiReader(readers, false)) {
                return refusing(job, all);
            }
        } finally {
            for (IndexSearcher view : views) {
                IndexStore.release(view);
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
