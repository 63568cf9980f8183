package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.metadata.Image.Entry;
import dev.shardlog.metadata.StoreFormat.Contents;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class StoreFormatTest {
    /** A file of random changes, with the image and the file's length after each frame. */
    private record History(byte[] file, List<Image> images, List<Integer> ends) {
        static History draw(RandomGenerator random) {
            ImageBuilder builder = new ImageBuilder(Image.created(Rig.CREATE));
            ByteArrayOutputStream file = new ByteArrayOutputStream();
            file.writeBytes(StoreFormat.file(builder.image()));
            List<Image> images = new ArrayList<>(List.of(builder.image()));
            List<Integer> ends = new ArrayList<>(List.of(file.size()));
            for (int frames = random.nextInt(1, 20); frames > 0; frames--) {
                Change change = drawChange(random, builder.image());
                builder.apply(change);
                file.writeBytes(StoreFormat.frame(List.of(change)));
                images.add(builder.image());
                ends.add(file.size());
            }
            return new History(file.toByteArray(), images, ends);
        }

        private static Change drawChange(RandomGenerator random, Image image) {
            long last = image.tip().index();
            return switch (random.nextInt(8)) {
                case 0 -> new Change.Term(image.term() + 1);
                case 1 -> new Change.Truncate(Math.max(2, last - random.nextInt(3)));
                case 2 -> new Change.Fold(last - random.nextInt(3));
                case 3 ->
                    new Change.Install(new Image.Snapshot(
                            last + (1L << 32), image.term(), ClusterState.UNCREATED.apply(Rig.CREATE)));
                default ->
                    new Change.Append(List.of(new Entry(
                            last + 1,
                            image.term(),
                            random.nextBoolean() ? null : new MemberCommand.Fence(random.nextLong()))));
            };
        }

        int framesWithin(int bytes) {
            return (int) ends.stream().filter(end -> end <= bytes).count();
        }

        Image imageAfter(int frames) {
            return frames == 0 ? Image.EMPTY : images.get(frames - 1);
        }
    }

    @Property(tries = 300, seed = "1")
    void aFileReadsBackAsItsLastImage(@ForAll long seed) {
        History history = History.draw(new SplittableRandom(seed));
        Contents whole = new Contents(history.images().getLast(), false);
        assertThat(StoreFormat.read(history.file())).isEqualTo(whole);
        assertThat(StoreFormat.read(StoreFormat.file(whole.image()))).isEqualTo(whole);
    }

    @Property(tries = 300, seed = "2")
    void aTornTailLosesOnlyItself(@ForAll long seed, @ForAll boolean zeroFilled) {
        RandomGenerator random = new SplittableRandom(seed);
        History history = History.draw(random);
        int kept = random.nextInt(history.file().length);
        byte[] torn = Arrays.copyOf(Arrays.copyOf(history.file(), kept), zeroFilled ? history.file().length : kept);
        int frames = history.framesWithin(kept);
        assertThat(StoreFormat.read(torn)).isEqualTo(new Contents(history.imageAfter(frames), frames == 0));
    }

    @Property(tries = 500, seed = "3")
    @net.jqwik.api.Tag("trap-36")
    void aFlippedBitLeavesAnEarlierImageAndIsReportedUnlessItCouldBeATear(@ForAll long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        History history = History.draw(random);
        int at = random.nextInt(history.file().length);
        history.file()[at] ^= (byte) (1 << random.nextInt(8));
        int frames = history.framesWithin(at);
        assertThat(StoreFormat.read(history.file()))
                .isEqualTo(new Contents(
                        history.imageAfter(frames), frames < history.ends().size() - 1));
    }

    @Property(tries = 2000, seed = "4")
    void nonsenseUnderASoundChecksumIsReadOrRefused(@ForAll long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        History history = History.draw(random);
        byte[] file = history.file();
        int frame = random.nextInt(history.ends().size());
        int body = 12 + (frame == 0 ? 12 : history.ends().get(frame - 1));
        int end = history.ends().get(frame);
        for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
            file[random.nextInt(body, end)] = (byte) random.nextInt();
        }
        Bytes.putInt(file, body - 4, Bytes.crc32c(file, body, end - body));
        try {
            assertThat(StoreFormat.read(file).damaged()).isFalse();
        } catch (Failure refusal) {
            assertThat(refusal.kind()).isEqualTo(Failure.Kind.INVALID);
        }
    }

    @Test
    void aLaterFormatIsRefusedAndNotTakenForDamage() {
        byte[] file = StoreFormat.file(Image.EMPTY);
        Bytes.putInt(file, 4, 2);
        Bytes.putInt(file, 8, Bytes.crc32c(file, 0, 8));
        assertThatThrownBy(() -> StoreFormat.read(file)).hasMessageContaining("format version 1");
    }
}
