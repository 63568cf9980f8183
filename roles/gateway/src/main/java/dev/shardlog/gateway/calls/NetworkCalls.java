package dev.shardlog.gateway.calls;

import dev.shardlog.client.Appended;
import dev.shardlog.client.Numbered;
import dev.shardlog.client.ProducerProgress;
import dev.shardlog.client.Router;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.cluster.detour.NodeDetours;
import dev.shardlog.cluster.status.AskCondition;
import dev.shardlog.cluster.status.AskUnwritable;
import dev.shardlog.cluster.status.Preflight;
import dev.shardlog.cluster.status.TryLinks;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.loglet.Backend;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.LastEntries;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.reader.LogReader;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reaches the real cluster, through a router for writes and a reader for the log. */
public final class NetworkCalls implements ClusterCalls {
    /** Reads that arrive this close together share one poll of a writer. */
    private static final Duration READ_PACE = Duration.ofMillis(1);

    private final NodeDetours network;
    private final MetadataClient metadata;
    private final Function<String, Backend> backends;
    private final Router router;
    private final LogReader reader;

    public NetworkCalls(Loop loop, NodeDetours network, MetadataClient metadata, Function<String, Backend> backends) {
        this.network = network;
        this.metadata = metadata;
        this.backends = backends;
        this.router = new Router(loop, network.sendingOnce(), metadata.state().routes());
        this.reader = new LogReader(loop, network, metadata, backends, READ_PACE);
        AliasHistory aliases = new AliasHistory();
        metadata.onChange(() -> {
            router.update(metadata.state().routes());
            router.update(aliases.of(metadata.state()));
        });
    }

    @Override
    public CompletableFuture<Appended> append(Numbered request) {
        return router.append(request);
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> hold(HoldNames hold, int[] epochs, long deadlineNs) {
        return router.hold(hold, epochs, deadlineNs);
    }

    @Override
    public CompletableFuture<Long> release(long version, long deadlineNs) {
        return router.release(version, deadlineNs);
    }

    @Override
    public long aliasesVersion() {
        return router.aliases().version();
    }

    @Override
    public CompletableFuture<LastEntries.Last> lastEntry(ProducerId producer, int shard, long deadlineNs) {
        return router.lastEntry(producer, shard, deadlineNs);
    }

    @Override
    public CompletableFuture<ProducerProgress> progress(ProducerEpoch holder, long deadlineNs) {
        return router.progress(holder, deadlineNs);
    }

    @Override
    public CompletableFuture<Excerpt> read(int shard, long from, int maxBytes, Duration wait) {
        return reader.read(shard, from, maxBytes, wait, true).thenApply(StoredExcerpt::new);
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> tails(
            List<Integer> shards, List<String> ids, Consumer<Map<Integer, Long>> claimed) {
        return reader.tails(shards, ids, claimed);
    }

    @Override
    public boolean canPlace(String backend) {
        return backends.apply(backend).place(0).isPresent();
    }

    @Override
    public CompletableFuture<List<Integer>> unwritable(Address writer, Duration timeout) {
        return network.call(writer, new AskUnwritable(), timeout);
    }

    @Override
    public CompletableFuture<TryLinks.Missed> tryLinks(Address node, TryLinks links, Duration timeout) {
        return network.direct().call(node, links, timeout);
    }

    @Override
    public CompletableFuture<Condition> condition(Member run, Duration timeout) {
        return network.direct().call(run.address(), new AskCondition(run.incarnation()), timeout);
    }

    @Override
    public CompletableFuture<Preflight.Passed> tryBackend(Address writer, String backend, Duration limit) {
        return network.call(writer, new Preflight(backend, (int) limit.toMillis()), limit.plusSeconds(1));
    }

    @Override
    public CompletableFuture<Mirror.Tried> tryMirror(Address service, byte[] description, Duration timeout) {
        return network.direct().call(service, new Mirror.Try(description), timeout);
    }

    @Override
    public CompletableFuture<Map<Address, String>> metadataWaits() {
        return metadata.waitingFor();
    }

    @Override
    public CompletableFuture<List<Address>> stopWaitingFor(Address metadataMember) {
        return metadata.declareLost(metadataMember);
    }
}
