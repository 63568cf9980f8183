package dev.shardlog.cluster.client;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.Testimony;
import dev.shardlog.cluster.feed.MetadataProtocol.Testify;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a node tells the metadata members about the history that it has seen. */
final class Witness {
    private final Loop loop;
    private final MemberSeeker seeker;
    private final StateCopy copy;
    private volatile @Nullable String name;
    private boolean objecting;

    Witness(Loop loop, MemberSeeker seeker, StateCopy copy) {
        this.loop = loop;
        this.seeker = seeker;
        this.copy = copy;
    }

    void startFrom(Testimony earlier) {
        copy.startFrom(earlier.seen());
        name = earlier.name();
    }

    /** Null in a process that is no node. Any thread may call. */
    @Nullable
    Testimony testimony() {
        String node = name;
        return node == null ? null : new Testimony(node, seen());
    }

    /**
     * Members and coordinators neither store nor acknowledge writes. So once their history is disputed they speak for the other
     * one, and do not keep the right disks out.
     */
    Seen seen() {
        ClusterState state = copy.state();
        Testimony dispute = Eras.dispute(state);
        Member self = state.members().get(requireNonNullElse(name, ""));
        return dispute != null && self != null && (self.role() == Role.METADATA || self.role() == Role.COORDINATOR)
                ? dispute.seen()
                : copy.seen();
    }

    CompletableFuture<Done> testify(Testimony testimony) {
        return seeker.call(new Testify(testimony), loop.timings().metadataCall())
                .thenApply(MemberSeeker.Served::answer);
    }

    /** Refuses a member's answer. That member may only lag, so the leader is asked to judge. */
    Failure objectTo(Address member) {
        Testimony own = testimony();
        if (own != null && !objecting) {
            objecting = true;
            loop.after(testify(own), () -> objecting = false);
        }
        return Failure.unknown("the metadata at " + member + " lacks commands that this node has seen");
    }
}
