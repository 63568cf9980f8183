package dev.shardlog.broker;

import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Loop;
import java.time.Duration;

/**
 * Notices when this broker was paused, or was judged down as it is when cut off. The other two holders may have confirmed
 * blocks without it meanwhile, which matters only if both are then declared lost: see {@link Evidence#provesTail}.
 */
final class Lapses {
    private static final Duration TICK = Duration.ofMillis(100);

    private final Loop loop;
    private final Runnable onLapse;
    private long pausedNs;
    private int absences;

    Lapses(Loop loop, Registry registry, String self, Runnable onLapse) {
        this.loop = loop;
        this.onLapse = onLapse;
        this.pausedNs = loop.pausedNs();
        loop.every(TICK, this::checkForPause);
        registry.onChange(() -> {
            // One that is leaving is never called up.
            if (registry.absences(self) > absences
                    || registry.servers().stream()
                            .anyMatch(server -> server.name().equals(self)
                                    && server.liveness() != Liveness.UP
                                    && !server.leaving())) {
                onLapse.run();
            }
            absences = registry.absences(self);
        });
    }

    /** A writer may reach this broker before the metadata does. */
    void hear(int absencesByNow) {
        if (absencesByNow > absences) {
            absences = absencesByNow;
            onLapse.run();
        }
    }

    /** A request that was queued during a pause may come before the next tick. */
    void checkForPause() {
        if (loop.pausedNs() - pausedNs
                >= loop.timings().nodeSilence().minus(TICK).toNanos()) {
            onLapse.run();
            // The appends that were queued may be the first of their segments.
            loop.schedule(TICK, onLapse);
        }
        pausedNs = loop.pausedNs();
    }
}
