package dev.shardlog.cluster;

import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which nodes hold the seats of the {@link Seating}, whose addresses need not be those that the nodes announce. Every count of a majority of
 * the members goes by it. It is stored from the moment that some member does not vote.
 *
 * @param seats how many votes there are. A seat has no name while its member is at another address
 * @param names sorted
 */
@Since(Voters.LEVEL)
public record Voters(int seats, List<String> names) {
    public static final int LEVEL = 6;

    private static final String KEY = ValueKey.VOTERS.text();

    public static Voters of(ClusterState state) {
        return of(state, name -> false);
    }

    /** @param isSpare what else is known of a member. It counts only if nothing is stored, as below the {@link #LEVEL} */
    public static Voters of(ClusterState state, Predicate<String> isSpare) {
        return stored(state).orElseGet(() -> {
            List<String> names =
                    membersIn(state).stream().filter(isSpare.negate()).toList();
            return new Voters(names.size(), names);
        });
    }

    /** It changes whenever what is stored does. */
    public static long versionIn(ClusterState state) {
        return state.versionOf(KEY);
    }

    public static Optional<Voters> stored(ClusterState state) {
        return Optional.ofNullable(state.values().get(KEY)).map(stored -> Wire.decode(stored.bytes(), Voters.class));
    }

    /** The sorted names of all members that have not left, spares too. */
    public static List<String> membersIn(ClusterState state) {
        return Stream.concat(
                        state.settings().expected(Role.METADATA).stream(),
                        state.members(Role.METADATA).stream().map(Member::name))
                .distinct()
                .sorted()
                .toList();
    }

    /** How many of so many members vote. */
    public static int seatsFor(int members) {
        return members >= 5 ? 5 : members >= 3 ? 3 : 1;
    }

    public int majority() {
        return seats / 2 + 1;
    }

    public Command replacing(ClusterState seen) {
        return Command.Put.replacing(seen, KEY, Wire.encode(this));
    }

    void storeIn(Draft draft) {
        if (draft.format >= LEVEL) {
            draft.values().put(KEY, new Stored(draft.version(), Wire.encode(this)));
        }
    }

    /** Call it as a member is added, so that it never passes for a voter. */
    static void keep(Draft draft) {
        Voters before = of(draft.before);
        if (before.seats > 0 && stored(draft.before).isEmpty()) {
            before.storeIn(draft);
        }
    }

    static void forget(Draft draft) {
        draft.values().remove(KEY);
    }
}
