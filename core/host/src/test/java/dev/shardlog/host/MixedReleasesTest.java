package dev.shardlog.host;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Levels;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two releases on real sockets, each with its own classes for one request. The later one has added to it and to its answer. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MixedReleasesTest {
    private static final Credentials NODE = Credentials.node("cluster", "secret", "token");
    private static final Address ANY_PORT = new Address("127.0.0.1", 0);

    @Compact
    @WireName("count")
    record OldCount(int of) implements Request<OldTotal>, Request.FromClient {}

    @Compact
    record OldTotal(int total) {}

    @Compact
    @WireName("count")
    record Count(int of, @Since(5) boolean twice) implements Request<Total>, Request.FromClient {}

    @Compact
    record Total(
            @Since(value = 5, hint = true) int load,
            int total,
            @Since(5) boolean negative) {}

    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    private final List<Integer> served = new CopyOnWriteArrayList<>();
    private final EventLoop loop = new EventLoop("test", fatal::add);

    @AfterEach
    void stop() {
        loop.close();
        assertThat(fatal).isEmpty();
    }

    private SocketNetwork at(int level, Credentials credentials) {
        return new SocketNetwork(loop, credentials, Levels.of("r" + level, level));
    }

    private Address oldServer() {
        SocketNetwork network = at(4, NODE);
        network.serve(OldCount.class, count -> {
            served.add(count.of());
            return completedFuture(new OldTotal(count.of()));
        });
        return network.listen(ANY_PORT);
    }

    private Address server(int level) {
        SocketNetwork network = at(level, NODE);
        network.serve(
                Count.class,
                count -> completedFuture(new Total(9, count.of() * (count.twice() ? 2 : 1), count.of() < 0)));
        return network.listen(ANY_PORT);
    }

    private <R> CompletableFuture<R> call(SocketNetwork from, Address to, Request<R> request) {
        return loop.call(() -> from.call(to, request, Duration.ofSeconds(50)));
    }

    private static void assertFails(CompletableFuture<?> call, Failure.Kind kind, String why) {
        assertThatThrownBy(call::join)
                .hasMessageContaining(why)
                .matches(error -> Failure.of(error).kind() == kind);
    }

    @Test
    void theLaterReleaseSpeaksTheEarlierOnesFormsFromItsFirstCall() {
        Address old = oldServer();
        SocketNetwork upgraded = at(5, NODE);
        for (int round = 0; round < 2; round++) {
            List<CompletableFuture<Total>> calls =
                    loop.call(() -> Stream.of(new Count(1, false), new Count(2, true), new Count(3, false))
                            .map(count -> upgraded.call(old, count, Duration.ofSeconds(50)))
                            .toList());
            assertThat(calls.get(0).join()).isEqualTo(new Total(0, 1, false));
            assertFails(calls.get(1), Failure.Kind.RETRYABLE, "needs format 5");
            assertThat(calls.get(2).join()).isEqualTo(new Total(0, 3, false));
        }
        assertThat(served).containsExactly(1, 3, 1, 3);
    }

    @Test
    void eachCallerIsAnsweredInItsOwnForm() {
        Address upgraded = server(5);
        for (Credentials credentials : List.of(NODE, Credentials.client("token"))) {
            SocketNetwork old = at(4, credentials);
            assertFails(call(old, upgraded, new OldCount(-1)), Failure.Kind.UNKNOWN, "needs format 5");
            assertThat(call(old, upgraded, new OldCount(4)).join()).isEqualTo(new OldTotal(4));
            assertThat(call(at(5, credentials), upgraded, new Count(-4, true)).join())
                    .isEqualTo(new Total(9, -8, true));
        }
    }

    @Test
    void releasesTalkToTheNextAndNoFurther() {
        Address latest = server(6);
        assertThat(call(at(5, NODE), latest, new Count(1, true)).join().total()).isEqualTo(2);
        assertFails(
                call(at(4, Credentials.client("token")), latest, new OldCount(1)),
                Failure.Kind.DENIED,
                "shardlog r6 and r4 share no format level");
        assertFails(call(at(6, NODE), oldServer(), new Count(1, false)), Failure.Kind.UNKNOWN, "share no format level");
        assertThat(served).isEmpty();
    }
}
