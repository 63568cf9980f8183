package dev.shardlog.node.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ImpairedNetworkTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    @WireName("test.ping")
    record Ping() implements Request<Done> {}

    @WireName("test.seal-it")
    record SealIt() implements Request<Done> {}

    private final World world = new World(1);
    private final SimNode caller = world.start("caller");
    private final SimNode server = world.start("server");
    private int arrivals;

    @BeforeEach
    void serve() {
        server.network().serve(Ping.class, request -> arrived());
        server.network().serve(SealIt.class, request -> arrived());
    }

    @Test
    void aCallToAnUnreachablePeerNeverArrives() {
        assertThat(call(Impairment.cut(List.of(server.address()), List.of()), new Ping()))
                .isCompletedExceptionally();
        assertThat(arrivals).isZero();
    }

    @Test
    void aCallToAnUnheardPeerTakesEffectAndTimesOut() {
        assertThat(call(Impairment.cut(List.of(), List.of(server.address())), new Ping()))
                .isCompletedExceptionally();
        assertThat(arrivals).isPositive();
    }

    @Test
    void aHeldSealLandsAfterItsCallerGaveUpAndOtherCallsPass() {
        assertThat(call(Impairment.holding(3000), new SealIt())).isCompletedExceptionally();
        assertThat(arrivals).isZero();
        world.runFor(Duration.ofSeconds(2));
        assertThat(arrivals).isPositive();
        assertThat(call(Impairment.holding(3000), new Ping())).isCompletedWithValue(Done.DONE);
    }

    private CompletableFuture<Done> arrived() {
        arrivals++;
        return Done.now();
    }

    private CompletableFuture<Done> call(Impairment impairment, Request<Done> request) {
        CompletableFuture<Done> answer = new ImpairedNetwork(caller, caller.network(), () -> impairment)
                .call(server.address(), request, TIMEOUT);
        world.runFor(TIMEOUT.multipliedBy(2));
        return answer;
    }
}
