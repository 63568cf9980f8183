package dev.shardlog.gateway.jobs;

import dev.shardlog.client.api.JobView;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.documents.jobs.Job;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.gateway.calls.Operators;
import dev.shardlog.gateway.calls.OrderSubjects;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.JsonBody;
import dev.shardlog.gateway.http.Permission;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.host.HttpServer;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.names.IndexClient;
import dev.shardlog.query.routing.Access;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Offload;
import dev.shardlog.runtime.Principal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A gateway's part in restores, reindexes and reloads: it takes their orders, and runs those that have no live runner. It lives on the loop. */
public final class Jobs {
    private static final Duration PATROL = Duration.ofSeconds(1);

    /** A runner stores its progress every second, so one that has stored none for this long is cut off or stuck. */
    private static final Duration SILENCE = Duration.ofSeconds(20);

    /** So that one node at a time has the writers hold a name. */
    private static final Duration TURN = Duration.ofSeconds(2);

    /** A reload keeps the log from being cleaned up, also once its client has gone for good. */
    private static final Duration LONGEST_LOAD = Duration.ofHours(24);

    private record Unchanged(long version, long sinceAwakeNs) {}

    private final JobContext around;
    private final JobPlanner planner;
    private final ReloadPlanner reloads;
    private final JobViews views;
    private final Map<String, JobRun> runs = new HashMap<>();
    private final Map<String, Unchanged> seen = new HashMap<>();

    public Jobs(ClusterCalls cluster, SearchClient search, IndexClient indexes, Offload offload) {
        Access access = search.documents().access;
        this.around = new JobContext(
                access.node,
                access.loop,
                access.network,
                access.metadata,
                cluster,
                search.documents(),
                search.changes(),
                indexes,
                offload,
                new JobMemory(access.loop, search.documents().memory()));
        this.planner = new JobPlanner(around, search.searching());
        this.reloads = new ReloadPlanner(around, planner);
        this.views = new JobViews(around, search.rejections());
        access.loop.every(PATROL, this::patrol);
    }

    public void addTo(RouteTable routes, Operators operators) {
        routes.add(Permission.MONITOR, "GET /_log/jobs", this::list);
        routes.addWithBody(
                Permission.OPERATE, "PUT /_log/jobs/{index}", operators.order(OrderSubjects::indexes, this::start));
        routes.add(
                Permission.OPERATE, "DELETE /_log/jobs/{index}", operators.order(OrderSubjects::indexes, this::cancel));
    }

    private CompletableFuture<HttpServer.Reply> list(ApiCall call) {
        return around.documents()
                .access
                .read(Job::all)
                .thenCompose(jobs -> Futures.all(jobs.values().stream()
                        .map(job -> views.explained(job, call.caller()))
                        .toList()))
                .thenApply(all -> Replies.ok(new JobView.Listing(all)));
    }

    private CompletableFuture<HttpServer.Reply> start(ApiCall call) {
        JsonBody body = JsonBody.parse(call.body(), "restore", "at", "reindex", "reload", "since", "loader", "loaded");
        String target = call.variable("index");
        return plan(body, indexesFor(call), target, call.caller()).thenApply(job -> {
            if (job.runner().equals(Job.Runner.NONE) && job.stage() != Job.Stage.LOADING) {
                run(job);
            }
            return Replies.ok(JobViews.of(job));
        });
    }

    private CompletableFuture<HttpServer.Reply> cancel(ApiCall call) {
        return reloads.cancel(indexesFor(call), call.variable("index")).thenApply(job -> Replies.ok(JobViews.of(job)));
    }

    private IndexClient indexesFor(ApiCall call) {
        return around.indexes().by(call.caller(), call.asOrder()::commit);
    }

    private CompletableFuture<Job> plan(JsonBody body, IndexClient indexes, String target, Principal caller) {
        if (body.has("reindex")) {
            body.allowOnly("reindex");
            return planner.reindex(indexes, body.text("reindex"), target, caller);
        }
        if (body.has("reload")) {
            body.allowOnly("reload", "since", "loader", "loaded");
            ReloadPlanner.Asked asked =
                    new ReloadPlanner.Asked(body.text("reload"), micros(body, "since"), target, body.text("loader"));
            return body.has("loaded") && body.flag("loaded")
                    ? reloads.finishLoad(indexes, asked)
                    : reloads.begin(indexes, asked);
        }
        body.allowOnly("restore", "at");
        return planner.restore(indexes, body.text("restore"), micros(body, "at"), target);
    }

    private static long micros(JsonBody body, String field) {
        String time = body.text(field);
        try {
            Instant at = OffsetDateTime.parse(time).toInstant();
            return Math.addExact(Math.multiplyExact(at.getEpochSecond(), 1_000_000L), at.getNano() / 1000);
        } catch (DateTimeException | ArithmeticException malformed) {
            throw Failure.invalid("'" + field + "' must be a time such as 2027-01-08T13:00:00Z, not " + time);
        }
    }

    private void patrol() {
        ClusterState state = around.state();
        runs.values().removeIf(run -> !run.tick());
        Map<String, Job> all = Job.all(state);
        seen.keySet().retainAll(all.keySet());
        all.forEach((key, job) -> {
            Unchanged last = seen.get(key);
            if (last == null || last.version() != state.versionOf(key)) {
                seen.put(key, new Unchanged(state.versionOf(key), around.loop().awakeNs()));
            } else if (!JobViews.failureOf(job).equals(job.failure())) {
                around.loop()
                        .detach(around.metadata()
                                .commit(job.failed(JobViews.failureOf(job)).replacing(state)));
            } else if (!job.hasEnded() && around.loop().hasBeenAwake(last.sinceAwakeNs(), waitFor(job, state))) {
                run(job);
            }
        });
    }

    /** Taking over too early only costs the progress that was not stored. */
    private Duration waitFor(Job job, ClusterState state) {
        if (job.stage() == Job.Stage.LOADING && job.obstacle(state) == null) {
            return LONGEST_LOAD;
        }
        Member runner = state.members().get(job.runner().node());
        if (job.runner().node().equals(around.node())) {
            return Duration.ZERO;
        }
        long ahead = Stream.of(Role.WRITER, Role.INDEXER)
                .flatMap(role -> state.members(role).stream())
                .takeWhile(member -> !member.name().equals(around.node()))
                .filter(Member::up)
                .count();
        return TURN.multipliedBy(1 + ahead).plus(runner != null && runner.up() ? SILENCE : Duration.ZERO);
    }

    private void run(Job job) {
        runs.computeIfAbsent(job.order().target(), absent -> new JobRun(around, job).start());
    }
}
