package dev.shardlog.gateway.calls;

import dev.shardlog.client.Appended;
import dev.shardlog.client.Numbered;
import dev.shardlog.client.ProducerProgress;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.status.Preflight;
import dev.shardlog.cluster.status.TryLinks;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.LastEntries;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.reader.LogReader;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * What the endpoints need of the cluster besides its committed metadata and its indexers. It lives on the gateway's
 * loop, and its futures complete there.
 */
public interface ClusterCalls {
    /** Logs a request at most once, and ends by its deadline. Any thread may call, and does the encoding. */
    CompletableFuture<Appended> append(Numbered request);

    /** Completes once each shard's owner in these epochs, or a later one, has heard it and has sealed every owner before it. */
    CompletableFuture<Map<Integer, Long>> hold(HoldNames hold, int[] epochs, long deadlineNs);

    /** Completes once each shard's owner knows this version of the metadata, and the drops that are due by it are durable. */
    CompletableFuture<Long> release(long version, long deadlineNs);

    /** No {@link #append} has gone by a later version of the aliases. A writer may have told of it before the metadata. */
    long aliasesVersion();

    /** A producer's last entry in a shard. */
    CompletableFuture<LastEntries.Last> lastEntry(ProducerId producer, int shard, long deadlineNs);

    /** How far a named producer has got. Once this completes, none of its earlier holders can add anything. */
    CompletableFuture<ProducerProgress> progress(ProducerEpoch holder, long deadlineNs);

    /** Records from exactly {@code from}, or none after {@code wait}. */
    CompletableFuture<Excerpt> read(int shard, long from, int maxBytes, Duration wait);

    /** Each is at or past every write acknowledged before the call. Shards with no confirmed writer are absent. See {@link LogReader#tails}. */
    CompletableFuture<Map<Integer, Long>> tails(
            List<Integer> shards, List<String> ids, Consumer<Map<Integer, Long>> claimed);

    default CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards) {
        return tails(shards, List.of(), claimed -> {});
    }

    /** Whether a backend has the servers for a new segment. */
    boolean canPlace(String backend);

    /** The shards whose writes a writer does not get confirmed, by its own word. It needs no metadata. */
    CompletableFuture<List<Integer>> unwritable(Address writer, Duration timeout);

    /** What this run of a node says of itself. It fails if another run has taken its place. */
    CompletableFuture<Condition> condition(Member run, Duration timeout);

    /** Which of its peers a node does not reach. */
    CompletableFuture<TryLinks.Missed> tryLinks(Address node, TryLinks links, Duration timeout);

    /** Completes if a writer answers at all. */
    default CompletableFuture<?> ping(Address writer, Duration timeout) {
        return unwritable(writer, timeout);
    }

    /** Completes if a writer can append and read on a backend within {@code limit}. */
    CompletableFuture<Preflight.Passed> tryBackend(Address writer, String backend, Duration limit);

    /** Has a service of {@code objects} try a bucket as the mirror. */
    CompletableFuture<Mirror.Tried> tryMirror(Address service, byte[] description, Duration timeout);

    /** What each metadata member that is not at work waits for. It needs no leader. */
    CompletableFuture<Map<Address, String>> metadataWaits();

    /** Lets the metadata members that wait for this one go on without it, and returns them. It needs no leader. */
    CompletableFuture<List<Address>> stopWaitingFor(Address metadataMember);
}
