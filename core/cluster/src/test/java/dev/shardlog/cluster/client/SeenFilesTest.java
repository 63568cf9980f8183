package dev.shardlog.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.FileKind;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.backends.KnownEnds;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.testkit.SimDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No file passes for {@link SeenVersion} or {@link SeenEnds}, and those of earlier releases, with plain checksums, are read. */
class SeenFilesTest {
    private static final long ERA = 0x1234_5678_9abc_def0L;
    private static final List<Long> VERSION = List.of(42L, ERA, 40L, 39L);

    private final SimDisk disk = new SimDisk(new SplittableRandom(1));

    private void writePlain(String name, List<Long> numbers) throws IOException {
        ByteBuffer out = ByteBuffer.allocate(4 + 8 * numbers.size()).putInt(0);
        numbers.forEach(out::putLong);
        disk.replace(name, Bytes.stamp(out.array()));
    }

    private void assertBothSayNothing() {
        assertThat(SeenVersion.read(disk)).isEqualTo(Seen.NOTHING);
        assertThat(SeenVersion.readDebt(disk)).isZero();
        assertThat(SeenVersion.readArchived(disk)).isZero();
        assertThat(SeenEnds.read(disk)).isEqualTo(KnownEnds.NONE);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void eachIsReadUnderItsOwnNameOnly(boolean isVersionMasked, boolean areEndsMasked) throws IOException {
        for (int shards = 1; shards <= 16; shards++) {
            List<Long> ends = LongStream.range(1000, 1000L + shards).boxed().toList();
            writePlain(SeenVersion.FILE, VERSION);
            writePlain(SeenEnds.FILE, ends);
            if (isVersionMasked) {
                SeenFiles.write(disk, SeenVersion.FILE, FileKind.SEEN_VERSION, VERSION, false);
            }
            if (areEndsMasked) {
                SeenFiles.write(disk, SeenEnds.FILE, FileKind.SEEN_ENDS, ends, false);
            }
            assertThat(SeenVersion.read(disk)).isEqualTo(new Seen(42, ERA));
            assertThat(SeenVersion.readDebt(disk)).isEqualTo(40);
            assertThat(SeenVersion.readArchived(disk)).isEqualTo(39);
            assertThat(SeenEnds.read(disk).positions()).isEqualTo(ends);

            disk.swapFiles(SeenVersion.FILE, SeenEnds.FILE);
            assertBothSayNothing();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-7, 0, 7})
    void aVersionFromBeforeErasIsReadWhateverFollowsIt(long unused) throws IOException {
        writePlain(SeenVersion.FILE, List.of(42L, unused));
        assertThat(SeenVersion.read(disk)).isEqualTo(new Seen(42, 0));
    }

    /** A list of receipts begins with a CBOR map, and an inventory or a data file with a magic number. */
    @ParameterizedTest
    @ValueSource(longs = {0xbf6e_7275_6e73_5369L, 0x534c_4956_0000_0002L})
    void aRolesFilePassesForNeither(long start) throws IOException {
        writePlain(SeenVersion.FILE, List.of(start, 1L, 2L, 3L));
        writePlain(SeenEnds.FILE, List.of(start, 1L, 2L));
        assertBothSayNothing();
    }

    @Test
    void aLongerFileThatTakesTheNameUnderARunningNodeIsReplaced() throws IOException {
        disk.replace(SeenVersion.FILE, new byte[100]);
        SeenFiles.write(disk, SeenVersion.FILE, FileKind.SEEN_VERSION, VERSION, false);
        disk.losePower();
        assertThat(SeenVersion.read(disk)).isEqualTo(new Seen(42, ERA));
    }
}
