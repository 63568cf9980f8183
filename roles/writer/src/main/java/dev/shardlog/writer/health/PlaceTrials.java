package dev.shardlog.writer.health;

import dev.shardlog.log.Destination;
import dev.shardlog.log.Probe;
import dev.shardlog.log.ShardLog;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Finds out, by a trial append, whether the servers that a shard writes to store anything at present. */
public final class PlaceTrials {
    private static final Duration LIMIT = Duration.ofSeconds(5);
    private static final Duration VALIDITY = Duration.ofSeconds(30);

    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final Loop loop;
    private final Function<String, Backend> backends;
    private final Set<Destination> trying = new HashSet<>();
    /** When each place's last successful trial began. */
    private final Map<Destination, Long> passedNs = new HashMap<>();

    public PlaceTrials(Loop loop, Function<String, Backend> backends) {
        this.loop = loop;
        this.backends = backends;
    }

    /** Whether it has passed a trial that began less than so long ago. */
    public boolean hasPassedWithin(Destination place, Duration time) {
        Long beganNs = passedNs.get(place);
        return beganNs != null && !loop.hasBeenAwake(beganNs, time) && !loop.hasBeenAwake(beganNs, VALIDITY);
    }

    /** Tries the place of a log's open segment, unless that has just been done. */
    public void request(ShardLog log) {
        Destination place = Destination.of(log.segment());
        if (trying.add(place)) {
            passedNs.values().removeIf(atNs -> loop.hasBeenAwake(atNs, VALIDITY));
            long beganNs = loop.awakeNs();
            SegmentId spare = log.newSegmentId();
            Loglet loglet = backends.apply(place.backend()).loglet(spare, place.placement());
            loop.after(
                    Probe.run(loop, loglet, spare, LIMIT).thenRun(() -> passedNs.put(place, beganNs)),
                    () -> loop.schedule(PAUSE, () -> trying.remove(place)));
        }
    }
}
