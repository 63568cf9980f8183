package dev.shardlog.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;

/**
 * The zone that a process is in, and its traffic with other zones. The end that accepted a connection counts both
 * directions, so the sum over the nodes has each byte once, clients' too. Any thread may call.
 */
public final class Zone {
    /** The tag of a process that names no zone. */
    static final long UNNAMED = 0;

    private final long tag;
    private final LongAdder crossedBytes = new LongAdder();
    private final LongAdder plainBytes = new LongAdder();
    private final LongAdder queryBytes = new LongAdder();
    private volatile boolean compressing = true;
    private volatile boolean clientsMay = true;

    /** An empty name is no zone. */
    Zone(String name) {
        tag = name.isEmpty()
                ? UNNAMED
                : UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getMostSignificantBits();
        if (tag != UNNAMED) {
            // Unpacking zstd takes many milliseconds, which no loop should wait for.
            NativeLibraries.loadZstd();
        }
    }

    /** Stands for the name in a handshake, whose frames are too small for a name of any length. */
    long tag() {
        return tag;
    }

    /** Whether both ends name a zone, and not the same one. */
    boolean differsFrom(long otherTag) {
        return tag != UNNAMED && otherTag != UNNAMED && tag != otherTag;
    }

    /** Whether this process compresses what it sends from now on, and whether clients that connect later may. */
    public void compress(boolean own, boolean clients) {
        compressing = own;
        clientsMay = clients;
    }

    boolean letsClientsCompress() {
        return clientsMay;
    }

    boolean compresses() {
        return compressing;
    }

    void count(int bytes, int uncompressed) {
        crossedBytes.add(bytes);
        plainBytes.add(uncompressed);
    }

    void countQuery(int bytes) {
        queryBytes.add(bytes);
    }

    /** The bytes of frames to and from callers in other zones, without the headers of TCP and TLS. */
    public long crossedBytes() {
        return crossedBytes.sum();
    }

    /** What those bytes would be without compression. */
    public long plainBytes() {
        return plainBytes.sum();
    }

    /** The part of those bytes that gets and searches took. */
    public long queryBytes() {
        return queryBytes.sum();
    }
}
