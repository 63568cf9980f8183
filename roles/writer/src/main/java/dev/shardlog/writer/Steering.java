package dev.shardlog.writer;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Destination;
import dev.shardlog.log.Segment;
import dev.shardlog.log.ShardLog;
import dev.shardlog.loglet.Backend;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/** Decides where a shard's log belongs, and when it should start a new segment. */
final class Steering {
    private static final Duration MAX_SEGMENT_AGE = Duration.ofHours(1);

    /** Keeps a backend that breaks every new segment from filling the chain with empty ones. */
    private static final Duration MIN_AGE_WHEN_BROKEN = Duration.ofMillis(200);

    private final Loop loop;
    private final Metadata metadata;
    private final Function<String, Backend> backends;
    private final WriterTuning tuning;

    Steering(Loop loop, Metadata metadata, Function<String, Backend> backends, WriterTuning tuning) {
        this.loop = loop;
        this.metadata = metadata;
        this.backends = backends;
        this.tuning = tuning;
    }

    /** The target backend if it can take appends, and otherwise the one that the shard is on. */
    Optional<Destination> destination(Shard shard) {
        Segment open = shard.chain().open();
        return placeOn(shard.target(), shard)
                .or(() -> open == null ? Optional.empty() : placeOn(open.backend(), shard));
    }

    void steer(ShardLog log) {
        if (!log.canCut()) {
            return;
        }
        Optional<Destination> wanted = destination(metadata.state().shard(log.shard()));
        if (wanted.isEmpty()) {
            return;
        }
        if (!wanted.get().equals(Destination.of(log.segment()))
                || (log.isBroken() && loop.hasElapsed(log.segmentOpenedNs(), MIN_AGE_WHEN_BROKEN))) {
            // While a link is in flight, a healthy segment is all that keeps writes going, and only if the new one is
            // healthy too. With no metadata store to settle it, staying is safer.
            if (log.isBroken() || metadata.reachable()) {
                log.cut(wanted.get());
            }
        } else if (!log.isBridging() && !log.isBroken() && isDueToRoll(log) && metadata.reachable()) {
            log.roll();
        }
    }

    private boolean isDueToRoll(ShardLog log) {
        long ageMillis = Math.clamp(
                metadata.state().settings().retentionMillis() / 2,
                tuning.minSegmentAge().toMillis(),
                MAX_SEGMENT_AGE.toMillis());
        return log.tail() > log.segment().start()
                && (log.segmentBytes() >= tuning.segmentBytes()
                        || log.isSegmentFull()
                        || loop.hasElapsed(log.segmentOpenedNs(), Duration.ofMillis(ageMillis)));
    }

    private Optional<Destination> placeOn(String backend, Shard shard) {
        return backends.apply(backend).place(shard.number()).map(placement -> new Destination(backend, placement));
    }
}
