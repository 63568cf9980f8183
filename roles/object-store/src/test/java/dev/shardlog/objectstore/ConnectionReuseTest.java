package dev.shardlog.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.shardlog.bucket.BucketConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ConnectionReuseTest {
    private static final int GETS = 30;

    @Test
    @Timeout(120)
    void aGetOfAnAbsentKeyLeavesItsConnectionOpen() throws IOException {
        byte[] absent = "<Error><Code>NoSuchKey</Code></Error>".getBytes(UTF_8);
        Set<Integer> connections = ConcurrentHashMap.newKeySet();
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", call -> {
                    connections.add(call.getRemoteAddress().getPort());
                    call.sendResponseHeaders(404, absent.length);
                    call.getResponseBody().write(absent);
                    call.close();
                });
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (Client client =
                new Client(new BucketConfig(List.of(endpoint), "us-east-1", "logs", RealStore.KEYS), "cluster")) {
            for (int get = 0; get < GETS; get++) {
                assertThat(client.get("absent")).isEmpty();
            }
        } finally {
            server.stop(0);
        }
        assertThat(connections).hasSizeLessThan(GETS / 2);
    }
}
