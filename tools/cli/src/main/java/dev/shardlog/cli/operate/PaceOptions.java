package dev.shardlog.cli.operate;

import dev.shardlog.client.api.SwitchOrder;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.runtime.Failure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of {@code switch} that slow it down and guard it. With them a bad target meets few shards, and is left
 * with nobody watching; that gain was not measured. All are off by default, since each wave soaks for 10 s where a plain
 * switch takes about one, and since only the operator knows what waits and refusals are too many. Turn them on for the
 * first move to a backend under real load. See journal/switch-plans.md.
 */
final class PaceOptions {
    @Option(names = "--canary", paramLabel = "N", description = "Move this many shards first, spread over the writers.")
    private int canary;

    @Option(names = "--wave", paramLabel = "N", description = "Move the rest this many at a time.")
    private int wave;

    @Option(names = "--soak", paramLabel = "TIME", description = "How long to watch each wave (default: 10s).")
    private @Nullable String soak;

    @Option(names = "--hold", description = "Pause after the first wave, until 'resume'.")
    private boolean hold;

    @Option(
            names = "--max-p99",
            paramLabel = "TIME",
            description = "Roll back if the target's p99 wait stays above this, such as 500ms.")
    private @Nullable String maxP99;

    @Option(
            names = "--max-refused",
            paramLabel = "PERCENT",
            description = "Roll back if more than this share of the writes to the target keeps being refused or late.")
    private @Nullable Double maxRefused;

    /** Null if no option was given. */
    SwitchOrder.@Nullable Pace pace() {
        long maxP99Millis =
                maxP99 == null ? 0 : ClusterOptions.period("max-p99", maxP99).toMillis();
        if (maxP99 != null && maxP99Millis == 0) {
            throw Failure.invalid("--max-p99 must be at least 1ms");
        }
        Long soakMillis =
                soak == null ? null : ClusterOptions.period("soak", soak).toMillis();
        SwitchOrder.Pace pace = new SwitchOrder.Pace(canary, wave, hold, soakMillis, maxP99Millis, maxRefused);
        return pace.equals(new SwitchOrder.Pace(0, 0, false, null, 0, null)) ? null : pace;
    }
}
