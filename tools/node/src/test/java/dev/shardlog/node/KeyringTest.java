package dev.shardlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.Pem;
import dev.shardlog.host.SocketNetwork;
import dev.shardlog.host.Tls;
import dev.shardlog.node.config.Authority;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.BucketFiles;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.node.config.OutsideBucket;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KeyringTest {
    private static final String OLD =
            "secret: the-nodes-old-secret, token: the-clusters-old-token, bucket: {access_key: a, secret_key: old}";
    private static final String NEW = OLD.replace("old", "new");

    @WireName("test.hello")
    record Hello() implements Request<Done> {}

    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    private final EventLoop loop = new EventLoop("test", fatal::add);

    @TempDir
    Path dir;

    private final class Peer {
        final Path home;
        final Keyring keyring;
        final Address address;
        final SocketNetwork network;

        Peer(String name) throws IOException {
            Path file = Blueprint.configFile(dir, name);
            home = file.getParent();
            Files.writeString(home.resolve("secrets.yaml"), "{" + OLD + "}");
            keyring = new Keyring(NodeConfig.read(file), file);
            network = new SocketNetwork(loop, keyring.credentials());
            network.serve(Hello.class, hello -> Done.now());
            address = network.listen(new Address("127.0.0.1", 0));
        }

        void change(String secrets, String authorities) throws IOException {
            Files.writeString(home.resolve("secrets.yaml"), "{" + secrets + "}");
            Files.writeString(home.resolve("tls/ca.pem"), authorities);
            keyring.reload();
        }

        void dial(Peer other) {
            SocketNetwork network = new SocketNetwork(loop, keyring.credentials());
            loop.call(() -> network.call(other.address, new Hello(), Duration.ofSeconds(50)))
                    .join();
        }
    }

    @BeforeEach
    void create() throws IOException {
        Blueprint.onLoopback(ClusterOptions.DEFAULT.with(Map.of("tls", true)), null)
                .create(dir);
    }

    @AfterEach
    void noNodeStopped() {
        loop.close();
        assertThat(fatal).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void eitherEndClosesAConnectionWhoseSecretOrAuthorityItHasGivenUp(boolean listener, boolean secret)
            throws IOException {
        Peer one = new Peer("broker-1");
        Peer other = new Peer("broker-2");
        CompletableFuture<Done> arrived = new CompletableFuture<>();
        other.network.serve(Hello.class, hello -> {
            arrived.complete(Done.DONE);
            return new CompletableFuture<>();
        });
        CompletableFuture<Done> open =
                loop.call(() -> one.network.call(other.address, new Hello(), Duration.ofSeconds(30)));
        arrived.join();

        Peer changing = listener ? other : one;
        Path authority = changing.home.resolve("tls/ca.pem");
        if (!secret) {
            Authority.create(dir.resolve("next"))
                    .issue(List.of("127.0.0.1"), Authority.NODE_LIFE, changing.home.resolve("tls"));
            authority = dir.resolve("next/ca.pem");
        }
        changing.change(secret ? NEW : OLD, Files.readString(authority));

        assertThat(changing.keyring.problems()).isEmpty();
        assertThatThrownBy(open::join).hasMessageNotContaining("in time");
    }

    @Test
    void nodesCanDialEachOtherAtEveryStepOfARotationAndThenTheOldSecretsFail() throws IOException {
        Peer one = new Peer("broker-1");
        Peer other = new Peer("broker-2");
        Peer leftBehind = new Peer("broker-3");
        Authority next = Authority.create(dir.resolve("next"));
        String nextAlone = Files.readString(dir.resolve("next/ca.pem"));
        String both = Files.readString(dir.resolve("ca.pem")) + nextAlone;

        for (String secrets : List.of(OLD + ", also: {" + NEW + "}", NEW + ", also: {" + OLD + "}", NEW)) {
            for (Peer peer : List.of(one, other)) {
                if (secrets.startsWith(NEW)) {
                    next.issue(List.of("127.0.0.1"), Authority.NODE_LIFE, peer.home.resolve("tls"));
                }
                peer.change(secrets, secrets.equals(NEW) ? nextAlone : both);
                one.dial(other);
                other.dial(one);
            }
        }

        assertThat(one.keyring.credentials().isClusterToken("the-clusters-new-token"))
                .isTrue();
        assertThat(one.keyring.credentials().isClusterToken("the-clusters-old-token"))
                .isFalse();
        assertThat(one.keyring.secrets().acceptedBucketKeys()).containsExactly(new BucketConfig.Keys("a", "new"));
        assertThatThrownBy(() -> leftBehind.dial(one)).hasMessageContaining("not trusted");
        other.change(OLD, nextAlone);
        assertThatThrownBy(() -> other.dial(one)).hasMessageContaining("secret is wrong");
    }

    @Test
    void aNodeKnowsThatItsCertificateIsOld() throws IOException, InterruptedException {
        Peer one = new Peer("broker-1");
        Tls tls = one.keyring.credentials().tls();
        Instant old = tls.ownAuthority().orElseThrow();
        Thread.sleep(1000); // Certificates count in seconds.
        Authority next = Authority.create(dir.resolve("next"));
        String nextAlone = Files.readString(dir.resolve("next/ca.pem"));

        one.change(OLD, Files.readString(dir.resolve("ca.pem")) + nextAlone);
        assertThat(tls.ownAuthority()).contains(old);
        assertThat(tls.newestAuthority().orElseThrow()).isAfter(old);

        next.issue(List.of("127.0.0.1"), Authority.NODE_LIFE, one.home.resolve("tls"));
        one.keyring.reload();
        assertThat(one.keyring.problems()).isEmpty();
        assertThat(tls.ownAuthority().orElseThrow()).isAfter(old);
    }

    @Test
    void anAuthorityOfTheSameNameWithAnotherKeyIsNotItsOwn() throws Exception {
        Peer one = new Peer("broker-1");
        Tls tls = one.keyring.credentials().tls();
        Instant old = tls.ownAuthority().orElseThrow();
        int trusted = tls.authoritiesDigest();
        X509Certificate first = Pem.certificates(dir.resolve("ca.pem")).getFirst();
        KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        byte[] namesake = new JcaX509v3CertificateBuilder(
                        first,
                        BigInteger.ONE,
                        Date.from(old.plusSeconds(1)),
                        Date.from(first.getNotAfter().toInstant().plusSeconds(1)),
                        first.getSubjectX500Principal(),
                        keys.getPublic())
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
                .getEncoded();

        one.change(
                OLD,
                Files.readString(dir.resolve("ca.pem")) + "-----BEGIN CERTIFICATE-----\n"
                        + Base64.getMimeEncoder().encodeToString(namesake) + "\n-----END CERTIFICATE-----\n");
        assertThat(tls.authoritiesDigest()).isNotEqualTo(trusted);
        assertThat(tls.ownAuthority()).contains(old);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void theKeysOfAnotherBucketTroubleNoNodeAndNeverGoToTheOldOne(boolean hasKeys) throws IOException {
        Peer writer = new Peer("writer-1");
        Peer indexer = new Peer("indexer-1");
        BucketConfig old = indexer.keyring.bucket();
        assertThat(indexer.keyring.takeOtherBucket()).isFalse();
        BucketConfig.Keys keys = hasKeys ? new BucketConfig.Keys("b", "new") : null;

        new BucketFiles(List.of(Blueprint.configFile(dir, "writer-1"), Blueprint.configFile(dir, "indexer-1")))
                .name(new OutsideBucket(old.endpoints(), old.region(), "next", null, null, keys));
        for (Peer peer : List.of(writer, indexer)) {
            peer.keyring.reload();
            assertThat(peer.keyring.problems()).isEmpty();
        }
        assertThat(indexer.keyring.bucket().keys()).isEqualTo(old.keys());

        assertThat(indexer.keyring.takeOtherBucket()).isTrue();
        assertThat(indexer.keyring.bucket().name()).isEqualTo("next");
        assertThat(indexer.keyring.bucket().keys()).isEqualTo(keys);
        assertThat(indexer.keyring.problems()).isEmpty();
        assertThat(indexer.keyring.takeOtherBucket()).isFalse();
    }

    @Test
    void aServiceTakesNewKeysOfItsOwnBucket() throws IOException {
        Peer service = new Peer("object-log-1");
        service.change(NEW, Files.readString(dir.resolve("ca.pem")));
        assertThat(service.keyring.bucket().keys()).isEqualTo(new BucketConfig.Keys("a", "new"));
    }

    @Test
    void aCoordinatorTakesNewKeysAndNeedsNoRestartToGoWithoutAny() throws IOException {
        Peer coordinator = new Peer("coordinator-1");
        String authorities = Files.readString(dir.resolve("ca.pem"));
        coordinator.change(NEW, authorities);
        assertThat(coordinator.keyring.bucket().keys()).isEqualTo(new BucketConfig.Keys("a", "new"));

        coordinator.change(NEW.substring(0, NEW.indexOf(", bucket")), authorities);
        assertThat(coordinator.keyring.problems()).isEmpty();
        assertThat(coordinator.keyring.takeOtherBucket()).isTrue();
        assertThat(coordinator.keyring.bucket().keys()).isNull();
    }

    @Test
    void halfReplacedFilesChangeNothingAndShowInHealth() throws IOException {
        Peer one = new Peer("broker-1");
        Peer other = new Peer("broker-2");

        Files.writeString(one.home.resolve("tls/node.key"), Files.readString(other.home.resolve("tls/node.key")));
        one.change(NEW, Files.readString(dir.resolve("ca.pem")));

        assertThat(one.keyring.problems()).singleElement().asString().contains("keeps its old secrets");
        other.dial(one);

        Files.writeString(one.home.resolve("tls/node.pem"), Files.readString(other.home.resolve("tls/node.pem")));
        one.keyring.reload();
        assertThat(one.keyring.problems()).isEmpty();
        assertThat(one.keyring.secrets().token()).isEqualTo("the-clusters-new-token");
    }
}
