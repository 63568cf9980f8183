package dev.shardlog.indexer.claims;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.detour.NodeDetours;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.writes.FieldClaims;
import dev.shardlog.indexer.claims.ClaimMessages.Ask;
import dev.shardlog.indexer.claims.ClaimMessages.Question;
import dev.shardlog.indexer.claims.ClaimMessages.Subject;
import dev.shardlog.indexer.claims.ClaimMessages.Told;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Hedge;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.PeerHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * Gets a partition's claims from the indexer that reads them, and is that indexer for others. All askers try the same few in the same
 * order: the partition's replicas, and then stand-ins. So however many ask, few read. It lives on the loop.
 */
public final class ClaimReports {
    private static final int STAND_INS = 2;

    /** The first answer comes soon, since silence is what sends an asker to the next indexer. */
    private static final Duration FIRST_WAIT = Duration.ofMillis(100);

    private static final Duration NEXT_WAIT = Duration.ofMillis(500);
    private static final Duration SILENCE = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration READERS_KEPT = Duration.ofSeconds(10);

    private record Answer(String reporter, Told told) {}

    private final String name;
    private final Loop loop;
    private final Network network;
    private final Metadata metadata;
    private final ClaimReader.Shared shared;
    private final PeerHealth<String> health;
    private final Hedge<String> hedge;

    /** By their shards, since the asker's layout may not be this node's. */
    private final Map<List<Integer>, ClaimReader> readers = new HashMap<>();

    /** @param appliedHere by shard, the furthest that any of this indexer's copies has come */
    public ClaimReports(
            String name,
            Loop loop,
            Network network,
            Metadata metadata,
            LogSource log,
            Mappings mappings,
            IntToLongFunction appliedHere,
            long pageBytes) {
        this.name = name;
        this.loop = loop;
        this.network = new NodeDetours(loop, network, metadata);
        this.metadata = metadata;
        this.shared = new ClaimReader.Shared(
                loop, metadata, log, mappings, appliedHere, loop.worker("claims"), new MemoryQueue(loop, pageBytes));
        this.health = new PeerHealth<>(loop, new PeerHealth.Policy(SILENCE, 1, TIMEOUT, TIMEOUT, TIMEOUT));
        this.hedge = new Hedge<>(loop, new Hedge.Policy(SILENCE, SILENCE.multipliedBy(3), 1, SILENCE, SILENCE), health);
    }

    /** Lets go of what nobody has asked about for a while. */
    public void tick() {
        readers.values().removeIf(reader -> reader.hasRestedFor(READERS_KEPT));
    }

    /**
     * The claims of a partition's writes that lie below these tails, and that no replica is known to have applied.
     *
     * @param onProgress hears, while the answer takes long, that the log is being read for it
     */
    public CompletableFuture<FieldClaims.Report> of(
            Partition partition, Subject subject, Map<Integer, Long> tails, Runnable onProgress) {
        Map<Integer, Long> ends = new TreeMap<>();
        Map<Integer, Long> applied = new TreeMap<>();
        for (int shard : partition.shards()) {
            ends.put(shard, tails.getOrDefault(shard, 0L));
            applied.put(shard, shared.appliedHere().applyAsLong(shard));
        }
        Question question = new Question(subject, ends, applied);
        return hedge.once(
                        reportersOf(metadata.state(), partition),
                        (reporter, again) -> health.watch(reporter, ask(reporter, question, FIRST_WAIT)))
                .thenCompose(answer -> follow(answer, question, onProgress));
    }

    private CompletableFuture<FieldClaims.Report> follow(Answer first, Question question, Runnable onProgress) {
        CompletableFuture<FieldClaims.Report> report = new CompletableFuture<>();
        follow(first, question, onProgress, report);
        return report;
    }

    private void follow(
            Answer answer, Question question, Runnable onProgress, CompletableFuture<FieldClaims.Report> report) {
        if (answer.told().advanced()) {
            onProgress.run();
        }
        if (answer.told().report() != null) {
            report.complete(answer.told().report());
        } else {
            loop.when(
                    ask(answer.reporter(), question, NEXT_WAIT),
                    next -> follow(next, question, onProgress, report),
                    report::completeExceptionally);
        }
    }

    /** Below the level, another indexer may not know the request, so each reads every partition for its own replicas. */
    private List<String> reportersOf(ClusterState state, Partition partition) {
        if (state.format() < ClaimMessages.LEVEL || partition.replicas().contains(name)) {
            return List.of(name);
        }
        List<String> up = new ArrayList<>(state.members(Role.INDEXER).stream()
                .filter(indexer -> indexer.up() || indexer.name().equals(name))
                .map(Member::name)
                .sorted()
                .toList());
        Collections.rotate(up, -partition.id());
        return Stream.concat(
                        up.stream().filter(partition.replicas()::contains),
                        up.stream()
                                .filter(indexer -> !partition.replicas().contains(indexer))
                                .limit(STAND_INS))
                .toList();
    }

    private CompletableFuture<Answer> ask(String reporter, Question question, Duration wait) {
        Ask ask = new Ask(question, wait.toMillis());
        Member member = metadata.state().members().get(reporter);
        CompletableFuture<Told> told = reporter.equals(name)
                ? answer(ask)
                : member == null
                        ? CompletableFuture.failedFuture(Failure.retryable(reporter + " has left the cluster"))
                        : network.call(member.address(), ask, TIMEOUT);
        return told.thenApply(heard -> new Answer(reporter, heard));
    }

    /** An index that this node has not heard of would seem to have no claims, so it first learns what the asker knows. */
    public CompletableFuture<Told> answer(Ask ask) {
        long version = ask.question().subject().version();
        return (metadata.state().version() >= version ? completedFuture(metadata.state()) : metadata.sync())
                .thenCompose(synced -> {
                    if (metadata.state().version() < version) {
                        throw Failure.retryable(name + " has not heard of the asker's mappings");
                    }
                    return readers.computeIfAbsent(
                                    ask.question().tails().keySet().stream()
                                            .sorted()
                                            .toList(),
                                    shards -> new ClaimReader(shared, shards))
                            .ask(ask.question(), Duration.ofMillis(ask.waitMillis()));
                });
    }
}
