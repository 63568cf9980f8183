package dev.shardlog.objectstore;

import dev.shardlog.objectstore.StoreMessages.StoreHello;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Knows whether this node may have missed writes. It greets each peer once a second, since on a large store the
 * comparisons are minutes apart. After any failure the node is behind, until a later comparison has succeeded.
 */
final class PeerWatch {
    private static final Duration GREET_EVERY = Duration.ofSeconds(1);

    private final Loop loop;
    private final StorePeers peers;
    private final NavigableSet<Integer> silent = new TreeSet<>();

    /** The peers that are silent, stuck or not caught up, and since when. */
    private final NavigableMap<Integer, Long> absent = new TreeMap<>();

    private long failures;
    private long failuresMadeGood;

    PeerWatch(Loop loop, StorePeers peers) {
        this.loop = loop;
        this.peers = peers;
        peers.all().stream().filter(node -> node != peers.self()).forEach(this::greetLater);
    }

    private void greetLater(int node) {
        loop.schedule(
                GREET_EVERY,
                () -> loop.when(
                        peers.call(node, new StoreHello()),
                        standing -> {
                            silent.remove(node);
                            if (standing.caughtUp() && !standing.stuck()) {
                                absent.remove(node);
                            } else {
                                absent.putIfAbsent(node, loop.nowNs());
                            }
                            greetLater(node);
                        },
                        failure -> {
                            silent.add(node);
                            absent.putIfAbsent(node, loop.nowNs());
                            failed();
                            greetLater(node);
                        }));
    }

    /** The one peer that is absent, if it has been for so long; otherwise {@link StoreMessages#NOBODY}. */
    int absentFor(Duration absence) {
        return absent.size() == 1 && loop.hasElapsed(absent.firstEntry().getValue(), absence)
                ? absent.firstKey()
                : StoreMessages.NOBODY;
    }

    void failed() {
        failures++;
    }

    /** Call it as a comparison starts, and run the result if that succeeds. */
    Runnable beginComparison() {
        long before = failures;
        return () -> failuresMadeGood = before;
    }

    boolean isBehind() {
        return failures > failuresMadeGood;
    }

    List<String> problems() {
        if (!silent.isEmpty()) {
            return List.of("cannot reach the object stores at "
                    + silent.stream().map(peers::address).toList() + ", so objects may lack copies");
        }
        return isBehind()
                ? List.of("has yet to compare itself with the other object stores, so it may lack copies")
                : List.of();
    }
}
