package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.loglet.Registry.Liveness;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Lets a dismissed node go once nothing depends on it. Others move its work: this only watches. */
final class Departures {
    private Departures() {}

    static Optional<Command> plan(ClusterState state) {
        return leaving(state)
                .filter(member -> burden(member, state).isEmpty())
                .findFirst()
                .map(member -> member.role() == Role.BROKER || member.role() == Role.OBJECT_LOG
                        ? new MemberCommand.LetGo(member.name())
                        : new MemberCommand.Judge(member.name(), member.incarnation(), Liveness.LOST));
    }

    /** What each node that is leaving has yet to hand over, in words for an operator. */
    static List<String> progress(ClusterState state) {
        return leaving(state)
                .map(member -> member.name()
                        + burden(member, state).map(" to hand over "::concat).orElse(" to leave"))
                .toList();
    }

    private static Stream<Member> leaving(ClusterState state) {
        return state.members().values().stream().filter(member -> state.isLeaving(member.name()));
    }

    private static Optional<String> burden(Member member, ClusterState state) {
        String name = member.name();
        return switch (member.role()) {
            case BROKER -> counted(state.segmentsNeeding(member).count(), "segments");
            case WRITER -> counted(shards(state, shard -> shard.owner().equals(name)), "shards");
            case INDEXER ->
                counted(
                        state.layout().heldBy(name).stream()
                                .flatMap(partition -> partition.shards().stream())
                                .distinct()
                                .count(),
                        "shards");
            case OBJECT_LOG ->
                counted(shards(state, shard -> isOpenOn(shard, name)), "shards")
                        .or(() -> Optional.of("the history on '" + member.backend()
                                        + "', which needs a drain or another service")
                                .filter(history -> state.isLastWayToSegments(member)));
            case COORDINATOR ->
                state.members(Role.COORDINATOR).stream().anyMatch(other -> other.up() && !state.isLeaving(other.name()))
                        ? Optional.empty()
                        : Optional.of("its duties to a coordinator that is up");
            // The metadata leader lets it go.
            case METADATA -> Optional.of("its seat and its notes");
            case OBJECT_STORE -> Optional.empty();
        };
    }

    private static boolean isOpenOn(Shard shard, String server) {
        return shard.chain().unended().stream()
                .anyMatch(segment -> segment.placement().names(server));
    }

    private static long shards(ClusterState state, Predicate<Shard> test) {
        return state.shards().stream().filter(test).count();
    }

    private static Optional<String> counted(long count, String things) {
        return count == 0 ? Optional.empty() : Optional.of(count + " " + things);
    }
}
