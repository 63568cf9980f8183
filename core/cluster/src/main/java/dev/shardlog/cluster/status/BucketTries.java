package dev.shardlog.cluster.status;

import dev.shardlog.cluster.Member;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.TryBucket;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Knows which object-log services have just read their bucket. An idle one makes no call that would show an outage. */
public final class BucketTries {
    /** It outlasts a round of the balancer. */
    private static final Duration GOOD_FOR = Duration.ofMillis(600);

    private final Loop loop;
    private final Network network;
    private final Map<String, Long> passedNs = new HashMap<>();
    private final Set<String> asked = new HashSet<>();

    public BucketTries(Loop loop, Network network) {
        this.loop = loop;
        this.network = network;
    }

    /** If it has not, it is asked to, so that a later call may say yes. */
    public boolean hasJustPassed(Member service) {
        String name = service.name();
        Long atNs = passedNs.get(name);
        if (atNs != null && !loop.hasElapsed(atNs, GOOD_FOR)) {
            return true;
        }
        if (asked.add(name)) {
            loop.when(
                    network.call(
                            service.address(), new TryBucket(), loop.timings().unacknowledged()),
                    done -> {
                        passedNs.put(name, loop.nowNs());
                        asked.remove(name);
                    },
                    failure -> loop.schedule(GOOD_FOR, () -> asked.remove(name)));
        }
        return false;
    }
}
