package dev.shardlog.writer.health;

import dev.shardlog.cluster.IdleTimes;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.log.IdleTime;
import dev.shardlog.log.Probe;
import dev.shardlog.log.ShardLog;
import dev.shardlog.loglet.Backend;
import dev.shardlog.runtime.Loop;
import dev.shardlog.writer.shard.OwnedShard;
import dev.shardlog.writer.shard.OwnedShards;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Keeps outages out of each shard's running time, and idle time in it. An outage begins once a shard has been unable to take
 * writes for a while. A pause is one too, since it stops the calls of {@link #watch}.
 *
 * <p>Only an append shows that a backend takes writes, and only a batch tells the next owner the time. So while an idle shard
 * remembers a deletion, this probes its backend and records its {@link IdleTime}. Neither takes a position in the log. It lives on
 * the loop.
 */
public final class OutageWatch {
    private static final Duration PROBE_GAP = Duration.ofSeconds(1);

    /** A change of owners can lose this much of a shard's idle time. */
    private static final Duration RECORD_GAP = Duration.ofSeconds(2);

    /** What this writer knows of one backend. */
    private static final class Evidence {
        /** When it last confirmed an append. */
        long confirmedNs;

        long probedNs;
        boolean isProbing;

        Evidence(long longAgoNs) {
            confirmedNs = longAgoNs;
            probedNs = longAgoNs;
        }
    }

    private final Loop loop;
    private final Metadata metadata;
    private final Function<String, Backend> backends;
    private final OwnedShards shards;
    private final Contacts contacts;
    private final Map<String, Evidence> evidence = new HashMap<>();
    private long recordedNs;
    private boolean isRecording;

    public OutageWatch(
            Loop loop, Metadata metadata, Function<String, Backend> backends, OwnedShards shards, Contacts contacts) {
        this.loop = loop;
        this.metadata = metadata;
        this.backends = backends;
        this.shards = shards;
        this.contacts = contacts;
        this.recordedNs = loop.nowNs();
    }

    /** Call once a tick, after {@link Fallback#watch}. */
    public void watch() {
        for (OwnedShard shard : shards.all()) {
            ShardLog log = shard.writableLog();
            if (log != null && shard.progress.hasJustReleased()) {
                evidenceOf(log).confirmedNs = loop.nowNs();
            }
        }
        for (OwnedShard shard : shards.all()) {
            ShardLog log = shard.log();
            if (log != null) {
                long stuckNs = log.isWritable() ? stuckNs(shard, log) : loop.nowNs() - shard.gainedNs;
                log.clock().outageBeginsIn(loop.timings().unwritable().minusNanos(stuckNs));
            }
        }
        if (!isRecording && loop.hasElapsed(recordedNs, RECORD_GAP) && metadata.reachable()) {
            recordIdleTimes();
        }
    }

    private Evidence evidenceOf(ShardLog log) {
        return evidence.computeIfAbsent(
                log.segment().backend(),
                first -> new Evidence(loop.nowNs() - loop.timings().unwritable().toNanos()));
    }

    private long stuckNs(OwnedShard shard, ShardLog log) {
        long stuckNs = Math.max(
                shard.progress.unreleased().toNanos(),
                contacts.silenceOf(log.segment().backend()).toNanos());
        if (!log.clock().remembersDeletion()) {
            return stuckNs;
        }
        Evidence known = evidenceOf(log);
        if (isIdle(log)
                && !known.isProbing
                && loop.hasElapsed(known.confirmedNs, PROBE_GAP)
                && loop.hasElapsed(known.probedNs, PROBE_GAP)) {
            probe(log, known);
        }
        return Math.max(stuckNs, loop.nowNs() - known.confirmedNs);
    }

    private static boolean isIdle(ShardLog log) {
        return log.tail() == log.next();
    }

    private void probe(ShardLog log, Evidence known) {
        known.isProbing = true;
        known.probedNs = loop.nowNs();
        Backend backend = backends.apply(log.segment().backend());
        loop.after(
                Probe.run(loop, backend, log.newSegmentId(), loop.timings().unwritable())
                        .thenRun(() -> known.confirmedNs = loop.nowNs()),
                () -> known.isProbing = false);
    }

    private void recordIdleTimes() {
        recordedNs = loop.nowNs();
        List<IdleTimes.OfShard> due = new ArrayList<>();
        for (OwnedShard shard : shards.all()) {
            ShardLog log = shard.writableLog();
            if (log != null && isIdle(log) && log.clock().mayHaveNotedDeletion()) {
                IdleTime idle = log.clock().idleTimeAt(log.tail());
                if (isDue(log, idle)) {
                    due.add(new IdleTimes.OfShard(shard.number, shard.epoch, idle));
                }
            }
        }
        if (!due.isEmpty()) {
            isRecording = true;
            loop.after(metadata.commit(IdleTimes.record(metadata.state(), due)), () -> isRecording = false);
        }
    }

    /** The last record tells replicas that they may forget the deletions. */
    private boolean isDue(ShardLog log, IdleTime idle) {
        Optional<IdleTime> recorded =
                IdleTimes.of(metadata.state(), log.shard()).filter(idle::followsSameBatch);
        long recordedMicros = recorded.map(IdleTime::micros).orElse(0L);
        boolean isLast = IdleTimes.areOwnedIn(metadata.state())
                && idle.forgottenMicros() != 0
                && recorded.filter(last -> last.forgottenMicros() != 0).isEmpty();
        return idle.micros() - recordedMicros >= TimeUnit.MICROSECONDS.convert(RECORD_GAP) / 2
                && (isLast || log.clock().remembersDeletionAfter(recordedMicros));
    }
}
