package dev.shardlog.query.reads;

import static dev.shardlog.query.messages.IndexerMessages.GetDocument.ANY_SIZE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Creations;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Effects;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.query.messages.IndexerMessages.Found;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.Refresher;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Reads documents, and tells a gateway what it needs around a write. It lives on a loop, and its calls never throw. */
public final class DocumentClient {
    /**
     * The answer to a get.
     *
     * @param index never an alias
     * @param deletedVersion that of an absent document's deletion, if that is remembered; otherwise -1
     * @param withheldBytes the size of a source that was larger than was asked for, whose document is then null; otherwise 0
     * @param shown what the mapping lets an answer show of the document, which is whole
     */
    public record Got(
            String index,
            long term,
            @Nullable Document document,
            long deletedVersion,
            int withheldBytes,
            SourceFilter shown) {}

    /** Gets documents for one request, in which each alias stands for one index throughout. */
    public interface Reader {
        /** It reflects every write acknowledged before the request. {@code name} may be an alias of one index. */
        default CompletableFuture<Got> get(String name, String id) {
            return get(name, id, ANY_SIZE);
        }

        /** Of a larger source, only the size comes. */
        CompletableFuture<Got> get(String name, String id, int mostBytes);
    }

    public final Access access;
    public final Refresher refresher;
    public final AnalysisClient analysis;

    private final SearchMemory memory;
    private final Gets gets;
    private final OutcomeFinder outcomes;

    public DocumentClient(Access access, Network network, SearchMemory memory) {
        this.memory = memory;
        this.access = access;
        this.refresher = new Refresher(access);
        this.analysis = new AnalysisClient(access, network);
        this.gets = new Gets(access, network);
        this.outcomes = new OutcomeFinder(access, network, memory.mostForOne());
    }

    /** A request of one {@link Reader#get}. It begins by the names that this node knows, while the metadata confirms them. */
    public CompletableFuture<Got> get(String name, String id) {
        return access.begin().thenCompose(known -> {
            // Being first, it lets the shard's tail and the names share one read of the metadata.
            Map<String, CompletableFuture<Found>> begun = guess(known, name, id);
            return attempting(attempt -> attempt.get(name, scope -> {
                CompletableFuture<Found> early = begun.remove(scope);
                return early != null ? early : gets.get(scope, id, ANY_SIZE);
            }));
        });
    }

    /** By scope; empty if this state cannot tell. */
    private Map<String, CompletableFuture<Found>> guess(ClusterState known, String name, String id) {
        Map<String, CompletableFuture<Found>> begun = new HashMap<>(2);
        try {
            String scope = Names.presentScope(known, indexOf(known, name));
            begun.put(scope, gets.get(scope, id, ANY_SIZE));
            return begun;
        } catch (Failure perhapsOutdated) {
            return begun;
        }
    }

    private static String indexOf(ClusterState state, String name) {
        WriteRules.checkIndex(name);
        return Names.onlyIndex(state, name);
    }

    /** Where callers count the documents that they hold. */
    public SearchMemory memory() {
        return memory;
    }

    /**
     * Runs a request by names that the metadata has confirmed, and runs it again if it fails transiently. Even an index's
     * name needs that: an alias that replaces the index takes writes before any shard has logged the index's drop.
     */
    public <T> CompletableFuture<T> read(Function<Reader, CompletableFuture<T>> request) {
        return access.begin().thenCompose(ready -> attempting(request::apply));
    }

    private <T> CompletableFuture<T> attempting(Function<Attempt, CompletableFuture<T>> request) {
        return access.persist(
                () -> access.metadata.confirmed().thenCompose(state -> request.apply(new Attempt(state))));
    }

    /** One attempt at a request, by one state. */
    private final class Attempt implements Reader {
        private final ClusterState state;
        private final ToLongFunction<String> terms;
        private @Nullable CompletableFuture<Done> applied;

        Attempt(ClusterState state) {
            this.state = state;
            this.terms = access.terms.in(state);
        }

        @Override
        public CompletableFuture<Got> get(String name, String id, int mostBytes) {
            return get(name, scope -> gets.get(scope, id, mostBytes));
        }

        CompletableFuture<Got> get(String name, Function<String, CompletableFuture<Found>> inScope) {
            return completedFuture(name)
                    .thenApply(asked -> indexOf(state, asked))
                    .thenCompose(index -> inScope.apply(Names.presentScope(state, index))
                            .thenCompose(found -> found.indexExists()
                                    ? mappingOf(index)
                                            .thenApply(mapping -> new Got(
                                                    index,
                                                    terms.applyAsLong(index),
                                                    found.document(),
                                                    found.deletedVersion(),
                                                    found.withheldBytes(),
                                                    SourceFilter.shownBy(mapping)))
                                    : explainAbsence(name, index)));
        }

        /** A replica may have an index that was created after this state. */
        private CompletableFuture<Mapping> mappingOf(String index) {
            String scope = Names.presentScope(state, index);
            Mapping known = access.mappings.find(state, scope);
            return known != null
                    ? completedFuture(known)
                    : access.metadata.confirmed().thenApply(latest -> {
                        Mapping late = access.mappings.find(latest, scope);
                        if (late == null) {
                            throw Failure.retryable("this node has no mapping of [" + index + "]");
                        }
                        return late;
                    });
        }

        /** Either there is no such name, or it stands for another index or generation by now, or its index is very new. */
        private CompletableFuture<Got> explainAbsence(String name, String index) {
            return (Names.isIndex(state, index) ? Done.now() : applied())
                    .thenCompose(ready -> access.metadata.confirmed())
                    .thenApply(latest -> {
                        var _ = access.mappings.resolve(latest, name);
                        throw Failure.retryable("the replica that was asked has no index [" + index + "]");
                    });
        }

        private CompletableFuture<Done> applied() {
            if (applied == null) {
                applied = awaitIndexes();
            }
            return applied;
        }
    }

    /** The latest state that this node has. It fails if the cluster keeps no documents. */
    public CompletableFuture<ClusterState> stateForWriting() {
        return access.begin();
    }

    /** Whether this node has lately heard from a leader of the metadata. */
    public boolean hearsMetadata() {
        return access.metadata.reachable();
    }

    /** Whether a document has a field, or an index, that this state lacks. Any thread may call. */
    public boolean needsGrowth(ClusterState state, String index, byte[] doc) {
        return Effects.needsGrowth(access.mappings.find(state, Names.presentScope(state, index)), doc);
    }

    /** Completes once the metadata answers, or fails transiently. */
    public CompletableFuture<ClusterState> awaitMetadata(Duration patience) {
        return access.loop.within(patience, "the metadata", access.persist(patience, access.metadata::sync));
    }

    /** What these acknowledged writes did, in order. Those that no replica tells of in time are {@link Outcome#FORGOTTEN}. */
    public CompletableFuture<List<Outcome>> outcomes(List<Ack> acks) {
        return outcomes(acks, OutcomeFinder.PATIENCE, WantedSources.NONE);
    }

    /** As {@link #outcomes}, but it fails transiently while one of the writes is not known to be applied. */
    public CompletableFuture<List<Outcome>> outcomesIfApplied(List<Ack> acks) {
        return access.begin().thenCompose(ready -> outcomes.findIfApplied(acks));
    }

    /** About the most that {@link #outcomes} brings of sources and reasons. */
    public long mostDetailBytes() {
        return outcomes.detailBytes;
    }

    /** A source is brought only if its write asked for that. Past a limit, sources and reasons are left out */
    public CompletableFuture<List<Outcome>> outcomes(List<Ack> acks, Duration patience, WantedSources sources) {
        return access.begin().thenCompose(ready -> outcomes.find(acks, patience, sources));
    }

    /** A state that also has every index that an acknowledged write creates. */
    public CompletableFuture<ClusterState> stateAfterWrites() {
        return awaitIndexes().thenCompose(applied -> access.read(state -> state));
    }

    /** Completes once the metadata has the index of every write acknowledged before the call. It {@linkplain Creations nearly always} has. */
    public CompletableFuture<Done> awaitIndexes() {
        return access.read(Creations::areComplete).thenCompose(complete -> complete ? Done.now() : awaitApplied());
    }

    /** Completes once every write acknowledged before the call has been applied somewhere. */
    public CompletableFuture<Done> awaitApplied() {
        return awaitApplied(List.of());
    }

    /** The same for the writes to these indexes. */
    public CompletableFuture<Done> awaitApplied(List<String> indexes) {
        return access.tailsOf(access.metadata.state().shardNumbers())
                .thenCompose(tails -> outcomes.awaitApplied(indexes, tails));
    }

    /** Makes every later search of these indexes reflect these writes, unless replicas take longer than this to get there. */
    public CompletableFuture<Done> reveal(List<String> indexes, List<Ack> acks, Duration patience) {
        Map<Integer, Long> tails = new TreeMap<>();
        acks.forEach(ack -> tails.merge(ack.shard(), ack.position() + 1, Math::max));
        return refresher.reach(indexes, tails, patience).thenCompose(reached -> refresher.bind(indexes, tails));
    }
}
