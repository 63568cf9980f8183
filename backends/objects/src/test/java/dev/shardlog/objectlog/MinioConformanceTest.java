package dev.shardlog.objectlog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.host.EventLoop;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.runtime.Done;
import dev.shardlog.testkit.FakeRegistry;
import dev.shardlog.testkit.LogletConformance;
import dev.shardlog.testkit.Minio;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The conformance suite with simulated services, whose every request goes through {@link S3Bucket} to MinIO. */
@Tag("outside")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MinioConformanceTest extends LogletConformance {
    private static Minio minio;

    private final EventLoop loop = new EventLoop("s3", Throwable::printStackTrace);
    private final List<S3Bucket> buckets = new ArrayList<>();

    @BeforeAll
    static void startMinio(@TempDir Path folder) throws IOException {
        minio = new Minio(folder);
    }

    @AfterAll
    static void stopMinio() {
        minio.close();
    }

    @AfterEach
    void disconnect() {
        buckets.forEach(S3Bucket::close);
        loop.close();
    }

    @Override
    protected Servers start(World world, FakeRegistry registry) {
        S3Bucket real = new S3Bucket(loop, minio.config(), UUID.randomUUID().toString());
        buckets.add(real);
        return new Services(world, registry, 2, ObjectTuning.DEFAULT) {
            @Override
            Bucket bucketOf(SimNode node) {
                return new Bridge(node, real);
            }

            @Override
            public long storedBytes() {
                return await(() -> real.listAll("", "")).stream()
                        .mapToLong(Bucket.Item::size)
                        .sum();
            }
        };
    }

    private <T> T await(Supplier<CompletableFuture<T>> call) {
        return completedFuture(call)
                .thenComposeAsync(any -> loop.retry(Duration.ofMillis(50), () -> true, call), loop)
                .join();
    }

    /** Stops simulated time while a real request runs. Requests and answers take random times, so they overtake each other. */
    private final class Bridge implements Bucket {
        private final SimNode node;
        private final Bucket real;

        Bridge(SimNode node, Bucket real) {
            this.node = node;
            this.real = real;
        }

        @Override
        public CompletableFuture<Done> put(String key, byte[] contents) {
            return cross(() -> real.put(key, contents));
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key) {
            return cross(() -> real.get(key));
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
            return cross(() -> real.get(key, offset, length));
        }

        @Override
        public CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token) {
            return cross(() -> real.page(prefix, startAfter, token));
        }

        @Override
        public CompletableFuture<Done> delete(List<String> keys) {
            return cross(() -> real.delete(keys));
        }

        private <T> CompletableFuture<T> cross(Supplier<CompletableFuture<T>> call) {
            CompletableFuture<T> result = new CompletableFuture<>();
            node.schedule(someTime(), () -> {
                T answer = await(call);
                node.schedule(someTime(), () -> result.complete(answer));
            });
            return result;
        }

        private Duration someTime() {
            return Duration.ofMillis(node.random().nextInt(5, 60));
        }
    }
}
