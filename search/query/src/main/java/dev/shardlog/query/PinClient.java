package dev.shardlog.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.query.messages.PinMessages;
import dev.shardlog.query.model.TimeSpan;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Opens, finds and closes {@linkplain PinMessages pins}. It lives on a loop. */
final class PinClient {
    private static final Duration LONGEST_KEEP = Duration.ofDays(1);
    private static final Duration TELLING_PAUSE = Duration.ofSeconds(1);
    private static final int MOST_IDS = 1000;

    /** What a silent indexer has ends by itself, so closing waits no longer for one. */
    private static final Duration CLOSING_PATIENCE = Duration.ofSeconds(2);

    /** A pin, for one request. */
    record Pin(PinId id, PinMessages.Lease lease, PinMessages.Memo memo, PinMessages.Cursor cursor) {
        /** Their fields are as they were when it was opened, so that a sort value means the same on every page. */
        List<Mapping> mappings(Access access, ClusterState state) {
            List<Mapping> latest = access.mappings.requireAll(
                    state, memo.indexes().stream().map(Names::nameOf).toList());
            if (!latest.stream().map(Mapping::index).toList().equals(memo.indexes())) {
                throw PinMessages.missing();
            }
            return latest.stream()
                    .map(mapping -> Mappings.typedAsOf(state, mapping, memo.version()))
                    .toList();
        }

        List<Scatter.Group> groups() {
            return memo.holders().stream()
                    .map(holder -> new Scatter.Group(List.of(holder.indexer()), holder.targets()))
                    .toList();
        }
    }

    final Access access;
    private final Scatter scatter;
    private final ReplicaSelector indexers;

    PinClient(Access access, Scatter scatter, ReplicaSelector indexers) {
        this.access = access;
        this.scatter = scatter;
        this.indexers = indexers;
    }

    /** 0 for null. */
    static long keepMillis(String what, @Nullable String text) {
        long millis = text == null ? 0 : Math.max(1, TimeSpan.millis(what, text));
        if (millis > LONGEST_KEEP.toMillis()) {
            throw Failure.invalid("[" + what + "] is " + text + "; the limit is " + LONGEST_KEEP.toHours() + "h");
        }
        return millis;
    }

    /** A label does not cross the network, so this gives an indexer's refusal its own again. */
    static <T> CompletableFuture<T> relabel(Throwable error) {
        Failure failure = Failure.of(error);
        throw failure.kind() == Failure.Kind.NOT_FOUND && failure.label().isEmpty() ? PinMessages.missing() : failure;
    }

    CompletableFuture<Pin> open(
            String kind, String names, SearchParameters parameters, long keepMillis, byte[] search) {
        String token = parameters.token();
        RandomGenerator random = access.loop.random();
        String key = kind + "%016x%016x".formatted(random.nextLong(), random.nextLong());
        return closingOnFailure(
                token,
                key,
                access.begin()
                        .thenCompose(known -> access.confirmed())
                        .thenCompose(state -> parameters
                                .resolve(access, state, names)
                                .thenCompose(mappings -> {
                                    List<String> indexes = mappings.stream()
                                            .map(Mapping::index)
                                            .toList();
                                    return Futures.all(scatter.groups(state, indexes).stream()
                                                    .map(group -> indexers.any(
                                                            group.replicas(),
                                                            again -> new PinMessages.Open(
                                                                    token,
                                                                    key,
                                                                    group.targets(),
                                                                    indexes,
                                                                    again,
                                                                    parameters.maxStalenessMillis())))
                                                    .toList())
                                            .thenCompose(holders -> memoOf(names, mappings, holders, search));
                                }))
                        .exceptionally(error -> {
                            Failure failure = Failure.of(error);
                            throw failure.kind() == PinMessages.FULL
                                    ? new Failure(Failure.Kind.OVERLOADED, failure.getMessage())
                                    : failure;
                        })
                        .thenCompose(memo -> confirm(token, new PinMessages.Lease(key, keepMillis, true), memo)));
    }

    private CompletableFuture<PinMessages.Memo> memoOf(
            String names, List<Mapping> mappings, List<PinMessages.Holder> holders, byte[] search) {
        return access.confirmed()
                .thenApply(state -> new PinMessages.Memo(
                        names,
                        mappings.stream().map(Mapping::index).toList(),
                        state.version(),
                        analysesOf(mappings),
                        holders,
                        access.metadata.nowMicros() / 1000,
                        search));
    }

    private static List<Integer> analysesOf(List<Mapping> mappings) {
        return mappings.stream().map(mapping -> mapping.analyses().checksum()).toList();
    }

    /** Fails if a search that has just ended may have used other analysers than the pin was opened with. */
    CompletableFuture<Done> requireSameAnalyses(Pin pin) {
        return access.confirmed().thenApply(state -> {
            if (!analysesOf(pin.mappings(access, state)).equals(pin.memo().analyses())) {
                throw PinMessages.missing("the index's analysers have changed since the scroll was opened");
            }
            return Done.DONE;
        });
    }

    private CompletableFuture<Pin> confirm(String token, PinMessages.Lease lease, PinMessages.Memo memo) {
        String home = memo.holders().getFirst().indexer();
        return Futures.all(memo.holders().stream()
                        .map(PinMessages.Holder::indexer)
                        .distinct()
                        .map(name -> indexers.call(
                                name, new PinMessages.Keep(token, lease, name.equals(home) ? memo : null)))
                        .toList())
                .thenApply(kept -> new Pin(new PinId(lease.key(), home), lease, memo, PinMessages.Cursor.START));
    }

    /** For the steps before a client has been told the pin's id. */
    <T> CompletableFuture<T> closingOnFailure(String token, String key, CompletableFuture<T> steps) {
        return steps.whenComplete((done, error) -> {
            if (error != null) {
                access.loop.detach(find(new PinMessages.Find(token, List.of(key), true)));
            }
        });
    }

    CompletableFuture<Pin> recall(String token, PinId id, long keepMillis) {
        PinMessages.Lease lease = new PinMessages.Lease(id.key(), keepMillis);
        return askHome(id, new PinMessages.Keep(token, lease, null)).thenApply(kept -> {
            if (kept.memo() == null) {
                throw PinMessages.missing();
            }
            return new Pin(id, lease, kept.memo(), kept.cursor());
        });
    }

    <R> CompletableFuture<R> askHome(PinId id, Request<R> request) {
        return access.begin()
                .thenCompose(
                        known -> known.members().containsKey(id.home()) ? completedFuture(known) : access.confirmed())
                .thenCompose(state -> {
                    Member home = state.members().get(id.home());
                    if (home == null || home.role() != Role.INDEXER) {
                        throw PinMessages.missing();
                    }
                    return access.persist(() -> indexers.call(id.home(), request));
                })
                .exceptionallyCompose(PinClient::relabel);
    }

    /** Goes on trying while the home is silent, for as long as a pin can live. */
    CompletableFuture<Done> tellHome(PinId id, Request<Done> request) {
        long startNs = access.loop.nowNs();
        return access.loop.retry(
                TELLING_PAUSE,
                () -> !access.loop.hasElapsed(startNs, LONGEST_KEEP),
                () -> indexers.call(id.home(), request));
    }

    /** @param ids {@code _all} stands for all of the token's */
    CompletableFuture<List<PinMessages.Listed>> close(String token, String kind, List<String> ids) {
        if (ids.isEmpty() || ids.size() > MOST_IDS) {
            throw Failure.invalid("closing takes 1 to " + MOST_IDS + " ids");
        }
        return find(new PinMessages.Find(
                token,
                ids.stream()
                        .map(id ->
                                id.equals("_all") ? kind : PinId.parse(kind, id).key())
                        .toList(),
                true));
    }

    /** Leaves out what indexers that do not answer have. */
    CompletableFuture<List<PinMessages.Listed>> find(PinMessages.Find request) {
        return Futures.all(access.metadata.state().members().values().stream()
                        .filter(member -> member.role() == Role.INDEXER && member.up())
                        .map(member -> access.loop
                                .within(CLOSING_PATIENCE, "finding pins", indexers.call(member.name(), request))
                                .exceptionally(error -> {
                                    var _ = Failure.of(error);
                                    return new PinMessages.Listing(List.of());
                                }))
                        .toList())
                .thenApply(all ->
                        all.stream().flatMap(listing -> listing.pins().stream()).toList());
    }
}
