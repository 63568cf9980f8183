package dev.shardlog.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.Recount;
import dev.shardlog.query.aggregations.SpareBuckets;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.plan.SearchPlan;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.NameResolver;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.query.suggest.Collate;
import dev.shardlog.query.suggest.SuggestSteps;
import dev.shardlog.query.suggest.Suggestions;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Offload;
import dev.shardlog.runtime.Steps;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs {@code _search} and {@code _count}: parses the request, scatters it, and words the answer. It lives on a loop. */
public final class Searching {

    private static final int PLANS = 3;

    /** A request, as parsed for these indexes, and what the indexers found for it. */
    private record Found(SearchRequest request, Scatter.Caller caller, Rounds rounds) {}

    /** A request that has been sent before its state was confirmed. */
    private record Guess(List<Mapping> indexes, CompletableFuture<Found> found) {}

    private record Result(ClusterState state, SearchRequest request, Scatter.Caller caller, Rounds rounds, Work work) {
        List<IndexerMessages.Part> parts() {
            return rounds.parts();
        }
    }

    /** Where one search's work on this node is done, and counted. */
    private record Work(Offload offload, SuggestSteps suggesting, AtomicReference<List<Mapping>> searched) {}

    private interface Parser {
        SearchRequest apply(List<Mapping> indexes, ObjectNode body, long nowMillis, SearchMemory.Reservation memory);
    }

    private final Access access;
    private final Loop loop;
    private final Scatter scatter;
    private final Offload workers;
    private final SearchMemory memory;

    /** Where refreshes follow each other closely, sending searches early would only send them twice. */
    private boolean guessesHold = true;

    private Consumer<EndedSearch> observer = ended -> {};

    Searching(Access access, Scatter scatter, SearchMemory memory) {
        this.memory = memory;
        this.access = access;
        this.loop = access.loop;
        this.scatter = scatter;
        this.workers = new Offload(loop);
    }

    /** What this node's searches and gets share. */
    public SearchMemory memory() {
        return memory;
    }

    /** It is told on the loop, and replaces the last one. */
    public void observe(Consumer<EndedSearch> searches) {
        observer = searches;
    }

    /** Throws if the lists of indexes of one request's searches would take long to resolve. */
    public void checkTogether(List<String> lists) {
        Names.checkTogether(access.metadata.state(), lists);
    }

    /** @param indexes a list of names, aliases and patterns */
    public CompletableFuture<JsonReply> count(String indexes, SearchParameters parameters, byte[] body) {
        Work work = workOf(parameters, SuggestSteps.ofRequest());
        return observed(
                work,
                parameters,
                body,
                loop.nowNs(),
                () -> new Run(
                                indexes,
                                parameters,
                                body,
                                json -> SearchRequest.checkCount(json, parameters),
                                SearchRequest::parseCount,
                                null,
                                work)
                        .answer(result -> completedFuture(JsonReply.of(
                                200,
                                withShards(Json.object().put("count", SearchReply.total(result.parts())), result)))));
    }

    /** @param indexes a list of names, aliases and patterns */
    public CompletableFuture<JsonReply> search(String indexes, SearchParameters parameters, byte[] body) {
        return search(indexes, parameters, body, SuggestSteps.ofRequest());
    }

    /** @param suggesting what the search shares with the others of its request */
    public CompletableFuture<JsonReply> search(
            String indexes, SearchParameters parameters, byte[] body, Steps suggesting) {
        long startNs = loop.nowNs();
        Work work = workOf(parameters, suggesting);
        return observed(
                work,
                parameters,
                body,
                startNs,
                () -> search(
                        new Run(
                                indexes,
                                parameters,
                                body,
                                SearchRequest::checkUnpinned,
                                SearchRequest::parse,
                                null,
                                work),
                        startNs));
    }

    /** Searches the views of a scroll or a point in time. */
    CompletableFuture<JsonReply> searchPinned(
            PinClient.Pin pin, SearchParameters parameters, byte[] body, UnaryOperator<SearchRequest> adapt) {
        long startNs = loop.nowNs();
        Work work = workOf(parameters, SuggestSteps.ofRequest());
        // A scroll is one search, but each search of a point in time has its own "now".
        boolean isScroll = pin.id().key().startsWith(PinId.SCROLL);
        Parser parser = (indexes, json, nowMillis, reserved) -> adapt.apply(SearchRequest.parse(
                indexes, json.without("pit"), isScroll ? pin.memo().createdMillis() : nowMillis, reserved));
        return observed(
                        work,
                        parameters,
                        body,
                        startNs,
                        () -> search(
                                new Run("", parameters, body, SearchRequest::checkUnmarked, parser, pin, work),
                                startNs))
                .exceptionallyCompose(PinClient::relabel);
    }

    private Work workOf(SearchParameters parameters, Steps suggesting) {
        return new Work(
                workers.of(parameters.token()).refusable(),
                new SuggestSteps(suggesting),
                new AtomicReference<>(List.of()));
    }

    /** Takes something from a search's body, off the loop if that is large. */
    <T> CompletableFuture<T> read(String token, byte[] body, Function<JsonNode, T> reader) {
        checkSize(body, 1);
        return memory.during(reserved -> workers.of(token).refusable().run(body.length, () -> {
            reserved.add(SearchMemory.parsedBytes(body));
            return reader.apply(Json.read(body));
        }));
    }

    private static void checkSize(byte[] body, int indexes) {
        if ((long) body.length * indexes > SearchRequest.MAX_BYTES) {
            throw new Failure(
                    Failure.Kind.TOO_LARGE,
                    "a search may have " + SearchRequest.MAX_BYTES + " bytes, counted once for each of its indexes");
        }
    }

    private CompletableFuture<JsonReply> observed(
            Work work,
            SearchParameters parameters,
            byte[] body,
            long startNs,
            Supplier<CompletableFuture<JsonReply>> run) {
        return replanning(PLANS, startNs, run)
                .whenComplete((reply, error) -> observer.accept(new EndedSearch(
                        requireNonNull(work.searched().get()),
                        parameters.token(),
                        body,
                        loop.nowNs() - startNs,
                        error != null)));
    }

    /** An index may be deleted after a name was resolved to it, and the name may stand for another by then. Or replicas may move, or a field get its type. */
    private CompletableFuture<JsonReply> replanning(
            int plans, long startNs, Supplier<CompletableFuture<JsonReply>> run) {
        return run.get().exceptionallyCompose(error -> {
            Failure failure = Failure.of(error);
            boolean outdated = failure.kind() == SearchPlan.OUTDATED;
            if (!outdated
                    && failure.kind() != Failure.Kind.GONE
                    && !failure.label().equals(ReplicaSelector.MOVED)) {
                throw failure;
            }
            if (outdated ? loop.hasElapsed(startNs, ReplicaSelector.PATIENCE) : plans == 1) {
                throw Failure.retryable(failure.getMessage());
            }
            return replanning(outdated ? plans : plans - 1, startNs, run);
        });
    }

    private CompletableFuture<JsonReply> search(Run run, long startNs) {
        return run.answer(result -> {
            Search search = result.request().search();
            return word(result, startNs)
                    .thenCompose(first -> settle(result, first, false, startNs))
                    .thenCompose(worded -> search.page().collapse() != null
                                    && search.page().collapse().expands()
                            ? expand(run, result, worded.reply(), startNs)
                            : completedFuture(worded.reply()))
                    .thenCompose(reply -> OptionDetails.isNeededFor(result.request())
                            ? detailOptions(run, result, reply, startNs)
                            : completedFuture(reply))
                    .thenCompose(reply -> collate(run, result, reply, startNs));
        });
    }

    /** Asks first for just the counts in doubt. If documents change meanwhile, that may raise new doubts. */
    private CompletableFuture<SearchReply> settle(Result result, SearchReply worded, boolean again, long startNs) {
        Recount needed = worded.recount();
        if (needed == null || result.caller().timedOut().get()) {
            return completedFuture(worded);
        }
        Recount thorough = Recount.thorough(
                result.request().search().aggregations(), result.parts().size());
        Recount asked = again ? thorough : needed;
        return result.rounds()
                .recount(asked)
                .thenCompose(recounted -> word(result, startNs))
                .thenCompose(better ->
                        asked.equals(thorough) ? completedFuture(better) : settle(result, better, true, startNs))
                .exceptionally(error -> {
                    // If so many buckets pass a limit, the earlier answer stands, with its error bounds.
                    Failure failure = Failure.of(error);
                    if (!isPastALimit(failure)) {
                        throw failure;
                    }
                    return worded;
                });
    }

    static boolean isPastALimit(Failure failure) {
        return failure.kind() == Failure.Kind.INVALID || failure.kind() == Failure.Kind.TOO_LARGE;
    }

    private CompletableFuture<JsonReply> expand(Run run, Result result, JsonReply collapsed, long startNs) {
        return followUp(
                run,
                result,
                run.parse,
                startNs,
                request -> new InnerHits(
                        request,
                        collapsed,
                        run.parameters.totalAsNumber(),
                        result.caller().memory()));
    }

    private CompletableFuture<JsonReply> collate(Run run, Result result, JsonReply first, long startNs) {
        Suggestions asked = result.request().suggestions();
        Map<String, Collate> collates = asked == null ? Map.of() : asked.collates(run.parameters.typedKeys());
        if (collates.isEmpty()) {
            return completedFuture(first);
        }
        Offload offload = run.work.offload();
        List<Mapping> indexes = requireNonNull(run.work.searched().get());
        return offload.run(() ->
                        new Collation(first, collates, indexes, result.caller().memory()))
                .thenCompose(collation ->
                        collation.run(offload, body -> searchAgain(run, result, SearchRequest::parse, startNs, body)));
    }

    private CompletableFuture<JsonReply> detailOptions(Run run, Result result, JsonReply first, long startNs) {
        SearchRequest asked = result.request();
        // A scroll's own parser would take the second search for a page.
        Parser plain = (indexes, json, nowMillis, reserved) -> OptionDetails.parse(
                indexes, json, requireNonNull(asked.search().plan()).nowMillis(), reserved);
        return followUp(
                run,
                result,
                plain,
                startNs,
                request -> new OptionDetails(
                        request, first, asked.names().size(), result.caller().memory()));
    }

    /** @param ofRequest is given the first search's body */
    private CompletableFuture<JsonReply> followUp(
            Run run, Result result, Parser parse, long startNs, Function<JsonNode, FollowUp> ofRequest) {
        Offload offload = run.work.offload();
        return offload.run(() -> {
                    FollowUp second = ofRequest.apply(run.parameters.over(Json.read(run.body)));
                    return Map.entry(second, second.search());
                })
                .thenCompose(second -> searchAgain(run, result, parse, startNs, second.getValue())
                        .thenCompose(found -> offload.run(() -> second.getKey().join(found))));
    }

    private CompletableFuture<JsonReply> searchAgain(Run run, Result first, Parser parse, long startNs, byte[] body) {
        SearchParameters parameters = run.parameters.only(SearchParameters.FOR_FOLLOW_UP);
        return search(new Run(run.names, parameters, body, own -> {}, parse, run.pin, run.work), startNs)
                .thenApply(found -> {
                    found.lagMillis().ifPresent(first.caller().lagMillis()::accumulate);
                    return found;
                });
    }

    private CompletableFuture<SearchReply> word(Result result, long startNs) {
        List<IndexerMessages.Part> parts = result.parts();
        long took = TimeUnit.NANOSECONDS.toMillis(loop.nowNs() - startNs);
        boolean timedOut = result.caller().timedOut().get();
        if (timedOut && !result.caller().parameters().allowsPartialResults()) {
            throw Failure.retryable("the search has passed its [timeout], and [allow_partial_search_results] is false");
        }
        ObjectNode json = withShards(Json.object().put("took", took).put("timed_out", timedOut), result);
        Offload offload = result.work().offload();
        Suggestions suggestions = result.request().suggestions();
        CompletableFuture<ObjectNode> frame = suggestions == null
                ? completedFuture(json)
                : new SuggestPhase(scatter, offload, result.state(), result.caller())
                        .run(suggestions, result.work().suggesting())
                        .thenApply(found -> found.isEmpty() ? json : json.set("suggest", found));
        ToLongFunction<String> terms = access.terms.in(result.state());
        return frame.thenCompose(framed -> offload.run(
                SearchReply.workOf(result.request().search(), parts),
                () -> SearchReply.of(result.request(), parts, result.caller(), terms, framed)));
    }

    /** What an indexer refuses has the type that OpenSearch gives to a shard's refusal. */
    private static Rounds relabel(Throwable error) {
        Failure failure = Failure.of(error);
        throw failure.kind() == Failure.Kind.INVALID ? failure.as("search_phase_execution_exception") : failure;
    }

    private static ObjectNode withShards(ObjectNode json, Result result) {
        SearchClient.putShards(json, result.state(), result.request().names().size())
                .put("skipped", 0);
        return json;
    }

    /**
     * Sends one request to the indexers, by the state that this node has, while the metadata confirms that state. The
     * answer stands if the confirmed state would have led to the same request.
     */
    private final class Run {
        private final String names;
        private final SearchParameters parameters;
        private final byte[] body;

        /** Refuses what a caller may not send, before anything is added to it. */
        private final Consumer<JsonNode> check;

        private final Parser parse;
        private final Work work;

        /** A guess would not notice if such a name changed. Between a scroll's pages one could too, so there the parser refuses them. */
        private final boolean namesIndexes;

        private final PinClient.@Nullable Pin pin;

        private SearchMemory.Reservation reserved = memory.reserve();

        Run(
                String names,
                SearchParameters parameters,
                byte[] body,
                Consumer<JsonNode> check,
                Parser parse,
                PinClient.@Nullable Pin pin,
                Work work) {
            this.work = work;
            this.pin = pin;
            this.names = names;
            this.parameters = parameters;
            this.body = body;
            this.check = check;
            this.parse = parse;
            this.namesIndexes = pin == null && NamedIndexes.mayBeIn(body);
        }

        CompletableFuture<JsonReply> answer(Function<Result, CompletableFuture<JsonReply>> word) {
            return start().thenCompose(result -> word.apply(result)
                            .thenApply(reply ->
                                    dated(reply, result.caller().lagMillis().get())))
                    .whenComplete((reply, error) -> reserved.close());
        }

        private JsonReply dated(JsonReply reply, long lagMillis) {
            if (lagMillis > parameters.maxStalenessMillis()) {
                throw Failure.retryable("the answer may lack the writes of the last " + lagMillis
                        + " ms, which is more than [max_staleness] allows");
            }
            return new JsonReply(reply.status(), reply.json(), OptionalLong.of(lagMillis));
        }

        private CompletableFuture<Result> start() {
            return access.begin().thenCompose(known -> scatter.admit(known, parameters.token(), this::send));
        }

        private CompletableFuture<Result> send(ClusterState known) {
            CompletableFuture<Access.Dated> confirmed = access.confirmed(parameters.maxStalenessMillis());
            Guess guess = pin == null && guessesHold && !namesIndexes && NameResolver.isQuick(known, names)
                    ? guess(known)
                    : null;
            return confirmed.thenCompose(dated -> {
                ClusterState state = dated.state();
                guessesHold = Scatter.isAlike(known, state);
                boolean alike = guessesHold;
                CompletableFuture<Found> answer =
                        guess != null && state.version() == known.version() && parameters.resolvesPlainly()
                                ? guess.found()
                                : resolve(state)
                                        .thenCompose(indexes -> alike
                                                        && guess != null
                                                        && guess.indexes().equals(indexes)
                                                ? guess.found()
                                                : find(state, indexes));
                return answer.thenApply(found -> {
                    found.caller().lagMillis().accumulate(dated.ageMillis());
                    return new Result(state, found.request(), found.caller(), found.rounds(), work);
                });
            });
        }

        private CompletableFuture<List<Mapping>> resolve(ClusterState state) {
            return pin == null
                    ? parameters.resolve(access, state, names)
                    : completedFuture(pin.mappings(access, state));
        }

        private @Nullable Guess guess(ClusterState known) {
            try {
                List<Mapping> indexes = access.mappings.requireAll(known, Names.indexes(known, names));
                return new Guess(indexes, find(known, indexes));
            } catch (Failure perhapsOutdated) {
                return null;
            }
        }

        private CompletableFuture<Found> find(ClusterState state, List<Mapping> indexes) {
            checkSize(body, indexes.size());
            work.searched().setPlain(indexes);
            // What a wrong guess still receives is dropped.
            reserved.close();
            reserved = memory.reserve();
            SearchMemory.Reservation own = reserved;
            // A pattern is tried on every field.
            long bytes = indexes.stream()
                    .mapToLong(mapping -> body.length + 8L * mapping.fields().size())
                    .sum();
            long nowMillis = access.metadata.nowMicros() / 1000;
            return work.offload()
                    .run(namesIndexes ? Long.MAX_VALUE : bytes, () -> {
                        own.add(SearchMemory.parsedBytes(body) * Math.max(1, indexes.size()));
                        JsonNode sent = Json.read(body);
                        check.accept(sent);
                        ObjectNode json = parameters.over(sent);
                        if (namesIndexes) {
                            new NamedIndexes(state, indexes).resolve(json);
                        }
                        return parse.apply(indexes, json, nowMillis, own);
                    })
                    .thenCompose(request -> {
                        Scatter.Caller caller = new Scatter.Caller(
                                parameters,
                                own,
                                own.bytes(),
                                pin,
                                new LongAccumulator(Math::max, 0),
                                new AtomicBoolean());
                        Search search = request.search();
                        return scatter.search(state, search, caller)
                                .exceptionallyCompose(error -> {
                                    Failure failure = Failure.of(error);
                                    // An indexer may have passed a limit by its spare buckets alone.
                                    List<Aggregation> thin =
                                            SpareBuckets.thinnedToFit(search.aggregations(), indexes.size());
                                    if (!isPastALimit(failure) || thin.equals(search.aggregations())) {
                                        throw failure;
                                    }
                                    return scatter.search(state, search.withAggregations(thin), caller);
                                })
                                .exceptionally(Searching::relabel)
                                .thenApply(rounds -> new Found(request, caller, rounds));
                    });
        }
    }
}
