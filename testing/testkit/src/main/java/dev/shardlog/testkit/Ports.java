package dev.shardlog.testkit;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Loopback ports for servers that must know their port before they listen. They lie below those of outgoing
 * connections. A JVM reserves a block by listening on its lowest port until it exits, so no other test is given one of them.
 */
public final class Ports {
    private static final int FIRST = 20_000;
    private static final int END = 26_000;
    private static final int BLOCK = 100;
    private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();
    private static final Deque<Integer> SINGLES = new ArrayDeque<>();

    private Ports() {}

    public static synchronized int one() {
        if (SINGLES.isEmpty()) {
            int first = block();
            IntStream.range(first, first + BLOCK - 1).forEach(SINGLES::add);
        }
        return SINGLES.remove();
    }

    /** The first of 99 ports in a row, for a cluster. */
    public static synchronized int block() {
        for (int lowest = FIRST; lowest < END; lowest += BLOCK) {
            try {
                RESERVATIONS.add(listenOn(lowest));
                for (int port = lowest + 1; port < lowest + BLOCK; port++) {
                    listenOn(port).close();
                }
                return lowest + 1;
            } catch (IOException taken) {
                // Another test has the block, or another program one of its ports.
            }
        }
        throw new IllegalStateException("no " + BLOCK + " ports in a row are free from " + FIRST + " to " + END);
    }

    private static ServerSocket listenOn(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
