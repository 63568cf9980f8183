package dev.shardlog.objectstore;

import static dev.shardlog.objectstore.BucketContract.bytes;
import static dev.shardlog.objectstore.BucketContract.failureOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.bucket.Impose;
import dev.shardlog.bucket.Impose.Trouble;
import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.runtime.Failure;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The bundled store over real sockets, beyond what {@link BucketContract} asks. */
@Timeout(120)
class ObjectStoreTest {
    @TempDir
    Path folder;

    private RealStore store;
    private Client client;

    @BeforeEach
    void start() throws Exception {
        store = new RealStore(folder, 3);
        client = new Client(store.config(), "cluster");
    }

    @AfterEach
    void stop() {
        client.close();
        store.close();
    }

    private Failure.Kind failedPut(String key) {
        return failureOf(() -> client.await(bucket -> bucket.put(key, bytes(10))))
                .kind();
    }

    @Test
    void theClientGoesOnWithoutANodeWhichThenRebuildsItsEmptyDisk() throws Exception {
        client.await(bucket -> bucket.put("log/before", bytes(1000)));
        store.stop(1);
        Files.move(store.folderOf(1), folder.resolve("lost"));
        for (int key = 0; key < 10; key++) {
            String name = "snapshots/" + key;
            client.insist(bucket -> bucket.put(name, bytes(10)));
        }
        store.start(1);
        store.awaitWhole();
        assertThat(store.condition(1).figures())
                .containsEntry("stored_bytes", 1000L)
                .containsEntry("snapshot_bytes", 100L);
        store.stop(0);
        assertThat(client.insist(bucket -> bucket.get("log/before")).orElseThrow())
                .isEqualTo(bytes(1000));
    }

    @Test
    void imposedErrorsAndThrottlingDoNothingAndEachRequestCountsOnce() {
        store.impose(Impose.LOCAL.with(new Trouble(1, 1, 0, 0, 0, 0)));
        assertThat(failedPut("a")).isEqualTo(Failure.Kind.UNKNOWN);
        store.impose(Impose.LOCAL.with(new Trouble(1, 0, 1, 0, 0, 0)));
        assertThat(failedPut("a")).isEqualTo(Failure.Kind.OVERLOADED);
        store.impose(Impose.LOCAL);
        assertThat(client.get("a")).isEmpty();
        client.await(bucket -> bucket.put("a", bytes(10)));
        assertThat(store.total("object_puts")).isEqualTo(3);
    }

    @Test
    void aStoreWithoutAllowFaultsRefusesToBeImposedOn() throws Exception {
        store.allowsFaults = false;
        store.stop(0);
        store.start(0);
        assertThatThrownBy(() -> store.impose(Impose.LOCAL.with(new Trouble(1, 1, 0, 0, 0, 0))))
                .hasMessageContaining("allow_faults");
        client.insist(bucket -> bucket.put("a", bytes(10)));
    }

    @Test
    void aPutThatTimesOutMayStillLand() {
        store.impose(Impose.LOCAL.with(new Trouble(1, 0, 0, 0, 1, 1)));
        try (Client hasty = new Client(store.config(), "cluster", Duration.ofMillis(500))) {
            while (client.get("a").isEmpty()) {
                assertThat(failureOf(() -> hasty.await(bucket -> bucket.put("a", bytes(10))))
                                .kind())
                        .isEqualTo(Failure.Kind.UNKNOWN);
            }
        }
    }

    @Test
    void badKeysAndOversizedObjectsAreRefused() {
        assertThat(failedPut("line\nbreak")).isEqualTo(Failure.Kind.INVALID);
        assertThat(failedPut("k".repeat(1100))).isEqualTo(Failure.Kind.INVALID);
        byte[] huge = new byte[S3Bucket.MAX_OBJECT_BYTES + 1];
        assertThat(failureOf(() -> client.await(bucket -> bucket.put("a", huge)))
                        .kind())
                .isEqualTo(Failure.Kind.TOO_LARGE);
    }

    @Test
    void anUnsignedRequestIsDenied() throws Exception {
        URI uri = store.config().endpoints().getFirst().resolve("/logs/cluster/a");
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> answer =
                    http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
            assertThat(answer.statusCode()).isEqualTo(403);
            assertThat(answer.body()).contains("SigV4");
        }
    }

    @Test
    void aPlainSdkClientCanHeadPageAndDelete() {
        BucketConfig config = store.config();
        try (S3AsyncClient s3 = S3AsyncClient.builder()
                .endpointOverride(config.endpoints().getFirst())
                .region(Region.US_EAST_1)
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(
                        config.keys().accessKey(), config.keys().secretKey())))
                .forcePathStyle(true)
                .serviceConfiguration(options -> options.chunkedEncodingEnabled(false))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .build()) {
            for (String key : List.of("a", "b", "c")) {
                s3.putObject(put -> put.bucket("logs").key(key), AsyncRequestBody.fromBytes(bytes(70)))
                        .join();
            }
            s3.deleteObject(delete -> delete.bucket("logs").key("b")).join();
            assertThat(s3.headObject(head -> head.bucket("logs").key("a"))
                            .join()
                            .contentLength())
                    .isEqualTo(70);
            String token = s3.listObjectsV2(list -> list.bucket("logs").maxKeys(1))
                    .join()
                    .nextContinuationToken();
            assertThat(s3.listObjectsV2(list -> list.bucket("logs").continuationToken(token))
                            .join()
                            .contents())
                    .extracting(S3Object::key)
                    .containsExactly("c");
            assertThat(s3.putObject(
                            put -> put.bucket("logs").key("d").checksumCRC32C("AAAAAA=="),
                            AsyncRequestBody.fromBytes(bytes(70))))
                    .failsWithin(Duration.ofMinutes(1))
                    .withThrowableThat()
                    .withMessageContaining("CRC32C");
        }
    }
}
