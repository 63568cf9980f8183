package dev.shardlog.writer.cuts;

import dev.shardlog.log.Destination;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;

/**
 * Copies of a shard's live writes, sent ahead to where it is about to move. The first real load on a path meets code
 * that is not compiled, buffers that are not allocated and connections that are not open. The copies meet those instead,
 * and no client waits for a copy. They go to a segment that is never linked, and so is cleaned up like any orphan.
 *
 * <p>A <em>round</em> ends when all that was sent before it began is confirmed. The path is warm once a few rounds in a row
 * are quick. A store that is merely slow never shows that, so a lead-in is cut short after a while. The longer its worst round
 * was, the larger is the backlog that has to clear, and the longer it may last.
 */
public final class LeadIn implements Loglet.Listener {
    private static final int ROUNDS = 4;

    /** It may last this many times as long as its longest round. */
    private static final int PATIENCE = 6;

    final Destination destination;

    private final Loop loop;
    private final SegmentId spare;
    private final long maxRoundBytes;
    private final Loglet.Appender appender;
    private final Runnable onOver;
    private final long beganNs;
    private long appended;
    private long roundEnd;
    private long roundBytes;
    private long roundBeganNs;
    private long longestRoundNs;
    private int rounds;
    private int quickInARow;
    private boolean over;

    /** It copies about {@code maxRoundBytes} in a round at most, and so holds twice that. */
    LeadIn(Loop loop, Backend backend, Destination destination, SegmentId spare, long maxRoundBytes, Runnable onOver) {
        this.loop = loop;
        this.destination = destination;
        this.spare = spare;
        this.maxRoundBytes = maxRoundBytes;
        this.onOver = onOver;
        this.appender = backend.loglet(spare, destination.placement()).open(this);
        this.beganNs = loop.nowNs();
        beginRound();
        loop.schedule(loop.timings().leadIn(), this::cutShort);
    }

    /** A target that confirms nothing is tried all the same, since only writes can show that it is dead. */
    private void cutShort() {
        long allowedNs = Math.min(
                PATIENCE * Math.max(longestRoundNs, roundNs()),
                loop.timings().slowLeadIn().toNanos());
        long leftNs = beganNs + allowedNs - loop.nowNs();
        if (over || rounds == 0 || leftNs <= 0) {
            end();
        } else {
            loop.schedule(Duration.ofNanos(leftNs), this::cutShort);
        }
    }

    private long roundNs() {
        return loop.awakeNs() - roundBeganNs;
    }

    boolean isOver() {
        return over;
    }

    boolean hasBeenConfirmed() {
        return rounds > 0;
    }

    public void copy(Block block) {
        if (!over && roundBytes + block.size() <= maxRoundBytes) {
            append(block.movedTo(spare, appended));
        }
    }

    /** A quiet shard goes through the rounds too, since busy ones are warming the path that it shares with them. */
    private void beginRound() {
        append(Block.of(spare, appended, 1, new byte[0]));
        roundEnd = appended;
        roundBytes = 0;
        roundBeganNs = loop.awakeNs();
    }

    private void append(Block block) {
        appended = block.nextOffset();
        roundBytes += block.size();
        appender.append(block);
    }

    @Override
    public void durable(long tail) {
        if (over || tail < roundEnd) {
            return;
        }
        rounds++;
        longestRoundNs = Math.max(longestRoundNs, roundNs());
        quickInARow = roundNs() < loop.timings().coldPath().toNanos() ? quickInARow + 1 : 0;
        if (quickInARow < ROUNDS) {
            beginRound();
        } else {
            end();
        }
    }

    @Override
    public void broken(Failure cause) {
        end();
    }

    public void end() {
        if (!over) {
            over = true;
            appender.close();
            onOver.run();
        }
    }
}
