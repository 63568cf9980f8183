package dev.shardlog.writer.shard;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.WrongDates;
import dev.shardlog.runtime.Loop;
import java.util.List;

/** Notices that a shard's timestamps are ahead of the date, and adds them to the {@link WrongDates}. It lives on the loop. */
public final class DateWatch {
    /** Each of two writers may be a second off the cluster's time. */
    private static final long TOLERATED_MICROS = 2_000_000;

    private final Loop loop;
    private final Metadata metadata;
    private final OwnedShards shards;
    private WrongDates seen = WrongDates.NONE;
    private boolean committing;

    public DateWatch(Loop loop, Metadata metadata, OwnedShards shards) {
        this.loop = loop;
        this.metadata = metadata;
        this.shards = shards;
    }

    public void check() {
        long aheadMicros = shards.aheadMicros();
        if (aheadMicros > TOLERATED_MICROS) {
            long nowMicros = metadata.nowMicros();
            // A shard's clock runs at half speed until the date has caught up.
            long untilMicros = nowMicros + 2 * aheadMicros;
            if (!seen.covers(new WrongDates.Span(nowMicros, untilMicros))) {
                seen = seen.with(List.of(new WrongDates.Span(nowMicros, untilMicros + TOLERATED_MICROS)));
            }
        }

        ClusterState state = metadata.state();
        if (!committing && !seen.spans().isEmpty() && !seen.spans().stream().allMatch(WrongDates.of(state)::covers)) {
            committing = true;
            loop.after(metadata.commit(seen.addingTo(state)), () -> committing = false);
        }
    }
}
