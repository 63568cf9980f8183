package dev.shardlog.objectlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.catalog.Watermark;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimBucket;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

/** The stored formats. */
class FormatTest {
    private static Table table(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        return new Table(
                random.nextLong(),
                IntStream.rangeClosed(0, random.nextInt(20))
                        .mapToObj(index -> {
                            long offset = random.nextLong(1L << 62);
                            return new Table.Run(
                                    segment(random),
                                    offset,
                                    offset + 1 + random.nextLong(1L << 40),
                                    offset / 2,
                                    Block.HEADER_BYTES + random.nextInt(1000));
                        })
                        .toList());
    }

    private static SegmentId segment(RandomGenerator random) {
        return new SegmentId(7, random.nextInt(1 << random.nextInt(31)), random.nextInt(1 << random.nextInt(31)));
    }

    @Property(seed = "1", tries = 300)
    void tablesAndDirectoriesReadBack(@ForAll List<Long> seeds) {
        List<Table> tables = seeds.stream().map(FormatTest::table).toList();
        assertThat(Table.splitDirectory(Table.joinDirectory(tables))).isEqualTo(tables);
        tables.forEach(
                table -> assertThat(Table.parse(table.allocateObject(), 0)).isEqualTo(table));
    }

    @Property(seed = "2")
    void anyFlippedBitOrCutIsNoticed(@ForAll long seed, @ForAll @IntRange(min = 0) int place) {
        Table table = table(seed);
        byte[] object = table.allocateObject();
        assertThatThrownBy(() -> Table.parse(Arrays.copyOf(object, place % table.bytes()), 0))
                .isInstanceOf(Failure.class);
        object[place / 8 % table.bytes()] ^= (byte) (1 << (place % 8));
        assertThatThrownBy(() -> Table.parse(object, 0)).isInstanceOf(Failure.class);
    }

    @Property(seed = "3", tries = 5000)
    void nonsenseWithAGoodChecksumIsRefusedOrHarmless(
            @ForAll long seed, @ForAll @IntRange(min = 0) int place, @ForAll int value) {
        byte[] bytes = Table.joinDirectory(List.of(table(seed)));
        Bytes.putInt(bytes, place % (bytes.length - 4), value);
        Bytes.putInt(bytes, bytes.length - 4, Bytes.crc32c(bytes, 0, bytes.length - 4));
        try {
            Table parsed = Table.parse(bytes, 0);
            assertThat(parsed.objectBytes()).isPositive();
            assertThat(parsed.runs()).allMatch(run -> run.offset() < run.next());
        } catch (Failure refusal) {
            assertThat(refusal.kind()).isEqualTo(Failure.Kind.UNKNOWN);
        }
    }

    @Property(seed = "4")
    void aListingStartsAtTheFirstPackThatStopsAfterTheOffset(
            @ForAll long seed, @ForAll @IntRange(min = -1, max = 1) int beyond, @ForAll boolean sameSegment) {
        Table table = table(seed);
        Table.Run last = table.runs().getLast();
        String key = Keys.pack(table, ~seed);
        assertThat(Keys.parsePack(key))
                .contains(new Keys.Pack(
                        key,
                        table.runs().getFirst().segment(),
                        table.runs().getFirst().offset(),
                        last.segment(),
                        last.next(),
                        OptionalLong.of(~seed)));

        SegmentId segment = sameSegment ? last.segment() : segment(new SplittableRandom(~seed));
        int order = segment.compareTo(last.segment());
        assertThat(key.compareTo(Keys.packsUpTo(Keys.rootOf(~seed), segment, last.next() + beyond)) > 0)
                .isEqualTo(order < 0 || (order == 0 && beyond < 0));
    }

    @Property(seed = "5")
    void strangeKeysAreIgnored(@ForAll String rest) {
        assertThat(Keys.parseSequence(Keys.log(1) + rest)).isEmpty();
        assertThat(Keys.parseDirectory(Keys.log(1) + "d-" + rest)).isEmpty();
        assertThat(Keys.parsePack(Keys.packs(1) + rest)).isEmpty();
    }

    /** The fixture is a bucket, one key and its bytes a line. It must never be made again. */
    static void loadFirstVersion(SimBucket bucket) throws IOException {
        try (InputStream fixture = requireNonNull(FormatTest.class.getResourceAsStream("/bucket-v1.txt"))) {
            new String(fixture.readAllBytes(), StandardCharsets.US_ASCII)
                    .lines()
                    .map(line -> line.split(" ", 2))
                    .forEach(
                            line -> bucket.objects().put(line[0], HexFormat.of().parseHex(line[1])));
        }
    }

    @Test
    void aBucketOfTheFirstVersionOpens() throws IOException {
        Scene scene = new Scene(2, 1, Tunings.SMALL);
        loadFirstVersion(scene.bucket);
        long incarnation = Keys.parseIncarnation(scene.shared().getFirst()).orElseThrow();
        Placement placement = new Placement(List.of(new Placement.Holder("gone", incarnation)));
        Loglet packed = scene.other.loglet(new SegmentId(0, 1, 0), placement);
        Loglet open = scene.other.loglet(new SegmentId(1, 1, 0), placement);

        assertThat(scene.requestsFor(
                        SimBucket.Verb.GET,
                        () -> assertThat(scene.world.await(open.findTail())).isEqualTo(5)))
                .as("one directory, one table, four deleted objects, and a stride past the last")
                .isEqualTo(2 + 4 + Watermark.STRIDE);
        assertThat(scene.world.await(open.read(0, 5, 1000)))
                .extracting(Block::offset)
                .containsExactly(0L, 1L, 2L, 3L, 4L);
        assertThat(scene.world.await(packed.read(1, 4, 1000)))
                .extracting(Block::offset)
                .containsExactly(1L, 2L, 3L);
    }

    @Test
    void aWatermarkOfTheFirstVersionHasSettledNothing() {
        byte[] note = HexFormat.of()
                .parseHex("01" + "0000000000000007" + "000000030000000100000000" + "0000000000000000"
                        + "0000000000000005");
        assertThat(Watermark.decode(note))
                .isEqualTo(new Watermark(7, 0, List.of(new Watermark.Span(new SegmentId(3, 1, 0), 0, 5))));
    }
}
