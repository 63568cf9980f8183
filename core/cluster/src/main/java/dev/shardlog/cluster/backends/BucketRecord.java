package dev.shardlog.cluster.backends;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Register;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the metadata knows of a bucket: the id on its label, who uses it, and what must be in it. */
public final class BucketRecord implements Register {
    /** Starts the key of each label's id in the metadata. */
    public static final String PREFIX = ValueKey.BUCKETS.text();

    private static final String BACKENDS = BackendSpec.LABELS;
    private static final String FORMER = ValueKey.FORMER_BUCKETS.text();
    private static final String FORMER_LABELS = ValueKey.FORMER_LABELS.text();

    private static final String MARKS = ValueKey.BUCKET_MARKS.text();

    private final Metadata metadata;
    private final String key;
    private final Predicate<Member> uses;

    private BucketRecord(Metadata metadata, String key, Predicate<Member> uses) {
        this.uses = uses;
        this.metadata = metadata;
        this.key = key;
    }

    public static BucketRecord ofBackend(Metadata metadata, String backend) {
        return new BucketRecord(
                metadata, BACKENDS + backend, member -> member.backend().equals(backend));
    }

    public static BucketRecord ofSnapshots(Metadata metadata) {
        return new BucketRecord(metadata, PREFIX + "snapshots", member -> member.role() == Role.INDEXER);
    }

    /** The backend whose label's id has this key, if any. */
    public static @Nullable String backendOf(String key) {
        return key.startsWith(BACKENDS) ? key.substring(BACKENDS.length()) : null;
    }

    /** The key that says that the cluster has left the bucket at this address. It outlasts the marks in that bucket. */
    public static String formerKey(String address) {
        return FORMER + address;
    }

    /** The key that says that a bucket had a label with this id when the cluster left it. */
    public static String formerLabelKey(String id) {
        return FORMER_LABELS + id;
    }

    public static boolean wasLeft(ClusterState state, List<String> addresses) {
        return addresses.stream().map(BucketRecord::formerKey).anyMatch(state.values()::containsKey);
    }

    /** The segments of which a backend is known to have stored something. */
    public static List<Registry.Linked> storedSegments(ClusterState state, String backend) {
        return state.shards().stream()
                .flatMap(shard -> shard.chain().segments().stream())
                .filter(segment -> segment.backend().equals(backend) && segment.checkpointed())
                .map(segment -> new Registry.Linked(segment.storedAs(), segment.placement(), segment.fate()))
                .toList();
    }

    /** The record of the same bucket's latest mark. */
    public Register marks() {
        return new BucketRecord(metadata, MARKS + key, uses);
    }

    @Override
    public CompletableFuture<Done> catchUp() {
        return metadata.sync().thenApply(state -> Done.DONE);
    }

    /** Only a label's absence has to be confirmed. */
    @Override
    public CompletableFuture<Optional<String>> read() {
        Optional<String> known = valueIn(metadata.state());
        return known.isPresent() || key.startsWith(MARKS)
                ? completedFuture(known)
                : metadata.sync().thenApply(state -> {
                    if (!state.isCreated()) {
                        throw Failure.retryable("the cluster has not been created");
                    }
                    if (valueIn(state).isEmpty() && isMoving(state)) {
                        throw Failure.retryable("no bucket gets its first label until 'move-bucket' has finished");
                    }
                    return valueIn(state);
                });
    }

    @Override
    public CompletableFuture<String> replace(@Nullable String old, String value) {
        Optional<String> present = valueIn(metadata.state());
        if (present.isPresent() && !present.get().equals(old)) {
            return completedFuture(present.get());
        }
        return metadata.commit(Command.Put.replacing(metadata.state(), key, value.getBytes(UTF_8)))
                .thenApply(state -> value)
                .exceptionallyCompose(error -> {
                    Failure refusal = Failure.of(error);
                    return read().thenApply(winner -> winner.filter(other -> !other.equals(old))
                            .orElseThrow(() -> Failure.retryable(refusal.getMessage())));
                });
    }

    /** The nodes that are up and use this bucket, but for one. */
    public List<Address> usersBesides(String name) {
        return metadata.state().members().values().stream()
                .filter(member ->
                        member.up() && uses.test(member) && !member.name().equals(name))
                .map(Member::address)
                .toList();
    }

    /** Whether another node that uses this bucket is down, and has not been declared lost. */
    public boolean isDownBesides(String name) {
        return metadata.state().members().values().stream()
                .anyMatch(member -> !member.up()
                        && member.liveness() != Liveness.LOST
                        && uses.test(member)
                        && !member.name().equals(name));
    }

    private static boolean isMoving(ClusterState state) {
        return state.values(PREFIX).values().stream()
                .anyMatch(stored -> new String(stored.bytes(), UTF_8).startsWith(MOVING));
    }

    private Optional<String> valueIn(ClusterState state) {
        return Optional.ofNullable(state.values().get(key)).map(stored -> new String(stored.bytes(), UTF_8));
    }
}
