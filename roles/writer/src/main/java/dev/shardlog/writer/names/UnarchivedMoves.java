package dev.shardlog.writer.names;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.client.ArchiveWaits;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * The names whose writes go elsewhere by a change that a recovery could still undo, and their new indexes. A write that followed it would lie in an index
 * that its name never meant, where neither a reader nor its own resend finds it.
 */
final class UnarchivedMoves {
    private static final Duration RETRY = Duration.ofMillis(100);

    private final Loop loop;
    private final ArchiveWaits archive;

    /** By name, the version of the aliases that moved it. */
    private final Map<String, Long> moved = new HashMap<>();

    /** The versions of the metadata that those names wait for. */
    private final NavigableSet<Long> awaited = new TreeSet<>();

    private long settled;

    UnarchivedMoves(Loop loop, Metadata metadata) {
        this.loop = loop;
        this.archive = new ArchiveWaits(loop, metadata);
    }

    Set<String> names() {
        return moved.keySet();
    }

    /** Whether a change up to this version of the metadata still holds names. It would go on holding them through an outage of the metadata. */
    boolean awaits(long version) {
        return awaited.floor(version) != null;
    }

    /**
     * Call it for each new version of the aliases.
     *
     * @param freed runs if names leave later
     */
    void follow(ClusterState state, Aliases aliases, Runnable freed) {
        long changedAt = AliasHistory.changedAt(state);
        CompletableFuture<Done> recoverable = loop.retry(RETRY, () -> true, () -> archive.archivedOrOwed(changedAt));
        if (recoverable.isDone()) {
            settle(aliases);
            return;
        }
        aliases.byName().forEach((name, alias) -> {
            if (!alias.former().isEmpty() && alias.former().getFirst().until() > settled) {
                long until = alias.former().getFirst().until();
                moved.merge(name, until, Math::max);
                // An entry names only the index.
                moved.merge(Objects.requireNonNullElse(alias.index(), name), until, Math::max);
            }
        });
        if (!moved.isEmpty()) {
            awaited.add(changedAt);
        }
        loop.after(recoverable, () -> {
            awaited.headSet(changedAt, true).clear();
            settle(aliases);
            freed.run();
        });
    }

    private void settle(Aliases aliases) {
        settled = Math.max(settled, aliases.version());
        moved.values().removeIf(version -> version <= settled);
    }
}
