package dev.shardlog.cluster.backends;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Register;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The addresses at which a backend's services have used its bucket, one on each line. Its reads may be late even when they find
 * nothing. A move and a recovery void it, since the operator names the bucket to those.
 */
public final class AddressRecord implements Register {
    /** Below it, nothing is recorded. */
    public static final int LEVEL = 6;

    private final Metadata metadata;
    private final String backend;
    private final String key;

    public AddressRecord(Metadata metadata, String backend) {
        this.metadata = metadata;
        this.backend = backend;
        this.key = ValueKey.BUCKET_ADDRESSES.text() + backend;
    }

    @Override
    public CompletableFuture<Optional<String>> read() {
        return completedFuture(value());
    }

    /** It fails if the label changes meanwhile, so that no node records the address of a bucket that was left. */
    @Override
    public CompletableFuture<String> replace(@Nullable String old, String value) {
        ClusterState state = metadata.state();
        if (state.format() < LEVEL || !value().equals(Optional.ofNullable(old))) {
            return completedFuture(value().orElse(""));
        }
        String label = BackendSpec.LABELS + backend;
        Map<String, Long> expected = Map.of(key, state.versionOf(key), label, state.versionOf(label));
        return metadata.commit(new Command.Put(expected, Map.of(key, value.getBytes(UTF_8)), List.of()))
                .handle((committed, error) -> {
                    if (error != null) {
                        throw Failure.retryable(Failure.of(error).getMessage());
                    }
                    return value;
                });
    }

    /** Records addresses that are known to lead to the bucket. */
    public CompletableFuture<String> add(List<String> addresses) {
        Optional<String> old = value();
        String all = Stream.concat(old.orElse("").lines(), addresses.stream())
                .distinct()
                .collect(Collectors.joining("\n"));
        return replace(old.orElse(null), all);
    }

    private Optional<String> value() {
        ClusterState state = metadata.state();
        Stored stored = state.values().get(key);
        long voided = Math.max(state.versionOf(SnapshotPointers.MOVES), state.versionOf(ValueKey.RECOVERIES.text()));
        return stored == null || stored.version() <= voided
                ? Optional.empty()
                : Optional.of(new String(stored.bytes(), UTF_8));
    }
}
