package dev.shardlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.Registry;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Register;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the metadata knows of a bucket: the id on its label, and what must be in it. */
public final class BucketRecord implements Register {
    private final Metadata metadata;
    private final String key;

    private BucketRecord(Metadata metadata, String key) {
        this.metadata = metadata;
        this.key = key;
    }

    public static BucketRecord ofBackend(Metadata metadata, String backend) {
        return new BucketRecord(metadata, "buckets/backends/" + backend);
    }

    public static BucketRecord ofSnapshots(Metadata metadata) {
        return new BucketRecord(metadata, "buckets/snapshots");
    }

    /** The segments of which a backend is known to have stored something. */
    public static List<Registry.Linked> storedSegments(ClusterState state, String backend) {
        return state.shards().stream()
                .flatMap(shard -> shard.chain().segments().stream())
                .filter(segment -> segment.backend().equals(backend) && segment.checkpointed())
                .map(segment -> new Registry.Linked(segment.storedAs(), segment.placement(), segment.fate()))
                .toList();
    }

    @Override
    public CompletableFuture<Optional<String>> read() {
        Optional<String> known = valueIn(metadata.state());
        return known.isPresent()
                ? completedFuture(known)
                : metadata.sync().thenApply(state -> {
                    if (!state.isCreated()) {
                        throw Failure.retryable("the cluster has not been created");
                    }
                    return valueIn(state);
                });
    }

    @Override
    public CompletableFuture<String> propose(String value) {
        return metadata.commit(new Command.Put(Map.of(key, 0L), Map.of(key, value.getBytes(UTF_8)), List.of()))
                .thenApply(state -> value)
                .exceptionallyCompose(error -> {
                    Failure refusal = Failure.of(error);
                    return read().thenApply(
                                    winner -> winner.orElseThrow(() -> Failure.retryable(refusal.getMessage())));
                });
    }

    private Optional<String> valueIn(ClusterState state) {
        return Optional.ofNullable(state.values().get(key)).map(stored -> new String(stored.bytes(), UTF_8));
    }
}
