package dev.shardlog.host;

import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * Loopback ports in a row, for servers that must know their ports before they listen. The block's owner listens on the
 * port below them, so no other owner is given them before the servers start, or while one restarts.
 */
public final class PortBlock implements AutoCloseable {
    /** Some systems give outgoing connections any port from 16,384 up, which a restarting node would find taken. */
    private static final int FROM = 11_000;

    private static final int END = 16_000;
    private static final int STEP = 200;

    private final ServerSocket reservation;

    private PortBlock(ServerSocket reservation) {
        this.reservation = reservation;
    }

    /** For a cluster that lasts no longer than this process. */
    public static PortBlock forCluster(int ports) {
        return reserve(FROM, END, (ports / STEP + 1) * STEP);
    }

    /** The lowest free block of {@code size - 1} ports. */
    public static PortBlock reserve(int from, int end, int size) {
        for (int lowest = from; lowest + size <= end; lowest += size) {
            try {
                return take(lowest, size);
            } catch (IOException taken) {
                // Another owner has the block, or another program one of its ports.
            }
        }
        throw Failure.conflict("no " + size + " ports in a row are free from " + from + " to " + end);
    }

    public int first() {
        return reservation.getLocalPort() + 1;
    }

    @Override
    public void close() {
        try {
            reservation.close();
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }

    private static PortBlock take(int lowest, int size) throws IOException {
        ServerSocket reservation = listenOn(lowest);
        try {
            for (int port = lowest + 1; port < lowest + size; port++) {
                listenOn(port).close();
            }
        } catch (IOException taken) {
            reservation.close();
            throw taken;
        }
        return new PortBlock(reservation);
    }

    private static ServerSocket listenOn(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
