package dev.shardlog.writer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.DurableEnds.End;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.log.Segment;
import dev.shardlog.log.Takeover;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.concurrent.CompletableFuture;

/**
 * Proves that a block which a backend has lost was never released. Every release follows a note on some witness, so the proof is
 * that no earlier owner can release any more, and that no witness at all has such a note.
 */
final class UnreleasedTails implements Takeover.Releases {
    /** Asks a writer in which epoch it holds a shard; 0 if it does not. */
    @WireName("writer.held-epoch")
    record HeldEpoch(String writer, int shard) implements Request<Integer> {}

    private final Loop loop;
    private final Network network;
    private final Metadata metadata;
    private final OwnedShards shards;
    private final WitnessPoll witnesses;

    UnreleasedTails(
            Loop loop, Network network, Metadata metadata, String self, OwnedShards shards, WitnessPoll witnesses) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
        this.shards = shards;
        this.witnesses = witnesses;
        network.serve(HeldEpoch.class, asked -> {
            if (!asked.writer().equals(self)) {
                throw Failure.retryable("this is " + self + ", not " + asked.writer());
            }
            return completedFuture(heldEpoch(asked.shard()));
        });
    }

    private int heldEpoch(int shard) {
        OwnedShard owned = shards.get(shard);
        return owned == null ? 0 : owned.epoch;
    }

    @Override
    public CompletableFuture<Boolean> endWithin(Segment open, Segment segment, long length) {
        int shard = open.id().shard();
        return hasNoRival(shard)
                .thenCompose(isAlone -> isAlone
                        ? witnesses.hearAll(shard).thenApply(noted -> liesWithin(noted, open, segment, length))
                        : completedFuture(false))
                .exceptionally(silence -> {
                    var _ = Failure.of(silence);
                    return false;
                });
    }

    private CompletableFuture<Boolean> hasNoRival(int shard) {
        int own = heldEpoch(shard);
        return Futures.all(Witness.allIn(metadata.state()).stream()
                        .filter(node -> node.role() == Role.WRITER)
                        .map(writer -> network.call(
                                writer.address(),
                                new HeldEpoch(writer.name(), shard),
                                loop.timings().metadataCall()))
                        .toList())
                .thenApply(epochs -> epochs.stream().allMatch(epoch -> epoch == 0 || epoch == own));
    }

    /** With no note of the open segment's epoch, its writer may be of a release that told no witness. */
    private static boolean liesWithin(End noted, Segment open, Segment segment, long length) {
        boolean isAnnounced = segment.id().epoch() > open.id().epoch();
        return noted.epoch() >= open.id().epoch()
                && (isAnnounced
                        ? noted.epoch() < segment.id().epoch()
                        : noted.position() <= segment.positionAfter(length));
    }
}
