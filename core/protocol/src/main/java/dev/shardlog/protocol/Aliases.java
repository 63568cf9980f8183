package dev.shardlog.protocol;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which index takes the writes to each name. A sender resolves names itself, since the index is part of the shard's hash,
 * and says in each {@link Append} which version it used. A writer that knows a later one logs nothing new of it. So a stale
 * copy costs a resend, never a write to the wrong index.
 *
 * @param version rises whenever a name's writes are sent elsewhere, or an index is deleted
 * @param byName the names that are or were aliases; any other stands for itself
 */
public record Aliases(long version, Map<String, Alias> byName) {
    public static final Aliases NONE = new Aliases(0, Map.of());

    /** A {@link Page} ends once it has this many names and former indexes. */
    public static final int PAGE_ROWS = 2000;

    /**
     * @param index null if it has no write index
     * @param former newest first
     * @param complete false once the oldest of {@code former} have been forgotten
     */
    public record Alias(@Nullable String index, List<Former> former, boolean complete) {}

    /**
     * Where a name's writes went before the version {@code until}.
     *
     * @param exists whether that index still takes the rest of a request: it has been neither deleted nor copied
     * @param free whether it never was an index: the alias took a name that nothing had been written to
     * @param copied whether a reindex has ended this, and the next index has taken over all that was logged until then
     */
    public record Former(@Nullable String index, long until, boolean exists, boolean free, boolean copied) {}

    /**
     * @param next where the next page starts, which names no alias; null for the last
     * @param unwritable the indexes of each alias here that has no write index. They tell only which tokens may learn of it
     */
    public record Page(Aliases part, @Nullable String next, Map<String, List<String>> unwritable) {
        public Page(Aliases part, @Nullable String next) {
            this(part, next, Map.of());
        }
    }

    /**
     * Asks a writer for a page of its copy, from an earlier page's {@code next} on. The first starts from the empty string.
     *
     * @param current names that the copy has to be right for. The writer refuses while it holds one
     */
    @WireName("writer.aliases")
    public record Lookup(String from, UsedNames current)
            implements Request<Page>, Request.FromClient, Request.NamesIndexes<Page> {
        /** A producer resolves names itself, so it needs those that lead to its own indexes too. */
        @Override
        public Page shownTo(Principal limited, Page page) {
            Map<String, Alias> own = new TreeMap<>();
            page.part().byName().forEach((name, alias) -> {
                String index = alias.index();
                List<String> indexes = index == null ? page.unwritable().getOrDefault(name, List.of()) : List.of(index);
                Alias shown = withOwnPast(limited, name, alias);
                if (limited.mayUse(name) || indexes.stream().anyMatch(limited::mayUse)) {
                    own.put(name, shown);
                } else if (shown.former().stream()
                        .anyMatch(former -> former.index() != null && limited.mayUse(former.index()))) {
                    // Its writes may still be under way to the index that the alias has left.
                    own.put(name, new Alias(null, shown.former(), shown.complete()));
                }
            });
            return new Page(new Aliases(page.part().version(), own), page.next());
        }

        /** A writer takes no write of such a token to a foreign index, even through an alias, so its producer needs none. */
        private static Alias withOwnPast(Principal limited, String name, Alias alias) {
            List<Former> own = alias.former().stream()
                    .filter(former ->
                            former.index() == null || name.equals(former.index()) || limited.mayUse(former.index()))
                    .toList();
            return new Alias(
                    alias.index(),
                    own,
                    alias.complete() && own.size() == alias.former().size());
        }

        @Override
        public boolean writes() {
            return false;
        }
    }

    /** Null for an alias that has no write index. */
    public @Nullable String indexOf(String name) {
        Alias alias = byName.get(name);
        return alias == null ? name : alias.index();
    }

    /** What {@link #indexOf} gave in an earlier version. */
    public @Nullable String indexAt(String name, long earlier) {
        String index = indexOf(name);
        for (Former former : formerOf(name)) {
            if (earlier < former.until()) {
                index = former.index();
            }
        }
        return index;
    }

    public List<Former> formerOf(String name) {
        Alias alias = byName.get(name);
        return alias == null ? List.of() : alias.former();
    }

    public boolean isComplete(String name) {
        Alias alias = byName.get(name);
        return alias == null || alias.complete();
    }

    /** Whether a write that was once resolved to {@code index} may still go there, and is neither left behind by a copy nor brings it back from deletion. */
    public boolean mayStay(String name, String index) {
        return index.equals(indexOf(name))
                || (!wasCopied(name, index)
                        && formerOf(name).stream().anyMatch(former -> former.exists() && index.equals(former.index())));
    }

    /** Whether the name has last left this index by a reindex. */
    public boolean wasCopied(String name, String index) {
        return lastLeft(name, index).filter(Former::copied).isPresent();
    }

    /** Whether the name was free when an alias last took it. */
    public boolean wasFree(String name) {
        return lastLeft(name, name).filter(Former::free).isPresent();
    }

    private Optional<Former> lastLeft(String name, String index) {
        return formerOf(name).stream()
                .filter(former -> index.equals(former.index()))
                .findFirst();
    }

    public static Failure noWriteIndex(String alias) {
        return Failure.invalid("no write index is defined for alias [" + alias + "]");
    }

    /** For writes that were logged in part, and whose rest has nowhere to go. */
    public static Failure lostWriteIndex(String alias) {
        return Failure.conflict("some of the writes went to an index that has been deleted since, and alias [" + alias
                + "] has no write index for the others");
    }
}
