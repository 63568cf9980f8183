package dev.shardlog.testkit;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Writes a segment, remembers what it sent and heard, and checks the {@link Loglet.Listener} contract. */
public final class TestAppender implements Loglet.Listener {
    private final SegmentId segment;
    private final Loglet.Appender appender;
    private final List<Block> sent = new ArrayList<>();
    private long durable;
    private @Nullable Failure broken;
    private boolean mustBeSilent;

    public TestAppender(SegmentId segment, Loglet loglet) {
        this.segment = segment;
        this.appender = loglet.open(this);
    }

    public SegmentId segment() {
        return segment;
    }

    /** Appends a block whose payload depends on its segment and offset. */
    public void append(int span, int payloadBytes) {
        byte[] payload = new byte[payloadBytes];
        new SplittableRandom(31L * segment.hashCode() + next()).nextBytes(payload);
        append(span, payload);
    }

    public void append(int span, byte[] payload) {
        Block block = Block.of(segment, next(), span, payload);
        sent.add(block);
        boolean before = mustBeSilent;
        mustBeSilent = true;
        appender.append(block);
        mustBeSilent = before;
    }

    /** Appends small blocks of one offset each. */
    public void appendBlocks(int count) {
        for (int block = 0; block < count; block++) {
            append(1, 40);
        }
    }

    public void close() {
        mustBeSilent = true;
        appender.close();
    }

    /** The offset after all that was sent. */
    public long next() {
        return sent.isEmpty() ? 0 : sent.getLast().nextOffset();
    }

    public long durable() {
        return durable;
    }

    public boolean allDurable() {
        return durable == next();
    }

    public @Nullable Failure broken() {
        return broken;
    }

    /** The blocks that start below an offset. */
    public List<Block> sentBelow(long limit) {
        return sent.stream().filter(block -> block.offset() < limit).toList();
    }

    @Override
    public void durable(long tail) {
        require(!mustBeSilent, "no report from inside append, or after broken or close");
        require(tail > durable && tail <= next(), "tails rise, and stay within what was sent");
        durable = tail;
    }

    @Override
    public void broken(Failure cause) {
        require(!mustBeSilent, "no report from inside append, or after broken or close");
        mustBeSilent = true;
        broken = cause;
    }
}
