package dev.shardlog.recovery;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SeatSpread;
import dev.shardlog.cluster.Seating;
import dev.shardlog.cluster.Voters;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;

/**
 * The configurations of the members that a recovery has at hand, and who votes before and after it. Their lists decide that only in a
 * cluster whose members were never changed, since nothing keeps them up to date.
 */
public record MemberFolders(NavigableMap<String, Folder> byName) {
    /**
     * @param address the one that its node announces
     * @param seat the address that the member takes for its own on lists
     * @param listed the names on its list
     */
    public record Folder(Address address, Address seat, String zone, Set<String> listed) {}

    /** If the state does not name them, any member may be one, so there are more names than seats. */
    Voters mayVoteIn(ClusterState state) {
        return Voters.stored(state).orElseGet(() -> {
            List<String> members = Voters.membersIn(state);
            int seated = Seating.of(state).members().size();
            return new Voters(
                    seated > 0 ? seated : Math.min(Voters.seatsFor(members.size()), listed().size()), members);
        });
    }

    /** The folder of a member that has been removed may still lie among the others. */
    boolean isOfRemoved(String name, ClusterState state) {
        return byName.containsKey(name) && Seating.wasEverChanged(state) && state.hasLeft(name);
    }

    /** What seats the members in the new timeline, unless their lists can. It throws if a folder is missing. */
    Optional<Command> seating(ClusterState found, int term) {
        List<String> members = byName.keySet().stream()
                .filter(name -> !isOfRemoved(name, found))
                .toList();
        if (!Seating.wasEverChanged(found)) {
            requireSoundLists();
            // A member refuses a list that may leave out a majority.
            return 2 * listed().size() > members.size() ? Optional.empty() : Optional.of(seat(members, listed(), term));
        }
        members.forEach(name -> requireSeatMovedToo(name, found));
        Set<String> voted = votersIn(found);
        boolean isReplacedByList = members.containsAll(listed()) && !voted.containsAll(listed());
        List<String> missing =
                voted.stream().filter(name -> !members.contains(name)).sorted().toList();
        if (isReplacedByList) {
            requireSoundLists();
        } else if (!missing.isEmpty()
                || members.size() < Math.min(3, mayVoteIn(found).seats())) {
            throw Failure.invalid("the cluster's own list of members is " + Voters.membersIn(found)
                    + ", and the folders here are those of " + byName.keySet()
                    + ". Each that votes needs its folder, with or without data");
        }
        return Optional.of(seat(members, voted, term));
    }

    private static Set<String> votersIn(ClusterState state) {
        List<Address> seats = Seating.of(state).members();
        return Set.copyOf(Voters.stored(state)
                .map(Voters::names)
                .orElseGet(() -> state.members(Role.METADATA).stream()
                        .filter(row -> seats.contains(row.address()))
                        .map(Member::name)
                        .toList())
                .stream()
                .filter(name -> !state.hasLeft(name))
                .toList());
    }

    private Command seat(List<String> members, Set<String> preferred, int term) {
        List<Address> seats = SeatSpread.choose(
                Voters.seatsFor(members.size()),
                members.stream()
                        .sorted(Comparator.comparing(name -> !preferred.contains(name)))
                        .map(this::folder)
                        .map(folder -> new SeatSpread.Candidate(folder.seat(), folder.zone()))
                        .toList(),
                List.of());
        List<String> names = members.stream()
                .filter(name -> seats.contains(folder(name).seat()))
                .toList();
        if (Set.copyOf(seats).size() != names.size()) {
            throw Failure.invalid("two of the members " + names + " have the same address");
        }
        return new MemberCommand.Reseat(term, seats, List.of(), names);
    }

    /** A seat at an address that its member has left would be stored for good, and no edited list could move it. */
    private void requireSeatMovedToo(String name, ClusterState found) {
        Member row = found.members().get(name);
        Folder folder = folder(name);
        if (row != null
                && row.address().equals(folder.seat())
                && !folder.address().equals(folder.seat())) {
            throw Failure.invalid(name + " has moved to " + folder.address() + ", but its own entry under 'metadata'"
                    + " in its node.yaml still is " + folder.seat() + ". Correct that entry");
        }
    }

    private void requireSoundLists() {
        byName.forEach((name, member) -> {
            if (!byName.keySet().containsAll(member.listed())) {
                throw Failure.invalid(name + " lists the members " + member.listed()
                        + ", and the folders here are those of " + byName.keySet()
                        + ". Each needs its folder, with or without data");
            }
            if (!member.listed().equals(listed())) {
                throw Failure.invalid(name + " and " + byName.firstKey()
                        + " list different members. Write the same list into each node.yaml");
            }
        });
    }

    private Set<String> listed() {
        return folder(byName.firstKey()).listed();
    }

    private Folder folder(String name) {
        return requireNonNull(byName.get(name));
    }
}
