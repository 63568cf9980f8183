package dev.shardlog.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class ChainTest {
    private static final Placement NOWHERE = new Placement(List.of());
    private static final Destination ELSEWHERE = new Destination("objects", NOWHERE);

    private Chain chain = Chain.EMPTY.nextEpoch();

    private SegmentId link(int number, long lengthOfLast) {
        Segment last = chain.open();
        SegmentId id = new SegmentId(0, chain.epoch(), number);
        Segment next = Segment.open(id, "brokers", NOWHERE, last == null ? 0 : last.positionAfter(lengthOfLast));
        chain = chain.link(new Link(last == null ? null : last.id(), new Segment.End(lengthOfLast, 0, 0), next));
        return id;
    }

    @Test
    void aChainOfEveryKindOfSegmentSurvivesEncoding() {
        assertThat(Wire.decode(Wire.encode(chain), Chain.class)).isEqualTo(chain);
        link(0, 0);
        SegmentId copied = link(1, 0);
        link(2, 7);
        chain = chain.nextEpoch().nextCopy().adopt(copied, Chain.copyId(0, 1), ELSEWHERE);
        chain = chain.checkpointed(link(0, 3));
        assertThat(chain.fate(Chain.copyId(0, 1))).isEqualTo(new Fate.Ended(7));
        assertThat(Wire.decode(Wire.encode(chain), Chain.class)).isEqualTo(chain);
    }

    @Test
    void aSegmentAddsUnderFiftyBytesToTheMetadata() {
        link(0, 0);
        int before = Wire.encode(chain).length;
        IntStream.rangeClosed(1, 200).forEach(number -> link(number, 1_000_000));
        assertThat(Wire.encode(chain).length - before).isLessThan(200 * 50);
    }

    @Test
    void aComparisonNamesOnlyWhatChanged() {
        List<SegmentId> ids =
                IntStream.range(0, 200).mapToObj(number -> link(number, 5)).toList();
        Chain earlier = chain;
        SegmentId added = link(200, 5);
        SegmentId copy = Chain.copyId(0, 1);
        chain = chain.trim(ids.get(1), Long.MAX_VALUE).nextCopy().adopt(ids.get(50), copy, ELSEWHERE);
        List<Segment> removed = new ArrayList<>();
        List<Segment> changed = new ArrayList<>();
        chain.compareWith(earlier, removed::add, changed::add);
        assertThat(removed).extracting(Segment::storedAs).containsExactly(ids.getFirst(), ids.get(50));
        assertThat(changed).extracting(Segment::storedAs).containsExactly(copy, ids.getLast(), added);
    }

    @Test
    void aComparisonNamesAnAnnouncedSegmentUntilALinkDropsIt() {
        link(0, 0);
        Chain earlier = chain.nextEpoch();
        Segment announced = Segment.announcement(0, earlier.epoch(), ELSEWHERE);
        chain = earlier.announce(announced);
        List<Segment> removed = new ArrayList<>();
        List<Segment> changed = new ArrayList<>();
        chain.compareWith(earlier, removed::add, changed::add);
        chain.nextEpoch().compareWith(chain, removed::add, changed::add);
        assertThat(changed).containsExactly(announced);
        assertThat(removed).isEmpty();

        earlier = chain;
        link(1, 5);
        chain.compareWith(earlier, removed::add, changed::add);
        assertThat(removed).containsExactly(announced);
    }

    @Test
    @Tag("trap-20")
    void noTrimPassesTheNewestDurableCheckpoint() {
        link(0, 0);
        SegmentId newestCheckpoint = link(1, 5);
        link(2, 3);
        SegmentId open = link(3, 0);
        assertThat(chain.trim(open, Long.MAX_VALUE).segments().getFirst().id()).isEqualTo(newestCheckpoint);
        assertThat(chain.checkpointed(open).trim(open, Long.MAX_VALUE).segments())
                .extracting(Segment::id)
                .containsExactly(open);
    }

    @Test
    @Tag("trap-18")
    void aSegmentOutsideTheChainDiesOnceItCannotBeLinked() {
        link(0, 0);
        SegmentId spare = new SegmentId(0, 1, 1);
        assertThat(chain.fate(spare)).isInstanceOf(Fate.Open.class);
        assertThat(chain.fate(new SegmentId(0, 2, 0)))
                .as("from an epoch not seen yet")
                .isInstanceOf(Fate.Open.class);
        Chain deposed = chain.nextEpoch();
        assertThat(deposed.fate(spare)).as("a takeover may finish a roll to it").isInstanceOf(Fate.Open.class);
        Segment last = chain.segments().getLast();
        Segment heirs = Segment.announcement(0, deposed.epoch(), Destination.of(last));
        assertThat(deposed.nextEpoch().fate(heirs.id())).isInstanceOf(Fate.Dead.class);
        assertThat(deposed.link(new Link(last.id(), new Segment.End(0, 0, 0), heirs))
                        .fate(spare))
                .isInstanceOf(Fate.Dead.class);
        link(2, 1);
        assertThat(chain.fate(spare)).isInstanceOf(Fate.Dead.class);
    }

    @Test
    void onlyTheLatestCopyReplacesItsOriginal() {
        SegmentId original = link(0, 0);
        link(1, 5);
        chain = chain.nextCopy().nextCopy();
        SegmentId abandoned = Chain.copyId(0, 1);
        SegmentId latest = Chain.copyId(0, 2);
        assertThat(chain.fate(abandoned)).isInstanceOf(Fate.Dead.class);
        assertThat(chain.adopt(original, abandoned, ELSEWHERE)).isEqualTo(chain);

        chain = chain.adopt(original, latest, ELSEWHERE);
        assertThat(chain.fate(original)).isInstanceOf(Fate.Dead.class);
        assertThat(chain.fate(latest)).isEqualTo(new Fate.Ended(5));
        assertThat(chain.covering(3).backend()).isEqualTo("objects");
    }
}
