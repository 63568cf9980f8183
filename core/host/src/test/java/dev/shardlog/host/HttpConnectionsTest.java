package dev.shardlog.host;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.host.HttpConnections.Request;
import dev.shardlog.host.HttpConnections.Response;
import dev.shardlog.runtime.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpConnectionsTest {
    private static final String OK = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";

    @AutoClose
    private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());

    @AutoClose
    private final HttpConnections http = new HttpConnections(Tls.OFF);

    HttpConnectionsTest() throws IOException {}

    private CompletableFuture<Response> send(String method) {
        Address address = new Address(server.getInetAddress().getHostAddress(), server.getLocalPort());
        return http.send(address, new Request(method, "/", Map.of(), new byte[0]));
    }

    /** Reads one request, and writes the answer. */
    private static Socket serve(Socket socket, String answer) throws IOException {
        for (String head = ""; !head.endsWith("\r\n\r\n"); ) {
            int next = socket.getInputStream().read();
            assertThat(next).isNotNegative();
            head += (char) next;
        }
        socket.getOutputStream().write(answer.getBytes(US_ASCII));
        return socket;
    }

    private Socket usedConnection() throws IOException {
        CompletableFuture<Response> first = send("GET");
        Socket socket = serve(server.accept(), OK);
        assertThat(first.join().body()).asString(US_ASCII).isEqualTo("ok");
        return socket;
    }

    @Test
    void aGetThatMeetsTheCloseOfAUsedConnectionIsSentAgain() throws IOException {
        Socket used = usedConnection();
        CompletableFuture<Response> answer = send("GET");
        serve(used, "").close();
        try (Socket _ = serve(server.accept(), OK)) {
            assertThat(answer.join().status()).isEqualTo(200);
        }
    }

    @Test
    void aPostThatMayHaveArrivedFailsAsSuch() throws IOException {
        Socket used = usedConnection();
        CompletableFuture<Response> answer = send("POST");
        serve(used, "").close();
        assertThatThrownBy(answer::join).cause().isNotInstanceOf(ConnectException.class);
    }

    @Test
    void anAnswerThatIsCutShortIsAFailure() throws IOException {
        CompletableFuture<Response> answer = send("GET");
        serve(server.accept(), OK.substring(0, OK.length() - 1)).close();
        assertThatThrownBy(answer::join).cause().isNotInstanceOf(ConnectException.class);
    }

    @Test
    void cancellingAnAnswerClosesItsConnection() throws IOException {
        CompletableFuture<Response> answer = send("DELETE");
        try (Socket socket = serve(server.accept(), "")) {
            answer.cancel(true);
            assertThat(socket.getInputStream().read()).isNegative();
        }
    }

    @Test
    void aCallbackMayWaitForAnotherRequest() throws IOException {
        CompletableFuture<Response> second =
                send("GET").thenApply(first -> send("GET").join());
        try (Socket _ = serve(serve(server.accept(), OK), OK)) {
            assertThat(second.join().status()).isEqualTo(200);
        }
    }
}
