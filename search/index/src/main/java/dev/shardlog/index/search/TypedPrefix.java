package dev.shardlog.index.search;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.index.matching.Budget;
import dev.shardlog.query.suggest.Completing;
import dev.shardlog.runtime.Failure;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.jspecify.annotations.Nullable;

/** The start of a completion's key, as it was typed: perhaps with mistakes, and in several ways if it has synonyms. */
final class TypedPrefix {
    /** Making the automaton for more would take long. */
    private static final int MOST_FUZZY_BYTES = 256;

    private static final int STEPS_FOR_A_BYTE = 50_000;
    private static final int LAST_BYTE = 255;

    /** What each key that fits starts with. */
    final BytesRef certain;

    private final BytesRef typed;
    private final boolean scoresLikeness;
    private final @Nullable ByteRunAutomaton near;

    TypedPrefix(BytesRef typed, Completing.@Nullable Typos typos, Budget budget) {
        this.typed = typed;
        this.scoresLikeness = typos != null;
        if (typos == null || typed.length <= typos.exactLength() || typed.length < typos.leastLength()) {
            this.certain = typed;
            this.near = null;
            return;
        }
        if (typed.length > MOST_FUZZY_BYTES) {
            throw Failure.invalid("a fuzzy [completion] takes a prefix of at most " + MOST_FUZZY_BYTES + " bytes");
        }
        budget.spendOnDetails((long) STEPS_FOR_A_BYTE * typed.length);
        int[] units = typos.inCodePoints()
                ? typed.utf8ToString().codePoints().toArray()
                : IntStream.range(0, typed.length)
                        .map(at -> Byte.toUnsignedInt(typed.bytes[typed.offset + at]))
                        .toArray();
        int exact = Math.min(units.length, typos.exactLength());
        String start = new String(units, 0, exact);
        Automaton edits = new LevenshteinAutomata(
                        Arrays.copyOfRange(units, exact, units.length),
                        typos.inCodePoints() ? Character.MAX_CODE_POINT : LAST_BYTE,
                        typos.transpositions())
                .toAutomaton(typos.edits(), start);
        this.certain = new BytesRef(start.getBytes(typos.inCodePoints() ? UTF_8 : ISO_8859_1));
        this.near = new ByteRunAutomaton(edits, !typos.inCodePoints());
    }

    /** Whether every key that starts with {@link #certain} fits, and has the same likeness. */
    boolean isExact() {
        return near == null;
    }

    /** The length of the shortest start of a term that fits. If none does, minus the length of a start that no term which fits has. */
    int fitOf(BytesRef term) {
        if (near == null) {
            return 1 + certain.length;
        }
        int length = 1;
        for (int state = 0; !near.isAccept(state); length++) {
            int next = Byte.toUnsignedInt(term.bytes[term.offset + length]);
            state = next == 0 ? -1 : near.step(state, next);
            if (state < 0) {
                return -(1 + length);
            }
        }
        return length;
    }

    /** As in OpenSearch, the bytes of the key that the typed text shares with the shortest start that fits it; 0 unless it is fuzzy. */
    int likenessOf(BytesRef start) {
        if (!scoresLikeness) {
            return 0;
        }
        int differs = Arrays.mismatch(
                start.bytes,
                start.offset + 1,
                start.offset + start.length,
                typed.bytes,
                typed.offset,
                typed.offset + typed.length);
        return differs < 0 ? typed.length : differs;
    }
}
