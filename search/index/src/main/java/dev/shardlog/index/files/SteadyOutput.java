package dev.shardlog.index.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes a new file, and sends a large one on to the disk piece by piece. The system would let gigabytes pile up and write them
 * at once, and every sync on that disk would wait for seconds. A small file is left to the system: merges keep those few, and
 * delete most before they cost the disk anything.
 */
class SteadyOutput extends PieceStream {
    static final int SMALL_BYTES = 16 << 20;

    /** Another process's sync waits for about one of these. */
    static final int PIECE_BYTES = 1 << 20;

    private final FileChannel file;
    private long written;
    private long sent;

    SteadyOutput(Path path) throws IOException {
        this.file = FileChannel.open(
                path, StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    @Override
    public void write(byte[] piece, int offset, int count) throws IOException {
        for (ByteBuffer rest = ByteBuffer.wrap(piece, offset, count); rest.hasRemaining(); ) {
            written += file.write(rest);
        }
        while (written - sent > SMALL_BYTES) {
            sendPiece();
        }
    }

    @Override
    public void close() throws IOException {
        try (file) {
            while (sent > 0 && sent < written) {
                sendPiece();
            }
        }
    }

    private void sendPiece() throws IOException {
        long count = Math.min(PIECE_BYTES, written - sent);
        send(sent, count);
        sent += count;
    }

    /** Returns when the disk has these bytes. Only a mapping lets Java sync a part of a file. */
    void send(long from, long count) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            file.map(FileChannel.MapMode.READ_WRITE, from, count, arena).force();
        } catch (IOException | UncheckedIOException failed) {
            // Some file systems map nothing. A fault of the disk shows here too, or in a later read's checksum.
            file.force(false);
        }
    }
}
