package dev.shardlog.gateway.operate;

import static java.util.Objects.requireNonNull;

import dev.shardlog.client.api.StopVerdict;
import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.BundledStore;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.StoppingNodes;
import dev.shardlog.cluster.Voters;
import dev.shardlog.cluster.status.Fault;
import dev.shardlog.cluster.status.TakeoverOutlook;
import dev.shardlog.cluster.status.TryLinks;
import dev.shardlog.gateway.calls.Survey;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.protocol.ShardSet;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Whether every shard, partition and quorum would go on without one node. It counts only on nodes that have just answered,
 * and that have no {@link Fault}. */
final class StopCheck {
    private final Survey survey;
    private final ClusterState state;
    private final Map<String, Condition> answered;
    private final Map<String, TryLinks.Missed> links;
    private final Duration linkSilence;
    private final String node;
    private final List<String> reasons = new ArrayList<>();

    /** Those that are sound by their own word, and that a cut link keeps from being counted on. */
    private final Set<String> cutOff = new HashSet<>();

    private StopCheck(
            Survey survey,
            Map<String, Condition> answered,
            Map<String, TryLinks.Missed> links,
            Timings timings,
            String node) {
        this.survey = survey;
        this.state = survey.state();
        this.answered = answered;
        this.links = links;
        this.linkSilence = timings.linkSilence();
        this.node = node;
    }

    /** The nodes that would have to make a quorum among themselves without this one. */
    static List<Member> peersOf(String node, ClusterState state) {
        Member asked = state.members().get(node);
        return asked == null || (asked.role() != Role.METADATA && asked.role() != Role.OBJECT_STORE)
                ? List.of()
                : state.members(asked.role()).stream()
                        .filter(peer -> peer.up() && !peer.equals(asked))
                        .toList();
    }

    /**
     * @param answered what the runs that the survey lists have said since
     * @param links what the node's {@linkplain #peersOf peers} have found of each other
     */
    static StopVerdict of(
            Survey survey,
            Map<String, Condition> answered,
            Map<String, TryLinks.Missed> links,
            Timings timings,
            String node) {
        return new StopCheck(survey, answered, links, timings, node).verdict();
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
                .filter(name -> !isSound(name) || cutOff.contains(name))
                .toList();
        return new StopVerdict(reasons.isEmpty(), reasons, away);
    }

    private boolean isPresent(String name) {
        return answered.containsKey(name)
                && !StoppingNodes.includes(state, name)
                && !Fault.anyStops(member(name).role(), condition(name));
    }

    private boolean isSound(String name) {
        return isPresent(name) && condition(name).ready();
    }

    private boolean remains(String name) {
        return !name.equals(node) && isSound(name);
    }

    /** It must have answered. */
    private Member member(String name) {
        return requireNonNull(state.members().get(name));
    }

    /** Whether a node remains, and one that needs it reaches it. */
    private boolean remainsFor(String name, Collection<String> missed) {
        return remains(name) && isLinked(name, !missed.contains(name));
    }

    private boolean isLinked(String name, boolean hasLink) {
        if (!hasLink) {
            cutOff.add(name);
        }
        return hasLink;
    }

    private boolean misses(String caller, String called) {
        TryLinks.Missed missed = links.get(caller);
        return missed != null && missed.peers().contains(member(called).address());
    }

    /** As {@link #need}, for nodes of which one must reach the others. */
    private void needLinked(int least, String what, List<String> names, Predicate<String> counts) {
        List<String> left = names.stream().filter(counts).toList();
        List<String> linked = left.stream()
                .map(hub -> left.stream()
                        .filter(peer -> !misses(hub, peer) && !misses(peer, hub))
                        .toList())
                .max(Comparator.comparingInt(List::size))
                .orElse(left);
        need(least, what, names, name -> left.contains(name) && isLinked(name, linked.contains(name)));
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

    private boolean isSpare(String name) {
        return condition(name).figures().getOrDefault(Condition.SPARE, 0L) != 0;
    }

    private void checkMembers() {
        Voters voters = Voters.of(state, this::isSpare);
        needLinked(voters.majority(), "the metadata store", voters.names(), name -> remains(name) && !isSpare(name));
    }

    private void checkWriters() {
        List<Shard> own = state.shards().stream()
                .filter(shard -> shard.owner().equals(node))
                .toList();
        if (!own.isEmpty()) {
            TakeoverOutlook outlook = new TakeoverOutlook(state, this::condition, service -> true);
            // A writer that has shards to take over is not ready, and the shards' own lines say that.
            need(
                    1,
                    "taking over its shards",
                    names(state.members(Role.WRITER).stream()),
                    name -> !name.equals(node)
                            && isPresent(name)
                            && !state.isLeaving(name)
                            && outlook.hasMemory(name)
                            && isLinked(
                                    name,
                                    own.stream().allMatch(shard -> outlook.canTakeOver(shard, name, linkSilence))));
        }
        note(
                "no writes are taken by",
                shard -> !survey.tails().containsKey(shard.number())
                        || (!shard.owner().equals(node)
                                && condition(shard.owner()).unwritable().contains(shard.number())));
        note(
                "too few brokers would be left to write to",
                shard -> shard.chain().unended().stream().anyMatch(segment -> losesQuorum(segment, shard.owner())));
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
    private boolean losesQuorum(Segment segment, String owner) {
        return isOnThisBroker(segment)
                && segment.placement().holders().stream()
                                .filter(holder -> remainsFor(
                                                holder.name(),
                                                condition(owner).reach().missed())
                                        && isSameRun(holder))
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
        // Only the loss of a server makes it matter which of the others are worse off than it is.
        boolean isServer = servers.contains(node);
        Set<String> missed = state.shards().stream()
                .filter(shard -> isServer && Diagnosis.uses(shard, backend.name()))
                .map(Shard::owner)
                .distinct()
                .flatMap(owner -> condition(owner).reach().missed().stream())
                .collect(Collectors.toSet());
        boolean needsFitBucket = isServer && isSound(node) && hasFitBucket(node);
        need(
                backend.quorum(),
                "backend '" + backend.name() + "'",
                servers,
                name -> remainsFor(name, missed) && isLinked(name, !needsFitBucket || hasFitBucket(name)));
    }

    private boolean hasFitBucket(String server) {
        return !condition(server).figures().containsKey(Condition.BUCKET_UNFIT);
    }

    /** Several stores are a quorum also while the log is on brokers, and hold its older part, snapshots and the archive. */
    private void checkStores() {
        List<String> stores = state.settings().expected(Role.OBJECT_STORE);
        if ((stores.size() > 1 && stores.contains(node))
                || state.backends().values().stream()
                        .anyMatch(backend -> isInUse(backend) && BundledStore.holds(state, backend.name()))) {
            // Any two stores may share an object's three copies.
            needLinked(Math.max(1, stores.size() - 1), "the object store", stores, this::remains);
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
