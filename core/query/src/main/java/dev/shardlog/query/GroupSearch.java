package dev.shardlog.query;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.IndexerMessages.Part;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Done;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/** One search's messages to one group of partitions, and what that has found. */
final class GroupSearch {
    private final ClusterState state;
    private final ReplicaSelector selector;
    private final Scatter.Group group;
    private final IndexerMessages.Asker asker;
    private final SearchMemory.Reservation memory;
    private final LongAccumulator lagMillis;
    private final AtomicBoolean timedOut;
    private List<Part> parts = List.of();

    /** What {@link #parts} count as in the caller's memory. */
    private long bytes;

    GroupSearch(
            ClusterState state,
            ReplicaSelector selector,
            Scatter.Group group,
            IndexerMessages.Asker asker,
            Scatter.Caller caller) {
        this.state = state;
        this.selector = selector;
        this.group = group;
        this.asker = asker;
        this.memory = caller.memory();
        this.lagMillis = caller.lagMillis();
        this.timedOut = caller.timedOut();
    }

    /** By scope, from the last answer. */
    List<Part> parts() {
        return parts;
    }

    private <R> CompletableFuture<R> ask(ReplicaSelector.Question<R> question) {
        return selector.inOrder(state.layout(), group.replicas(), question);
    }

    CompletableFuture<Statistics> survey(Search search) {
        return ask(again -> new IndexerMessages.SurveyPartitions(group.targets(), search, asker, again))
                .thenApply(answer -> {
                    memory.add(answer.statistics().bytes());
                    return answer.statistics();
                });
    }

    CompletableFuture<Done> find(Search wanted, @Nullable Statistics statistics) {
        return ask(again -> new IndexerMessages.SearchPartitions(group.targets(), wanted, statistics, asker, again))
                .thenApply(answer -> {
                    memory.add(answer.found().bytes() - bytes);
                    lagMillis.accumulate(answer.lagMillis());
                    timedOut.compareAndSet(false, answer.found().timedOut());
                    bytes = answer.found().bytes();
                    parts = new ArrayList<>(answer.found().parts());
                    return Done.DONE;
                });
    }

    @SuppressWarnings("ReferenceEquality") // Equal parts may be of different groups.
    boolean isOwn(Part part) {
        return part.scope() < parts.size() && parts.get(part.scope()) == part;
    }

    /** A hit's document as it is now. */
    CompletableFuture<IndexerMessages.Found> get(String index, String id) {
        int shard = Write.shardOf(Names.nameOf(index), id, state.shards().size());
        return ask(again -> new IndexerMessages.GetDocument(shard, 0, index, id));
    }

    /** Replaces a part by one that has more of its sources. */
    void enlarge(Part part, long moreBytes) {
        memory.add(moreBytes);
        bytes += moreBytes;
        parts.set(part.scope(), part);
    }
}
