package dev.shardlog.objectlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.format.TableRepair;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Verb;
import dev.shardlog.testkit.TestAppender;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects that are damaged, unreadable or lost. Shards 0 and 2 are on {@code log-0}. */
class DamageTest {
    private static final int SIZE_BYTE = 6;
    private static final int SPAN_BYTE = 32;
    private static final int PAYLOAD_BYTE = 50;

    private final Scene scene = new Scene(2, Tunings.SMALL);
    private final SimBucket bucket = scene.bucket;
    private final TestAppender appender = scene.open(0);
    private final TestAppender neighbour = scene.open(2);

    private byte[] bytesOf(String key) {
        return requireNonNull(bucket.objects().get(key));
    }

    private void damageBlock(String key, int block) {
        bucket.damage(key, Table.parse(bytesOf(key), 0).bytes() + block * (Block.HEADER_BYTES + 100) + 50);
    }

    private List<String> problems() {
        return Stream.of("log-0", "log-1")
                .flatMap(name -> scene.registry.condition(name).problems().stream())
                .toList();
    }

    /** Stores one run of three blocks in two objects. */
    private void writeTwoCopies() {
        SimBucket.Rule lost =
                bucket.holdReplies(call -> Scene.isUpload(call) && call.key().endsWith("0000"));
        for (int block = 0; block < 3; block++) {
            appender.append(1, 100);
        }
        scene.until("confirmation", appender::allDurable);
        scene.pass(100);
        lost.lift();
        scene.services.restart("log-0");
        assertThat(scene.shared()).hasSize(2);
    }

    @Test
    void aReadBeyondWhatTurnsOutToBeTheEndIsNoLoss() {
        Scene alone = new Scene(1, Tunings.SMALL);
        TestAppender appender = alone.open(0);
        alone.write(2, appender);
        assertThatThrownBy(() -> alone.world.await(alone.loglet(appender).read(2, 3, 1000)))
                .hasMessageContaining("lacks offset 2");
        alone.end(appender);
        alone.pass(5000);
        assertThat(alone.registry.condition("log-0").problems()).isEmpty();
    }

    @Test
    void anyFlippedBitOfATableIsRepairedFromItsBlocks() {
        appender.appendBlocks(2); // So that one bit moves the end of its run, 3, onto the edge of a block.
        scene.write(1, appender, neighbour);
        for (String key : scene.shared()) {
            Table table = Table.parse(bytesOf(key), 0);
            for (int at = 0; at < table.bytes() * Byte.SIZE; at++) {
                byte[] damaged = bytesOf(key).clone();
                damaged[at / Byte.SIZE] ^= (byte) (1 << (at % Byte.SIZE));
                assertThat(TableRepair.of(table.sequence(), damaged).orElseThrow())
                        .usingRecursiveComparison()
                        .ignoringFields("runs.firstSend")
                        .isEqualTo(table);
                damaged[damaged.length - 1] ^= 1;
                assertThat(TableRepair.of(table.sequence(), damaged)).isEmpty();
            }
        }
    }

    /** A user's record can hold any bytes, and so what looks like a sound block. */
    @Test
    void aRepairTakesNoRecordForABlock() {
        SegmentId zeros = new SegmentId(0, 0, 0);
        byte[] posing = Block.join(List.of(Block.of(zeros, 0, 1, new byte[7])));
        Bytes.putInt(posing, Block.HEADER_BYTES - Integer.BYTES, 0); // Its span, to agree with an entry of zeros.
        Bytes.stamp(posing);
        ByteBuffer object = ByteBuffer.allocate(Table.bytesFor(2) + 2 * posing.length);
        object.position(Table.bytesFor(2)).put(posing).put(posing);

        assertThat(TableRepair.of(0, object.array())).isEmpty();
    }

    @Test
    void aDamagedSizeDoesNotLetARecordPoseAsABlock() {
        SimBucket.Rule lost =
                bucket.holdReplies(call -> Scene.isUpload(call) && call.key().endsWith("0000"));
        int posingBytes = 256; // One bit of the size.
        ByteBuffer record = ByteBuffer.allocate(100 + posingBytes).position(100);
        Block.of(appender.segment(), 0, 1, new byte[posingBytes - Block.HEADER_BYTES])
                .copyTo(record);
        appender.append(1, record.array());
        scene.until("confirmation", appender::allDurable);
        scene.pass(100);
        lost.lift();
        scene.services.restart("log-0");
        assertThat(scene.shared()).hasSize(2);

        bucket.damage(scene.shared().getFirst(), Table.bytesFor(1) + 6);
        scene.assertHolds(appender, 1);
    }

    /** Stores a block of three offsets that ends in one that poses as its last, flips a bit of each of these bytes, and reads there. */
    private void assertNoPosingAfterDamageTo(int... bytes) {
        int posingBytes = 256; // One bit of the size.
        Block posing = Block.of(appender.segment(), 2, 1, new byte[posingBytes - Block.HEADER_BYTES]);
        ByteBuffer record = ByteBuffer.allocate(100 + posingBytes).position(100);
        posing.copyTo(record);
        appender.append(3, record.array());
        scene.until("confirmation", appender::allDurable);
        scene.pass(100);
        scene.services.restart("log-0");
        for (int at : bytes) {
            scene.shared().forEach(key -> bucket.damage(key, Table.bytesFor(1) + at));
        }
        scene.pass(100);

        assertThat(scene.world.await(scene.loglet(appender).read(2, 3, 1 << 20).exceptionally(damaged -> List.of())))
                .as("a block that nobody sent")
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, SPAN_BYTE, PAYLOAD_BYTE})
    void aRecordThatFitsTheRestOfItsRunDoesNotPoseAsABlock(int alsoDamaged) {
        assertNoPosingAfterDamageTo(
                IntStream.of(SIZE_BYTE, alsoDamaged).filter(at -> at >= 0).toArray());
    }

    @Test
    void aRecordDoesNotPoseAsABlockAfterThreeFlipsThatAgree() {
        assertNoPosingAfterDamageTo(SIZE_BYTE, SPAN_BYTE, PAYLOAD_BYTE);
    }

    @Test
    void aTakeoverGoesThroughADamagedTable() {
        scene.write(3, appender);
        scene.services.kill("log-0");
        bucket.damage(scene.shared().getLast(), 30);
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(3);
        scene.assertHolds(appender, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyTheSegmentWhoseEndAnUnreadableObjectMayHoldWaits(boolean storeFails) {
        scene.write(1, appender);
        scene.write(1, neighbour);
        scene.services.kill("log-0");
        String key = scene.shared().getFirst();
        byte[] sound = bytesOf(key);
        SimBucket.Rule failing = bucket.refuse(
                call -> storeFails && call.verb() == Verb.GET && call.key().equals(key));
        bucket.replace(key, new byte[sound.length]);

        assertThat(scene.sealAndFindTail(neighbour)).isEqualTo(1);
        scene.assertHolds(neighbour, 1);
        assertThatThrownBy(() -> scene.world.await(scene.loglet(appender).findTail()))
                .hasMessageContaining("may lie in " + key);
        scene.until("health shows it", () -> !problems().isEmpty());
        assertThat(problems()).singleElement().asString().contains(key, "segment " + appender.segment());

        failing.lift();
        bucket.replace(key, sound);
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(1);
        scene.until("health forgets it", () -> problems().isEmpty());
    }

    @Test
    void anUnreadableObjectThatAWindowHasReplacedHoldsUpNoSeal() {
        scene.withLongRetention().refuseDirectories();
        scene.write(1, appender);
        String spare = scene.shared().getFirst();
        SimBucket.Rule stuck = bucket.refuse(call -> call.verb() == Verb.DELETE);
        scene.write(1, appender, neighbour);
        scene.until("cleanup", () -> stuck.hits() > 0);
        scene.services.kill("log-0");
        scene.shared().stream().filter(key -> !key.equals(spare)).forEach(bucket::lose);
        bucket.replace(spare, new byte[bytesOf(spare).length]);
        scene.services.restart("log-1");
        scene.pass(100);

        assertThat(scene.sealAndFindTail(appender)).isEqualTo(2);
        assertThat(scene.sealAndFindTail(neighbour)).isEqualTo(1);
        scene.assertHolds(appender, 2);
    }

    @Test
    void aLostObjectHoldsUpASealIfItWasOnItsWayWhenTheWatermarkPassedIt() {
        scene.refuseDirectories();
        scene.write(1, appender);
        long incarnation = scene.holder(appender).incarnation();
        Registry view = scene.registry.view(scene.otherNode);
        scene.pass(8000);
        String late = Keys.shared(incarnation, scene.shared().size());
        SimBucket.Rule slow =
                bucket.hold(call -> Scene.isUpload(call) && call.key().equals(late));
        appender.append(1, 10_000); // Too large to be carried by another.
        scene.until("the upload is on its way", () -> slow.hits() > 0);
        scene.write(1, neighbour);
        scene.until("a watermark", () -> view.note(incarnation).length > 0);
        slow.lift();
        scene.until("confirmation", appender::allDurable);
        scene.services.kill("log-0");
        bucket.replace(late, new byte[100]);
        scene.pass(10);

        assertThatThrownBy(() -> scene.world.await(scene.loglet(appender).findTail()))
                .hasMessageContaining("may lie in " + late)
                .hasMessageContaining("delete it");
        bucket.lose(late);
        assertThatThrownBy(() -> scene.world.await(scene.loglet(appender).findTail()))
                .hasMessageContaining("was stored up to 2");
    }

    @Test
    void aRunThatIsSentAgainDoesNotShowThatNothingFollowsIt() {
        scene.refuseDirectories();
        SimBucket.Rule never =
                bucket.hold(call -> Scene.isUpload(call) && call.key().endsWith("0000"));
        appender.append(1, 10_000); // Too large to be carried before its upload has failed.
        scene.until("the upload is on its way", () -> never.hits() > 0);
        scene.pass(30);
        appender.appendBlocks(1);
        scene.until("confirmation", appender::allDurable);
        scene.services.kill("log-0");
        assertThat(scene.shared()).hasSize(2);
        bucket.replace(scene.shared().getFirst(), new byte[100]);
        scene.pass(10);

        assertThatThrownBy(() -> scene.world.await(scene.loglet(appender).findTail()))
                .hasMessageContaining("may lie in");
    }

    @Test
    void aLostLastObjectThatADirectoryNamesDoesNotShortenTheSegment() {
        scene.write(3, appender); // Too few to fill a directory.
        scene.pass(1500);
        scene.services.kill("log-0");
        bucket.lose(scene.shared().getLast());

        assertThat(scene.sealAndFindTail(appender)).isEqualTo(3);
        assertThatThrownBy(() -> scene.world.await(scene.loglet(appender).read(2, 3, 1000)))
                .hasMessageContaining("lacks offset 2");
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(3);
    }

    @Test
    void anOldCopyOfTheBucketDoesNotShortenASegment() {
        scene.write(2, appender);
        Map<String, byte[]> old = Map.copyOf(bucket.objects());
        scene.write(2, appender);
        scene.pass(12_000);
        scene.services.kill("log-0");
        Map<String, byte[]> whole = Map.copyOf(bucket.objects());
        bucket.objects().keySet().retainAll(old.keySet());
        scene.services.restart("log-1");
        scene.pass(100);

        assertThatThrownBy(() -> scene.world.await(scene.loglet(appender).findTail()))
                .hasMessageContaining("was stored up to 4");
        scene.until("health shows it", () -> !problems().isEmpty());
        bucket.objects().putAll(whole);
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRunIsPiecedTogetherFromTheSoundBlocksOfItsCopies(int first) {
        writeTwoCopies();
        damageBlock(scene.shared().get(first), 0);
        damageBlock(scene.shared().get(1 - first), 1);
        damageBlock(scene.shared().get(first), 2);
        scene.assertHolds(appender, 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aBlockThatIsWhollyLostInOneCopyIsSteppedOverByItsSizeInAnother(int first) {
        writeTwoCopies();
        String key = scene.shared().get(first);
        byte[] zeroed = bytesOf(key).clone();
        int at = Table.parse(zeroed, 0).bytes();
        Arrays.fill(zeroed, at, at + Block.HEADER_BYTES + 100, (byte) 0);
        bucket.replace(key, zeroed);
        damageBlock(scene.shared().get(1 - first), 1);
        scene.assertHolds(appender, 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, SIZE_BYTE, SPAN_BYTE, PAYLOAD_BYTE})
    void oneFlipInEveryCopyOfABlockDoesNotCostTheBlocksAfterIt(int at) {
        writeTwoCopies();
        scene.shared()
                .forEach(key -> bucket.damage(key, Table.parse(bytesOf(key), 0).bytes() + at));
        scene.world.await(scene.verify(appender, 1, 3, 1000));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void compactionTakesTheSoundCopy(int damaged) {
        writeTwoCopies();
        damageBlock(scene.shared().get(damaged), 1);
        scene.end(appender);
        scene.until("compaction", () -> scene.shared().isEmpty());
        scene.assertHolds(appender, 3);
    }

    @Test
    void aDamagedBlockStaysWhileAllElseIsPacked() {
        scene.write(3, appender);
        scene.write(3, neighbour);
        scene.services.restart("log-0");
        String key = scene.shared().get(1);
        damageBlock(key, 0);
        scene.end(appender);
        scene.end(neighbour);
        scene.until("compaction", () -> scene.shared().equals(List.of(key)));

        scene.assertHolds(neighbour, 3);
        scene.assertHolds(appender, 1);
        scene.world.await(scene.verify(appender, 2, 3, 1000));
    }

    @Test
    void aPackThatReadsBackWrongReplacesNothing() {
        scene.write(3, appender);
        SimBucket.Rule stored =
                bucket.holdReplies(call -> call.verb() == Verb.PUT && call.key().startsWith(Keys.PACKS));
        scene.end(appender);
        scene.until("the pack lands", () -> stored.hits() > 0);
        damageBlock(bucket.keys(Keys.PACKS).getFirst(), 1);
        stored.lift();
        scene.until("compaction", () -> scene.shared().isEmpty());
        assertThat(bucket.keys(Keys.PACKS)).hasSize(1);
        scene.assertHolds(appender, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSecondPackIsReadWhereTheFirstIsDamaged(boolean wholly) {
        scene.write(3, appender);
        SimBucket.Rule kept = bucket.refuse(call -> call.verb() == Verb.DELETE);
        scene.end(appender);
        scene.until("a pack", () -> kept.hits() > 0);
        scene.services.restart("log-0");
        scene.until("another", () -> bucket.keys(Keys.PACKS).size() == 2);
        kept.lift();
        scene.until("compaction", () -> scene.shared().isEmpty());
        String first = bucket.keys(Keys.PACKS).getFirst();
        if (wholly) {
            bucket.replace(first, new byte[100]);
        } else {
            damageBlock(first, 1);
        }
        scene.assertHolds(appender, 3);
    }

    @Test
    void healthShowsALossThatAReaderHasMetUntilItsSegmentIsDead() {
        scene.write(3, appender);
        scene.services.restart("log-0");
        bucket.lose(scene.shared().get(1));
        scene.end(appender);
        scene.pass(5000);
        assertThat(problems()).isEmpty();

        assertThatThrownBy(() -> scene.world.await(scene.loglet(appender).read(1, 3, 1000)))
                .hasMessageContaining("lacks offset 1");
        scene.pass(60_000);
        assertThat(problems()).singleElement().asString().contains("lacks offset 1 of segment " + appender.segment());
        scene.registry.trim(appender.segment());
        scene.until("health forgets it", () -> problems().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {-400, 400})
    void aWrongClockNeitherDeletesNorDelaysDeleting(int days) {
        scene.write(3, appender, neighbour);
        scene.end(appender);
        List.of("log-0", "log-1").forEach(name -> scene.services.node(name).skewClock(Duration.ofDays(days)));
        scene.pass(20_000);
        scene.services.kill("log-0");
        scene.assertHolds(appender, 3);
        scene.assertHolds(neighbour, 3);

        List.of(appender, neighbour).forEach(each -> scene.registry.trim(each.segment()));
        scene.until("cleanup", scene::isClean);
    }
}
