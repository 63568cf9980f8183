package dev.shardlog.gateway.documents;

import static dev.shardlog.gateway.http.Permission.READ;
import static dev.shardlog.gateway.http.Permission.WRITE;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.jobs.FilledIndexes;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.Limits;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.messages.Bugs;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs a {@link ByQuery}: it scrolls, and writes each page before it reads the next. It stops when its caller hangs up. */
record ByQueryEndpoints(Loop loop, SearchClient search, ActionWriter writer, WriteMemory memory) {
    private static final Duration LONGEST_HOLD = Duration.ofMinutes(1);
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final String KEEP_ALIVE = "5m";
    private static final int BYTES_PER_WRITE = Limits.REQUEST_BYTES / 4;
    private static final int MOST_BODY_BYTES = 1 << 20;

    /** A small hit is a map of strings. */
    private static final long HEAP_PER_PAGE_BYTE = 4;

    /** However many slices are asked for, one does the work. */
    private static final List<String> COMMON = List.of(
            "refresh",
            "timeout",
            "max_docs",
            "scroll",
            "slices",
            "wait_for_active_shards",
            "wait_for_completion=true",
            "requests_per_second=-1",
            "requests_per_second=-1.0",
            "require_alias=false");

    void addTo(RouteTable routes) {
        String[] inPlace = Stream.of(
                        COMMON,
                        SearchParameters.FOR_COUNT,
                        List.of(
                                "conflicts",
                                "scroll_size",
                                "request_cache",
                                "search_type=query_then_fetch",
                                "search_type=dfs_query_then_fetch"))
                .flatMap(List::stream)
                .toArray(String[]::new);
        routes.addWithBody(
                WRITE,
                "POST /{index}/_delete_by_query",
                call -> run(call, () -> ByQuery.inPlace(Action.Verb.DELETE, call)),
                inPlace);
        routes.addWithBody(
                WRITE,
                "POST /{index}/_update_by_query",
                call -> run(call, () -> ByQuery.inPlace(Action.Verb.INDEX, call)),
                inPlace);
        routes.addWithBody(
                WRITE, "POST /_reindex", call -> run(call, () -> ByQuery.reindex(call)), COMMON.toArray(String[]::new));
    }

    private CompletableFuture<Reply> run(ApiCall call, Supplier<ByQuery> parse) {
        READ.check(call.caller());
        if (call.body().length > MOST_BODY_BYTES) {
            throw new Failure(Failure.Kind.TOO_LARGE, "this request's body may have " + MOST_BODY_BYTES + " bytes");
        }
        return call.offload()
                .refusable()
                .run(call.body().length, parse)
                .thenCompose(request ->
                        search.documents().access.read(state -> new Job(call, checked(state, request), state)))
                .thenCompose(job -> {
                    requireNoneFilled(job.atStart, job.request);
                    return job.run();
                });
    }

    /** It would miss the documents that have yet to be copied, and so might send no write that could be refused. */
    private static void requireNoneFilled(ClusterState state, ByQuery request) {
        FilledIndexes filled = new FilledIndexes();
        filled.follow(state);
        if (request.destination() == null && !filled.isEmpty()) {
            for (String index : Names.indexes(state, request.indexes())) {
                if (filled.has(index)) {
                    throw FilledIndexes.refusal(index);
                }
            }
        }
    }

    private ByQuery checked(ClusterState state, ByQuery request) {
        String name = request.destination();
        String index = name == null
                ? null
                : Names.writeIndex(name, Names.of(state, name).targets());
        if (index != null && Names.indexes(state, request.indexes()).contains(index)) {
            throw Action.invalid("reindex cannot write into an index that it reads from, [" + index + "]");
        }
        Function<String, @Nullable Mapping> mappingOf =
                each -> search.documents().access.mappings.find(state, Names.presentScope(state, each));
        return name == null
                ? request
                : request.copying(
                        Names.indexes(state, request.indexes()).stream()
                                .map(mappingOf)
                                .filter(Objects::nonNull)
                                .toList(),
                        index == null ? null : mappingOf.apply(index));
    }

    /** What is left of a page once it is written. */
    private record Copied(String scrollId, long total, boolean wasEmpty) {}

    private final class Job {
        private final ApiCall call;
        private final ByQuery request;
        private final boolean refreshes;
        private final Duration hold;
        private final long startNs = loop.nowNs();
        private final ClusterState atStart;
        private final Map<Outcome.Kind, Long> counts = new EnumMap<>(Outcome.Kind.class);

        /** The indexes whose hits it has written in place. */
        private final Set<String> searched = new TreeSet<>();

        private final ArrayNode failures = Json.object().arrayNode();
        private final CompletableFuture<Done> finished = new CompletableFuture<>();
        private int status = 200;
        private long written;
        private int batches;
        private int retries;

        Job(ApiCall call, ByQuery request, ClusterState atStart) {
            this.atStart = atStart;
            this.call = call;
            this.request = request;
            this.refreshes = call.flag("refresh", false);
            Duration asked =
                    call.query().containsKey("timeout") ? call.duration("timeout", Duration.ofDays(1)) : LONGEST_HOLD;
            this.hold = asked.compareTo(LONGEST_HOLD) < 0 ? asked : LONGEST_HOLD;
        }

        CompletableFuture<Reply> run() {
            Map<String, String> values = new TreeMap<>(call.query());
            values.keySet().retainAll(SearchParameters.FOR_COUNT);
            values.put("scroll", KEEP_ALIVE);
            if (Names.parts(request.indexes()).stream().noneMatch(name -> name.contains("*"))) {
                values.remove("expand_wildcards");
            }
            return copyPage(() -> search.lookups()
                            .before(
                                    call.caller(),
                                    request.firstSearch(),
                                    body -> search.scrolling()
                                            .start(
                                                    request.indexes(),
                                                    new SearchParameters(values, call.caller()),
                                                    body)))
                    .thenCompose(this::runFrom);
        }

        private CompletableFuture<Reply> runFrom(Copied first) {
            String id = first.scrollId();
            long total = Math.min(first.total(), request.mostDocuments());
            follow(completedFuture(first));
            return finished
                    // A scroll that cannot be closed expires.
                    .thenCompose(done -> search.scrolling()
                            .close(call.caller().name(), List.of(id))
                            .handle((closed, error) -> done))
                    .thenCompose(done -> searched.isEmpty()
                            ? Done.now()
                            : search.documents().access.read(this::requireNoneLeftBehind))
                    .thenCompose(done -> refreshes && written > 0
                            ? search.refresh(
                                            requireNonNullElse(request.destination(), request.indexes()),
                                            call.caller().name())
                                    .thenApply(refreshed -> done)
                            : Done.now())
                    .exceptionally(this::stopFor)
                    .thenApply(done -> Replies.json(status, Json.write(summary(total))));
        }

        /** A reindex that swaps after this state copies all its writes. One that has swapped may have missed some. */
        private Done requireNoneLeftBehind(ClusterState state) {
            Aliases aliases = new AliasHistory().of(state);
            for (String index : searched) {
                if (aliases.byName().keySet().stream().anyMatch(alias -> aliases.wasCopied(alias, index))
                        && hasLeft(index, aliases, state)) {
                    throw Failure.conflict("a reindex has moved the alias away from [" + index
                            + "] meanwhile, so its new index may lack these writes; send the request again");
                }
            }
            return Done.DONE;
        }

        /** Whether the request, or an alias by which it found this index, stands for it no more. */
        private boolean hasLeft(String index, Aliases aliases, ClusterState state) {
            return !Names.indexes(state, request.indexes()).contains(index)
                    || aliases.byName().keySet().stream()
                            .filter(alias -> hasNamedThrough(alias, index))
                            .anyMatch(alias -> aliases.wasCopied(alias, index)
                                    || !Names.indexes(state, alias).contains(index));
        }

        /** A pattern may match the old index as well as its alias. */
        private boolean hasNamedThrough(String alias, String index) {
            return Names.parts(request.indexes()).stream().anyMatch(part -> Names.matches(part, alias))
                    && Names.indexes(atStart, alias).contains(index);
        }

        /** Reads a page and writes it. It fails only if it has written nothing. */
        private CompletableFuture<Copied> copyPage(Supplier<CompletableFuture<JsonReply>> fetch) {
            return memory.forPage(
                    loop.nowNs() + hold.toNanos(),
                    room -> fetch.get()
                            .thenCompose(reply -> {
                                room.keepAtMost(HEAP_PER_PAGE_BYTE * reply.json().length);
                                return call.offload().run(reply.json().length, () -> ScrollPage.read(reply.json()));
                            })
                            .thenCompose(page -> {
                                Copied copied = new Copied(
                                        page.scrollId(),
                                        page.total(),
                                        page.hits().isEmpty());
                                batches += copied.wasEmpty() ? 0 : 1;
                                return Done.now()
                                        .thenCompose(ready -> write(new ArrayDeque<>(page.hits()), loop.nowNs()))
                                        .exceptionally(this::stopFor)
                                        .thenApply(done -> copied);
                            }));
        }

        /** Goes on with the next page. */
        private void follow(CompletableFuture<Copied> coming) {
            loop.detach(coming.handle((page, error) -> {
                if (error != null || page.wasEmpty() || isOver()) {
                    return finished.complete(error == null ? Done.DONE : stopFor(error));
                }
                follow(patiently(() -> copyPage(() -> search.scrolling()
                        .next(
                                page.scrollId(),
                                KEEP_ALIVE,
                                new SearchParameters(Map.of(), call.caller()),
                                call.caller(),
                                0))));
                return false;
            }));
        }

        private boolean isOver() {
            return !failures.isEmpty() || written >= request.mostDocuments();
        }

        private <T> CompletableFuture<T> patiently(Supplier<CompletableFuture<T>> attempt) {
            long sinceNs = loop.nowNs();
            return loop.retry(
                    PAUSE,
                    () -> !loop.hasElapsed(sinceNs, hold)
                            && !call.arrival().hungUp().getAsBoolean(),
                    () -> Done.now().thenCompose(ready -> attempt.get()));
        }

        /** Writes the hits of a page, as many at a time as fit in a request. */
        private CompletableFuture<Done> write(Deque<ByQuery.Hit> left, long sinceNs) {
            List<ByQuery.Hit> hits = new ArrayList<>();
            long bytes = 0;
            while (!left.isEmpty() && bytes < BYTES_PER_WRITE && written + hits.size() < request.mostDocuments()) {
                hits.add(left.removeFirst());
                bytes += hits.getLast().source().length + Limits.ID_BYTES;
            }
            if (hits.isEmpty()) {
                return Done.now();
            }
            call.arrival().requireCaller();
            if (request.destination() == null) {
                hits.forEach(hit -> searched.add(hit.field("_index")));
            }
            return log(hits, bytes).thenCompose(items -> {
                int before = left.size();
                for (int i = 0; i < items.size(); i++) {
                    if (wasTurnedAway(items.get(i)) && !loop.hasElapsed(sinceNs, hold)) {
                        left.add(hits.get(i));
                    } else {
                        count(items.get(i));
                    }
                }
                retries += left.size() > before ? 1 : 0;
                return (left.size() > before ? loop.sleep(PAUSE) : Done.now())
                        .thenCompose(ready -> write(left, sinceNs));
            });
        }

        private CompletableFuture<List<Item>> log(List<ByQuery.Hit> hits, long bytes) {
            return patiently(() -> memory.forWrites(
                    2 * hits.size(),
                    bytes,
                    false,
                    loop.nowNs() + hold.toNanos(),
                    () -> call.offload()
                            .run(
                                    bytes,
                                    () -> hits.stream()
                                            .map(hit -> new Item(request.actionFor(hit, atStart), false))
                                            .toList())
                            .thenCompose(items -> {
                                long deadlineNs = loop.nowNs() + hold.toNanos();
                                return writer.write(new ActionWriter.Request(
                                                items,
                                                null,
                                                deadlineNs,
                                                deadlineNs,
                                                bytes,
                                                call.arrival(),
                                                call.offload()))
                                        .thenApply(acks -> items);
                            }),
                    CompletableFuture::failedFuture));
        }

        /** Such a write is not in the log, and never will be. */
        private static boolean wasTurnedAway(Item item) {
            ApiError error = item.error();
            return error != null && (error.status() == 429 || error.status() == 503);
        }

        private void count(Item item) {
            ApiError error = item.error();

            counts.merge(item.outcome.kind(), 1L, Long::sum);
            if (error == null) {
                written++;
            } else if (!request.proceeds() || item.outcome.kind() != Outcome.Kind.CONFLICT) {
                note(error).put("index", item.index).put("id", item.id);
            }
        }

        private Done stopFor(Throwable error) {
            var _ = note(ApiError.of(Bugs.contain("a write by query", error)));
            return Done.DONE;
        }

        /** A 429 or a 503 would tell the client that nothing was written. */
        private ObjectNode note(ApiError error) {
            status = Math.max(status, error.status() == 429 ? 500 : Math.min(500, error.status()));
            ObjectNode failure = failures.addObject().put("status", error.status());
            failure.putObject("cause")
                    .put("type", error.error().type())
                    .put("reason", error.error().reason());
            return failure;
        }

        private ObjectNode summary(long total) {
            ObjectNode json = Json.object()
                    .put("took", TimeUnit.NANOSECONDS.toMillis(loop.nowNs() - startNs))
                    .put("timed_out", false)
                    .put("total", total);
            if (request.verb() != Action.Verb.DELETE) {
                json.put("updated", counts.getOrDefault(Outcome.Kind.UPDATED, 0L));
            }
            if (request.destination() != null) {
                json.put("created", counts.getOrDefault(Outcome.Kind.CREATED, 0L));
            }
            json.put("deleted", counts.getOrDefault(Outcome.Kind.DELETED, 0L))
                    .put("batches", batches)
                    .put("version_conflicts", counts.getOrDefault(Outcome.Kind.CONFLICT, 0L))
                    .put("noops", 0)
                    .putObject("retries")
                    .put("bulk", retries)
                    .put("search", 0);
            return json.put("throttled_millis", 0)
                    .put("requests_per_second", -1.0)
                    .put("throttled_until_millis", 0)
                    .set("failures", failures);
        }
    }
}
