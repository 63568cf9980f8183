package dev.shardlog.indexer.search;

import dev.shardlog.documents.values.Json;
import dev.shardlog.index.analysis.Recipes;
import dev.shardlog.index.analysis.TokenLister;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SegmentWorkers;
import dev.shardlog.index.queries.Translator;
import dev.shardlog.index.search.Finder;
import dev.shardlog.index.search.HitsAhead;
import dev.shardlog.index.sources.Packing;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.Schema;
import dev.shardlog.index.syntax.StringSyntax;
import dev.shardlog.indexer.replica.DoubtHold;
import dev.shardlog.indexer.replica.FileGuard;
import dev.shardlog.indexer.replica.Replica;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.query.messages.Bugs;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.PinMessages;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.plan.SearchPlan;
import dev.shardlog.query.suggest.Lookup;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.FuzzyTermsEnum;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;

/** Runs searches on a few workers. A search treats all its partitions as one index, so it keeps one list of hits. */
public final class Searches {

    /** Visiting this many documents takes several times as long as waking a thread. */
    private static final int DOCUMENTS_PER_THREAD = 200_000;

    /** For the longest texts of an {@code _analyze}, and their tokens. */
    private static final int ANALYSIS_BYTES = 4 << 20;

    private interface Job<T> {
        T run(List<View> partitions, Budget budget) throws IOException;
    }

    /** @param lagMillis the result reflects every write that was acknowledged this long before it was asked for */
    private record Dated<T>(T result, long lagMillis) {}

    private final IndexerContext around;
    private final SearchWorkers workers;
    private final Finder finder;
    private final SearchMemory memory;
    private final Pins pins;

    public Searches(IndexerContext around, SearchWorkers workers, SearchMemory memory) {
        this.around = around;
        this.memory = memory;
        this.workers = workers;
        this.pins =
                new Pins(around.name(), around.loop(), memory, around.tuning().searchBytes() / 2, around::retention);
        Loop loop = around.loop();
        Worker builder = loop.worker("search-builder");
        this.finder = new Finder(
                new SegmentWorkers(workers::offer, Math.max(1, workers.count() - 1), DOCUMENTS_PER_THREAD),
                build -> loop.execute(() -> {
                    var _ = builder.run(Executors.callable(build));
                }),
                0);
    }

    /** Any thread may call. */
    public void resizeCache(long bytes) {
        finder.resize(bytes);
    }

    public Pins pins() {
        return pins;
    }

    public CompletableFuture<PinMessages.Holder> pin(PinMessages.Open asked, List<Replica> replicas) {
        Pin pin = pins.begin(asked.token(), asked.key());
        return DoubtHold.passAll(replicas, asked.indexes())
                .thenCompose(ready -> Staleness.reduceTo(
                        around.loop(), asked.maxStalenessMillis(), asked.indexes(), ready, around.log()))
                .thenCompose(lagMillis -> {
                    pin.openingLagMillis = Math.max(pin.openingLagMillis, lagMillis);
                    return holdViews(pin, asked, replicas);
                });
    }

    private CompletableFuture<PinMessages.Holder> holdViews(Pin pin, PinMessages.Open asked, List<Replica> replicas) {
        Set<String> indexes = Set.copyOf(asked.indexes());
        List<FileGuard> guards = replicas.stream().map(Replica::guard).toList();
        Map<Integer, Pin.Held> views = new TreeMap<>();
        return FileGuard.run(workers.of(asked.token()), guards, () -> {
                    for (int i = 0; i < guards.size(); i++) {
                        try (View view = guards.get(i).store().acquire()) {
                            View detached =
                                    view.detach(field -> indexes.contains(Schema.indexOf(field)), pin.memory::add);
                            views.put(asked.targets().get(i).partition(), new Pin.Held(detached, guards.get(i)));
                        }
                    }
                    return Done.DONE;
                })
                .handle((done, error) -> {
                    if (error != null) {
                        views.values().forEach(held -> held.view().close());
                        throw Bugs.contain("opening a scroll", error);
                    }
                    pins.hold(asked.key(), pin, views);
                    return new PinMessages.Holder(around.name(), asked.targets());
                });
    }

    /** @param replicas gives them once they can answer */
    public CompletableFuture<IndexerMessages.Surveyed> survey(
            IndexerMessages.SurveyPartitions asked, Supplier<CompletableFuture<List<Replica>>> replicas) {
        return run(
                        asked.asker(),
                        asked.targets(),
                        scopesOf(asked.search()),
                        replicas,
                        (views, budget) -> finder.survey(views, updated(asked.search(), budget), budget))
                .thenApply(counted -> new IndexerMessages.Surveyed(
                        counted.result(), workers.loadOf(asked.asker().token()), counted.lagMillis()));
    }

    public CompletableFuture<IndexerMessages.Searched> search(
            IndexerMessages.SearchPartitions asked, Supplier<CompletableFuture<List<Replica>>> replicas) {
        IndexerMessages.Asker asker = asked.asker();
        HitsAhead ahead = asker.lease() == null
                ? null
                : pins.use(asker.token(), asker.lease()).hitsAheadIn(asked.targets());
        Packing packing = asked.packing() == null ? null : new Packing(asked.packing());
        return run(asker, asked.targets(), scopesOf(asked.search()), replicas, (views, budget) -> {
                    if (packing != null) {
                        budget.pack(packing);
                    }
                    SearchPlan plan = asked.search().plan();
                    if (plan != null && plan.timeoutMillis() != SearchPlan.NO_TIMEOUT) {
                        budget.limitTime(around.loop()::nowNs, plan.timeoutMillis());
                    }
                    if (plan != null && plan.profile()) {
                        budget.profile(new Budget.Profiling(
                                around.loop()::nowNs,
                                around.name(),
                                asked.targets().getFirst().partition()));
                    }
                    Search search = updated(asked.search(), budget);
                    return asked.drafts()
                            ? finder.draft(views, search, budget)
                            : finder.search(views, search, asked.statistics(), budget, ahead);
                })
                .thenApply(found -> new IndexerMessages.Searched(
                        found.result(),
                        workers.loadOf(asker.token()),
                        found.lagMillis(),
                        packing == null ? null : packing.lesson()));
    }

    public CompletableFuture<IndexerMessages.LookedUp> lookUp(
            IndexerMessages.LookUpWords asked, Supplier<CompletableFuture<List<Replica>>> replicas) {
        return run(
                        asked.asker(),
                        asked.targets(),
                        asked.lookups().stream().map(Lookup::index).distinct().toList(),
                        replicas,
                        (views, budget) ->
                                Map.entry(finder.lookUp(views, asked.lookups(), budget), budget.answerBytes()))
                .thenApply(found -> {
                    asked.lookups()
                            .forEach(lookup -> around.mappings()
                                    .requireNotDropped(around.metadata().state(), lookup.index()));
                    return new IndexerMessages.LookedUp(
                            found.result().getKey(), found.result().getValue(), found.lagMillis());
                });
    }

    public CompletableFuture<Done> cancel(IndexerMessages.CancelSearch asked) {
        workers.cancel(asked.token(), asked.ticket());
        return Done.now();
    }

    /** The analyser is not kept, since it may be one that no index has. */
    public CompletableFuture<IndexerMessages.Analyzed> analyze(IndexerMessages.Analyze asked) {
        return memory.during(reserved -> {
            reserved.add(ANALYSIS_BYTES);
            return workers.of(asked.token()).run(() -> {
                try (Analyzer analyzer = Recipes.build(asked.analysis())) {
                    return new IndexerMessages.Analyzed(
                            Json.write(TokenLister.list(analyzer, asked.texts(), asked.gap())));
                } catch (IOException | RuntimeException | StackOverflowError | AssertionError error) {
                    throw Bugs.contain("an analysis", error);
                }
            });
        });
    }

    /** Call with the views in hand. Only then is this node's state sure to have all their fields. */
    private Search updated(Search search, Budget budget) {
        SearchPlan plan = search.plan();
        return plan == null
                ? search
                : plan.update(search, around.mappings(), around.metadata().state(), new StringSyntax(budget));
    }

    private static List<String> scopesOf(Search search) {
        return search.scopes().stream().map(scope -> scope.index()).toList();
    }

    private <T> CompletableFuture<Dated<T>> run(
            IndexerMessages.Asker asker,
            List<IndexerMessages.Target> targets,
            List<String> scopes,
            Supplier<CompletableFuture<List<Replica>>> replicas,
            Job<T> job) {
        return memory.<Dated<T>>during(reserved -> {
                    reserved.add(asker.requestBytes());
                    Budget budget = new Budget(reserved, asker.answerBytes());
                    PinMessages.Lease lease = asker.lease();
                    if (lease != null) {
                        Pin pin = pins.use(asker.token(), lease);
                        long lagMillis = lease.opening()
                                ? pin.openingLagMillis
                                : pin.lagMillisAt(around.loop().nowNs());
                        return runPinned(pin, targets, job, budget).thenApply(result -> new Dated<>(result, lagMillis));
                    }
                    // The lag is taken before the views, which can only be newer.
                    return replicas.get()
                            .thenCompose(ready -> DoubtHold.passAll(ready, scopes))
                            .thenCompose(ready -> Staleness.reduceTo(
                                            around.loop(), asker.maxStalenessMillis(), scopes, ready, around.log())
                                    .thenCompose(lagMillis -> runOnNewest(asker, ready, job, budget)
                                            .thenApply(result -> new Dated<>(result, lagMillis))));
                })
                .exceptionally(error -> {
                    throw Bugs.contain("a search", error);
                });
    }

    private <T> CompletableFuture<T> runOnNewest(
            IndexerMessages.Asker asker, List<Replica> replicas, Job<T> job, Budget budget) {
        List<IndexStore> stores = replicas.stream().map(Replica::store).toList();
        return FileGuard.run(
                workers.of(asker.token(), asker.ticket()),
                replicas.stream().map(Replica::guard).toList(),
                () -> runOn(stores, job, budget));
    }

    private <T> CompletableFuture<T> runPinned(
            Pin pin, List<IndexerMessages.Target> targets, Job<T> job, Budget budget) {
        List<Pin.Held> held = targets.stream()
                .map(target -> Optional.ofNullable(pin.partitions.get(target.partition()))
                        .orElseThrow(PinMessages::missing))
                .toList();
        List<View> views = held.stream().map(each -> each.view().retain()).toList();
        return FileGuard.run(
                        workers.of(pin.token),
                        held.stream().map(Pin.Held::guard).toList(),
                        () -> refusing(job, views, budget))
                .whenComplete((result, error) -> views.forEach(View::close));
    }

    private static <T> T runOn(List<IndexStore> stores, Job<T> job, Budget budget) throws IOException {
        List<View> views = new ArrayList<>();
        try {
            for (IndexStore store : stores) {
                views.add(store.acquire());
            }
            return refusing(job, views, budget);
        } finally {
            IOUtils.applyToAll(views, View::close);
        }
    }

    /** Trouble with the files is the guard's. Only the limits that Lucene is known to have are the caller's fault. */
    private static <T> T refusing(Job<T> job, List<View> views, Budget budget) throws IOException {
        try {
            return job.run(views, budget);
        } catch (UncheckedIOException | AlreadyClosedException ofFiles) {
            throw ofFiles;
        } catch (IndexSearcher.TooManyClauses tooMany) {
            throw Translator.tooManyClauses();
        } catch (TooComplexToDeterminizeException | FuzzyTermsEnum.FuzzyTermsException refused) {
            throw Failure.invalid("the query cannot be run: " + refused.getMessage());
        } catch (RuntimeException | StackOverflowError | AssertionError error) {
            throw Bugs.contain("a search", error);
        }
    }
}
