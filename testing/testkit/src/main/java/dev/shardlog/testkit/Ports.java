package dev.shardlog.testkit;

import dev.shardlog.host.PortBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** Loopback ports for tests, below those of outgoing connections. A JVM keeps its blocks until it exits. */
public final class Ports {
    private static final int FIRST = 20_000;
    private static final int END = 26_000;
    private static final int BLOCK = 100;
    private static final List<PortBlock> RESERVATIONS = new ArrayList<>();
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
        PortBlock block = PortBlock.reserve(FIRST, END, BLOCK);
        RESERVATIONS.add(block);
        return block.first();
    }
}
