package dev.shardlog.host;

import io.netty.buffer.ByteBuf;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** Gathers a frame on the heap, so that most get a buffer of their size at once. Growing one takes a copy for each doubling. */
final class FrameOutput extends OutputStream {
    private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(() -> new byte[64 << 10]);

    private final byte[] scratch = SCRATCH.get();
    private int size;

    /** Null while the scratch has had room. */
    private @Nullable ByteBuf frame;

    /** A thread may have one at a time. The caller fills in so many first bytes at the end. */
    FrameOutput(int reserved) {
        this.size = reserved;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int count) {
        if (count <= scratch.length - size) {
            System.arraycopy(bytes, from, scratch, size, count);
            size += count;
        } else {
            spill(count).writeBytes(bytes, from, count);
        }
    }

    /** The caller releases it. */
    ByteBuf finish() {
        return spill(0);
    }

    void abandon() {
        if (frame != null) {
            frame.release();
        }
    }

    private ByteBuf spill(int more) {
        if (frame == null) {
            frame = Sockets.BUFFERS.directBuffer(size + more);
        }
        frame.writeBytes(scratch, 0, size);
        size = 0;
        return frame;
    }
}
