package dev.shardlog.protocol;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks a writer to pass an append on to another writer, which the sender does not reach, and to pass the answers back.
 *
 * @param to the address of a writer in the {@link Routes}. Any other is refused
 * @param append null to learn only whether that writer answers. It may then be the one that is asked
 */
@WireName("writer.detour")
public record Detour(Address to, @Nullable Append append)
        implements Request<Append.Answers>, Request.CarriesLog, Request.FromClient {
    /** The same for a page of that writer's aliases. */
    @WireName("writer.detour-aliases")
    public record ForAliases(Address to, Aliases.Lookup lookup)
            implements Request<Aliases.Page>, Request.FromClient, Request.NamesIndexes<Aliases.Page> {
        @Override
        public Aliases.Page shownTo(Principal limited, Aliases.Page page) {
            return lookup.shownTo(limited, page);
        }

        @Override
        public boolean writes() {
            return lookup.writes();
        }
    }

    /** The same for a producer's last entries. */
    @WireName("writer.detour-last-entries")
    public record ForLastEntries(Address to, LastEntries question)
            implements Request<LastEntries.Found>, Request.FromClient {
        @Override
        public void refuseWhatOnlyNodesMay() {
            question.refuseWhatOnlyNodesMay();
        }

        @Override
        public List<Request.Holder> holders() {
            return question.holders();
        }
    }

    /** The same for a hold, which only a node may ask for. */
    @WireName("writer.detour-hold-names")
    public record ForHold(Address to, HoldNames hold) implements Request<HoldNames.Held> {}

    /** The same for its release. */
    @WireName("writer.detour-release-names")
    public record ForRelease(Address to, ReleaseNames release) implements Request<ReleaseNames.Released> {}

    @Override
    public void refuseWhatOnlyNodesMay() {
        if (append != null) {
            append.refuseWhatOnlyNodesMay();
        }
    }

    @Override
    public List<Request.Holder> holders() {
        return append == null ? List.of() : append.holders();
    }

    @Override
    public boolean writesTo(Predicate<String> indexes) {
        return append != null && append.writesTo(indexes);
    }

    @Override
    public Detour barred() {
        return append == null ? this : new Detour(to, append.barred());
    }
}
