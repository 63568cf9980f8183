package dev.shardlog.objectlog;

import dev.shardlog.testkit.TestAppender;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Stores that list keys in an order of their own. */
class UnorderedListingTest {
    private final Scene scene = new Scene(2, Tunings.SMALL);

    static Stream<Named<Comparator<String>>> orders() {
        return Stream.of(
                Named.of("reversed", Comparator.reverseOrder()),
                Named.of(
                        "hashed",
                        Comparator.comparingInt((String key) -> key.hashCode() * 0x9E3779B1)
                                .thenComparing(Comparator.naturalOrder())));
    }

    @ParameterizedTest
    @MethodSource("orders")
    void aPackedLogIsReadAndThenCleanedUpByLaterRuns(Comparator<String> order) {
        scene.bucket.setListingOrder(order);
        scene.bucket.setPageSize(3);
        List<TestAppender> shards = IntStream.range(0, 6).mapToObj(scene::open).toList();
        scene.write(20, 1000, shards);
        shards.forEach(scene::end);
        scene.services.losePowerAndRestart();
        scene.until("compaction", () -> scene.shared().isEmpty());

        scene.services.losePowerAndRestart();
        shards.forEach(shard -> scene.assertHolds(shard, 20));
        shards.forEach(shard -> scene.registry.trim(shard.segment()));
        scene.until("cleanup", scene::isClean);
    }
}
