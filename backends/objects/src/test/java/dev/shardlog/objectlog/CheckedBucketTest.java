package dev.shardlog.objectlog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.CheckedBucket;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Register;
import dev.shardlog.testkit.FakeRegistry;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Verb;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Proving a bucket. It is tested here because the simulated store depends on the bucket's module. */
class CheckedBucketTest {
    enum Flaw {
        NONE,
        DENIES_DELETES,
        IGNORES_DELETES,
        IGNORES_RANGES,
        CACHES_ABSENCE,
        VERSIONED
    }

    private final World world = new World(1);
    private final FakeRegistry registry = new FakeRegistry(world);
    private final SimBucket right = new SimBucket(world);
    private final SimBucket wrong = new SimBucket(world);
    private final List<Registry.Linked> stored = new ArrayList<>();
    private Flaw flaw = Flaw.NONE;
    private Optional<String> recorded = Optional.empty();

    private final Register record = new Register() {
        @Override
        public CompletableFuture<Optional<String>> read() {
            return completedFuture(recorded);
        }

        @Override
        public CompletableFuture<String> propose(String value) {
            recorded = Optional.of(recorded.orElse(value));
            return completedFuture(recorded.orElseThrow());
        }
    };

    private Bucket start(String name, SimBucket store) {
        SimNode node = world.start(name);
        return new CheckedBucket(
                node,
                new Flawed(store.view(node)),
                registry.join(node, "zone"),
                record,
                () -> ObjectLog.tracesOf(stored),
                ObjectLog.TRIAL_PERIOD);
    }

    private String problemsAfter(int seconds, String name) {
        world.runFor(Duration.ofSeconds(seconds));
        return String.join("; ", registry.condition(name).problems());
    }

    private void assertRefused(CompletableFuture<?> call) {
        assertThatThrownBy(() -> world.await(call))
                .hasMessageContaining("wrong bucket, or has been emptied")
                .isInstanceOfSatisfying(
                        Failure.class,
                        failure -> assertThat(failure.isTransient()).isTrue());
    }

    @Test
    void ofTwoNodesThatStartOnDifferentBucketsOnlyOneGetsToUseIts() {
        wrong.setSpeed(SimBucket.Speed.S3);
        Bucket one = start("one", right);
        Bucket other = start("other", wrong);
        CompletableFuture<Done> early = other.put("a", new byte[1]);
        world.await(one.put("a", new byte[1]));
        assertRefused(early);
        assertThat(problemsAfter(30, "one")).isEmpty();
        assertThat(problemsAfter(0, "other")).contains("wrong bucket");
        assertThat(wrong.objects()).isEmpty();
    }

    @Test
    void aNodesOwnProblemIsReportedOnce() {
        CheckedBucket bucket = (CheckedBucket) start("one", right);
        bucket.presence().report(new Condition("", Map.of(), List.of("short of memory")));
        assertThat(problemsAfter(1, "one")).isEqualTo("short of memory");
    }

    @Test
    void anEmptiedBucketIsNeverListedAsEmptyNorLabelledAgain() {
        Bucket bucket = start("one", right);
        assertThat(problemsAfter(1, "one")).isEmpty();
        String label = right.objects().firstKey();
        right.objects().clear();
        assertRefused(bucket.list("log/", ""));
        assertRefused(bucket.get("log/a"));
        assertRefused(start("two", right).put("a", new byte[1]));
        assertThat(problemsAfter(60, "one")).contains(label);
        assertThat(right.objects()).isEmpty();

        right.objects().put(label, new byte[0]);
        assertThat(problemsAfter(3, "one")).isEmpty();
        world.await(bucket.put("a", new byte[1]));
    }

    @Test
    void aBucketThatWasRefusedOnceIsLookedAtAgainSoon() {
        Bucket bucket = start("one", right);
        assertThat(problemsAfter(1, "one")).isEmpty();
        Map.Entry<String, byte[]> label = right.objects().pollFirstEntry();
        assertRefused(bucket.list("log/", ""));
        right.objects().put(label.getKey(), label.getValue());

        assertThat(problemsAfter(2, "one")).isEmpty();
        world.await(bucket.put("a", new byte[1]));
    }

    @Test
    void aLabelThatCannotBeReadStillCounts() {
        start("one", right);
        assertThat(problemsAfter(1, "one")).isEmpty();
        right.refuse(call -> call.verb() == Verb.GET && call.key().startsWith("_label/"));
        start("two", right);
        assertThat(problemsAfter(30, "two")).isEmpty();
    }

    @Test
    void aBucketFromBeforeLabelsIsAdoptedOnlyIfItHoldsTheOpenSegments() throws IOException {
        FormatTest.loadFirstVersion(right);
        long incarnation =
                Keys.parseIncarnation(right.keys(Keys.LOG).getFirst()).orElseThrow();
        Placement placement = new Placement(List.of(new Placement.Holder("gone", incarnation)));
        stored.add(new Registry.Linked(new SegmentId(0, 1, 0), placement, new Fate.Ended(4)));
        stored.add(new Registry.Linked(new SegmentId(1, 1, 0), placement, new Fate.Open()));
        right.keys(Keys.PACKS).forEach(pack -> wrong.objects().put(pack, new byte[1]));
        assertRefused(start("other", wrong).list("", ""));
        assertThat(recorded).isEmpty();

        start("one", right);
        assertThat(problemsAfter(1, "one")).isEmpty();
        assertThat(problemsAfter(30, "other")).contains("wrong bucket");
        assertThat(wrong.keys("_label/")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "DENIES_DELETES, cannot delete: denied",
        "IGNORES_DELETES, still finds an object that was deleted",
        "IGNORES_RANGES, does not return the range",
        "CACHES_ABSENCE, does not return what was just put",
        "VERSIONED, is versioned"
    })
    void aFlawThatComesLaterIsReportedUntilItIsMended(Flaw later, String words) {
        Bucket bucket = start("one", right);
        assertThat(problemsAfter(5, "one")).isEmpty();
        flaw = later;
        assertThat(problemsAfter(30, "one")).contains("the bucket is unfit", words);
        world.await(bucket.put("a", new byte[1]));
        flaw = Flaw.NONE;
        assertThat(problemsAfter(3, "one")).isEmpty();
        assertThat(right.keys("trials/")).isEmpty();
    }

    @Test
    void passingErrorsAreNoProblemButAnOutageAndAStuckListingAre() {
        right.setListingLag(Duration.ofMinutes(10), Duration.ofMinutes(10));
        right.setErrors(0.1);
        start("one", right);
        assertThat(problemsAfter(50, "one")).isEmpty();
        assertThat(problemsAfter(50, "one")).contains("listings leave out");
        assertThat(problemsAfter(510, "one")).isEmpty();
        right.setErrors(1);
        assertThat(problemsAfter(20, "one")).contains("the store failed a request");
    }

    private final class Flawed implements Bucket {
        private final Bucket store;
        private final Set<String> askedFor = new HashSet<>();

        Flawed(Bucket store) {
            this.store = store;
        }

        @Override
        public CompletableFuture<Done> put(String key, byte[] contents) {
            return store.put(key, contents);
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key) {
            return flaw == Flaw.CACHES_ABSENCE && key.startsWith("trials/") && !askedFor.add(key)
                    ? completedFuture(Optional.empty())
                    : store.get(key);
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
            return flaw == Flaw.IGNORES_RANGES ? store.get(key) : store.get(key, offset, length);
        }

        @Override
        public CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token) {
            return store.page(prefix, startAfter, token);
        }

        @Override
        public CompletableFuture<Done> delete(List<String> keys) {
            if (flaw == Flaw.DENIES_DELETES) {
                return failedFuture(new Failure(Failure.Kind.DENIED, "denied"));
            }
            return flaw == Flaw.IGNORES_DELETES ? Done.now() : store.delete(keys);
        }

        @Override
        public CompletableFuture<Boolean> isVersioned() {
            return completedFuture(flaw == Flaw.VERSIONED);
        }
    }
}
