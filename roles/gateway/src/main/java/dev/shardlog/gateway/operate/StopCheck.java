package dev.shardlog.gateway.operate;

import dev.shardlog.client.api.StopVerdict;
import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.BundledStore;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.StoppingNodes;
import dev.shardlog.gateway.calls.Survey;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.protocol.ShardSet;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Whether every shard, partition and quorum would go on without one node. It counts only on nodes that have just answered. */
final class StopCheck {
    private final Survey survey;
    private final ClusterState state;
    private final Map<String, Condition> answered;
    private final String node;
    private final List<String> reasons = new ArrayList<>();

    private StopCheck(Survey survey, Map<String, Condition> answered, String node) {
        this.survey = survey;
        this.state = survey.state();
        this.answered = answered;
        this.node = node;
    }

    /** @param answered what the runs that the survey lists have said since */
    static StopVerdict of(Survey survey, Map<String, Condition> answered, String node) {
        return new StopCheck(survey, answered, node).verdict();
    }

    private StopVerdict verdict() {
        if (!survey.confirmed()) {
            reasons.add("the metadata store does not answer");
        } else if (!state.settings().expected().containsKey(node)
                && !state.members().containsKey(node)) {
            throw new Failure(Failure.Kind.NOT_FOUND, "no node '" + node + "'");
        } else {
            checkMembers();
            checkWriters();
            state.backends().values().forEach(this::checkBackend);
            checkStores();
            state.layout().partitions().forEach(this::checkPartition);
        }
        List<String> away = state.settings().expected().keySet().stream()
                .filter(name -> !isSound(name))
                .toList();
        return new StopVerdict(reasons.isEmpty(), reasons, away);
    }

    private boolean isPresent(String name) {
        return answered.containsKey(name) && !StoppingNodes.includes(state, name);
    }

    private boolean isSound(String name) {
        return isPresent(name) && condition(name).ready();
    }

    private boolean remains(String name) {
        return !name.equals(node) && isSound(name);
    }

    private Condition condition(String name) {
        return answered.getOrDefault(name, Condition.STARTING);
    }

    private void need(int least, String what, List<String> names, Predicate<String> counts) {
        List<String> lacking = names.stream().filter(counts.negate()).toList();
        if (names.size() - lacking.size() < least) {
            List<String> others =
                    lacking.stream().filter(name -> !name.equals(node)).toList();
            reasons.add(what + " needs " + least + " of " + String.join(", ", names)
                    + (others.isEmpty() ? "" : ", and cannot count on " + String.join(", ", others) + " now"));
        }
    }

    private void checkMembers() {
        List<String> members = Stream.concat(
                        state.settings().expected(Role.METADATA).stream(),
                        state.members(Role.METADATA).stream().map(Member::name))
                .distinct()
                .filter(name -> condition(name).figures().getOrDefault(Condition.SPARE, 0L) == 0)
                .toList();
        need(members.size() / 2 + 1, "the metadata store", members, this::remains);
    }

    private void checkWriters() {
        // A writer that has shards to take over is not ready, and the shards' own lines say that.
        Predicate<String> heir = name -> !name.equals(node)
                && isPresent(name)
                && !state.isLeaving(name)
                && !condition(name).figures().containsKey(Condition.TABLES_FULL);
        if (state.shards().stream().anyMatch(shard -> shard.owner().equals(node))) {
            need(1, "taking over its shards", names(state.members(Role.WRITER).stream()), heir);
        }
        note("no writes are taken by", shard -> !survey.tails().containsKey(shard.number()));
        note(
                "too few brokers would be left to write to",
                shard -> shard.chain().unended().stream().anyMatch(this::losesQuorum));
        note(
                "no broker would be left with all the history of",
                shard -> shard.chain().kept().anyMatch(this::losesLastCopy));
    }

    private void note(String what, Predicate<Shard> test) {
        List<Integer> shards =
                state.shards().stream().filter(test).map(Shard::number).toList();
        if (!shards.isEmpty()) {
            reasons.add(what + (shards.size() == 1 ? " shard " : " shards ") + ShardSet.format(shards));
        }
    }

    private boolean isOnThisBroker(Segment segment) {
        return segment.placement().names(node)
                && state.backend(segment.backend()).servedBy() == Role.BROKER;
    }

    /** A broker that has restarted takes no more of the segments that it had open. */
    private boolean losesQuorum(Segment segment) {
        return isOnThisBroker(segment)
                && segment.placement().holders().stream()
                                .filter(holder -> remains(holder.name()) && isSameRun(holder))
                                .count()
                        < state.backend(segment.backend()).quorum();
    }

    private boolean isSameRun(Placement.Holder holder) {
        Member broker = state.members().get(holder.name());
        return broker != null && broker.incarnation() == holder.incarnation();
    }

    private boolean losesLastCopy(Segment segment) {
        return isOnThisBroker(segment)
                && segment.placement().holders().stream().noneMatch(holder -> remains(holder.name()));
    }

    private boolean isInUse(BackendSpec backend) {
        return state.shards().stream().anyMatch(shard -> Diagnosis.uses(shard, backend.name()));
    }

    private void checkBackend(BackendSpec backend) {
        if (!isInUse(backend)) {
            return;
        }
        List<String> servers = names(state.members(backend.servedBy()).stream()
                .filter(server -> server.backend().equals(backend.name())));
        need(backend.quorum(), "backend '" + backend.name() + "'", servers, this::remains);
    }

    /** Several stores are a quorum also while the log is on brokers, and hold its older part, snapshots and the archive. */
    private void checkStores() {
        List<String> stores = state.settings().expected(Role.OBJECT_STORE);
        if ((stores.size() > 1 && stores.contains(node))
                || state.backends().values().stream()
                        .anyMatch(backend -> isInUse(backend) && BundledStore.holds(state, backend.name()))) {
            // Any two stores may share an object's three copies.
            need(Math.max(1, stores.size() - 1), "the object store", stores, this::remains);
        }
    }

    private void checkPartition(Partition partition) {
        need(
                1,
                "partition " + partition.id(),
                partition.replicas(),
                name -> !name.equals(node)
                        && isPresent(name)
                        && condition(name).copies().stream()
                                .anyMatch(copy -> copy.partition() == partition.id() && copy.caughtUp()));
    }

    private static List<String> names(Stream<Member> members) {
        return members.map(Member::name).toList();
    }
}
