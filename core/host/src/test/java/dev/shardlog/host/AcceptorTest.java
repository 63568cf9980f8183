package dev.shardlog.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Levels;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AcceptorTest {
    private static final Credentials NODE = Credentials.node("cluster", "secret", "token");
    private static final Address ANY_PORT = new Address("127.0.0.1", 0);

    @WireName("test.hello")
    record Hello() implements Request<Done> {}

    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    private final EventLoop loop = new EventLoop("test", fatal::add);
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void noNodeStopped() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        loop.close();
        assertThat(fatal).isEmpty();
    }

    private Socket connect(int port) throws IOException {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
        return sockets.getLast();
    }

    /** Blocks the loop, as a starved process would be, until the result is completed. */
    private CompletableFuture<Done> pause() {
        CompletableFuture<Done> resumed = new CompletableFuture<>();
        CompletableFuture<Done> paused = new CompletableFuture<>();
        loop.execute(() -> {
            paused.complete(Done.DONE);
            resumed.join();
        });
        paused.join();
        return resumed;
    }

    @Test
    void aCallerThatHasLeftTheQueueGetsNoHandshake() throws IOException {
        assumeTrue(Epoll.isAvailable());
        int port = new SocketNetwork(loop, NODE).listen(ANY_PORT).port();
        CompletableFuture<Done> resumed = pause();
        Socket gone = connect(port);
        gone.shutdownOutput();
        Socket waiting = connect(port);
        resumed.complete(Done.DONE);
        assertThat(waiting.getInputStream().read()).as("a challenge").isNotNegative();
        assertThat(gone.getInputStream().readAllBytes()).isEmpty();
    }

    @Test
    void aTurnTakesTheMoreNewcomersTheMoreConnectionsItServes() throws IOException {
        assumeTrue(Epoll.isAvailable());
        Semaphore accepted = new Semaphore(0);
        AtomicInteger inTurn = new AtomicInteger();
        AtomicInteger most = new AtomicInteger();
        int port = Sockets.port(Sockets.listen(loop, ANY_PORT, false, List::of, channel -> {
            most.accumulateAndGet(inTurn.incrementAndGet(), Math::max);
            loop.atEndOfTurn(() -> inTurn.set(0));
            accepted.release();
            return List.of();
        }));
        List<Integer> largestTurns = new ArrayList<>();
        for (int burst = 0; burst < 9; burst++) {
            CompletableFuture<Done> resumed = pause();
            for (int n = 0; n < 100; n++) {
                connect(port);
            }
            resumed.complete(Done.DONE);
            accepted.acquireUninterruptibly(100);
            largestTurns.add(most.getAndSet(0));
        }
        assertThat(largestTurns.getFirst()).isEqualTo(16);
        assertThat(largestTurns.getLast()).isBetween(50, 60);
    }

    @Test
    void aCallerWhoseHandshakeTimedOutKeepsItsNextPlaceForLonger() throws IOException {
        Duration limit = Duration.ofMillis(100);
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                EventLoop dialing = new EventLoop("dialer", fatal::add)) {
            SocketNetwork network = new SocketNetwork(dialing, NODE, Levels.OWN, limit);
            Address address = new Address("127.0.0.1", silent.getLocalPort());
            Duration last = Duration.ZERO;
            for (int timeouts = 0; timeouts < 3; ) {
                long startNs = System.nanoTime();
                String why = dialing.call(() -> network.call(address, new Hello(), Duration.ofSeconds(50)))
                        .handle((answer, error) -> String.valueOf(error))
                        .join();
                last = Duration.ofNanos(System.nanoTime() - startNs);
                timeouts += why.contains("the handshake timed out") ? 1 : 0;
            }
            assertThat(last).isGreaterThanOrEqualTo(limit.multipliedBy(4));
        }
    }
}
