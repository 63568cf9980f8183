package dev.shardlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.gateway.http.ReadAdmission;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A loop in simulated time that can serve 2,000 reads a second, and in each turn takes all that have come. */
class ReadAdmissionTest {
    private static final long READ_NS = 500_000;
    private static final long REFUSAL_NS = 20_000;

    private record Read(String token, long sentNs) {}

    private record Result(String token, boolean served, double tookMs) {}

    private final World world = new World(1);
    private final SimNode node = world.start("gateway");
    private final ReadAdmission admission = new ReadAdmission(node);
    private final List<Read> sockets = new ArrayList<>();
    private final List<Result> results = new ArrayList<>();

    /** Added to the next read. */
    private long hiccupNs;

    private long readNs = READ_NS;

    private void send(String token, int perS) {
        send(token, perS, Long.MAX_VALUE);
    }

    private void send(String token, int perS, long untilNs) {
        world.after(Duration.ofNanos(1_000_000_000 / perS), () -> {
            if (world.nowNs() < untilNs) {
                sockets.add(new Read(token, world.nowNs()));
                send(token, perS, untilNs);
            }
        });
    }

    /** Timers run only between turns. */
    private void turn() {
        Deque<Read> ready = new ArrayDeque<>(sockets);
        sockets.clear();
        take(ready);
    }

    private void take(Deque<Read> ready) {
        Read read = ready.poll();
        if (read == null) {
            node.resume();
            node.schedule(Duration.ofNanos(50_000), this::turn);
            return;
        }
        node.pause();
        boolean served = true;
        try {
            admission.admit(read.token());
            admission.served(read.token(), 30_000);
        } catch (Failure refused) {
            served = false;
        }
        long busyNs = (served ? readNs : REFUSAL_NS) + hiccupNs;
        hiccupNs = 0;
        node.cpu().occupy(busyNs);
        results.add(new Result(read.token(), served, (world.nowNs() + busyNs - read.sentNs()) / 1e6));
        world.after(Duration.ofNanos(busyNs), () -> take(ready));
    }

    @Test
    void aGatewayCallsItselfBusyLongBeforeItRefusesReads() {
        send("shop", 1200);
        node.execute(this::turn);
        world.runFor(Duration.ofSeconds(1));
        assertThat(admission.isBusy()).isFalse();

        send("shop", 400);
        world.runFor(Duration.ofSeconds(1));
        assertThat(admission.isBusy()).isTrue();
        assertThat(results).allMatch(Result::served);
    }

    @Test
    void threeTimesTheReadsAreCutToWhatTheLoopCanTakeAndASmallUserIsSpared() {
        send("flood", 6000);
        send("shop", 100);
        node.execute(this::turn);
        world.runFor(Duration.ofSeconds(5));
        results.clear();
        world.runFor(Duration.ofSeconds(5));

        assertThat(results.stream().filter(Result::served).count()).isGreaterThan((long) (0.85 * 5 * 2000));
        assertThat(results.stream().mapToDouble(Result::tookMs).max().orElseThrow())
                .isLessThan(50);
        assertThat(results.stream().filter(result -> result.token().equals("shop")))
                .allMatch(Result::served);
    }

    @Test
    void hiccupsDoNotKeepAnOverloadGoing() {
        send("shop", 1200);
        send("shop", 6000, Duration.ofSeconds(8).toNanos() + world.nowNs());
        node.execute(this::turn);
        world.runFor(Duration.ofSeconds(8));
        assertThat(results.stream().filter(result -> !result.served()).count()).isPositive();
        for (int hiccup = 0; hiccup < 20; hiccup++) {
            hiccupNs = 22_000_000;
            world.runFor(Duration.ofMillis(300));
            if (hiccup == 5) {
                results.clear();
            }
        }

        assertThat(results.stream().filter(result -> !result.served()).count()).isZero();
    }

    @Test
    void twoSecondsOfColdCodeSendClientsElsewhereAndRefuseNothing() {
        send("shop", 400);
        node.execute(this::turn);
        // Hiccups before it use up no patience.
        for (int hiccup = 0; hiccup < 50; hiccup++) {
            hiccupNs = 60_000_000;
            world.runFor(Duration.ofMillis(200));
        }
        readNs = 11 * READ_NS / 2;
        world.runFor(Duration.ofSeconds(2));
        assertThat(admission.isBusy()).isTrue();
        readNs = READ_NS;
        world.runFor(Duration.ofSeconds(3));

        assertThat(results.stream().filter(result -> !result.served()).count()).isZero();
        assertThat(admission.isBusy()).isFalse();
    }

    @Test
    void aFloodGetsNoPatience() {
        send("shop", 3000);
        node.execute(this::turn);
        world.runFor(Duration.ofSeconds(1));

        assertThat(results).anyMatch(result -> !result.served());
    }

    @Test
    void aMildOverloadThatLastsIsRefused() {
        send("shop", 2200);
        node.execute(this::turn);
        world.runFor(Duration.ofSeconds(6));
        results.clear();
        world.runFor(Duration.ofSeconds(4));

        assertThat(results).anyMatch(result -> !result.served());
        assertThat(results.stream().mapToDouble(Result::tookMs).max().orElseThrow())
                .isLessThan(250);
    }

    @Test
    void aPauseRefusesNothing() {
        send("shop", 500);
        node.execute(this::turn);
        world.after(Duration.ofSeconds(1), () -> node.cpu().occupy(1_000_000_000));
        world.runFor(Duration.ofSeconds(5));

        assertThat(results.stream().filter(result -> !result.served()).count()).isZero();
    }
}
