package dev.shardlog.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.HttpServer;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.Ports;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.SdkGlobalTime;
import software.amazon.awssdk.http.SdkHttpMethod;

class SkewedStoreTest {
    /** Checks signatures as the store does, and has the same bytes under every key. */
    private record Door(Signatures signatures, AtomicInteger refusals) implements HttpServer.Handler {
        @Override
        public HttpServer.Reply screen(HttpRequest head) {
            // A new client warms up by itself. Refusing that would correct its clock, before or after the test's first
            // call.
            if (head.uri().contains("warm-up")) {
                return null;
            }
            try {
                signatures.check(SdkHttpMethod.GET, new QueryStringDecoder(head.uri()), head.headers(), new byte[0]);
                return null;
            } catch (Refusal refusal) {
                refusals.incrementAndGet();
                return refusal.reply();
            }
        }

        @Override
        public HttpServer.Reply refusal(int status, String reason) {
            return Refusal.invalid(reason).reply();
        }

        @Override
        public CompletableFuture<HttpServer.Reply> answer(HttpServer.Call call) {
            return CompletableFuture.completedFuture(new HttpServer.Reply(200, Map.of(), "value".getBytes(UTF_8)));
        }
    }

    /** The SDK passes the last correction on to every client that the JVM makes later. */
    @AfterEach
    void forgetTheCorrection() {
        SdkGlobalTime.setGlobalTimeOffset(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {-3, 3})
    @Timeout(120)
    void aClientWhoseClockDiffersFromTheStoresIsRefusedOnlyOnce(int days) throws Exception {
        Address address = new Address("127.0.0.1", Ports.one());
        BucketConfig config =
                new BucketConfig(List.of(URI.create("http://" + address)), "us-east-1", "logs", RealStore.KEYS);
        Signatures signatures =
                new Signatures(() -> List.of(RealStore.KEYS), Clock.offset(Clock.systemUTC(), Duration.ofDays(days)));
        AtomicInteger refusals = new AtomicInteger();
        try (EventLoop loop = new EventLoop("store", Throwable::printStackTrace);
                Client client = new Client(config, "cluster")) {
            new HttpServer(loop, address, ObjectStore.HTTP_LIMITS, new Door(signatures, refusals));
            assertThatThrownBy(() -> client.get("key"))
                    .isInstanceOfSatisfying(
                            Failure.class,
                            failure -> assertThat(failure.isTransient()).isTrue());
            assertThat(client.get("key")).contains("value".getBytes(UTF_8));
            assertThat(refusals).hasValue(1);
        }
    }
}
