package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.cluster.status.Losses;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Records each service's latest runs as {@code spare-runs/NAME/RUN}, since the names of spare packs are filed by run. */
final class SpareRuns {
    private static final String PREFIX = ValueKey.SPARE_RUNS.text();
    private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

    /** A later run copies again whatever the bucket does not list. */
    private static final int EARLIER_RUNS_KEPT = 4;

    private final Loop loop;
    private final Metadata metadata;
    private final Presence presence;
    private final long own;
    private final String folder;
    private final String key;
    private boolean committing;

    SpareRuns(Loop loop, Metadata metadata, Presence presence) {
        this.loop = loop;
        this.metadata = metadata;
        this.presence = presence;
        this.own = presence.incarnation();
        this.folder = PREFIX + presence.name() + "/";
        this.key = folder + HexFormat.of().toHexDigits(own);
        metadata.onChange(this::record);
        record();
    }

    long own() {
        return own;
    }

    List<Long> all() {
        return metadata.state().values(PREFIX).keySet().stream()
                .map(each -> HexFormat.fromHexDigitsToLong(each.substring(each.lastIndexOf('/') + 1)))
                .toList();
    }

    boolean isOwnArchived() {
        long version = metadata.state().versionOf(key);
        return version > 0 && ArchiveState.of(metadata.state()).covers(version);
    }

    private void record() {
        ClusterState state = metadata.state();
        Member self = state.members().get(presence.name());
        if (committing || state.versionOf(key) > 0 || self == null || self.incarnation() != presence.incarnation()) {
            return;
        }
        committing = true;
        loop.after(
                metadata.commit(new Command.Put(Map.of(key, 0L), Map.of(key, new byte[0]), needless(state))),
                () -> loop.schedule(RETRY_PAUSE, () -> {
                    committing = false;
                    record();
                }));
    }

    /** None while a shard may be looking for its packs. */
    private List<String> needless(ClusterState state) {
        if (state.shards().stream()
                .anyMatch(shard -> shard.chain().isRebuilding() || Losses.isTailInDoubt(state, shard.number()))) {
            return List.of();
        }
        return Stream.concat(
                        state.values(folder).keySet().stream()
                                .sorted(Comparator.comparingLong(state::versionOf)
                                        .reversed())
                                .skip(EARLIER_RUNS_KEPT),
                        state.values(PREFIX).keySet().stream()
                                .filter(each -> state.hasLeft(each.substring(PREFIX.length(), each.lastIndexOf('/')))))
                .toList();
    }
}
