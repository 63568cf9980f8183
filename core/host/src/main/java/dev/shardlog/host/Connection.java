package dev.shardlog.host;

import dev.shardlog.host.Frames.Frame;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One end of a socket: cuts what arrives into frames, and sends what it is given once in each turn of the loop. */
abstract class Connection extends ChannelInboundHandlerAdapter {
    private static final Duration RECHECK = Duration.ofSeconds(1);
    private static final int HANDSHAKE_FRAME_BYTES = 512;
    private static final int KEPT_INBOX_BYTES = 2 << 20;

    /** A frame on its way out. Queues and their limits count its plain bytes. */
    record Outgoing(ByteBuf frame, boolean compressible) {}

    private final EventLoop loop;
    private final Duration handshakeLimit;
    private @Nullable Channel channel;
    private Loop.Timer handshakeTimer = () -> {};
    private int frameLimit = HANDSHAKE_FRAME_BYTES;
    private int keptInboxBytes = HANDSHAKE_FRAME_BYTES;
    private @Nullable Zone meter;
    private @Nullable Compression compression;
    private boolean flushDue;
    private boolean closed;

    /** Holds first a frame's length, and then the frame. */
    private byte[] inbox = new byte[HANDSHAKE_FRAME_BYTES];

    private int filled;
    private int wanted = Integer.BYTES;
    private boolean readingLength = true;

    Connection(EventLoop loop, Duration handshakeLimit) {
        this.handshakeLimit = handshakeLimit;
        this.loop = loop;
    }

    /** Throws a {@link Failure} to close the connection. */
    abstract void received(Frame frame);

    /** Called once, after which nothing is received. */
    abstract void closed(Failure why);

    /** The socket takes more again, or no more for now. */
    abstract void writabilityChanged();

    final Channel channel() {
        return Objects.requireNonNull(channel);
    }

    /** Ends the handshake with a node, and allows frames of real size for as long as what it proved holds. */
    final void trustWhile(BooleanSupplier proved) {
        trust(Frames.MAX_BYTES, KEPT_INBOX_BYTES);
        recheck(proved);
    }

    private void recheck(BooleanSupplier proved) {
        if (!proved.getAsBoolean()) {
            close(Failure.unknown("the secret or the authority that the connection was opened with has been replaced"));
        } else if (!closed) {
            handshakeTimer = loop.schedule(loop.pauseOf(RECHECK), () -> recheck(proved));
        }
    }

    /** @param keptBytes the most that the inbox holds between frames */
    final void trust(int maxFrameBytes, int keptBytes) {
        handshakeTimer.cancel();
        frameLimit = maxFrameBytes;
        keptInboxBytes = keptBytes;
    }

    /** Counts every later frame, in both directions. */
    final void countIn(Zone zone) {
        meter = zone;
    }

    /** Accepts compressed frames from now on, and compresses those that carry the log. */
    final void compressWithin(CompressionBudget budget) {
        if (!closed) {
            compression = new Compression(budget::spend);
        }
    }

    final int inboxBytes() {
        return inbox.length;
    }

    final void send(ByteBuf frame) {
        send(new Outgoing(frame, false));
    }

    final void send(Outgoing frame) {
        write(frame, channel().voidPromise());
    }

    /** {@code gone} runs once the frame has left this process, or has been dropped. */
    final void send(Outgoing frame, Runnable gone) {
        write(frame, channel().newPromise().addListener(written -> {
            gone.run();
            if (!written.isSuccess()) {
                close(Failure.unknown(Sockets.describe(written.cause())));
            }
        }));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught, or the promise's listener.
    private void write(Outgoing outgoing, ChannelPromise promise) {
        ByteBuf frame = outgoing.frame();
        if (closed) {
            frame.release();
            promise.trySuccess();
            return;
        }
        int plainBytes = frame.readableBytes();
        if (compression != null && outgoing.compressible()) {
            frame = compression.deflate(frame);
        }
        count(frame.readableBytes(), plainBytes);
        channel().write(frame, promise);
        if (!flushDue) {
            flushDue = true;
            loop.atEndOfTurn(() -> {
                flushDue = false;
                channel().flush();
            });
        }
    }

    /** Lets go of a connection on which nothing is under way. {@code then} runs once it belongs to no loop. */
    @SuppressWarnings("FutureReturnValueIgnored") // The listener handles the outcome.
    final void detach(Runnable then) {
        closed = true;
        handshakeTimer.cancel();
        channel().pipeline().remove(this);
        channel().deregister().addListener(left -> loop.guard(then));
    }

    final void close(Failure why) {
        if (closed) {
            return;
        }
        closed = true;
        if (compression != null) {
            compression.close();
        }
        handshakeTimer.cancel();
        if (channel != null) {
            Sockets.close(channel.flush());
        }
        // A write can fail inside a call, which must not complete before it returns.
        loop.execute(() -> closed(why));
    }

    @Override
    public final void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
        handshakeTimer = loop.schedule(handshakeLimit, () -> close(Failure.unknown("the handshake timed out")));
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        loop.guard(() -> {
            try {
                while (input.isReadable() && !closed) {
                    take(input);
                }
            } catch (Failure malformed) {
                close(malformed);
            }
        });
        input.release();
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        // Netty reports this from inside a write, so the reaction waits until that write is over.
        loop.execute(this::writabilityChanged);
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        close(Failure.unknown("the connection closed"));
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (error instanceof IOException || Tls.isRefusal(error)) {
            close(Tls.distrust(error).orElseGet(() -> Failure.unknown(Sockets.describe(error))));
        } else {
            loop.fail(error);
        }
    }

    private void count(int bytes, int plainBytes) {
        if (meter != null) {
            meter.count(bytes, plainBytes);
        }
    }

    private void take(ByteBuf input) {
        int count = Math.min(input.readableBytes(), wanted - filled);
        if (filled + count > inbox.length) {
            // Memory follows the bytes that have arrived, not the length that the frame claims.
            inbox = Arrays.copyOf(
                    inbox, Math.max(filled + count, Math.min(2 * inbox.length, Math.max(wanted, keptInboxBytes))));
        }
        input.readBytes(inbox, filled, count);
        filled += count;
        if (filled < wanted) {
            return;
        }
        if (readingLength) {
            wanted = Bytes.getInt(inbox, 0);
            if (wanted < Frames.HEADER_BYTES || wanted > frameLimit) {
                throw Failure.invalid("a frame of " + wanted + " bytes, where the limit is " + frameLimit);
            }
        } else {
            Frame frame = compression != null && inbox[1] == Frames.COMPRESSED
                    ? compression.inflate(inbox, wanted)
                    : new Frame(inbox, wanted);
            count(Integer.BYTES + wanted, Integer.BYTES + frame.length());
            received(frame);
            wanted = Integer.BYTES;
            if (inbox.length > keptInboxBytes) {
                inbox = new byte[keptInboxBytes];
            }
        }
        filled = 0;
        readingLength = !readingLength;
    }
}
