package dev.shardlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.MetadataVersion;
import dev.shardlog.runtime.Done;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Orders that arrive together with the end of their connection, on a real socket. */
final class AbandonedRequestsTest {
    @AutoClose
    private final Served served = new Served();

    private String register(String headers) throws IOException {
        CompletableFuture<Done> thaw = served.freeze();
        try (Socket socket = new Socket(served.url.getHost(), served.url.getPort())) {
            String request = "PUT /_log/consumers/store HTTP/1.1\r\nAuthorization: Bearer " + Served.TOKEN + "\r\n";
            socket.getOutputStream().write((request + headers + "\r\n").getBytes(UTF_8));
            socket.shutdownOutput();
            thaw.complete(Done.DONE);
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Test
    void anAbandonedOrderOfUnknownAgeIsRefused() throws IOException {
        assertThat(register("")).startsWith("HTTP/1.1 503").contains("the connection was closed");
        assertThat(served.get("/_log/consumers").text()).doesNotContain("store");
    }

    @Test
    void anAbandonedOrderThatStatesItsVersionIsCarriedOut() throws IOException {
        long version = served.get("/_cluster/version").json().get("version").longValue();
        assertThat(register(MetadataVersion.HEADER + ": " + version + "\r\n")).startsWith("HTTP/1.1 200");
    }
}
