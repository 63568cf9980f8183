package dev.shardlog.objectlog;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.BucketUse;
import dev.shardlog.bucket.CheckedBucket;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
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
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Proving a bucket. It is tested here because the simulated store depends on the bucket's module. */
class CheckedBucketTest {
    enum Flaw {
        NONE,
        DENIES_DELETES,
        IGNORES_DELETES,
        IGNORES_RANGES,
        CACHES_ABSENCE,
        FORBIDS_A_SECOND_PUT,
        EXPIRES,
        VERSIONED
    }

    private final World world = new World(1);
    private final FakeRegistry registry = new FakeRegistry(world);
    private final SimBucket right = new SimBucket(world);
    private final SimBucket wrong = new SimBucket(world);
    private final List<Registry.Linked> stored = new ArrayList<>();
    private final Map<String, SimNode> running = new TreeMap<>();
    private boolean metadataIsDown;
    private boolean isSharerDown;
    private Flaw flaw = Flaw.NONE;
    private final Recorded record = new Recorded();
    private final Recorded marks = new Recorded();

    private final class Recorded implements Register {
        Optional<String> value = Optional.empty();

        @Override
        public CompletableFuture<Optional<String>> read() {
            return completedFuture(value);
        }

        @Override
        public CompletableFuture<String> replace(@Nullable String old, String next) {
            if (metadataIsDown) {
                return failedFuture(Failure.unknown("the metadata did not answer"));
            }
            value = Optional.of(value.filter(present -> !present.equals(old)).orElse(next));
            return completedFuture(value.orElseThrow());
        }
    }

    /** Each store is behind an endpoint of its own. */
    private Bucket start(String name, SimBucket... stores) {
        SimNode node = world.start(name);
        running.put(name, node);
        return new CheckedBucket(
                node,
                node.network(),
                new Flawed(Stream.of(stores).map(store -> store.view(node)).toList()),
                registry.join(node, "zone"),
                new BucketUse(
                        record,
                        marks,
                        () -> running.values().stream()
                                .filter(other -> !other.equals(node))
                                .map(SimNode::address)
                                .toList(),
                        () -> isSharerDown,
                        ObjectLog.DATA_PREFIX,
                        () -> ObjectLog.tracesOf(stored),
                        ObjectLog.TRIAL_PERIOD));
    }

    @Test
    void noUserTakesTheStoresRefusalForAFaultOfItsOwnRequest() {
        Bucket bucket = start("one", right);
        putData(bucket, 1);
        right.refuse(call -> {
            if (call.key().startsWith("log/")) {
                throw Failure.invalid("a proxy answered 404");
            }
            return false;
        });
        for (CompletableFuture<?> call : List.of(
                bucket.get("log/0"),
                bucket.get("log/0", 0, 1),
                bucket.put("log/1", new byte[1]),
                bucket.list("log/", ""),
                bucket.delete(List.of("log/0")))) {
            Failure failure = world.await(call.handle((answer, error) -> Failure.of(error)));
            assertThat(failure).hasMessageContaining("404").matches(Failure::isTransient);
        }
    }

    private void stop(String name) {
        requireNonNull(running.remove(name)).kill();
    }

    private void putData(Bucket bucket, int objects) {
        for (int number = 0; number < objects; number++) {
            world.await(bucket.put("log/" + number, new byte[1]));
        }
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
    void theBucketThatAMoveLeftBehindIsRefusedEvenWhileNoOtherNodeRuns() {
        putData(start("one", wrong), 1);
        stop("one");
        right.objects().putAll(wrong.objects());
        putData(start("moved", right), 2);
        stop("moved");

        assertRefused(start("added", wrong).put("log/late", new byte[1]));
        assertThat(wrong.keys("log/")).containsExactly("log/0");
    }

    @ParameterizedTest
    @CsvSource({"log/late", "metadata/late"})
    void aNodeThatSleptThroughAMoveConfirmsNothingInTheBucketThatWasLeft(String key) {
        Bucket asleep = start("asleep", wrong);
        putData(asleep, 1);
        assertThat(problemsAfter(1, "asleep")).isEmpty();
        running.remove("asleep");
        right.objects().putAll(wrong.objects());
        putData(start("moved", right), 2);

        assertRefused(asleep.put(key, new byte[1]));
    }

    @Test
    void whatOnlyTheNewBucketHasIsNotAbsentForANodeOnTheOld() {
        Bucket behind = start("behind", wrong);
        putData(behind, 1);
        assertThat(problemsAfter(1, "behind")).isEmpty();
        running.remove("behind");
        right.objects().putAll(wrong.objects());
        putData(start("moved", right), 2);

        assertRefused(behind.get("log/1"));
    }

    @Test
    void aNodeOnACopyDoesNotDisplaceOneThatRuns() {
        Bucket one = start("one", right);
        putData(one, 1);
        wrong.objects().putAll(right.objects());
        Bucket added = start("added", wrong);
        assertThatThrownBy(() -> putData(added, 2)).hasMessageContaining("on a copy");
        assertThat(problemsAfter(60, "one")).isEmpty();

        stop("one");
        assertThat(problemsAfter(30, "added")).contains("on a copy");
        assertThat(wrong.keys("log/")).containsExactly("log/0");
    }

    @Test
    void aRunThatStoredNoDataInACopyLeavesTheBucketUsable() {
        putData(start("one", right), 1);
        stop("one");
        wrong.objects().putAll(right.objects());
        world.await(start("astray", wrong).put(Keys.fence(1), new byte[1]));
        stop("astray");
        putData(start("back", right), 2);
    }

    @Test
    void aBucketThatWasRestoredUnderAnIdleRunGetsNoLabelThatItLacks() {
        putData(start("one", right), 1);
        stop("one");
        Map<String, byte[]> backup = Map.copyOf(right.objects());
        Bucket idle = start("idle", right);
        assertThat(problemsAfter(1, "idle")).isEmpty();
        right.objects().keySet().retainAll(backup.keySet());

        putData(idle, 2);
        assertThat(problemsAfter(30, "idle")).isEmpty();
    }

    @Test
    void aFirstWriteDoesNotWaitForAbsentMetadataAndTheLabelIsRenewedLater() {
        putData(start("one", right), 1);
        stop("one");
        Optional<String> first = record.value;
        metadataIsDown = true;
        putData(start("two", right), 2);
        assertThat(record.value).isEqualTo(first);

        metadataIsDown = false;
        assertThat(problemsAfter(3, "two")).isEmpty();
        assertThat(record.value).isNotEqualTo(first);
    }

    @Test
    void anEndpointWithoutTheLabelGetsNoCallAndIsNamed() {
        putData(start("one", right), 1);
        putData(start("two", right, wrong, right), 20);
        assertThat(problemsAfter(30, "two")).contains("its endpoint number 1 lacks the cluster's label");
        assertThat(wrong.objects()).isEmpty();
        assertThat(right.keys("log/")).hasSize(20);
    }

    @Test
    void twoNodesThatStartAtOnceOnDifferentCopiesDoNotBothWrite() {
        putData(start("first", right), 1);
        stop("first");
        wrong.objects().putAll(right.objects());
        metadataIsDown = true;
        Bucket one = start("one", right);
        Bucket astray = start("astray", wrong);
        assertThatThrownBy(() -> {
                    putData(one, 2);
                    putData(astray, 2);
                })
                .hasMessageContaining("on a copy of it");

        stop("astray");
        assertThat(problemsAfter(5, "one")).isEmpty();
        putData(one, 2);
    }

    /** The other is silent, or still counts as down, as when the whole cluster starts. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoNodesThatCannotCompareBucketsConfirmNothingBeforeOneHasWon(boolean countsAsDown) {
        putData(start("first", right), 1);
        stop("first");
        wrong.objects().putAll(right.objects());
        metadataIsDown = true;
        world.wires().drop(sent -> true);
        isSharerDown = countsAsDown;
        Bucket one = start("one", right);
        Bucket astray = start("astray", wrong);
        if (countsAsDown) {
            running.clear();
        }
        assertThatThrownBy(() -> putData(one, 2)).hasMessageContaining("renewing the label");
        assertThatThrownBy(() -> putData(astray, 2)).hasMessageContaining("renewing the label");

        metadataIsDown = false;
        world.runFor(Duration.ofSeconds(5));
        assertThat(List.of(one, astray)).filteredOn(Bucket::isRefused).hasSize(1);
        putData(one.isRefused() ? astray : one, 2);
    }

    @Test
    void twoOnOneBucketDoNotWaitForAbsentMetadata() {
        putData(start("first", right), 1);
        stop("first");
        metadataIsDown = true;
        Bucket one = start("one", right);
        Bucket two = start("two", right);
        putData(one, 2);
        putData(two, 2);
    }

    @Test
    void aNodeWhoseEndpointsLeadToTwoCopiesUsesNeither() {
        putData(start("one", right), 1);
        stop("one");
        wrong.objects().putAll(right.objects());
        Bucket two = start("two", right, wrong);
        assertThatThrownBy(() -> putData(two, 2)).hasMessageContaining("leads to a copy");
        assertThat(problemsAfter(30, "two")).contains("leads to a copy");
        assertThatThrownBy(() -> putData(two, 2)).hasMessageContaining("leads to a copy");
    }

    @Test
    void anEndpointThatFirstAnswersLaterMustShowWhatTheOthersHave() {
        putData(start("one", right), 1);
        SimBucket.Rule outage = wrong.refuse(call -> true);
        Bucket two = start("two", right, wrong);
        putData(two, 2);
        wrong.objects().putAll(right.objects());
        outage.lift();
        assertThat(problemsAfter(5, "two")).contains("leads to a copy");
        putData(two, 20);
        assertThat(wrong.keys("log/")).hasSize(2);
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
        assertThat(record.value).isEmpty();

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
        "FORBIDS_A_SECOND_PUT, cannot put a key again",
        "EXPIRES, a lifecycle rule will delete",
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
        private final List<Bucket> stores;
        private final BitSet barred = new BitSet();
        private final Set<String> putKeys = new HashSet<>();
        private final Set<String> askedFor = new HashSet<>();

        private int turn;

        Flawed(List<Bucket> stores) {
            this.stores = stores;
        }

        @Override
        public List<Endpoint> endpoints() {
            return IntStream.range(0, stores.size())
                    .mapToObj(nth -> new Endpoint("number " + nth, stores.get(nth), used -> barred.set(nth, !used)))
                    .toList();
        }

        /** Those in use take turns. */
        private Bucket store() {
            do {
                turn = (turn + 1) % stores.size();
            } while (barred.get(turn) && barred.cardinality() < stores.size());
            return stores.get(turn);
        }

        @Override
        public CompletableFuture<Done> put(String key, byte[] contents) {
            return !putKeys.add(key) && flaw == Flaw.FORBIDS_A_SECOND_PUT
                    ? failedFuture(new Failure(Failure.Kind.DENIED, "denied"))
                    : store().put(key, contents);
        }

        @Override
        public Optional<String> expiry() {
            return flaw == Flaw.EXPIRES ? Optional.of("rule-id=old-logs") : Optional.empty();
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key) {
            return flaw == Flaw.CACHES_ABSENCE && key.startsWith("trials/") && !askedFor.add(key)
                    ? completedFuture(Optional.empty())
                    : store().get(key);
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
            return flaw == Flaw.IGNORES_RANGES ? store().get(key) : store().get(key, offset, length);
        }

        @Override
        public CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token) {
            return store().page(prefix, startAfter, token);
        }

        @Override
        public CompletableFuture<Done> delete(List<String> keys) {
            if (flaw == Flaw.DENIES_DELETES) {
                return failedFuture(new Failure(Failure.Kind.DENIED, "denied"));
            }
            return flaw == Flaw.IGNORES_DELETES ? Done.now() : store().delete(keys);
        }

        @Override
        public CompletableFuture<Boolean> isVersioned(String unusedKey) {
            return completedFuture(flaw == Flaw.VERSIONED);
        }
    }
}
