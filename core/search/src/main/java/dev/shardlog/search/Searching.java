package dev.shardlog.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Offload;
import dev.shardlog.search.mapping.Mapping;
import dev.shardlog.search.mapping.Mappings;
import dev.shardlog.search.query.AggregationMerger;
import dev.shardlog.search.query.Search;
import dev.shardlog.search.values.Json;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs {@code _search} and {@code _count}: parses the request, scatters it, and words the answer. It lives on a loop. */
public final class Searching {
    /** A guess at the work of merging and wording a hit, besides its source. */
    private static final int BYTES_PER_HIT = 64;

    private static final int PLANS = 3;

    /** A state of the metadata, and whether it is known to reflect all that happened before the request. */
    record View(ClusterState state, boolean confirmed) {}

    private record Plan<T>(View view, T request) {}

    private record Answer(JsonReply reply, boolean last) {}

    private final Loop loop;
    private final Mappings mappings;
    private final Scatter scatter;
    private final Supplier<CompletableFuture<View>> views;
    private final Offload offload;

    Searching(Loop loop, Mappings mappings, Scatter scatter, Supplier<CompletableFuture<View>> views) {
        this.loop = loop;
        this.mappings = mappings;
        this.scatter = scatter;
        this.views = views;
        this.offload = new Offload(loop);
    }

    /** @param indexes a list of names, aliases and patterns */
    public CompletableFuture<JsonReply> count(String indexes, SearchParameters parameters, byte[] body) {
        return replanning(
                PLANS,
                () -> plan(indexes, parameters, body, SearchRequest::parseCount)
                        .thenCompose(plan -> scatter.search(
                                        plan.view().state(), plan.request(), parameters.preference())
                                .thenApply(parts ->
                                        reply(Json.object().put("count", SearchRequest.total(parts)), plan.view()))));
    }

    /** @param indexes a list of names, aliases and patterns */
    public CompletableFuture<JsonReply> search(String indexes, SearchParameters parameters, byte[] body) {
        long startNs = loop.nowNs();
        return replanning(PLANS, () -> search(indexes, parameters, body, startNs));
    }

    /** An index may be deleted after a name was resolved to it, and the name may stand for another by then. */
    private static CompletableFuture<JsonReply> replanning(int plans, Supplier<CompletableFuture<JsonReply>> run) {
        return run.get().exceptionallyCompose(error -> {
            Failure failure = Failure.of(error);
            if (failure.kind() != Failure.Kind.GONE) {
                throw failure;
            }
            if (plans == 1) {
                throw Failure.retryable(failure.getMessage());
            }
            return replanning(plans - 1, run);
        });
    }

    private CompletableFuture<JsonReply> search(
            String indexes, SearchParameters parameters, byte[] body, long startNs) {
        return plan(indexes, parameters, body, SearchRequest::parse).thenCompose(plan -> {
            Search search = plan.request().search();
            return attempt(plan, search, parameters, startNs)
                    .thenCompose(first -> first.last()
                            ? completedFuture(first)
                            : attempt(plan, search.thoroughly(), parameters, startNs)
                                    .exceptionally(error -> {
                                        // If so many buckets pass a limit, the first answer stands, with its error
                                        // bounds.
                                        Failure failure = Failure.of(error);
                                        if (failure.isPassing() || failure.kind() == Failure.Kind.GONE) {
                                            throw failure;
                                        }
                                        return first;
                                    }))
                    .thenApply(Answer::reply);
        });
    }

    private <T> CompletableFuture<Plan<T>> plan(
            String indexes, SearchParameters parameters, byte[] body, BiFunction<List<Mapping>, JsonNode, T> parse) {
        return views.get().thenCompose(view -> {
            List<Mapping> found = mappings.resolveAll(view.state(), indexes);
            if ((long) body.length * found.size() > SearchRequest.MAX_BYTES) {
                throw new Failure(
                        Failure.Kind.TOO_LARGE,
                        "a search may have " + SearchRequest.MAX_BYTES
                                + " bytes, counted once for each of its indexes");
            }
            // A pattern is tried on every field.
            long work = found.stream()
                    .mapToLong(mapping -> body.length + 8L * mapping.fields().size())
                    .sum();
            return offload.run(work, () -> new Plan<>(view, parse.apply(found, parameters.over(Json.read(body)))));
        });
    }

    private CompletableFuture<Answer> attempt(
            Plan<SearchRequest> plan, Search search, SearchParameters parameters, long startNs) {
        return scatter.search(plan.view().state(), search, parameters.preference())
                .thenCompose(parts -> {
                    long took = TimeUnit.NANOSECONDS.toMillis(loop.nowNs() - startNs);
                    return offload.run(workOf(search, parts), () -> {
                        ObjectNode json = Json.object().put("took", took).put("timed_out", false);
                        json.set("hits", plan.request().hits(parts));
                        AggregationMerger merger = new AggregationMerger(parameters.typedKeys());
                        if (!search.aggregations().isEmpty()) {
                            merger.write(
                                    json.putObject("aggregations"),
                                    search.aggregations(),
                                    parts.stream()
                                            .map(Messages.Part::aggregations)
                                            .toList());
                        }
                        return new Answer(reply(json, plan.view()), !merger.isImprovable());
                    });
                });
    }

    /** Sources are only copied, which is some ten times cheaper than parsing. A histogram can grow from nothing. */
    private static long workOf(Search search, List<Messages.Part> parts) {
        return search.aggregations().isEmpty()
                ? parts.stream()
                        .flatMap(part -> part.best().stream())
                        .mapToLong(hit -> BYTES_PER_HIT + hit.document().source().length / 16)
                        .sum()
                : Long.MAX_VALUE;
    }

    private static JsonReply reply(ObjectNode json, View view) {
        SearchClient.putShards(json, view.state()).put("skipped", 0);
        return JsonReply.of(200, view.confirmed() ? json : json.put("unconfirmed", true));
    }
}
