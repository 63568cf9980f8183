package dev.shardlog.writer.health;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Whether one backend is of any use while shards are on it. Probes cannot show that, since a store may take those and a
 * segment's opening, and nothing more. A stay is in vain if the backend confirms no more than its first round of writes.
 */
final class Stays {
    private static final int LEAST_IN_VAIN = 2;

    private final Loop loop;
    private OptionalLong firstConfirmedNs = OptionalLong.empty();
    private boolean isUseful;
    private int inVain;
    private Duration waited = Duration.ZERO;

    Stays(Loop loop) {
        this.loop = loop;
    }

    void confirmed() {
        if (firstConfirmedNs.isEmpty()) {
            firstConfirmedNs = OptionalLong.of(loop.awakeNs());
        }
        isUseful |=
                loop.hasBeenAwake(firstConfirmedNs.getAsLong(), loop.timings().coldPath());
    }

    /** The shards leave, after such a wait. */
    void ended(Duration wait) {
        inVain = isUseful ? 0 : inVain + 1;
        waited = isUseful ? Duration.ZERO : waited.plus(wait);
        firstConfirmedNs = OptionalLong.empty();
        isUseful = false;
    }

    /** The sum of the waits that ended the latest stays, if several in a row were in vain and it is {@code least} or more. Otherwise zero. */
    Duration waitedInVain(Duration least) {
        return inVain >= LEAST_IN_VAIN && waited.compareTo(least) >= 0 ? waited : Duration.ZERO;
    }
}
