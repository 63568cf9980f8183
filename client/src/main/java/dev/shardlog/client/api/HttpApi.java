package dev.shardlog.client.api;

import static dev.shardlog.client.api.Failover.DECLARE_LOST;
import static dev.shardlog.client.api.Failover.DRY_RUN;
import static dev.shardlog.client.api.Failover.JSON;
import static dev.shardlog.client.api.Failover.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.client.api.Failover.Call;
import dev.shardlog.host.HttpConnections;
import dev.shardlog.host.Tls;
import dev.shardlog.host.Trust;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Routes;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The cluster's HTTP API, with one method per endpoint. It is thread-safe.
 *
 * <p>Requests are spread over the nodes that answer. One that is safe to repeat moves on to another node after a
 * transient failure, a few times and with no pause; waiting for the cluster to recover is up to the caller. A get
 * or a search also goes to another node when its own has stalled for about 100 ms, or is far slower than usual. An order
 * states the version that was read before its first copy, so no copy can undo a later order. Every future
 * fails with a {@link Failure}; {@link #await} unwraps it.
 */
public final class HttpApi implements AutoCloseable {
    /** On the answer to a read, why other nodes may be better for the next: {@link #BUSY} or {@link #INDEXER}. */
    public static final String AVOID_HEADER = "Shardlog-Avoid";

    public static final String BUSY = "busy";
    public static final String INDEXER = "indexer";

    private static final Pattern SCROLLS = Pattern.compile("/_search/+scroll|[?&]scroll=");

    private final HttpConnections http;
    private final Spares spares;
    private final Failover failover;

    /** Takes the base URLs of any of the writers and indexers. */
    public HttpApi(List<URI> urls, String token) {
        this(urls, token, Trust.SYSTEM);
    }

    /** With {@code https} URLs, it talks only to nodes that {@code trust} vouches for. */
    public HttpApi(List<URI> urls, String token, Trust trust) {
        if (urls.isEmpty()) {
            throw Failure.invalid("no URL of a writer or an indexer was given");
        }
        if (!token.matches("\\p{Graph}+")) {
            throw Failure.invalid("the token is empty, or has spaces or characters outside ASCII");
        }
        if (urls.stream().map(URI::getScheme).distinct().count() > 1) {
            throw Failure.invalid("the URLs must be all http or all https");
        }
        this.http = new HttpConnections("https".equals(urls.getFirst().getScheme()) ? Tls.client(trust) : Tls.OFF);
        try {
            this.spares = new Spares(urls, url -> new Endpoint(http, url, token));
            this.failover = new Failover(
                    new Endpoints(urls.stream()
                            .map(url -> new Endpoint(http, url, token))
                            .toList()),
                    spares);
        } catch (Failure wrongUrl) {
            http.close();
            throw wrongUrl;
        }
    }

    /** Names other nodes of the cluster, in place of the last such. They are used only while those given at the start fail. */
    public void fallBackOn(List<String> urls) {
        spares.replace(urls);
    }

    /** Blocks until a call is done, and throws its {@link Failure} if it failed. */
    public static <T> T await(CompletableFuture<T> call) {
        try {
            return call.join();
        } catch (CompletionException failed) {
            throw Failure.of(failed);
        }
    }

    public CompletableFuture<Routes> routes() {
        return json("GET", "/_log/routes", null, Routes.class);
    }

    /** Every shard's chain and tail, reflecting each change completed before this call. */
    public CompletableFuture<ShardList> shards() {
        return json("GET", "/_log/shards", null, ShardList.class);
    }

    /** Like {@link #shards}, but with every tail null, so that it never waits for a writer. */
    public CompletableFuture<ShardList> chains() {
        return json("GET", "/_log/shards?tails=false", null, ShardList.class);
    }

    /** Like {@link #chains}, but with no segments, so that it is cheap to poll however long the history is. */
    public CompletableFuture<ShardList> whereabouts() {
        return json("GET", "/_log/shards?tails=false&segments=0", null, ShardList.class);
    }

    /**
     * Orders a switch. Sending the same order again is safe. It fails with {@code CONFLICT} if another order has come
     * since {@code ifVersion}, or if the target cannot take writes.
     *
     * @param shards such as {@code 0-7,12}; null for all
     */
    public CompletableFuture<SwitchOrder.Accepted> orderSwitch(String to, @Nullable String shards, long ifVersion) {
        return orderSwitch(new SwitchOrder(to, shards, ifVersion, null, false));
    }

    public CompletableFuture<SwitchOrder.Accepted> orderSwitch(SwitchOrder order) {
        return json("POST", "/_log/switch", order, SwitchOrder.Accepted.class);
    }

    /** Runs an order's preflight and works out its plan, but stores nothing. */
    public CompletableFuture<SwitchOrder.Preview> preview(SwitchOrder order) {
        return json("POST", "/_log/switch" + DRY_RUN, order, SwitchOrder.Preview.class);
    }

    public CompletableFuture<PlanList> plans() {
        return json("GET", "/_log/switch", null, PlanList.class);
    }

    public CompletableFuture<PlanList.PlanView> pause(long order) {
        return steer("_pause", new PlanList.Steer(order, null));
    }

    /** Applies only while the plan is at {@code ifStep}, so that a delayed resume cannot end a later pause. */
    public CompletableFuture<PlanList.PlanView> resume(long order, long ifStep) {
        return steer("_resume", new PlanList.Steer(order, ifStep));
    }

    public CompletableFuture<PlanList.PlanView> rollBack(long order) {
        return steer("_rollback", new PlanList.Steer(order, null));
    }

    private CompletableFuture<PlanList.PlanView> steer(String action, PlanList.Steer body) {
        return json("POST", "/_log/switch/" + action, body, PlanList.PlanView.class);
    }

    public CompletableFuture<HistoryList> history() {
        return json("GET", "/_log/history", null, HistoryList.class);
    }

    public CompletableFuture<Done> excludeFromFallback(String backend, boolean excluded) {
        return done("PUT", "/_log/backends/" + escape(backend) + "/_fallback", Map.of("excluded", excluded));
    }

    public CompletableFuture<Health> health() {
        return json("GET", "/_cluster/health", null, Health.class);
    }

    /** Like {@link #health}, but a cluster that does not answer is red. */
    public CompletableFuture<Health> healthOrRed() {
        return health().exceptionally(error -> {
            Failure failure = Failure.of(error);
            if (!failure.isTransient()) {
                throw failure;
            }
            return new Health(Health.Color.RED, List.of(failure.getMessage()));
        });
    }

    public CompletableFuture<Status> status() {
        return json("GET", "/_cluster/status", null, Status.class);
    }

    /** Whether every shard, partition and quorum would go on without a node. */
    public CompletableFuture<StopVerdict> canStop(String node) {
        return json("GET", "/_cluster/nodes/" + escape(node) + "/_can_stop", null, StopVerdict.class);
    }

    /** Declares that a node which is down, and its disk, will never answer again. */
    public CompletableFuture<DeclaredLost> declareLost(String node) {
        return json("POST", "/_cluster/nodes/" + escape(node) + DECLARE_LOST, null, DeclaredLost.class);
    }

    /** Accepts the loss of the writes that health names as lost. */
    public CompletableFuture<DeclaredLost> acceptLoss() {
        return json("POST", "/_cluster/_accept_loss", null, DeclaredLost.class);
    }

    public CompletableFuture<SettingList> settings() {
        return json("GET", "/_log/settings", null, SettingList.class);
    }

    /** Changes all of these settings, or none. */
    public CompletableFuture<SettingList> set(Map<String, String> settings) {
        return json("PUT", "/_log/settings", settings, SettingList.class);
    }

    /** @param bucket with the keys of a file for {@code up --bucket} */
    public CompletableFuture<MirrorView> mirrorTo(Object bucket) {
        return json("PUT", "/_cluster/mirror", bucket, MirrorView.class);
    }

    public CompletableFuture<Done> turnMirrorOff() {
        return done("DELETE", "/_cluster/mirror", null);
    }

    public CompletableFuture<TokenList> tokens() {
        return json("GET", "/_tokens", null, TokenList.class);
    }

    /** If its outcome is unknown, revoke the name and create it again: the cluster tells a token only once. */
    public CompletableFuture<TokenList.Created> createToken(String name, List<Principal.Right> rights) {
        return createToken(name, new TokenList.Grant(rights, null, null));
    }

    public CompletableFuture<TokenList.Created> createToken(String name, TokenList.Grant grant) {
        byte[] body = ApiJson.encode(grant);
        return failover.send(new Call("PUT", "/_tokens/" + escape(name), body, JSON, TIMEOUT, false))
                .thenApply(answer -> ApiJson.decode(answer, TokenList.Created.class));
    }

    public CompletableFuture<Done> revokeToken(String name) {
        return revokeToken(name, false).thenApply(revoked -> Done.DONE);
    }

    /** The tokens that it made go with it. */
    public CompletableFuture<TokenList.Revoked> revokeToken(String name, boolean dropConsumers) {
        return json(
                "DELETE",
                "/_tokens/" + escape(name) + (dropConsumers ? "?drop_consumers=true" : ""),
                null,
                TokenList.Revoked.class);
    }

    /** Orders a node out of the cluster. It has left when {@link #status} no longer lists it. */
    public CompletableFuture<Done> removeNode(String node) {
        return done("DELETE", "/_cluster/nodes/" + escape(node), null);
    }

    /** Starts to make {@code target} of an index as it was at a time in RFC 3339, or finds that job if it is running. */
    public CompletableFuture<JobView> restore(String index, String at, String target) {
        return json("PUT", "/_log/jobs/" + escape(target), Map.of("restore", index, "at", at), JobView.class);
    }

    /** Starts to move an alias to an empty index, with all its documents, or finds that job if it is running. */
    public CompletableFuture<JobView> reindex(String alias, String target) {
        return json("PUT", "/_log/jobs/" + escape(target), Map.of("reindex", alias), JobView.class);
    }

    /**
     * Makes an index that is to take an alias's place, or finds that job. Fill it with the catalog as of {@code since} while the job
     * is {@link JobView#LOADING}, and then call again with {@code loaded}.
     *
     * @param loader unique to this attempt. Only the last to have called may say that the index is loaded
     */
    public CompletableFuture<JobView> reload(String alias, String since, String target, String loader, boolean loaded) {
        return json(
                "PUT",
                "/_log/jobs/" + escape(target),
                Map.of("reload", alias, "since", since, "loader", loader, "loaded", loaded),
                JobView.class);
    }

    public CompletableFuture<JobView.Listing> jobs() {
        return json("GET", "/_log/jobs", null, JobView.Listing.class);
    }

    public CompletableFuture<BackendList> backends() {
        return json("GET", "/_log/backends", null, BackendList.class);
    }

    public CompletableFuture<Done> drain(String backend, BackendList.DrainOrder order) {
        return done("PUT", "/_log/backends/" + escape(backend) + "/_drain", order);
    }

    public CompletableFuture<Done> cancelDrain(String backend) {
        return done("DELETE", "/_log/backends/" + escape(backend) + "/_drain", null);
    }

    /** Fences a named producer's earlier holder, and tells how far it had got. */
    public CompletableFuture<ProducerList.Taken> takeProducer(String name) {
        return json("PUT", "/_log/producers/" + escape(name), null, ProducerList.Taken.class);
    }

    public CompletableFuture<ProducerList.Deleted> deleteProducer(String name) {
        return json("DELETE", "/_log/producers/" + escape(name), null, ProducerList.Deleted.class);
    }

    public CompletableFuture<ConsumerList> consumers() {
        return json("GET", "/_log/consumers", null, ConsumerList.class);
    }

    /** Registers a consumer at the head of every shard, unless it is registered, and returns its positions. */
    public CompletableFuture<ConsumerList.ConsumerView> registerConsumer(String name) {
        return json("PUT", "/_log/consumers/" + escape(name), null, ConsumerList.ConsumerView.class);
    }

    /** Says that a consumer no longer needs anything below these positions. */
    public CompletableFuture<Done> commit(String consumer, Map<Integer, Long> positions) {
        return done("POST", "/_log/consumers/" + escape(consumer) + "/_commit", new ConsumerList.Commit(positions));
    }

    /** Makes the token of this name the only one that may commit a consumer. */
    public CompletableFuture<Done> assignConsumer(String name, String token) {
        return done("PUT", "/_log/consumers/" + escape(name) + "/_owner", Map.of("token", token));
    }

    public CompletableFuture<Done> removeConsumer(String name) {
        return done("DELETE", "/_log/consumers/" + escape(name), null);
    }

    /**
     * Reads up to {@code limit} records. A short page does not mean that the tail is reached; an empty one means that
     * nothing came within {@code wait}. It fails with {@code GONE} below the head.
     */
    public CompletableFuture<LogPage> read(int shard, long from, int limit, Duration wait) {
        String path = "/_log/shards/" + shard + "/records?from=" + from + "&limit=" + limit + "&wait=" + wait.toMillis()
                + "ms";
        return failover.send(new Call("GET", path, new byte[0], LogPage.MEDIA_TYPE, TIMEOUT.plus(wait), true))
                .thenApply(LogPage::unpack);
    }

    /** Opens one view of an index, which has every write acknowledged before this call. */
    public CompletableFuture<Export> export(String index) {
        return json("POST", "/" + escape(index) + "/_export", null, Export.class);
    }

    /** The same, and its pages also have a line <code>{"_deleted": ID, "_version": N}</code> for each deletion that the index remembers. */
    public CompletableFuture<Export> exportWithDeletions(String index) {
        return json("POST", "/" + escape(index) + "/_export?deletions=true", null, Export.class);
    }

    /** A page of one part of an export, as JSON Lines. Pages are read in turn from 0, and the last is empty. */
    public CompletableFuture<byte[]> exportPage(String part, int page) {
        return askForPage("GET", part, page);
    }

    /** Keeps a part from expiring while its next page waits to be read. */
    public CompletableFuture<?> holdExportPage(String part, int page) {
        return askForPage("HEAD", part, page);
    }

    private CompletableFuture<byte[]> askForPage(String method, String part, int page) {
        return failover.send(
                new Call(method, "/_log/exports/" + escape(part) + "?page=" + page, new byte[0], JSON, TIMEOUT, true));
    }

    /** Each replica's digest of a shard, once it has applied every write acknowledged before this call. */
    public CompletableFuture<Digest> digest(int shard) {
        return json("GET", "/_log/shards/" + shard + "/_digest", null, Digest.class);
    }

    /** Waits until these writes have been applied. Replicas remember what they did for two minutes at most. */
    public CompletableFuture<Rejections> rejections(List<Ack> acks) {
        return json("POST", "/_log/_rejections", Map.of("acks", acks), Rejections.class);
    }

    /** The answer of {@code GET /INDEX/_doc/ID}, or empty if the document or the index does not exist. */
    public CompletableFuture<Optional<JsonNode>> get(String index, String id) {
        return call("GET", "/" + escape(index) + "/_doc/" + escape(id), "")
                .thenApply(Optional::of)
                .exceptionallyCompose(error -> Failure.of(error).kind() == Failure.Kind.NOT_FOUND
                        ? completedFuture(Optional.empty())
                        : failedFuture(error));
    }

    public CompletableFuture<Done> refresh(String index) {
        return done("POST", "/" + escape(index) + "/_refresh", null);
    }

    /** Takes the body of {@code _search} as JSON text. */
    public CompletableFuture<JsonNode> search(String index, String body) {
        return raw("POST", "/" + escape(index) + "/_search", body, true);
    }

    /** Takes the body of {@code _count} as JSON text; an empty one counts every document. */
    public CompletableFuture<Long> count(String index, String body) {
        return raw("POST", "/" + escape(index) + "/_count", body, true)
                .thenApply(answer -> answer.required("count").longValue());
    }

    /**
     * Any other request, with its path escaped. Only a {@code GET} is repeated once it may have arrived, unless it opens or
     * moves a scroll. It fails after 30 s, plus the {@code wait} or {@code timeout} that its path names.
     */
    public CompletableFuture<JsonNode> call(String method, String path, String body) {
        return raw(
                method,
                path,
                body,
                method.equals("GET") && !SCROLLS.matcher(path).find());
    }

    /** Escapes a name for use as one part of a path. */
    public static String escape(String name) {
        return URLEncoder.encode(name, UTF_8).replace("+", "%20");
    }

    /** Fails every call that is still running. */
    @Override
    public void close() {
        http.close();
    }

    private CompletableFuture<JsonNode> raw(String method, String path, String body, boolean reads) {
        return failover.send(Call.of(method, path, body.getBytes(UTF_8), reads))
                .thenApply(answer ->
                        answer.length == 0 ? ApiJson.MAPPER.missingNode() : ApiJson.decode(answer, JsonNode.class));
    }

    private CompletableFuture<Done> done(String method, String path, @Nullable Object body) {
        return json(method, path, body, JsonNode.class).thenApply(answer -> Done.DONE);
    }

    private <T> CompletableFuture<T> json(String method, String path, @Nullable Object body, Class<T> type) {
        byte[] bytes = body == null ? new byte[0] : ApiJson.encode(body);
        return failover.send(new Call(method, path, bytes, JSON, TIMEOUT, true))
                .thenApply(answer -> ApiJson.decode(answer, type));
    }
}
