package dev.shardlog.query.reads;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ChangeFeed;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.documents.values.Json;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Gap;
import dev.shardlog.query.messages.ChangeMessages;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.MemoryQueue;
import dev.shardlog.runtime.Principal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Reads what a shard's writes did: from a replica's memory, or else from a replay. */
public final class ChangeClient {
    private static final Duration REPLAY_PAUSE = Duration.ofMillis(20);

    private final Access access;
    private final ReplicaSelector replicas;

    public ChangeClient(Access access, ReplicaSelector replicas) {
        this.access = access;
        this.replicas = replicas;
    }

    /** Fails unless the feed is on. */
    public CompletableFuture<ClusterState> begin() {
        return access.begin()
                .thenCompose(known -> ChangeFeed.isOn(known) ? completedFuture(known) : access.read(state -> state))
                .thenApply(state -> {
                    if (!ChangeFeed.isOn(state)) {
                        throw Failure.invalid(
                                "the feed of changes is off; turn it on with 'shardlog set changes=true'");
                    }
                    return state;
                });
    }

    /** At or past every write acknowledged before the call. */
    public CompletableFuture<Long> tail(int shard) {
        return access.tailsOf(List.of(shard)).thenApply(tails -> Access.tailIn(tails, shard));
    }

    /**
     * The changes of at least one position from {@code from} on, and of none from {@code until}, which the log must have reached.
     *
     * @param turns one is held while a replica's memory is asked
     * @param replayTurns one is held while a replay is waited for. A page that nobody awaits may be gone when its reader returns
     */
    public CompletableFuture<JsonReply> read(
            Principal caller, int shard, long from, long until, MemoryQueue turns, MemoryQueue replayTurns) {
        return page(shard, from, until, turns, replayTurns)
                .thenCompose(page -> new LogAccess(access)
                        .require(
                                caller,
                                page.changes().stream()
                                        .map(ChangeMessages.Change::index)
                                        .toList())
                        .thenApply(open -> render(page.changes(), page.next())));
    }

    /** The same for the cluster's own use, also while the feed is off. */
    public CompletableFuture<ChangeMessages.Page> page(
            int shard, long from, long until, MemoryQueue turns, MemoryQueue replayTurns) {
        ClusterState state = access.metadata.state();
        Chain chain = state.shard(shard).chain();
        long end = chain.gaps().stream()
                .mapToLong(Gap::from)
                .filter(gap -> gap > from)
                .reduce(until, Math::min);
        // Every node asks the same replica first, so that a reader's pages meet the same replay.
        List<String> order = replicas.byTurn(state.layout().replicasOf(shard), 0);
        return turns.inTurn(
                        1,
                        () -> replicas.inOrder(
                                state.layout(), order, again -> new ChangeMessages.Read(shard, from, end, false)))
                .thenCompose(page -> page.next() > from
                        ? completedFuture(page)
                        : replayTurns.inTurn(
                                1, () -> replay(page.indexer(), new ChangeMessages.Read(shard, from, end, true))));
    }

    /** It waits for a replay that is under way, but not for room to start one, which lasts as long as others read. */
    private CompletableFuture<ChangeMessages.Page> replay(String indexer, ChangeMessages.Read request) {
        boolean[] refused = {false};
        long startNs = access.loop.nowNs();
        return access.loop.retry(
                REPLAY_PAUSE,
                () -> !refused[0] && !access.loop.hasElapsed(startNs, ReplicaSelector.PATIENCE) && isUp(indexer),
                () -> replicas.call(indexer, request).handle((page, error) -> {
                    if (error != null) {
                        Failure failure = Failure.of(error);
                        refused[0] = failure.kind() == Failure.Kind.OVERLOADED;
                        throw failure;
                    }
                    if (page.next() == request.from()) {
                        throw Failure.retryable(indexer + " is replaying the log up to position " + request.from());
                    }
                    return page;
                }));
    }

    private boolean isUp(String indexer) {
        Member member = access.metadata.state().members().get(indexer);
        return member != null && member.up();
    }

    public static JsonReply render(List<ChangeMessages.Change> changes, long next) {
        ObjectNode json = Json.object();
        ArrayNode list = json.putArray("changes");
        for (ChangeMessages.Change change : changes) {
            byte[] doc = change.doc();
            list.addObject()
                    .put("position", change.position())
                    .put("index", change.index())
                    .put("id", change.id())
                    .put("version", change.version())
                    .putRawValue("doc", new RawValue(doc == null ? "null" : new String(doc, UTF_8)));
        }
        return JsonReply.of(200, json.put("next", next));
    }
}
