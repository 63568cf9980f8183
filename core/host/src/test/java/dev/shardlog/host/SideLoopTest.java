package dev.shardlog.host;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two loops that share a port. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SideLoopTest {
    private static final Credentials NODE = Credentials.node("cluster", "secret", "token");
    private static final Address ANY_PORT = new Address("127.0.0.1", 0);

    /** Is answered with the name of the thread that served it. */
    @WireName("test.aside")
    record Aside(boolean refused) implements Request<String>, Request.ForSideLoop {}

    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    private final List<EventLoop> loops = new CopyOnWriteArrayList<>();
    private final EventLoop callers = loop("caller");
    private final SocketNetwork caller = new SocketNetwork(callers, NODE);
    private final EventLoop main = loop("main");
    private final EventLoop side = loop("side");
    private final Address address = listen(main, side);

    private EventLoop loop(String name) {
        loops.add(new EventLoop(name, fatal::add));
        return loops.getLast();
    }

    private static Address listen(EventLoop main, EventLoop side) {
        SocketNetwork network = new SocketNetwork(main, NODE);
        network.withSideLoop(new SocketNetwork(side, NODE)).serve(Aside.class, SideLoopTest::answer);
        return network.listen(ANY_PORT);
    }

    private static CompletableFuture<String> answer(Aside request) {
        if (request.refused()) {
            throw Failure.conflict("as asked");
        }
        return completedFuture(Thread.currentThread().getName());
    }

    private String call(SocketNetwork from, Address to, Aside request) {
        return callers.call(() -> from.call(to, request, Duration.ofSeconds(50)))
                .join();
    }

    @AfterEach
    void noLoopStopped() {
        loops.forEach(EventLoop::close);
        assertThat(fatal).isEmpty();
    }

    @Test
    void theSideLoopAnswersWhileTheMainOneIsBlocked() {
        assertThat(call(caller, address, new Aside(false))).as("passed on").startsWith("side");
        assertThat(call(caller, address, new Aside(false)))
                .as("on its own connection")
                .startsWith("side");

        CompletableFuture<Done> blocked = new CompletableFuture<>();
        CompletableFuture<Done> resumed = new CompletableFuture<>();
        main.execute(() -> {
            blocked.complete(Done.DONE);
            resumed.join();
        });
        blocked.join();
        try {
            assertThat(call(caller, address, new Aside(false))).startsWith("side");
        } finally {
            resumed.complete(Done.DONE);
        }
    }

    @Test
    void aRefusalReachesItsCallerByEitherWay() {
        for (int way = 0; way < 2; way++) {
            assertThatThrownBy(() -> call(caller, address, new Aside(true))).hasMessageContaining("as asked");
        }
    }

    @Test
    void aNodeWithOneLoopServesThemThere() {
        SocketNetwork single = new SocketNetwork(loop("single"), NODE);
        single.serve(Aside.class, SideLoopTest::answer);
        Address at = single.listen(ANY_PORT);
        for (int again = 0; again < 2; again++) {
            assertThat(call(caller, at, new Aside(false))).startsWith("single");
        }
    }

    @Test
    void aClientReachesNoSideLoop() {
        SocketNetwork client = new SocketNetwork(callers, Credentials.client("token"));
        for (int again = 0; again < 2; again++) {
            assertThatThrownBy(() -> call(client, address, new Aside(false))).hasMessageContaining("nodes' secret");
        }
    }
}
