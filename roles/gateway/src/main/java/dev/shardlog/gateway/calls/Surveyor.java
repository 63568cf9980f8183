package dev.shardlog.gateway.calls;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.BundledStore;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.status.TryLinks;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Asks the cluster how it is. Every wait is bounded, because operators ask most when something does not answer. */
public final class Surveyor {
    private static final Duration METADATA_WAIT = Duration.ofMillis(700);
    private static final Duration WRITER_WAIT = Duration.ofMillis(900);

    private final Loop loop;
    private final Metadata metadata;
    private final ClusterCalls cluster;

    public Surveyor(Loop loop, Metadata metadata, ClusterCalls cluster) {
        this.loop = loop;
        this.metadata = metadata;
        this.cluster = cluster;
    }

    /** This node's view, which may be stale. A node that has none yet must not claim that there are no shards. */
    public static ClusterState known(Metadata metadata) {
        return created(metadata.state());
    }

    public ClusterState latest() {
        return metadata.state();
    }

    private static ClusterState created(ClusterState state) {
        if (!state.isCreated()) {
            throw Failure.retryable("this node has not heard from the metadata store yet");
        }
        return state;
    }

    /** A state that reflects every change completed before this call. */
    public CompletableFuture<ClusterState> synced() {
        return metadata.sync().thenApply(Surveyor::created);
    }

    /** The same by {@link Metadata#syncNodes}. */
    public CompletableFuture<ClusterState> syncedNodes() {
        return metadata.syncNodes().thenApply(Surveyor::created);
    }

    /** Never fails. Each writer is asked apart, so that a silent one hides only its own shards. */
    public CompletableFuture<Map<Integer, Long>> tails(ClusterState state, List<Integer> shards) {
        Map<String, List<Integer>> byOwner = new TreeMap<>();
        for (int number : shards) {
            Shard shard = state.shard(number);
            if (shard.isOpen()) {
                byOwner.computeIfAbsent(shard.owner(), owner -> new ArrayList<>())
                        .add(number);
            }
        }
        return Futures.all(byOwner.values().stream()
                        .map(owned -> attempt(WRITER_WAIT, cluster.tails(owned)))
                        .toList())
                .thenApply(answers -> {
                    Map<Integer, Long> tails = new TreeMap<>();
                    answers.forEach(answer -> answer.ifPresent(tails::putAll));
                    return tails;
                });
    }

    /** Never fails. */
    public CompletableFuture<Optional<Map<String, Condition>>> conditions() {
        return attempt(METADATA_WAIT, metadata.conditions());
    }

    public Timings timings() {
        return loop.timings();
    }

    /** By {@link Metadata#lowDisks}. Never fails. */
    public CompletableFuture<Optional<Map<String, Condition>>> lowDisks() {
        return attempt(METADATA_WAIT, metadata.lowDisks());
    }

    public long nowMicros() {
        return metadata.nowMicros();
    }

    /** The same for a date that is kept. It throws while this node has only its own clock. */
    public long knownMicros() {
        metadata.requireTime();
        return nowMicros();
    }

    public long orderMicros() {
        return metadata.heardOrderMicros();
    }

    /** Never fails. */
    public CompletableFuture<Survey> survey() {
        CompletableFuture<Optional<Map<String, Condition>>> conditions = conditions();
        CompletableFuture<Optional<ClusterState>> readable = attempt(METADATA_WAIT, metadata.confirmed());
        return attempt(METADATA_WAIT, metadata.syncNodes()).thenCompose(synced -> {
            ClusterState state = synced.orElseGet(metadata::state);
            CompletableFuture<Map<Integer, Long>> tails =
                    tails(state, synced.isPresent() ? state.shardNumbers() : List.of());
            CompletableFuture<Map<String, List<Integer>>> unwritable = unwritable(state.members(Role.WRITER).stream()
                    .filter(writer -> synced.isEmpty() || (!writer.up() && ownsShards(state, writer)))
                    .toList());
            CompletableFuture<Optional<Map<Address, String>>> waits = synced.isPresent()
                    ? completedFuture(Optional.empty())
                    : attempt(METADATA_WAIT, cluster.metadataWaits());
            return CompletableFuture.allOf(readable, conditions, tails, unwritable, waits)
                    .thenApply(done -> new Survey(
                            state,
                            synced.isPresent(),
                            readable.join().isPresent(),
                            conditions.join().orElse(null),
                            tails.join(),
                            unwritable.join(),
                            waits.join().orElse(Map.of()),
                            obstacles(state),
                            nowMicros(),
                            orderMicros()));
        });
    }

    /** For each backend that cannot take writes, why not. */
    public Map<String, String> obstacles(ClusterState state) {

        Map<String, String> obstacles = new TreeMap<>();
        for (BackendSpec backend : state.backends().values()) {
            String prefix = "backend '" + backend.name() + "' cannot take writes: ";
            if (!cluster.canPlace(backend.name())) {
                long up = state.members(backend.servedBy()).stream()
                        .filter(member -> member.up() && member.backend().equals(backend.name()))
                        .count();
                obstacles.put(backend.name(), prefix + "it has too few usable servers, with " + up + " up");
            } else {
                BundledStore.obstacle(state, backend.name())
                        .ifPresent(why -> obstacles.put(backend.name(), prefix + why));
            }
        }
        return obstacles;
    }

    private static boolean ownsShards(ClusterState state, Member writer) {
        return state.shards().stream().anyMatch(shard -> shard.owner().equals(writer.name()));
    }

    private CompletableFuture<Map<String, List<Integer>>> unwritable(List<Member> writers) {
        return askEach(writers, writer -> cluster.unwritable(writer.address(), WRITER_WAIT));
    }

    /** What the runs that are up in this state say of themselves, as far as they answer. Never fails. */
    public CompletableFuture<Map<String, Condition>> askNodes(ClusterState state) {
        return askEach(
                state.members().values().stream().filter(Member::up).toList(),
                node -> cluster.condition(node, WRITER_WAIT));
    }

    /** Whom of the others each of these nodes does not reach, as far as it says. Never fails. */
    public CompletableFuture<Map<String, TryLinks.Missed>> tryLinksAmong(List<Member> nodes) {
        return askEach(
                nodes,
                node -> cluster.tryLinks(
                        node.address(),
                        new TryLinks(
                                nodes.stream()
                                        .filter(peer -> !peer.equals(node))
                                        .map(Member::address)
                                        .toList(),
                                METADATA_WAIT.toMillis()),
                        WRITER_WAIT));
    }

    private <T> CompletableFuture<Map<String, T>> askEach(
            List<Member> nodes, Function<Member, CompletableFuture<T>> question) {
        return Futures.all(nodes.stream()
                        .map(node -> attempt(
                                WRITER_WAIT, question.apply(node).thenApply(answer -> Map.entry(node.name(), answer))))
                        .toList())
                .thenApply(answers -> answers.stream()
                        .flatMap(Optional::stream)
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    private <T> CompletableFuture<Optional<T>> attempt(Duration limit, CompletableFuture<T> question) {
        CompletableFuture<Optional<T>> answer = new CompletableFuture<>();
        loop.when(
                loop.within(limit, "a survey", question),
                value -> answer.complete(Optional.of(value)),
                failure -> answer.complete(Optional.empty()));
        return answer;
    }
}
