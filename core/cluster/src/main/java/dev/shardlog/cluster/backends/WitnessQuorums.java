package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which {@link Witness}es are enough. A writer releases what a quorum has noted, so a takeover has heard of every released write unless
 * those that it has not heard include a quorum. A quorum is one of these:
 *
 * <ul>
 *   <li>a writer and most voting members;
 *   <li>a writer, and stand-ins in two places, which are not only members;
 *   <li>most voting members, and other stand-ins in two places.
 * </ul>
 *
 * A stand-in is any witness but a writer.
 * A place is what may fail at once: a zone, or a host if there is one zone, or a node if there is one host.
 */
public final class WitnessQuorums {
    private final List<Member> all;
    private final List<Member> voters;
    private final Function<Member, String> place;

    public WitnessQuorums(ClusterState state) {
        all = Witness.allIn(state);
        voters = Witness.votersIn(state);
        place = Stream.<Function<Member, String>>of(
                        Member::zone, node -> node.address().host())
                .filter(each -> differ(all.stream(), each))
                .findFirst()
                .orElse(Member::name);
    }

    public static boolean hasLastingDisk(Member node) {
        return node.role() == Role.METADATA || node.role().storesData();
    }

    /** Services and coordinators may get a new disk at each start, so no shard can wait for their old ones. */
    public static boolean countsIfEmptied(Member node) {
        return hasLastingDisk(node) || node.role() == Role.WRITER;
    }

    /** Whether the witnesses that pass a test include a quorum. */
    public boolean isAmong(Predicate<Member> some) {
        boolean hasWriter = all.stream().anyMatch(node -> node.role() == Role.WRITER && some.test(node));
        boolean hasMostVoters = 2 * voters.stream().filter(some).count() > voters.size();
        if (hasWriter == hasMostVoters) {
            return hasWriter;
        }
        List<Member> among = standIns()
                .filter(node -> some.test(node) && (hasWriter || node.role() != Role.METADATA))
                .toList();
        return Witness.membersAmong(among) < among.size() && differ(among.stream(), place);
    }

    /** Whether one ordinary fault can silence these: that of a place, or of the metadata. A small cluster may then have no quorum left. */
    public boolean canFailTogether(Predicate<Member> some) {
        return !differ(all.stream().filter(some), place)
                || all.stream().filter(some).allMatch(node -> node.role() == Role.METADATA);
    }

    /** Whether a node would give the stand-ins among some witnesses a further place. */
    public boolean widens(Member node, Predicate<Member> some) {
        return standIns().filter(some).noneMatch(other -> place.apply(other).equals(place.apply(node)));
    }

    /** Whether these are witnesses, and lie in one place. */
    public boolean areInOnePlace(Set<String> names) {
        List<Member> named =
                all.stream().filter(node -> names.contains(node.name())).toList();
        return named.size() == names.size() && !differ(named.stream(), place);
    }

    public List<String> namesAmong(Predicate<Member> some) {
        return all.stream().filter(some).map(Member::name).toList();
    }

    private Stream<Member> standIns() {
        return all.stream().filter(node -> node.role() != Role.WRITER);
    }

    private static boolean differ(Stream<Member> nodes, Function<Member, String> by) {
        return nodes.map(by).distinct().limit(2).count() > 1;
    }
}
