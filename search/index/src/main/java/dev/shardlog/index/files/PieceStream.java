package dev.shardlog.index.files;

import java.io.IOException;
import java.io.OutputStream;

/** A stream behind a buffer, which therefore gets its bytes in pieces. */
abstract class PieceStream extends OutputStream {
    @Override
    public abstract void write(byte[] piece, int offset, int count) throws IOException;

    @Override
    public final void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }
}
