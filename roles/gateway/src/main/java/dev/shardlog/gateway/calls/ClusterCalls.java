package dev.shardlog.gateway.calls;

import dev.shardlog.client.AckListener;
import dev.shardlog.cluster.Preflight;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Address;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * What the endpoints need of the cluster besides its committed metadata and its indexers. It lives on the gateway's
 * loop, and its futures complete there.
 */
public interface ClusterCalls {
    /**
     * Checks a numbered request against {@link WriteRules}, and logs it at most once. It fails transiently once
     * {@code patience} is spent. Any thread may call, and does the encoding.
     */
    CompletableFuture<List<Ack>> append(ProducerId producer, long sequence, List<Write> writes, Duration patience);

    /** Like {@link #append}, without the check. The listener hears, on the loop, of each write that is durable. */
    CompletableFuture<List<Ack>> appendChecked(
            ProducerId producer, long sequence, List<Write> writes, Duration patience, AckListener listener);

    /** Records from exactly {@code from}, or none after {@code wait}. */
    CompletableFuture<Excerpt> read(int shard, long from, int maxBytes, Duration wait);

    /** Each is at or past every write acknowledged before the call. Shards with no confirmed writer are absent. */
    CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards);

    /** Whether a backend has the servers for a new segment. */
    boolean canPlace(String backend);

    /** Completes if a writer answers at all, which needs no metadata. */
    CompletableFuture<?> ping(Address writer, Duration timeout);

    /** Completes if a writer can append and read on a backend within {@code limit}. */
    CompletableFuture<Preflight.Passed> tryBackend(Address writer, String backend, Duration limit);

    /** What each metadata member that is not at work waits for. It needs no leader. */
    CompletableFuture<Map<Address, String>> metadataWaits();

    /** Lets the metadata members that wait for this one go on without it, and returns them. It needs no leader. */
    CompletableFuture<List<Address>> stopWaitingFor(Address metadataMember);
}
