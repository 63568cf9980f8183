package dev.shardlog.gateway.documents;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which deletes of a request may have found no index when its first copy came, other than those that find none now. */
final class AbsenceGuesses {
    /** Up to so many names, every choice of them is tried. */
    private static final int FEW_NAMES = 5;

    /** Each takes a trip to a writer. */
    private static final int MOST_GUESSES = 64;

    private final List<String> deleted;
    private final List<String> names;
    private final BitSet absentNow;
    private int made;

    /** @param deleted the name that each delete gives */
    AbsenceGuesses(List<String> deleted, BitSet absentNow) {
        this.deleted = deleted;
        this.names = deleted.stream().distinct().toList();
        this.absentNow = absentNow;
    }

    /** The places of the deletes, in groups of so few names that all guesses can be tried. */
    static List<List<Integer>> partsOf(List<String> deleted) {
        Map<String, Integer> numbers = new HashMap<>();
        List<List<Integer>> parts = new ArrayList<>();
        for (int place = 0; place < deleted.size(); place++) {
            numbers.putIfAbsent(deleted.get(place), numbers.size());
            int part = requireNonNull(numbers.get(deleted.get(place))) / FEW_NAMES;
            if (part == parts.size()) {
                parts.add(new ArrayList<>());
            }
            parts.get(part).add(place);
        }
        return parts;
    }

    /** Whether the guesses leave nothing out. */
    boolean wereAll() {
        return names.size() <= FEW_NAMES;
    }

    /** Null after the last. Of many names, it guesses that none was absent, that all were, or that one has come or gone. Only a claim from below {@link KeyClaims#PARTS_LEVEL} needs the last two. */
    @Nullable
    BitSet next() {
        int guess = made++;
        if (wereAll()) {
            int changed = guess + 1;
            return changed == 1 << names.size() ? null : flipping(name -> (changed >> names.indexOf(name) & 1) == 1);
        }
        if (guess < 2) {
            BitSet absent = new BitSet();
            absent.set(0, deleted.size(), guess == 1);
            return absent;
        }
        return guess >= Math.min(MOST_GUESSES, names.size() + 2) ? null : flipping(names.get(guess - 2)::equals);
    }

    private BitSet flipping(Predicate<String> hasChanged) {
        return IntStream.range(0, deleted.size())
                .filter(place -> absentNow.get(place) != hasChanged.test(deleted.get(place)))
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
