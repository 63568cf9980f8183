package dev.shardlog.objectlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Bundle;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.TestAppender;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs of blocks that compress. */
class BundleTest {
    private final Scene scene = new Scene(1, Tunings.SMALL).withLongRetention();
    private final TestAppender appender = scene.open(0);

    private void appendText(int blocks) {
        for (int block = 0; block < blocks; block++) {
            String text = "{\"title\": \"a red chair\", \"price\": " + appender.next() + "}";
            appender.append(1 + block % 3, text.repeat(5).getBytes(UTF_8));
        }
    }

    private void storeText(int blocks) {
        appendText(blocks);
        scene.until("confirmation", appender::allDurable);
    }

    private void assertEveryOffsetIsRead(long limit) {
        for (long offset = 0; offset < limit; offset += 7) {
            scene.world.await(scene.verify(appender, offset, Math.min(limit, offset + 20), 1 + (int) offset));
        }
        scene.assertHolds(appender, limit);
    }

    @Test
    void sharedObjectsWindowsAndPacksStayCompressedAndGiveEveryBlockBack() {
        IntStream.of(200, 1, 12, 3, 40).forEach(this::storeText);
        long plainBytes = Block.sizeOf(appender.sentBelow(appender.next()));
        assertEveryOffsetIsRead(appender.next());
        scene.until(
                "a window", () -> scene.shared().isEmpty() && !scene.windows().isEmpty());
        assertThat(bytesOf(scene.windows())).isLessThan(plainBytes / 3);
        assertEveryOffsetIsRead(appender.next());

        scene.end(appender);
        scene.until("packs", () -> scene.bucket.keys(Keys.LOG).isEmpty());
        scene.services.restart("log-0");
        assertThat(bytesOf(scene.bucket.keys(Keys.PACKS))).isLessThan(plainBytes / 3);
        assertEveryOffsetIsRead(appender.next());
    }

    private long bytesOf(List<String> keys) {
        return keys.stream().mapToLong(key -> scene.table(key).objectBytes()).sum();
    }

    @Test
    void aSegmentMayEndInsideABundle() {
        storeText(12);
        appender.close();
        long end = appender.sentBelow(appender.next()).get(5).offset();
        scene.registry.end(appender.segment(), end);
        scene.until("packs", () -> scene.bucket.keys(Keys.LOG).isEmpty());
        assertEveryOffsetIsRead(end);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void damageToAnyByteOfAnObjectIsMendedFromItsOtherCopy(int damaged) {
        SimBucket.Rule late = scene.bucket.holdReplies(
                call -> Scene.isUpload(call) && call.key().endsWith("0000"));
        storeText(12);
        scene.pass(100);
        late.lift();
        scene.services.restart("log-0");
        assertThat(scene.shared()).hasSize(2);
        String key = scene.shared().get(damaged);
        Table table = scene.table(key);
        byte[] sound = scene.bucket.objects().get(key).clone();
        assertThat(Block.parse(sound, table.bytes(), sound.length)).matches(Block::isBundle);

        for (int at = 0; at < sound.length; at++) {
            scene.bucket.replace(key, sound.clone());
            scene.bucket.damage(key, at);
            scene.services.restart("log-0");
            assertThat(scene.sealAndFindTail(appender)).isEqualTo(appender.next());
            scene.world.await(scene.verify(appender, 3, appender.next(), 1 << 20));
        }
    }

    @Test
    void whatDoesNotShrinkOrIsVeryLargeStaysAsItIs() {
        appender.append(1, 5000);
        appender.append(1, new byte[2 << 20]);
        appender.sentBelow(2)
                .forEach(block -> assertThat(Bundle.of(List.of(block))).containsExactly(block));
    }

    @Test
    void aBundleWithASoundChecksumAndWrongContentsIsDamage() {
        SegmentId id = appender.segment();
        byte[] sound = Block.join(Bundle.of(List.of(Block.of(id, 0, 1, new byte[2000]))));
        byte[] garbled = sound.clone();
        garbled[Block.HEADER_BYTES + Integer.BYTES]++;
        for (Block wrong : List.of(
                Block.frameBundle(id, 1, 1, sound.clone()),
                Block.frameBundle(id, 0, 2, sound.clone()),
                Block.frameBundle(id, 0, 1, garbled),
                Block.frameBundle(id, 0, 1, new byte[Block.HEADER_BYTES]))) {
            assertThatThrownBy(() -> Bundle.open(wrong))
                    .isInstanceOfSatisfying(
                            Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.UNKNOWN));
        }
    }
}
