package dev.shardlog.archive.mirror;

import dev.shardlog.archive.ArchiveTuning;
import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.ReadBack;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.LogCopy;
import dev.shardlog.loglet.ReleasedLog;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What a keeper of the mirror works with.
 *
 * @param source the cluster's own bucket, which has the snapshots
 * @param logCopies begins a copy of the log in a mirror's folder
 */
public record MirrorContext(
        Loop loop,
        Network network,
        Metadata metadata,
        Function<String, Backend> backends,
        Bucket source,
        MirrorAccess access,
        Function<Bucket, LogCopy> logCopies,
        Manifests manifests,
        ReadBack.SnapshotVerifier verifier,
        ArchiveTuning tuning) {
    /** Knows how snapshots are laid out. */
    public interface Manifests {
        /** The keys of a snapshot's objects, its manifest's included. Empty if the bucket has no sound manifest. */
        CompletableFuture<Optional<Set<String>>> objectsOf(String manifest, Bucket bucket);
    }

    ReleasedLog.Part partOf(Segment segment, long length) {
        return new ReleasedLog.Part(
                segment.storedAs(),
                length,
                backends.apply(segment.backend()).loglet(segment.storedAs(), segment.placement()));
    }
}
