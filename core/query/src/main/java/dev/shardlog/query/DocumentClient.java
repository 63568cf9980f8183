package dev.shardlog.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.protocol.Ack;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Network;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads documents, and tells a gateway what it needs around a write. It lives on a loop, and its calls never throw. */
public final class DocumentClient {
    /**
     * The answer to a get.
     *
     * @param index never an alias
     */
    public record Got(String index, @Nullable Document document) {}

    final Access access;

    private final Gets gets;
    private final OutcomeFinder outcomes;
    private final Map<Integer, Long> floors = new TreeMap<>();
    private CompletableFuture<Done> raising = Done.now();
    private @Nullable CompletableFuture<Done> nextRaise;

    DocumentClient(Access access, Network network) {
        this.access = access;
        this.gets = new Gets(access, network);
        this.outcomes = new OutcomeFinder(access, network);
    }

    /** It reflects every write acknowledged before the call. {@code name} may be an alias of one index. */
    public CompletableFuture<Got> get(String name, String id) {
        return access.begin()
                // A replica knows from the log whether an index is still there, so most gets need no metadata.
                .thenCompose(state -> Names.isAlias(state, name)
                        ? completedFuture(new IndexerMessages.Found(false, null, 0))
                        : gets.get(name, id))
                .thenCompose(found -> found.indexExists()
                        ? completedFuture(new Got(name, found.document()))
                        : resolveAndGet(name, id));
    }

    private CompletableFuture<Got> resolveAndGet(String name, String id) {
        return access.persist(() -> access.view().thenCompose(view -> {
            String index = access.mappings.resolve(view.state(), name).name();
            return gets.get(index, id).thenApply(found -> {
                // Either the index has been deleted since, and an alias may stand for another, or it is very new.
                if (!found.indexExists()) {
                    throw Failure.retryable("the replica that was asked has no index [" + index + "]");
                }
                return new Got(index, found.document());
            });
        }));
    }

    /** A state in which to look up where writes to these names go. Only aliases and new names cost a round trip. */
    public CompletableFuture<ClusterState> stateForWriting(Collection<String> names) {
        return access.begin()
                .thenCompose(state -> names.stream().allMatch(name -> Names.isIndex(state, name))
                        ? completedFuture(state)
                        : access.view().thenApply(Searching.View::state));
    }

    /** What these acknowledged writes did, in order. Those that no replica tells of in time are {@link Outcome#FORGOTTEN}. */
    public CompletableFuture<List<Outcome>> outcomes(List<Ack> acks) {
        return access.begin().thenCompose(ready -> outcomes.find(acks));
    }

    /** A state that also has every index that an acknowledged write creates. */
    public CompletableFuture<ClusterState> stateAfterWrites() {
        return awaitApplied().thenCompose(applied -> access.read(state -> state));
    }

    /** Completes once every write acknowledged before the call has been applied somewhere. */
    CompletableFuture<Done> awaitApplied() {
        return access.tailsOf(access.metadata.state().shardNumbers())
                .thenCompose(tails -> outcomes.awaitApplied(new TreeMap<>(tails)
                        .entrySet().stream()
                                .filter(tail -> tail.getValue() > 0)
                                .map(tail -> new Ack(tail.getKey(), tail.getValue() - 1, 0))
                                .toList()));
    }

    /** Makes every later search reflect these writes. Calls that come during one commit share the next. */
    public CompletableFuture<Done> reveal(List<Ack> acks) {
        acks.forEach(ack -> floors.merge(ack.shard(), ack.position() + 1, Math::max));
        if (nextRaise == null) {
            nextRaise =
                    raising.handleAsync((done, error) -> Done.DONE, access.loop).thenCompose(idle -> raise());
        }
        return nextRaise;
    }

    private CompletableFuture<Done> raise() {
        Map<Integer, Long> wanted = new TreeMap<>(floors);
        floors.clear();
        nextRaise = null;
        raising = access.persist(() -> Refreshes.raise(access.metadata, wanted)).thenApply(state -> Done.DONE);
        return raising;
    }
}
