package dev.shardlog.objectlog.client;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One segment's unconfirmed blocks. After any doubt it starts again from the first, and the service drops repeats. */
final class ObjectAppender implements Loglet.Appender {
    private final ServiceLink link;
    private final SegmentId segment;
    private final Loglet.Listener listener;
    private final Deque<Block> sent = new ArrayDeque<>();
    private final Deque<Block> unsent = new ArrayDeque<>();
    private long appended;
    private long confirmed;
    private long reported;
    private int pass;
    private boolean over;
    private boolean full;

    ObjectAppender(ServiceLink link, SegmentId segment, Loglet.Listener listener) {
        this.link = link;
        this.segment = segment;
        this.listener = listener;
    }

    @Override
    public void append(Block block) {
        require(block.offset() == appended, "blocks are appended at consecutive offsets");
        appended = block.nextOffset();
        if (!over) {
            unsent.add(block);
            link.hasWork(this);
        }
    }

    @Override
    public void close() {
        if (!over) {
            stop();
            link.offerSeal(segment);
        }
    }

    @Override
    public boolean isFull() {
        return full;
    }

    @Override
    public boolean isFailing() {
        return !link.works();
    }

    @Override
    public boolean isOvertaken() {
        return link.isOvertaken();
    }

    @Override
    public Duration unluckyWait() {
        return Duration.ofNanos(link.waits().unluckyNs());
    }

    @Override
    public boolean isQueued() {
        return link.isPushedBack();
    }

    @Override
    public long progressNs() {
        return link.progressNs();
    }

    void markFull() {
        full = true;
    }

    /** Counts the times that sending has started again. */
    int pass() {
        return pass;
    }

    @Nullable
    Block nextToSend() {
        Block block = unsent.poll();
        if (block != null) {
            sent.add(block);
        }
        return block;
    }

    void confirm(long tail) {
        confirmed = Math.max(confirmed, tail);
    }

    /** Tells the listener of what {@link #confirm} has noted. */
    void report() {
        if (over || confirmed == reported) {
            return;
        }
        reported = confirmed;
        dropConfirmed(sent);
        dropConfirmed(unsent);
        listener.durable(confirmed);
    }

    /** Starts again if a block of the current pass may not have arrived. A later pass has sent it again already. */
    void doubt(long next, int ofPass) {
        if (!over && ofPass == pass && next > confirmed) {
            pass++;
            while (!sent.isEmpty()) {
                unsent.addFirst(sent.removeLast());
            }
            link.hasWork(this);
        }
    }

    void breakOff(Failure cause) {
        if (!over) {
            stop();
            listener.broken(cause);
        }
    }

    private void dropConfirmed(Deque<Block> blocks) {
        while (!blocks.isEmpty() && blocks.getFirst().nextOffset() <= confirmed) {
            blocks.removeFirst();
        }
    }

    private void stop() {
        over = true;
        sent.clear();
        unsent.clear();
        link.detach(this);
    }
}
