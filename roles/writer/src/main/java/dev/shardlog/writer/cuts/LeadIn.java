package dev.shardlog.writer.cuts;

import dev.shardlog.log.Destination;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;

/**
 * Copies of a shard's live writes, sent ahead to where it is about to move. The first real load on a path meets code
 * that is not compiled, buffers that are not allocated and connections that are not open. The copies meet those instead,
 * and no client waits for a copy. They go to a segment that is never linked, and so is cleaned up like any orphan.
 *
 * <p>A <em>round</em> ends when all that was sent before it began is confirmed. The path is warm once a few rounds in a row
 * are quick. A slow store or full cores never show that, so a lead-in is cut short after a while, or after twice that if it has
 * met a cold round. It goes on longer only while its rounds are so long that the shard would move only to fall back. A target
 * that stays so slow, or silent, is tried in the end, since a guard learns of that only from writes.
 */
public final class LeadIn implements Loglet.Listener {
    private static final int ROUNDS = 4;

    final Destination destination;

    private final Loop loop;
    private final SegmentId spare;
    private final long maxRoundBytes;
    private final Loglet.Appender appender;
    private final Runnable onOver;
    private long appended;
    private long roundEnd;
    private long roundBytes;
    private long roundBeganNs;
    private long endedNs;
    private int rounds;
    private int quickInARow;
    private boolean wasSlow;
    private boolean isOverdue;
    private boolean over;

    /** It copies about {@code maxRoundBytes} in a round at most, and so holds twice that. */
    LeadIn(Loop loop, Backend backend, Destination destination, SegmentId spare, long maxRoundBytes, Runnable onOver) {
        this.loop = loop;
        this.destination = destination;
        this.spare = spare;
        this.maxRoundBytes = maxRoundBytes;
        this.onOver = onOver;
        this.appender = backend.loglet(spare, destination.placement()).open(this);
        beginRound();
        loop.schedule(loop.timings().leadIn(), this::prolongIfCold);
        loop.schedule(loop.timings().slowLeadIn(), this::end);
    }

    private void prolongIfCold() {
        if (rounds > 0 && (quickInARow < rounds || isRoundCold())) {
            loop.schedule(loop.timings().leadIn(), this::cutShort);
        } else {
            cutShort();
        }
    }

    private void cutShort() {
        isOverdue = true;
        if (!wasSlow && !isRoundSlow()) {
            end();
        }
    }

    private boolean isRoundCold() {
        return loop.hasBeenAwake(roundBeganNs, loop.timings().coldPath());
    }

    private boolean isRoundSlow() {
        return loop.hasBeenAwake(roundBeganNs, loop.timings().slowAppend());
    }

    boolean isOver() {
        return over;
    }

    /** Whether it ended so long ago that the path may be cold again. */
    boolean isStale() {
        return over && loop.hasBeenAwake(endedNs, loop.timings().leadIn());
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
        wasSlow = isRoundSlow();
        quickInARow = isRoundCold() ? 0 : quickInARow + 1;
        if (wasSlow || (quickInARow < ROUNDS && !isOverdue)) {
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
            endedNs = loop.awakeNs();
            appender.close();
            onOver.run();
        }
    }
}
