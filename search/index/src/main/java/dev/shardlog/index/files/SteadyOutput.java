package dev.shardlog.index.files;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes a new file, and hands a large one to the {@link WriteBack} as it grows. A small file is left to the system: merges keep
 * those few, and delete most before they cost the disk anything.
 */
final class SteadyOutput extends PieceStream {
    static final int SMALL_BYTES = 16 << 20;

    private final Path path;
    private final WriteBack writeBack;
    private final FileChannel file;
    private long written;
    private long handedOver;

    SteadyOutput(Path path, WriteBack writeBack) throws IOException {
        this.path = path;
        this.writeBack = writeBack;
        this.file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        writeBack.forget(path);
    }

    @Override
    public void write(byte[] piece, int offset, int count) throws IOException {
        for (ByteBuffer rest = ByteBuffer.wrap(piece, offset, count); rest.hasRemaining(); ) {
            written += file.write(rest);
        }
        while (written - handedOver > SMALL_BYTES) {
            handOver(handedOver + WriteBack.PIECE_BYTES);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
        if (handedOver > 0 && handedOver < written) {
            handOver(written);
        }
    }

    private void handOver(long end) {
        writeBack.add(path, handedOver, end);
        handedOver = end;
    }
}
