package dev.shardlog.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.runtime.Failure;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** What {@link Bucket} promises, through the real S3 client. Every store must pass it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
abstract class BucketContract {
    Client client;

    abstract BucketConfig config();

    static byte[] bytes(int size) {
        byte[] bytes = new byte[size];
        new Random(size).nextBytes(bytes);
        return bytes;
    }

    static Failure failureOf(Runnable call) {
        return catchThrowableOfType(Failure.class, call::run);
    }

    @BeforeEach
    void connect() {
        client = new Client(config(), UUID.randomUUID().toString());
    }

    @AfterEach
    void disconnect() {
        client.close();
    }

    /** As the store gives them. {@link Bucket#listAll} would sort them. */
    private List<String> keys(String prefix, String after) {
        return Stream.iterate(
                        client.await(bucket -> bucket.page(prefix, after, null)),
                        Objects::nonNull,
                        page -> page.truncated()
                                ? client.await(bucket -> bucket.page(prefix, after, page.token()))
                                : null)
                .flatMap(page -> page.items().stream())
                .map(Bucket.Item::key)
                .toList();
    }

    @Test
    void objectsOfAnySizeComeBackWhole() {
        for (int size : new int[] {0, 1, 32 << 10, 200_001, 4 << 20}) {
            client.await(bucket -> bucket.put("log/" + size, bytes(size)));
            assertThat(client.get("log/" + size)).contains(bytes(size));
        }
        assertThat(client.await(bucket -> bucket.list("log/2", "")).items())
                .containsExactly(new Bucket.Item("log/200001", 200_001));
    }

    @Test
    void aRangeIsCutAtTheObjectsEndAndMustStartInsideIt() {
        byte[] whole = bytes(100_000);
        client.await(bucket -> bucket.put("a", whole));
        for (int[] range : new int[][] {{0, 1}, {32_767, 2}, {32_768, 32_768}, {99_999, 50}, {5, Integer.MAX_VALUE}}) {
            int end = (int) Math.min(whole.length, (long) range[0] + range[1]);
            assertThat(client.get("a", range[0], range[1])).contains(Arrays.copyOfRange(whole, range[0], end));
        }
        assertThat(failureOf(() -> client.get("a", 100_000, 1)).kind()).isEqualTo(Failure.Kind.INVALID);
    }

    @Test
    void aDeletedKeyIsAbsentUntilItIsPutAgain() {
        client.await(bucket -> bucket.put("a", bytes(10)));
        client.await(bucket -> bucket.put("ab", bytes(11)));
        client.await(bucket -> bucket.delete(List.of("a", "never there")));
        assertThat(client.get("a")).isEmpty();
        assertThat(client.get("a", 0, 1)).isEmpty();
        assertThat(keys("", "")).containsExactly("ab");
        client.await(bucket -> bucket.put("a", bytes(10)));
        assertThat(keys("", "")).containsExactly("a", "ab");
    }

    @Test
    void keysAreTextAndSortByTheirUtf8Bytes() {
        List<String> keys = List.of("k a+b", "k%41", "k<&>\"'", "k=?#;", "ké", "k\uFF21", "k😀");
        keys.reversed().forEach(key -> client.await(bucket -> bucket.put(key, bytes(key.length()))));
        assertThat(keys("k", "")).isEqualTo(keys);
        assertThat(keys("k", "k a+b")).isEqualTo(keys.subList(1, keys.size()));
        assertThat(client.get("k a+b")).contains(bytes(5));
        client.await(bucket -> bucket.delete(keys));
        assertThat(keys("", "")).isEmpty();
    }

    @Test
    @Tag("trap-27")
    void aListingOfSeveralPagesShowsOnlyItsOwnCluster() {
        List<String> keys =
                IntStream.range(1000, 2050).mapToObj(n -> "log/" + n).toList();
        for (int from = 0; from < keys.size(); from += 50) {
            keys.subList(from, from + 50).stream()
                    .map(key -> client.start(bucket -> bucket.put(key, bytes(1))))
                    .toList()
                    .forEach(put -> put.join());
        }
        try (Client other = new Client(config(), "other")) {
            other.await(bucket -> bucket.put("log/1500x", bytes(1)));
        }
        assertThat(client.await(bucket -> bucket.list("log/", "")).truncated()).isTrue();
        assertThat(keys("log/", "")).isEqualTo(keys);
        client.await(bucket -> bucket.delete(keys.subList(0, 1000)));
        assertThat(keys("log/", "")).isEqualTo(keys.subList(1000, 1050));
    }

    @Test
    void aMissingBucketIsAnErrorAndNotAnAbsentKey() {
        BucketConfig wrong = new BucketConfig(config().endpoints(), config().region(), "missing", config().keys());
        try (Client lost = new Client(wrong, "cluster")) {
            Failure failure = failureOf(() -> lost.await(bucket -> bucket.get("a")));
            assertThat(failure.isTransient()).isFalse();
            assertThat(failure).hasMessageContaining("NoSuchBucket");
        }
    }

    @Test
    void aWrongSecretIsDenied() {
        BucketConfig.Keys keys = new BucketConfig.Keys(config().keys().accessKey(), "wrong-secret");
        try (Client stranger =
                new Client(new BucketConfig(config().endpoints(), config().region(), config().name(), keys), "c")) {
            assertThat(failureOf(() -> stranger.await(bucket -> bucket.put("a", bytes(9))))
                            .kind())
                    .isEqualTo(Failure.Kind.DENIED);
            assertThat(failureOf(() -> stranger.await(bucket -> bucket.delete(List.of("a"))))
                            .kind())
                    .isEqualTo(Failure.Kind.DENIED);
        }
    }
}
