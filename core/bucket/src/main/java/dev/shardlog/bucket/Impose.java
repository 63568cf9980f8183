package dev.shardlog.bucket;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/**
 * Sets how one process of the bundled store treats its clients, until the next such request or a restart. A latency
 * stands for the whole operation, so the real work overlaps it. Deletes take as long as puts.
 */
@WireName("store.impose")
public record Impose(Latency put, Latency get, Latency list, double extraMsPerMib, Trouble trouble)
        implements Request<Done> {
    /** Only the time that the work really takes. */
    public static final Impose LOCAL = new Impose(Latency.NONE, Latency.NONE, Latency.NONE, 0, Trouble.NONE);

    /** The profile of a store that {@code bench} starts, and then sends the scenario's own latencies. */
    public static final String SET_BY_SCENARIO = "scenario";

    public static final Impose S3 =
            new Impose(new Latency(80, 250), new Latency(25, 120), new Latency(40, 200), 10, Trouble.NONE);

    /** A lognormal distribution. */
    public record Latency(double p50Ms, double p99Ms) {
        public static final Latency NONE = new Latency(0, 0);

        public Latency {
            check(p50Ms >= 0 && p99Ms >= p50Ms && (p50Ms > 0 || p99Ms == 0), "a latency needs 0 < p50 <= p99");
        }
    }

    /**
     * What goes wrong.
     *
     * @param latencyTimes multiplies every latency
     * @param errorFraction of all requests fail with 500, and do nothing
     * @param throttledFraction of all requests are refused with 503 SlowDown
     * @param lostReplyFraction of PUTs land, and are never answered
     * @param lateFraction of PUTs are never answered, and land {@code lateSeconds} later
     */
    public record Trouble(
            double latencyTimes,
            double errorFraction,
            double throttledFraction,
            double lostReplyFraction,
            double lateFraction,
            double lateSeconds) {
        public static final Trouble NONE = new Trouble(1, 0, 0, 0, 0, 0);

        public Trouble {
            check(latencyTimes >= 0 && lateSeconds >= 0, "a time cannot be negative");
            for (double fraction : new double[] {errorFraction, throttledFraction, lostReplyFraction, lateFraction}) {
                check(fraction >= 0 && fraction <= 1, "a fraction lies between 0 and 1");
            }
        }
    }

    public Impose {
        check(extraMsPerMib >= 0, "a time cannot be negative");
    }

    /** The profile that {@code --object-latency} names. */
    public static Impose named(String profile) {
        return switch (profile) {
            case "local", SET_BY_SCENARIO -> LOCAL;
            case "s3" -> S3;
            default -> throw Failure.invalid("the object latency is 'local' or 's3', not '" + profile + "'");
        };
    }

    public Impose with(Trouble other) {
        return new Impose(put, get, list, extraMsPerMib, other);
    }

    private static void check(boolean holds, String rule) {
        if (!holds) {
            throw Failure.invalid(rule);
        }
    }
}
