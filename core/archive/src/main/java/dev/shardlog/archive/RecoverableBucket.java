package dev.shardlog.archive;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.client.ArchiveWaits;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a bucket such that the archived metadata fits it.
 *
 * <ul>
 *   <li>A delete waits for the version that its caller had. Older metadata may still name the objects.
 *   <li>A put of data waits for this incarnation's join, without which a recovery could neither find nor fence it.
 *   <li>A put of data does not complete while this node knows of a debt.
 * </ul>
 */
public final class RecoverableBucket implements Bucket {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Metadata metadata;
    private final Bucket bucket;
    private final Presence presence;
    private final String dataPrefix;
    private final @Nullable Archiver archiver;
    private final ArchiveWaits waits;
    private long joinedAs;
    private long joinedAt;

    /**
     * @param tuning null for an added backend, whose bucket does not hold the archive. Shards must be able to move there
     *     while the archive's bucket is dead, so its puts go on with a debt
     */
    public RecoverableBucket(
            Loop loop,
            Metadata metadata,
            Bucket bucket,
            Presence presence,
            String dataPrefix,
            @Nullable ArchiveTuning tuning) {
        this.metadata = metadata;
        this.bucket = bucket;
        this.presence = presence;
        this.dataPrefix = dataPrefix;
        this.archiver = tuning == null ? null : new Archiver(loop, metadata, bucket, presence, tuning);
        this.waits = new ArchiveWaits(loop, metadata);
        metadata.onChange(this::noticeJoin);
        noticeJoin();
    }

    /** The node, with what it knows of the archive added to each of its reports. */
    public Presence presence() {
        return archiver == null ? presence : archiver.presence();
    }

    @Override
    public CompletableFuture<Done> put(String key, byte[] contents) {
        return putBy(key, () -> bucket.put(key, contents));
    }

    @Override
    public CompletableFuture<Done> putInReserve(String key, byte[] contents) {
        return putBy(key, () -> bucket.putInReserve(key, contents));
    }

    /** Only deletes can make room for the archive in a full bucket, so there they go on with a debt. */
    @Override
    public CompletableFuture<Done> delete(List<String> keys) {
        long version = metadata.state().version();
        boolean mayOwe = archiver == null ? !ArchiveState.isKept(metadata.state()) : archiver.isBucketFull();
        return ifJoined(() -> mayOwe ? waits.archivedOrOwed(version) : waits.archived(version, PATIENCE))
                .thenCompose(allowed -> bucket.delete(keys));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return bucket.get(key);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
        return bucket.get(key, offset, length);
    }

    @Override
    public CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token) {
        return bucket.page(prefix, startAfter, token);
    }

    @Override
    public boolean isRefused() {
        return bucket.isRefused();
    }

    @Override
    public Optional<String> expiry() {
        return bucket.expiry();
    }

    @Override
    public Optional<String> unreadRules() {
        return bucket.unreadRules();
    }

    @Override
    public Optional<String> fault() {
        return bucket.fault();
    }

    private CompletableFuture<Done> putBy(String key, Supplier<CompletableFuture<Done>> put) {
        return key.startsWith(dataPrefix) && !isRefused()
                ? ifJoined(this::mayHoldData).thenCompose(allowed -> put.get()).thenCompose(stored -> mayHoldData())
                : put.get();
    }

    private CompletableFuture<Done> mayHoldData() {
        if (archiver == null) {
            return waits.archivedOrOwed(joinedAt);
        }
        CompletableFuture<Done> archived =
                waits.archived(Math.max(joinedAt, ArchiveState.debt(metadata.state())), PATIENCE);
        return !archived.isDone() && archiver.isBucketFull()
                ? failedFuture(
                        new Failure(Failure.Kind.OVERLOADED, "the bucket is too full for the metadata's archive"))
                : archived;
    }

    /** Old metadata may count itself as archived. A version after this node's join is so only once it has been compared. */
    private CompletableFuture<Done> ifJoined(Supplier<CompletableFuture<Done>> wait) {
        return joinedAs == presence.incarnation()
                ? wait.get()
                : failedFuture(Failure.retryable(presence.name() + " has not joined the cluster yet"));
    }

    private void noticeJoin() {
        Member self = metadata.state().members().get(presence.name());
        if (self != null && self.incarnation() == presence.incarnation() && joinedAs != self.incarnation()) {
            joinedAs = self.incarnation();
            joinedAt = metadata.state().version();
        }
    }
}
