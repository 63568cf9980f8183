package dev.shardlog.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Wire;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class OffsetSetTest {
    @Property(seed = "1", tries = 300)
    void agreesWithASetOfBits(
            @ForAll @Size(max = 12) List<@IntRange(max = 40) Integer> left,
            @ForAll @Size(max = 12) List<@IntRange(max = 40) Integer> right) {
        OffsetSet first = ranges(left);
        OffsetSet second = ranges(right);
        BitSet firstBits = bits(left);
        BitSet secondBits = bits(right);
        for (int at = 0; at <= 41; at++) {
            assertThat(first.reachFrom(at)).isEqualTo(firstBits.nextClearBit(at));
            assertThat(first.plus(second).contains(at)).isEqualTo(firstBits.get(at) || secondBits.get(at));
            assertThat(first.minus(second).contains(at)).isEqualTo(firstBits.get(at) && !secondBits.get(at));
        }
        assertThat(Wire.decode(Wire.encode(first), OffsetSet.class)).isEqualTo(first);
    }

    private static OffsetSet ranges(List<Integer> edges) {
        return new OffsetSet(IntStream.range(0, edges.size() / 2)
                .mapToObj(pair -> new OffsetSet.Span(edges.get(2 * pair), edges.get(2 * pair + 1)))
                .toList());
    }

    private static BitSet bits(List<Integer> edges) {
        BitSet bits = new BitSet();
        for (int at = 0; at + 1 < edges.size(); at += 2) {
            IntStream.range(edges.get(at), edges.get(at + 1)).forEach(bits::set);
        }
        return bits;
    }
}
