package dev.shardlog.protocol;

import java.util.List;
import java.util.Set;

/**
 * Names that a message depends on. A writer does not act on the message while it {@linkplain HoldNames holds} one of them.
 *
 * @param any whether they were too many to list, so that every hold counts
 */
public record UsedNames(List<String> names, boolean any) {
    public static final UsedNames NONE = new UsedNames(List.of(), false);

    private static final int MOST_LISTED = 64;

    public static UsedNames of(Set<String> names) {
        return names.size() > MOST_LISTED
                ? new UsedNames(List.of(), true)
                : new UsedNames(names.stream().sorted().toList(), false);
    }

    public boolean overlaps(Set<String> held) {
        return !held.isEmpty() && (any || names.stream().anyMatch(held::contains));
    }
}
