package dev.shardlog.gateway.operate;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.client.api.Health;
import dev.shardlog.client.api.MirrorView;
import dev.shardlog.client.api.Status;
import dev.shardlog.client.api.Status.NodeView;
import dev.shardlog.client.api.Switching;
import dev.shardlog.cluster.AddedBrokers;
import dev.shardlog.cluster.ArchiveDoubt;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.RestartNotice;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.ServingNodes;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.cluster.backends.LostWrites;
import dev.shardlog.cluster.status.Losses;
import dev.shardlog.documents.mapping.RecoveredNames;
import dev.shardlog.gateway.calls.Survey;
import dev.shardlog.gateway.log.ConsumerEndpoints;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.protocol.ShardSet;
import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges a {@link Survey}. Whatever is not known counts against green. */
final class Diagnosis {
    private static final String UP = "up";
    private static final String ABSENT = "absent";
    private static final long ARCHIVE_PATIENCE_MILLIS = 30_000;

    /** Snapshots are up to 5 minutes apart, and a second replica steps in after 20. */
    private static final Duration EXPOSURE_PATIENCE = Duration.ofMinutes(30);

    private final Survey survey;
    private final ClusterState state;

    private Diagnosis(Survey survey) {
        this.survey = survey;
        this.state = survey.state();
    }

    static Status of(Survey survey) {
        return new Diagnosis(survey).status();
    }

    private Status status() {
        Set<String> full = state.backends().keySet().stream()
                .filter(backend -> room(backend).refusesWrites())
                .collect(Collectors.toSet());
        List<Integer> unwritable = shardsWhere(
                shard -> !takesWrites(shard, full) || RecoveredNames.holdWrites(state) || Mirror.isReplaced(state));
        List<Integer> unsearchable = shardsWhere(shard -> !answersQueries(shard));
        List<NodeView> nodes = nodes();
        Map<String, Integer> backends = new TreeMap<>();
        state.backends().keySet().forEach(backend -> backends.put(backend, 0));
        state.shards().forEach(shard -> backends.merge(shard.backend(), 1, Integer::sum));
        Set<Integer> held = state.held();
        return new Status(
                state.settings().id(),
                health(unwritable, unsearchable, nodes),
                survey.confirmed(),
                state.order().version(),
                state.shards().size(),
                backends,
                shardsWhere(shard -> !shard.hasArrived() && !held.contains(shard.number()) && !hasFallenBack(shard)),
                unwritable,
                unsearchable,
                LayoutViews.rejections(state, conditions()),
                new Switching(
                        state.backends().values().stream().map(this::view).toList(),
                        PlanEndpoints.views(state),
                        List.copyOf(held),
                        shardsWhere(this::hasFallenBack)),
                LayoutViews.of(state, conditions()),
                nodes,
                ConsumerEndpoints.views(state, survey.tails()),
                mirror().orElse(null),
                survey.atMicros());
    }

    private Optional<MirrorView> mirror() {
        return MirrorHealth.of(state, conditions(), survey.atMicros(), survey.orderMicros());
    }

    private Switching.BackendView view(BackendSpec backend) {
        Traffic traffic = Traffic.of(state, conditions(), backend.name());
        return new Switching.BackendView(
                backend.name(),
                ShardSet.format(shardsWhere(shard -> shard.backend().equals(backend.name()))),
                backend.excluded(),
                room(backend.name()).freeBytes(),
                traffic.writes(),
                traffic.refused(),
                traffic.p50Micros(),
                traffic.p99Micros());
    }

    private boolean hasFallenBack(Shard shard) {
        Segment open = shard.chain().open();
        return open != null
                && !open.backend().equals(shard.target())
                && Traffic.of(condition(shard.owner()), shard.target()).distrusted() > 0;
    }

    private Room room(String backend) {
        return new Room(state, conditions(), backend);
    }

    private Map<String, Condition> conditions() {
        return requireNonNullElse(survey.conditions(), Map.of());
    }

    private Health health(List<Integer> unwritable, List<Integer> unsearchable, List<NodeView> nodes) {
        List<String> reasons = new ArrayList<>();
        if (!state.isCreated()) {
            reasons.add("this node has not heard from the metadata store yet");
            reasons.addAll(metadataWaits());
            return new Health(Health.Color.RED, reasons);
        }
        if (!unwritable.isEmpty()) {
            reasons.add("no writes are taken by " + describe(unwritable));
        }
        List<Integer> unheard = shardsWhere(shard -> shard.isOpen() && isUp(shard.owner()) && !hasAnswered(shard));
        if (!unheard.isEmpty()) {
            reasons.add(
                    "this node has no answer from the writer of " + describe(unheard) + "; other nodes may reach it");
        }
        if (!unsearchable.isEmpty()) {
            reasons.add(
                    survey.confirmed()
                            ? "no replica answers queries for " + describe(unsearchable)
                            : "no search is answered without the metadata store, unless it gives max_staleness: some writer or indexer is away or has restarted, or most brokers or the bucket are away");
        }
        boolean red = !reasons.isEmpty();
        if (!survey.confirmed() || survey.conditions() == null) {
            reasons.add("the metadata store does not answer, so this is the last that this node knew");
            reasons.addAll(metadataWaits());
        }
        survey.obstacles().forEach((backend, obstacle) -> {
            if (state.shards().stream().anyMatch(shard -> uses(shard, backend))) {
                reasons.add(obstacle);
            }
        });
        state.backends().keySet().forEach(backend -> room(backend).complaint().ifPresent(reasons::add));
        state.members().values().stream()
                .filter(member -> ServingNodes.isAnnounced(member) && !state.hasLeft(member.name()))
                .forEach(member -> reasons.add(member.name()
                        + " is new, and joins once another writer or indexer answers it, or after 'declare-lost' of "
                        + String.join(
                                ", ",
                                ServingNodes.sponsors(state).stream()
                                        .map(Member::name)
                                        .toList())));
        state.members().values().stream()
                .filter(member -> RestartNotice.since(state, member) > 0 && !state.hasLeft(member.name()))
                .forEach(
                        member -> reasons.add(
                                member.name()
                                        + " has restarted, and joins once another writer or indexer, most brokers or the archive know that"));
        reasons.addAll(Losses.of(state));
        LostWrites.of(state)
                .describe()
                .forEach(loss -> reasons.add(loss + ". Run 'accept-loss' once that is dealt with"));
        if (RecoveredNames.holdWrites(state)) {
            reasons.add("writes wait until the indexers have caught up, since the recovery may have lost a deletion");
        }
        reasons.addAll(TokenBook.strandedConsumers(state, survey.atMicros()));
        ArchiveDoubt.reason(state).ifPresent(reasons::add);
        reasons.addAll(archiveTrouble());
        reasons.addAll(exposure());
        mirror().flatMap(mirror -> MirrorHealth.trouble(state, mirror)).ifPresent(reasons::add);
        List<Integer> away = shardsWhere(this::hasFallenBack);
        if (!away.isEmpty()) {
            reasons.add(describe(away) + " fell back to another backend");
        }
        for (NodeView node : nodes) {
            if (!node.liveness().equals(UP)) {
                reasons.add(
                        node.name() + (node.liveness().equals(ABSENT) ? " has not joined" : " is " + node.liveness()));
            } else {
                if (!node.waitingFor().isEmpty()) {
                    reasons.add(node.name() + " waits: " + node.waitingFor());
                }
                condition(node.name()).problems().forEach(problem -> reasons.add(node.name() + ": " + problem));
            }
        }
        reasons.addAll(Rotation.stragglers(nodes));
        String change = LayoutViews.of(state, conditions()).change();
        if (!change.isEmpty()) {
            reasons.add(change);
        }
        List<Integer> exposed = shardsWhere(this::isShortOfCopies);
        if (!exposed.isEmpty()) {
            reasons.add("new writes get fewer than three copies in " + describe(exposed));
        }
        return new Health(
                red ? Health.Color.RED : reasons.isEmpty() ? Health.Color.GREEN : Health.Color.YELLOW, reasons);
    }

    private long highest(String figure) {
        return conditions().entrySet().stream()
                .filter(node -> isUp(node.getKey()))
                .mapToLong(node -> node.getValue().figures().getOrDefault(figure, 0L))
                .max()
                .orElse(0);
    }

    private List<String> exposure() {
        long ageMillis = exposedMillis(
                        conditions().entrySet().stream()
                                .filter(node -> isUp(node.getKey()))
                                .map(node -> node.getValue().figures())
                                .toList(),
                        age -> true)
                .orElse(0L);
        return ageMillis < EXPOSURE_PATIENCE.toMillis()
                ? List.of()
                : List.of("the last point that could be recovered from the bucket alone is "
                        + Duration.ofMillis(ageMillis).toMinutes() + " minutes old");
    }

    /** How far back a recovery from the bucket alone would go. Null unless the indexers or the services that are up can tell. */
    static @Nullable Long recoverableAgeMillis(Status status) {
        List<Map<String, Long>> figures = status.nodes().stream()
                .filter(node -> node.liveness().equals("up"))
                .map(Status.NodeView::figures)
                .toList();
        long copiedShards = figures.stream()
                .mapToLong(each -> each.getOrDefault(Condition.LOG_ARCHIVE_SHARDS, 0L))
                .sum();
        return exposedMillis(
                        figures,
                        age -> highest(figures, age + Condition.UNSURE).isEmpty()
                                && (age.equals(Condition.RECOVERABLE_AGE_MILLIS)
                                        ? status.unsearchable().isEmpty()
                                        : copiedShards >= status.shards()))
                .map(age -> Math.max(
                        age, highest(figures, Condition.ARCHIVE_LAG_MILLIS).orElse(0L)))
                .orElse(null);
    }

    /** A write on brokers is safe once either a snapshot or the archive of the log has it. */
    private static Optional<Long> exposedMillis(List<Map<String, Long>> figures, Predicate<String> counts) {
        return Stream.of(Condition.RECOVERABLE_AGE_MILLIS, Condition.LOG_ARCHIVE_LAG_MILLIS)
                .filter(counts)
                .flatMap(name -> highest(figures, name).stream())
                .min(Long::compare);
    }

    private static Optional<Long> highest(List<Map<String, Long>> figures, String name) {
        return figures.stream()
                .flatMap(each -> Stream.ofNullable(each.get(name)))
                .max(Long::compare);
    }

    private List<String> archiveTrouble() {
        long lagMillis = highest(Condition.ARCHIVE_LAG_MILLIS);
        List<String> added = AddedBrokers.waiting(state);
        if (!added.isEmpty()) {
            return List.of("the metadata's archive in the bucket lacks " + String.join(", ", added)
                    + ". An added broker takes no writes until the archive or two older brokers have noted it");
        }
        if (ArchiveState.isInDebt(state)) {
            return List.of("the metadata's archive in the bucket lacks changes that a recovery would need");
        }
        return lagMillis < ARCHIVE_PATIENCE_MILLIS
                ? List.of()
                : List.of("the metadata's archive in the bucket is " + lagMillis / 1000 + " s behind");
    }

    private List<String> metadataWaits() {
        return survey.metadataWaits().entrySet().stream()
                .map(wait -> "the metadata member at " + wait.getKey() + ": " + wait.getValue())
                .toList();
    }

    static boolean uses(Shard shard, String backend) {
        return shard.desired().equals(backend)
                || shard.backend().equals(backend)
                || shard.chain().unended().stream()
                        .anyMatch(segment -> segment.backend().equals(backend));
    }

    /** A writer needs no metadata to go on, but cannot confirm its tails without it. */
    private boolean takesWrites(Shard shard, Set<String> fullBackends) {
        Segment open = shard.chain().open();
        if (open == null
                || !shard.isOpen()
                || condition(shard.owner()).unwritable().contains(shard.number())
                || survey.unwritable().getOrDefault(shard.owner(), List.of()).contains(shard.number())
                || survey.obstacles().containsKey(open.backend())
                || fullBackends.contains(open.backend())) {
            return false;
        }
        return hasAnswered(shard);
    }

    private boolean hasAnswered(Shard shard) {
        return survey.confirmed()
                ? survey.tails().containsKey(shard.number())
                : survey.unwritable().containsKey(shard.owner());
    }

    private boolean isUp(String node) {
        Member member = state.members().get(node);
        return member != null && member.up();
    }

    /** Each search must confirm the refreshes and names that it reflects. Only the metadata store passes on replicas' conditions. */
    private boolean answersQueries(Shard shard) {
        if (state.layout().isEmpty()) {
            return true;
        }
        return (survey.confirmed() || survey.readable())
                && state.layout().replicasOf(shard.number()).stream()
                        .map(state.members()::get)
                        .anyMatch(replica -> replica != null
                                && replica.up()
                                && (!survey.confirmed()
                                        || condition(replica.name()).ready()
                                        || condition(replica.name()).figures().getOrDefault("serving", 0L) == 1));
    }

    /** Brokers report the ended segments that they lack. An open one shows here before any heartbeat can say so. */
    private boolean isShortOfCopies(Shard shard) {
        Segment open = shard.chain().open();
        return open != null && open.placement().holders().stream().anyMatch(this::isFormerBroker);
    }

    private boolean isFormerBroker(Placement.Holder holder) {
        Member member = state.members().get(holder.name());
        return member != null
                && member.role() == Role.BROKER
                && (!member.up() || member.incarnation() != holder.incarnation());
    }

    private Condition condition(String node) {
        Map<String, Condition> conditions = survey.conditions();
        return conditions == null ? Condition.READY : conditions.getOrDefault(node, Condition.STARTING);
    }

    private List<NodeView> nodes() {
        Map<String, Integer> shards = new HashMap<>();
        for (Shard shard : state.shards()) {
            shards.merge(shard.owner(), 1, Integer::sum);
            state.layout().replicasOf(shard.number()).forEach(replica -> shards.merge(replica, 1, Integer::sum));
        }
        Map<String, NodeView> nodes = new TreeMap<>();
        state.settings()
                .expected()
                .forEach((name, role) -> nodes.put(
                        name,
                        new NodeView(
                                name,
                                role.label(),
                                "",
                                ABSENT,
                                "",
                                0,
                                "",
                                shards.getOrDefault(name, 0),
                                "",
                                Map.of())));
        for (Member member : state.members().values()) {
            if (!state.hasLeft(member.name())) {
                Condition condition = member.up() ? condition(member.name()) : Condition.READY;
                nodes.put(
                        member.name(),
                        new NodeView(
                                member.name(),
                                member.role().label(),
                                member.zone(),
                                member.liveness().name().toLowerCase(Locale.ROOT),
                                member.release(),
                                member.format(),
                                member.http(),
                                shards.getOrDefault(member.name(), 0),
                                condition.waitingFor(),
                                new TreeMap<>(condition.figures())));
            }
        }
        return List.copyOf(nodes.values());
    }

    private List<Integer> shardsWhere(Predicate<Shard> test) {
        return state.shards().stream().filter(test).map(Shard::number).toList();
    }

    private static String describe(List<Integer> shards) {
        return (shards.size() == 1 ? "shard " : "shards ") + ShardSet.format(shards);
    }
}
