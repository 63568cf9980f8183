package dev.shardlog.metadata;

import dev.shardlog.cluster.ArchiveDoubt;
import dev.shardlog.runtime.Address;
import java.util.HashSet;
import java.util.Set;

/**
 * The members that have restarted since the store last made a change. If they are a majority, they may have committed commands that no
 * other member has, and returned with disks from before those. A member that kept running then vouches for nothing, so whoever leads
 * raises the {@link ArchiveDoubt} first.
 */
final class Restarts {
    private final int members;
    private final Set<Address> restarted;

    /** The highest version that one of them may have brought from its disk. */
    private long onDisks;

    Restarts(int members, Set<Address> restarted, long onDisks) {
        this.members = members;
        this.restarted = new HashSet<>(restarted);
        this.onDisks = onDisks;
    }

    /** A member at its gate has the version {@code stored}, and this one has {@code applied}, and {@code logged} at the end of its log. */
    void note(Address member, long stored, long applied, long logged) {
        if (applied > onDisks) {
            restarted.clear();
        }
        restarted.add(member);
        onDisks = Math.max(onDisks, Math.max(stored, logged));
    }

    /** Whether a minority's restarts may still count on some member, which may have seen one version more when it noted them. */
    boolean needChangeAfter(long version) {
        return version <= onDisks + 1 && 2 * restarted.size() <= members;
    }

    boolean putInDoubt(long version) {
        return version <= onDisks && 2 * restarted.size() > members;
    }
}
