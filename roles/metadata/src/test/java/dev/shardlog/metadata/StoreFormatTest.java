package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.feed.Patch;
import dev.shardlog.metadata.Image.Entry;
import dev.shardlog.metadata.StoreFormat.Contents;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class StoreFormatTest {
    /** A file of random changes, with its image and its bytes after each flush. */
    private record History(List<byte[]> files, List<Image> images) {
        static History draw(RandomGenerator random) throws IOException {
            SimNode node = new World(1).start("m");
            Image first = Image.created(Rig.CREATE);
            MemberStore.write(node.disk(), first);
            MemberStore store = new MemberStore(node, node.disk(), node.worker("disk"), first, MetadataTuning.DEFAULT);
            History history = new History(new ArrayList<>(), new ArrayList<>());
            for (int flushes = random.nextInt(2, 20); flushes > 0; flushes--) {
                history.files.add(node.disk().peek(MemberStore.FILE));
                history.images.add(store.image());
                store.add(drawChange(random, store.image()));
                store.flush();
            }
            return history;
        }

        private static Change drawChange(RandomGenerator random, Image image) {
            long last = image.tip().index();
            CheckedState latest =
                    image.snapshot().after(image.entries()).ledger().checked();
            Patch patch = Patch.between(latest, latest.state().apply(new MemberCommand.Fence(random.nextLong())))
                    .patch();
            return switch (random.nextInt(8)) {
                case 0 -> new Change.Term(image.term() + 1);
                case 1 -> new Change.Truncate(Math.max(2, last - random.nextInt(3)));
                case 2 -> new Change.Fold(last - random.nextInt(3));
                default ->
                    new Change.Append(List.of(new Entry(
                            last + 1,
                            image.term(),
                            random.nextBoolean() ? Decision.NOTHING : new Decision(patch, null))));
            };
        }

        byte[] file() {
            return files.getLast();
        }

        /** Checks that damage from this byte on is reported, and leaves what came before. */
        void assertDamagedFrom(int at, Contents read) {
            assertThat(read.damaged()).isTrue();
            int sound = (int) files.stream().filter(file -> file.length <= at).count();
            if (sound > 0) {
                assertThat(read.image()).isEqualTo(images.get(sound - 1));
            } else {
                assertThat(read.image().entries()).isEmpty();
            }
        }
    }

    private static SimDisk diskWith(byte[] file) throws IOException {
        SimDisk disk = new SimDisk(new SplittableRandom(1));
        disk.replace(MemberStore.FILE, file);
        return disk;
    }

    private static Contents read(byte[] file) throws IOException {
        return MemberStore.read(diskWith(file), Release.CURRENT);
    }

    @Property(tries = 300, seed = "1")
    void aFileReadsBackAsItsLastImage(@ForAll long seed) throws IOException {
        History history = History.draw(new SplittableRandom(seed));
        Contents whole = new Contents(history.images().getLast(), false);
        assertThat(read(history.file())).isEqualTo(whole);
        SimDisk rewritten = diskWith(history.file());
        MemberStore.write(rewritten, whole.image());
        assertThat(MemberStore.read(rewritten, Release.CURRENT)).isEqualTo(whole);
    }

    @Property(tries = 100, seed = "1")
    void theLatestVersionIsKnownWithoutAReplay(@ForAll long seed) throws IOException {
        for (Image image : History.draw(new SplittableRandom(seed)).images()) {
            assertThat(image.latestVersion()).isEqualTo(image.latest().version());
        }
    }

    @Property(tries = 300, seed = "2")
    void aTornFlushLosesOnlyItself(@ForAll long seed, @ForAll boolean zeroFilled) throws IOException {
        RandomGenerator random = new SplittableRandom(seed);
        History history = History.draw(random);
        int before = history.files().size() - 2;
        byte[] synced = history.files().get(before);
        int kept = random.nextInt(synced.length, history.file().length);
        byte[] torn = Arrays.copyOf(Arrays.copyOf(history.file(), kept), zeroFilled ? history.file().length : kept);
        System.arraycopy(synced, 0, torn, 0, synced.length);
        assertThat(read(torn)).isEqualTo(new Contents(history.images().get(before), false));
    }

    @Property(tries = 300, seed = "5")
    void aFileThatWasCutShortIsDamaged(@ForAll long seed, @ForAll boolean atAFrame) throws IOException {
        RandomGenerator random = new SplittableRandom(seed);
        History history = History.draw(random);
        int kept = atAFrame
                ? history.files().get(random.nextInt(history.files().size() - 1)).length
                : random.nextInt(history.file().length);
        history.assertDamagedFrom(kept, read(Arrays.copyOf(history.file(), kept)));
    }

    @Property(tries = 500, seed = "3")
    @net.jqwik.api.Tag("trap-36")
    void aFlippedBitIsReportedInTheLastFrameToo(@ForAll long seed) throws IOException {
        RandomGenerator random = new SplittableRandom(seed);
        History history = History.draw(random);
        int at = random.nextInt(history.file().length);
        history.file()[at] ^= (byte) (1 << random.nextInt(8));
        if (at >= StoreFormat.HEADER_BYTES && at < StoreFormat.FIRST_FRAME_AT) {
            assertThat(read(history.file()))
                    .as("one mark is enough")
                    .isEqualTo(new Contents(history.images().getLast(), false));
        } else {
            history.assertDamagedFrom(at, read(history.file()));
        }
    }

    @Property(tries = 100, seed = "6")
    void anUnreadableSectorIsDamage(@ForAll long seed) throws IOException {
        RandomGenerator random = new SplittableRandom(seed);
        History history = History.draw(random);
        SimDisk disk = diskWith(history.file());
        int at = random.nextInt(history.file().length);
        disk.makeUnreadable(MemberStore.FILE, at);
        history.assertDamagedFrom(at - at % Disk.SECTOR_BYTES, MemberStore.read(disk, Release.CURRENT));
    }

    @Property(tries = 2000, seed = "4")
    void nonsenseUnderASoundChecksumIsReadOrRefused(@ForAll long seed) throws IOException {
        RandomGenerator random = new SplittableRandom(seed);
        History history = History.draw(random);
        byte[] file = history.file();
        List<Integer> frames = new ArrayList<>();
        for (int at = StoreFormat.FIRST_FRAME_AT; at < file.length; at += 12 + Bytes.getInt(file, at)) {
            frames.add(at);
        }
        int body = 12 + frames.get(random.nextInt(frames.size()));
        int length = Bytes.getInt(file, body - 12);
        for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
            file[body + random.nextInt(length)] = (byte) random.nextInt();
        }
        Bytes.putInt(file, body - 4, Bytes.crc32c(file, body, length));
        try {
            Contents read = read(file);
            assertThat(read.damaged())
                    .as("only a snapshot has a second checksum")
                    .isIn(false, read.image().entries().isEmpty());
        } catch (Failure refusal) {
            assertThat(refusal.kind()).isEqualTo(Failure.Kind.INVALID);
        } catch (IllegalStateException refusal) {
            assertThat(refusal).hasMessageContaining("this cluster is at format");
        }
    }

    @Test
    void aLaterFormatIsRefusedAndNotTakenForDamage() {
        assertThatThrownBy(() -> read(StoreFormat.header(3))).hasMessageContaining("format version 2");
    }
}
