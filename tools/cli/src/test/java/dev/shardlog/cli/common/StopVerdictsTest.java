package dev.shardlog.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.shardlog.client.api.HttpApi;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StopVerdictsTest {
    @Test
    void anOnlyCopyWaitsJustUntilTheOthersAreBack() throws Exception {
        AtomicInteger asked = new AtomicInteger();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/_cluster/nodes/indexer-1/_can_stop", exchange -> {
            try (exchange) {
                byte[] verdict = "{\"can_stop\":false,\"reasons\":[\"it is the only copy\"],\"away\":[%s]}"
                        .formatted(asked.incrementAndGet() <= 2 ? "\"writer-1\"" : "")
                        .getBytes(UTF_8);
                exchange.sendResponseHeaders(200, verdict.length);
                exchange.getResponseBody().write(verdict);
            }
        });
        node.start();
        URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
        try (HttpApi api = new HttpApi(List.of(url), "token")) {
            new StopVerdicts(api, new PrintWriter(Writer.nullWriter()), Duration.ofMinutes(1))
                    .awaitLeastNeeded("indexer-1");

            assertThat(asked.get()).isGreaterThan(2);
        } finally {
            node.stop(0);
        }
    }
}
