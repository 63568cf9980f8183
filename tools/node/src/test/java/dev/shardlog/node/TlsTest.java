package dev.shardlog.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.api.HttpApi;
import dev.shardlog.host.Credentials;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.HttpServer;
import dev.shardlog.host.Pem;
import dev.shardlog.host.SocketNetwork;
import dev.shardlog.host.Tls;
import dev.shardlog.host.TlsTrial;
import dev.shardlog.host.Trust;
import dev.shardlog.node.config.Authority;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TlsTest {
    private static final Address ANY_PORT = new Address("127.0.0.1", 0);
    private static final Credentials NODE = Credentials.node("cluster", "secret", "token");

    @WireName("test.echo")
    record Echo(byte[] bytes) implements Request<byte[]>, Request.FromClient {}

    @WireName("test.aside")
    record Aside(byte[] bytes) implements Request<byte[]>, Request.ForSideLoop {}

    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    private final EventLoop loop = new EventLoop("test", fatal::add);

    @TempDir
    Path dir;

    private Authority ours;
    private Authority theirs;
    private Trust trust;

    @BeforeEach
    void createAuthorities() throws IOException {
        ours = Authority.create(dir.resolve("ours"));
        theirs = Authority.create(dir.resolve("theirs"));
        trust = Trust.of(dir.resolve("ours/ca.pem"));
    }

    @AfterEach
    void noNodeStopped() {
        loop.close();
        assertThat(fatal).isEmpty();
    }

    @Test
    void nodesAndClientsExchangeLargeMessages() throws IOException {
        Address server = listen(node(ours, "127.0.0.1"));
        assertEchoes(NODE.over(node(ours, "elsewhere.example")), server);
        assertEchoes(Credentials.client("token").over(Tls.client(trust)), server);
    }

    @Test
    void aConnectionKeepsItsSessionOnTheSideLoop() throws IOException {
        Credentials both = NODE.over(node(ours, "127.0.0.1"));
        try (EventLoop side = new EventLoop("side", fatal::add)) {
            SocketNetwork server = new SocketNetwork(loop, both);
            server.withSideLoop(new SocketNetwork(side, both))
                    .serve(Aside.class, aside -> CompletableFuture.completedFuture(aside.bytes()));
            Address address = server.listen(ANY_PORT);
            SocketNetwork caller = new SocketNetwork(loop, both);
            for (int size : List.of(10, 10, 3 << 20)) {
                Aside request = new Aside(new byte[size]);
                assertThat(loop.call(() -> caller.call(address, request, Duration.ofSeconds(100)))
                                .join())
                        .hasSize(size);
            }
        }
    }

    @Test
    void theSecretAloneDoesNotMakeANode() throws IOException {
        Address server = listen(node(ours, "127.0.0.1"));
        assertThatThrownBy(() -> assertEchoes(NODE.over(Tls.client(trust)), server))
                .hasMessageContaining("needs a certificate");
        assertThatThrownBy(() -> assertEchoes(NODE.over(node(theirs, "127.0.0.1")), server))
                .hasMessageContaining(server.toString());
    }

    @Test
    void aDialerChecksTheAuthorityAndTheHost() throws IOException {
        Credentials caller = NODE.over(node(ours, "127.0.0.1"));
        for (Tls wrong : List.of(node(theirs, "127.0.0.1"), node(ours, "elsewhere.example"))) {
            assertThatThrownBy(() -> assertEchoes(caller, listen(wrong))).hasMessageContaining("not trusted");
        }
        assertThatThrownBy(() -> assertEchoes(caller, listen(Tls.OFF))).hasMessageContaining("does not speak TLS");
    }

    @Test
    void plainTextClosesOnlyItsConnection() throws IOException {
        Tls tls = node(ours, "127.0.0.1");
        Address server = listen(tls);
        for (int port : List.of(server.port(), serveHttp(tls).getPort())) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
                assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(20);
            }
        }
        assertEchoes(NODE.over(tls), server);
    }

    @Test
    void toAClientAWrongCertificateIsOneNodeThatIsDown() throws IOException {
        for (Tls wrong : List.of(node(theirs, "127.0.0.1"), node(ours, "elsewhere.example"), Tls.OFF)) {
            assertThatThrownBy(() -> assertEchoes(Credentials.client("token").over(Tls.client(trust)), listen(wrong)))
                    .satisfies(
                            error -> assertThat(Failure.of(error).isTransient()).isTrue());
        }
    }

    @Test
    void theHttpClientGoesOnFromAWrongCertificateToTheNextNode() throws IOException {
        List<URI> urls = List.of(serveHttp(node(ours, "elsewhere.example")), serveHttp(node(ours, "127.0.0.1")));
        for (List<URI> order : List.of(urls, urls.reversed())) {
            try (HttpApi api = new HttpApi(order, "token", trust)) {
                assertThat(HttpApi.await(api.call("POST", "/once", "{}")).has("status"))
                        .isTrue();
            }
        }
    }

    @Test
    void theHttpClientChecksTheAuthorityAndTheHost() throws IOException {
        assertHealthy(serveHttp(node(ours, "127.0.0.1")));
        for (Tls wrong : List.of(node(theirs, "127.0.0.1"), node(ours, "elsewhere.example"))) {
            assertThatThrownBy(() -> assertHealthy(serveHttp(wrong))).hasMessageContaining("not trusted");
        }
    }

    @Test
    void wrongFilesAreNamedAndNeverQuoted() throws IOException {
        Path key = dir.resolve("ours/ca.key");
        Path certificate = dir.resolve("ours/ca.pem");
        assertThatThrownBy(() -> Trust.of(key)).hasMessage(key + " does not hold certificates in PEM");
        assertThatThrownBy(() -> Tls.node(trust, certificate, certificate))
                .hasMessage(certificate + " does not hold an unencrypted EC key in PKCS #8 PEM");
        assertThatThrownBy(() -> Authority.create(dir.resolve("ours"))).hasMessageContaining("already");
        ours.issue(List.of("127.0.0.1"), Duration.ofHours(1), dir);
        assertThatThrownBy(() -> Tls.node(trust, dir.resolve("node.pem"), dir.resolve("node.key")))
                .hasMessageContaining("valid only from");
    }

    @Test
    void aNodeThatNoOtherWouldAcceptFailsItsTrial() throws IOException {
        Path shown = Path.of("node.pem");
        TlsTrial.run(node(ours, "elsewhere.example"), shown);
        assertThatThrownBy(() -> TlsTrial.run(node(theirs, "127.0.0.1"), shown))
                .hasMessageContaining("no node would accept node.pem");
    }

    @Test
    void anAuthoritySignsInItsOwnNameWhereverItsCertificateIsInTheFile() throws IOException {
        Path joint = dir.resolve("ours/ca.pem");
        Files.writeString(joint, Files.readString(dir.resolve("theirs/ca.pem")) + Files.readString(joint));
        Tls tls = node(Authority.open(dir.resolve("ours")), "127.0.0.1");
        assertEchoes(NODE.over(tls), listen(tls));
    }

    @Test
    void aCertificateEndsWithItsIssuer() throws IOException {
        ours.issue(List.of("127.0.0.1"), Duration.ofDays(5000), dir);
        Path certificate = dir.resolve("node.pem");
        Path issuer = dir.resolve("ours/ca.pem");
        Instant end = Pem.certificates(issuer).getFirst().getNotAfter().toInstant();
        assertThat(Tls.node(trust, certificate, dir.resolve("node.key")).expiry())
                .contains(end);

        Files.writeString(certificate, Files.readString(certificate) + Files.readString(issuer));
        Trust another = Trust.of(dir.resolve("theirs/ca.pem"));
        assertThat(Tls.node(another, certificate, dir.resolve("node.key")).expiry())
                .contains(end);
    }

    private Tls node(Authority authority, String host) throws IOException {
        Path out = Files.createTempDirectory(dir, "node");
        authority.issue(List.of(host), Authority.NODE_LIFE, out);
        return Tls.node(trust, out.resolve("node.pem"), out.resolve("node.key"));
    }

    private Address listen(Tls tls) {
        SocketNetwork network = new SocketNetwork(loop, NODE.over(tls));
        network.serve(Echo.class, echo -> completedFuture(echo.bytes()));
        return network.listen(ANY_PORT);
    }

    private void assertEchoes(Credentials credentials, Address server) {
        SocketNetwork network = new SocketNetwork(loop, credentials);
        byte[] bytes = "0123456789".repeat(300_000).getBytes(UTF_8);
        assertThat(loop.call(() -> network.call(server, new Echo(bytes), Duration.ofSeconds(50)))
                        .join())
                .isEqualTo(bytes);
    }

    private URI serveHttp(Tls tls) {
        HttpServer.Handler green = new HttpServer.Handler() {
            @Override
            public CompletableFuture<HttpServer.Reply> answer(HttpServer.Call call) {
                return completedFuture(refusal(200, "{\"status\": \"green\", \"reasons\": []}"));
            }

            @Override
            public HttpServer.Reply refusal(int status, String reason) {
                return HttpServer.Reply.of(status, "application/json", reason.getBytes(UTF_8));
            }
        };
        return URI.create("https://127.0.0.1:"
                + new HttpServer(loop, ANY_PORT, tls, HttpServer.Limits.forBodiesOf(1024), green).port());
    }

    private void assertHealthy(URI url) {
        try (HttpApi api = new HttpApi(List.of(url), "token", trust)) {
            assertThat(HttpApi.await(api.health()).reasons()).isEmpty();
        }
    }
}
