package dev.shardlog.gateway;

import static dev.shardlog.gateway.http.Permission.ANY_TOKEN;
import static dev.shardlog.gateway.http.Permission.MONITOR;
import static dev.shardlog.gateway.http.Permission.OPERATE;
import static dev.shardlog.gateway.http.Permission.READ;
import static dev.shardlog.gateway.http.Permission.WRITE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.LostWrites;
import dev.shardlog.cluster.client.ArchiveWaits;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.cluster.detour.NodeDetours;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.gateway.calls.DropLog;
import dev.shardlog.gateway.calls.NetworkCalls;
import dev.shardlog.gateway.calls.Operators;
import dev.shardlog.gateway.calls.OrderSubjects;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.gateway.documents.ActionEndpoints;
import dev.shardlog.gateway.documents.GetEndpoints;
import dev.shardlog.gateway.documents.IndexEndpoints;
import dev.shardlog.gateway.documents.IndexSelection;
import dev.shardlog.gateway.documents.ReplicaEndpoints;
import dev.shardlog.gateway.documents.SearchEndpoints;
import dev.shardlog.gateway.documents.StatsEndpoints;
import dev.shardlog.gateway.http.Arrival;
import dev.shardlog.gateway.http.Arrivals;
import dev.shardlog.gateway.http.Authorization;
import dev.shardlog.gateway.http.BulkLimits;
import dev.shardlog.gateway.http.ConnectionDate;
import dev.shardlog.gateway.http.Gzip;
import dev.shardlog.gateway.http.Permission;
import dev.shardlog.gateway.http.ReadAdmission;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RequestLog;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.gateway.jobs.Jobs;
import dev.shardlog.gateway.log.ConsumerEndpoints;
import dev.shardlog.gateway.log.FeedEndpoints;
import dev.shardlog.gateway.log.ProducerEndpoints;
import dev.shardlog.gateway.log.RecordEndpoints;
import dev.shardlog.gateway.log.ShardEndpoints;
import dev.shardlog.gateway.log.WriteEndpoints;
import dev.shardlog.gateway.operate.ChangeEndpoints;
import dev.shardlog.gateway.operate.ClusterEndpoints;
import dev.shardlog.gateway.operate.FullDisks;
import dev.shardlog.gateway.operate.HealthEndpoint;
import dev.shardlog.gateway.operate.Metrics;
import dev.shardlog.gateway.operate.MirrorEndpoints;
import dev.shardlog.gateway.operate.NodeEndpoints;
import dev.shardlog.gateway.operate.PlanEndpoints;
import dev.shardlog.gateway.operate.SearchMeter;
import dev.shardlog.gateway.operate.SettingsEndpoints;
import dev.shardlog.gateway.operate.SwitchEndpoint;
import dev.shardlog.gateway.operate.TargetCheck;
import dev.shardlog.gateway.operate.TokenBook;
import dev.shardlog.gateway.operate.TokenEndpoints;
import dev.shardlog.host.HttpServer;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.loglet.Backend;
import dev.shardlog.protocol.Limits;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.names.CreationCheck;
import dev.shardlog.query.names.IndexClient;
import dev.shardlog.query.reads.LogAccess;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Offload;
import dev.shardlog.runtime.Principal;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks each request's token, hands it to its endpoint, and words the answer. */
public final class Gateway implements HttpServer.Handler {
    /** The server keeps a body until it is answered, so these limits are also the gateway's admission control. */
    public static final HttpServer.Limits LIMITS = HttpServer.Limits.forBodiesOf(Limits.REQUEST_BYTES);

    private final Loop loop;
    private final String node;
    private final ReadAdmission admission;
    private final Metadata metadata;
    private final TokenBook tokens;
    private final Offload offload;
    private final Metrics metrics;
    private RequestLog log;
    private final SearchMeter meter;
    private final FullDisks fullDisks;
    private final Console console = new Console();
    private final Gzip gzip;
    private final RouteTable routes;
    private final Arrivals arrivals;
    private final ArchiveWaits archive;

    private final Supplier<Reply> about;

    /** Call this on {@code loop}, where everything that is passed must live. */
    public static Gateway connect(
            Loop loop,
            Network network,
            MetadataClient metadata,
            Function<String, Backend> backends,
            String node,
            Predicate<String> isClusterToken,
            HeapPool heap) {
        NodeDetours nodes = new NodeDetours(loop, network, metadata);
        ClusterCalls cluster = new NetworkCalls(loop, nodes, metadata, backends);
        SearchMeter meter = new SearchMeter(loop, metadata);
        return new Gateway(
                loop,
                node,
                isClusterToken,
                metadata,
                cluster,
                meter,
                new SearchClient(
                        loop, meter.timing(nodes), metadata, cluster::tails, SearchMemory.ofThisHeap(heap), node));
    }

    Gateway(
            Loop loop,
            String node,
            Predicate<String> isClusterToken,
            Metadata metadata,
            ClusterCalls cluster,
            SearchMeter meter,
            SearchClient search) {
        this.loop = loop;
        this.meter = meter;
        this.node = node;
        this.metadata = metadata;
        this.tokens = new TokenBook(isClusterToken, metadata);
        this.offload = new Offload(loop);
        this.log = RequestLog.silent(loop);
        this.gzip = new Gzip(LIMITS.countedIn(search.documents().memory().pool()));
        this.routes = new RouteTable(gzip);
        this.arrivals = new Arrivals(loop, metadata);
        this.archive = new ArchiveWaits(loop, metadata);
        this.admission = new ReadAdmission(loop);
        Surveyor surveyor = new Surveyor(loop, metadata, cluster);
        this.fullDisks = new FullDisks(loop, metadata, surveyor);
        this.metrics = new Metrics(loop, surveyor);
        search.searching().observe(ended -> {
            log.note(ended);
            metrics.usage.note(ended);
        });
        WriteEndpoints writes = new WriteEndpoints(loop, metadata, cluster);
        ActionEndpoints actions = new ActionEndpoints(loop, metadata, cluster, search.documents());
        RecordEndpoints records =
                new RecordEndpoints(loop, metadata, cluster, new LogAccess(search.documents().access));
        ShardEndpoints shards = new ShardEndpoints(metadata, surveyor);
        Operators operators = new Operators(loop, metadata, tokens);
        SwitchEndpoint switches = new SwitchEndpoint(operators, surveyor, new TargetCheck(loop, cluster, surveyor));
        PlanEndpoints plans = new PlanEndpoints(surveyor, operators);
        ConsumerEndpoints consumers = new ConsumerEndpoints(surveyor, operators, tokens::has);
        ClusterEndpoints nodes = new ClusterEndpoints(node, metadata, cluster, surveyor, operators);
        ReplicaEndpoints replicas = new ReplicaEndpoints(search);

        this.about = nodes::about;
        routes.add(ANY_TOKEN, "GET /", call -> completedFuture(about.get()));
        routes.add(Permission.METRICS, "GET /metrics", metrics::scrape);
        routes.add(ANY_TOKEN, "GET /_cluster/version", nodes::version, "local");
        new HealthEndpoint(loop, surveyor).addTo(routes);
        new NodeEndpoints(node, surveyor).addTo(routes);
        routes.add(MONITOR, "GET /_cluster/status", nodes::status);
        routes.add(
                OPERATE,
                "POST /_cluster/nodes/{node}/_declare_lost",
                operators.order(OrderSubjects::node, nodes::declareLost));
        routes.add(
                OPERATE, "POST /_cluster/_accept_loss", operators.order(_ -> LostWrites.SUBJECTS, nodes::acceptLoss));

        TokenEndpoints named = new TokenEndpoints(operators, surveyor);
        routes.add(OPERATE, "GET /_tokens", named::list);
        routes.addWithBody(OPERATE, "PUT /_tokens/{name}", operators.order(OrderSubjects::token, named::create));
        routes.add(
                OPERATE,
                "DELETE /_tokens/{name}",
                operators.order(OrderSubjects::token, named::revoke),
                "drop_consumers");

        ChangeEndpoints changes = new ChangeEndpoints(operators, surveyor);
        routes.add(OPERATE, "DELETE /_cluster/nodes/{node}", operators.order(OrderSubjects::node, changes::removeNode));
        routes.add(MONITOR, "GET /_log/backends", changes::backends);
        routes.addWithBody(
                OPERATE,
                "PUT /_log/backends/{backend}/_drain",
                operators.order(OrderSubjects::drain, changes::startDrain));
        routes.add(
                OPERATE,
                "DELETE /_log/backends/{backend}/_drain",
                operators.order(OrderSubjects::backend, changes::cancelDrain));

        new MirrorEndpoints(operators, surveyor, cluster).addTo(routes);
        SettingsEndpoints settings = new SettingsEndpoints(operators, surveyor);
        routes.add(MONITOR, "GET /_log/settings", settings::list);
        routes.addWithBody(OPERATE, "PUT /_log/settings", operators.order(OrderSubjects::settings, settings::set));

        routes.add(ANY_TOKEN, "GET /_log/routes", shards::routes);
        routes.add(MONITOR, "GET /_log/shards", shards::list, "tails", "shards", "segments");
        routes.addWithBody(OPERATE, "POST /_log/switch", switches::answer, "dry_run");
        routes.add(MONITOR, "GET /_log/switch", plans::list);
        routes.addWithBody(
                OPERATE,
                "POST /_log/switch/_pause",
                operators.order(OrderSubjects::switching, plans.steering(OrderCommand.Steer.Turn.PAUSE)));
        routes.addWithBody(
                OPERATE,
                "POST /_log/switch/_resume",
                operators.order(OrderSubjects::switching, plans.steering(OrderCommand.Steer.Turn.RESUME)));
        routes.addWithBody(
                OPERATE,
                "POST /_log/switch/_rollback",
                operators.order(OrderSubjects::switching, plans.steering(OrderCommand.Steer.Turn.ROLL_BACK)));
        routes.add(MONITOR, "GET /_log/history", plans::history);
        routes.addWithBody(
                OPERATE,
                "PUT /_log/backends/{backend}/_fallback",
                operators.order(OrderSubjects::backend, plans::exclude));
        routes.add(READ, "GET /_log/shards/{shard}/records", records::read, "from", "limit", "wait");
        new FeedEndpoints(loop, metadata, cluster, search).addTo(routes);
        routes.add(READ, "GET /_log/shards/{shard}/_digest", replicas::digest);
        routes.add(READ, "GET /_log/rejections", replicas::rejections, "index", "from", "limit");
        routes.add(READ, "GET /_log/doubts", replicas::doubts, "index", "from", "limit");

        routes.add(MONITOR, "GET /_log/consumers", consumers::list);
        routes.add(
                READ, "PUT /_log/consumers/{name}", operators.addition(OrderSubjects::consumer, consumers::register));
        routes.add(
                OPERATE, "DELETE /_log/consumers/{name}", operators.order(OrderSubjects::consumer, consumers::remove));
        routes.addWithBody(
                READ,
                "POST /_log/consumers/{name}/_commit",
                operators.addition(OrderSubjects::commit, consumers::commit));
        routes.addWithBody(
                OPERATE,
                "PUT /_log/consumers/{name}/_owner",
                operators.order(OrderSubjects::consumer, consumers::assign));

        routes.add(WRITE, "POST /_log/producers", writes::newProducer);
        new ProducerEndpoints(loop, metadata, cluster, operators).addTo(routes);
        routes.addWithBody(
                WRITE, "POST /{index}/_append", call -> actions.withRoomForAppend(call, () -> writes.append(call)));

        routes.add(READ, "GET,POST /_refresh", replicas::refresh, IndexSelection.inertAnd());
        routes.add(READ, "GET,POST /{index}/_refresh", replicas::refresh, IndexSelection.inertAnd());
        new CreationCheck(search.documents()).start();
        IndexClient indexes = new IndexClient(search.documents(), new DropLog(cluster));
        new Jobs(cluster, search, indexes, offload).addTo(routes, operators);
        IndexEndpoints.addTo(routes, operators, indexes);
        new StatsEndpoints(indexes, search.searching()).addTo(routes, admission);
        new GetEndpoints(search.documents()).addTo(routes, admission);
        actions.addTo(routes, search);
        new SearchEndpoints(loop, search, meter::noteItems).addTo(routes, admission);
    }

    /** For the node's heartbeats. Any thread may call. */
    public Map<String, Long> figures() {
        return meter.figures();
    }

    /** Logs slow and refused requests from now on, which the gateway of a warm-up should not. Call it on the loop. */
    public void logRequests() {
        log = new RequestLog(loop);
    }

    /** Each method and path, such as {@code PUT /{index}}. */
    public List<String> routes() {
        return routes.all();
    }

    @Override
    public @Nullable Reply screen(HttpRequest head) {
        Reply file = console.serve(head.method().name(), head.uri());
        if (file != null) {
            return file;
        }
        if (isLoadBalancersCheck(head)) {
            return about.get();
        }
        try {
            tokens.identify(Authorization.token(head.headers()));
            return null;
        } catch (Failure refused) {
            return turnAway(
                    new HttpServer.Call(head.method().name(), head.uri(), head.headers(), new byte[0]), refused);
        }
    }

    /** A token that is shown is checked, since clients try theirs on this path. */
    private static boolean isLoadBalancersCheck(HttpRequest head) {
        return head.uri().equals("/")
                && (head.method().equals(HttpMethod.GET) || head.method().equals(HttpMethod.HEAD))
                && !head.headers().contains(HttpHeaderNames.AUTHORIZATION);
    }

    private Reply turnAway(HttpServer.Call request, Failure refused) {
        Reply reply = RequestLog.withOpaqueId(Replies.error(refused), request.headers());
        log.note(request, null, reply, 0);
        metrics.start("unauthorized").accept(reply.status());
        return Replies.withHeader(reply, "WWW-Authenticate", "Basic realm=\"shardlog\", Bearer");
    }

    @Override
    public CompletableFuture<Reply> answer(HttpServer.Call request) {
        Principal caller;
        try {
            // Asked again, since the token may have been revoked while the body arrived.
            caller = tokens.identify(Authorization.token(request.headers()));
        } catch (Failure refused) {
            return completedFuture(turnAway(request, refused));
        }
        Arrival arrival = arrivals.of(request.hungUp()).with(ConnectionDate.of(request, loop));
        RouteTable.Match match = routes.match(request, caller, arrival, offload);
        IntConsumer finished = metrics.start(match.route()).andThen(meter.start(match.route()));
        long startedNs = loop.nowNs();
        long arrivedAt = metadata.state().version();
        return (match.permission() == WRITE ? admitWrite(arrival) : Done.now())
                .thenCompose(admitted -> match.answer().get())
                .thenCompose(reply -> awaitArchive(match, arrivedAt).thenApply(archived -> reply))
                .exceptionally(error -> Replies.error(explained(match.permission(), Failure.of(error))))
                .thenApply(reply -> {
                    long tookNs = loop.nowNs() - startedNs;
                    log.note(request, caller, reply, tookNs);
                    metrics.usage.note(caller, match.permission(), reply.status(), tookNs);
                    return RequestLog.withOpaqueId(reply, request.headers());
                })
                .thenCompose(reply -> match.pretty()
                        ? Replies.reshaped(match.offload(), reply.body().length, reply, Replies::indented)
                        : completedFuture(reply))
                .thenCompose(reply ->
                        gzip.deflated(request, match.offload(), match.permission() == READ ? withAdvice(reply) : reply))
                .whenComplete((reply, error) -> finished.accept(error == null ? reply.status() : 500));
    }

    private CompletableFuture<Done> admitWrite(Arrival arrival) {
        return arrival.admitWrite(loop, metadata).thenApply(admitted -> {
            Mirror.requireNotReplaced(metadata.state());
            return admitted;
        });
    }

    private Reply withAdvice(Reply reply) {
        if (admission.isBusy()) {
            return Replies.withHeader(reply, HttpApi.AVOID_HEADER, HttpApi.BUSY);
        }
        Member self = metadata.state().members().get(node);
        return self != null && self.role() == Role.INDEXER
                ? Replies.withHeader(reply, HttpApi.AVOID_HEADER, HttpApi.INDEXER)
                : reply;
    }

    /** Indexes, mappings and aliases. A document's outcome waits at its indexer, where that cannot fail the write. */
    private static boolean changesNames(RouteTable.Match match) {
        return match.permission() == WRITE
                && (match.route().contains("/_log/mappings/")
                        || Stream.of(
                                        "/_append",
                                        "/_bulk",
                                        "/_doc",
                                        "/_create",
                                        "/_update",
                                        "_by_query",
                                        "/_reindex",
                                        "/_log/",
                                        "/_cluster/")
                                .noneMatch(match.route()::contains));
    }

    private CompletableFuture<Done> awaitArchive(RouteTable.Match match, long arrivedAt) {
        if (match.permission() == OPERATE && !match.route().startsWith("GET ")) {
            return archive.beforeOperatorsAnswer(arrivedAt);
        }
        return changesNames(match) || changesConsumers(match) ? archive.beforeAnswer(arrivedAt) : Done.now();
    }

    private static boolean changesConsumers(RouteTable.Match match) {
        return match.route().contains("/_log/consumers/") && !match.route().endsWith("/_commit");
    }

    private Failure explained(Permission permission, Failure failure) {
        return failure.isTransient() && permission == WRITE ? fullDisks.explain(failure) : failure;
    }

    @Override
    public boolean mayWaitLong(HttpServer.Call request) {
        return routeOf(request).permission() == READ;
    }

    @Override
    public long mark() {
        return arrivals.dating();
    }

    @Override
    public int largestBody(String uri, int usualBytes) {
        return BulkLimits.largestBody(uri, usualBytes);
    }

    @Override
    public boolean onlyReads(HttpServer.Call request) {
        return routeOf(request).onlyReads();
    }

    private RouteTable.Match routeOf(HttpServer.Call request) {
        return routes.match(request, Principal.CLUSTER, arrivals.of(request.hungUp()), offload);
    }

    @Override
    public Reply refusal(int status, String reason) {
        return switch (status) {
            case 400 -> Replies.error(Failure.invalid(reason));
            case 413 -> Replies.error(new Failure(Failure.Kind.TOO_LARGE, reason));
            case 429 -> Replies.error(new Failure(Failure.Kind.OVERLOADED, reason));
            default -> Replies.error(ApiError.of(status, "internal_server_error", reason));
        };
    }
}
