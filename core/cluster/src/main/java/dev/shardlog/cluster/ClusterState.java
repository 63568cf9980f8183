package dev.shardlog.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.protocol.Routes;
import dev.shardlog.runtime.Failure;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole of the metadata. It is immutable, so any thread may read it.
 *
 * @param version counts the commands applied; 0 before the cluster is created
 * @param format the level that says which commands and records may be used; see {@link Release}
 * @param order the latest switch order
 * @param fences the runs of object-log services that may confirm nothing more
 * @param plans that of the latest order, after those of earlier ones that were unfinished when it came
 * @param history the latest events of operators, oldest first
 */
public record ClusterState(
        long version,
        int format,
        Settings settings,
        NavigableMap<String, BackendSpec> backends,
        NavigableMap<String, Member> members,
        List<Shard> shards,
        Layout layout,
        Order order,
        NavigableMap<String, Subscription> consumers,
        NavigableSet<Long> fences,
        NavigableMap<String, Stored> values,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Plan> plans,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<HistoryEvent> history) {
    /** Identifies a switch order by a count of the orders. */
    public record Order(long version) {}

    /** A state of 0.2.0 or earlier has no format. */
    public ClusterState {
        format = Math.max(format, Release.FIRST_FORMAT);
    }

    public static final ClusterState UNCREATED = new ClusterState(
            0,
            Release.FIRST_FORMAT,
            new Settings("", 0, 0, 0, Collections.emptyNavigableMap()),
            Collections.emptyNavigableMap(),
            Collections.emptyNavigableMap(),
            List.of(),
            Layout.NONE,
            new Order(0),
            Collections.emptyNavigableMap(),
            Collections.emptyNavigableSet(),
            Collections.emptyNavigableMap(),
            List.of(),
            List.of());

    /** Returns the next version, or throws a {@link Failure} if the command is refused. It is deterministic. */
    public ClusterState apply(Command command) {
        return apply(command, false);
    }

    /** As {@link #apply}, by the rules of 0.2.0 and earlier, whose logs hold commands and not their results. */
    public ClusterState replay(Command command) {
        return apply(command, true);
    }

    private ClusterState apply(Command command, boolean replaysOldLog) {
        if ((version == 0) != (command instanceof Command.Create)) {
            throw Failure.conflict(version == 0 ? "the cluster has not been created" : "the cluster exists already");
        }
        Draft draft = new Draft(this, replaysOldLog);
        command.applyTo(draft);
        return draft.finish();
    }

    /** Whether a command would only make a version, or store values again as they are. It throws the command's refusal. */
    public boolean isUnchangedBy(Command command) {
        return Rows.between(this, apply(command)).isEmpty()
                || ((command instanceof Command.Noted noted ? noted.command() : command) instanceof Command.Put put
                        && put.removals().isEmpty()
                        && put.writes().entrySet().stream().allMatch(write -> holds(write.getKey(), write.getValue())));
    }

    private boolean holds(String key, byte[] bytes) {
        Stored stored = values.get(key);
        return stored != null && Arrays.equals(stored.bytes(), bytes);
    }

    /** False on a node that has not heard from the metadata store yet, whose view has no shards. */
    public boolean isCreated() {
        return version > 0;
    }

    public List<Integer> shardNumbers() {
        return shards.stream().map(Shard::number).toList();
    }

    public Shard shard(int number) {
        if (number < 0 || number >= shards.size()) {
            throw noShard(number, shards.size());
        }
        return shards.get(number);
    }

    static Failure noShard(int number, int count) {
        return new Failure(Failure.Kind.NOT_FOUND, "no shard " + number + "; the shards are 0-" + (count - 1));
    }

    public BackendSpec backend(String name) {
        BackendSpec spec = backends.get(name);
        if (spec == null) {
            throw Failure.invalid("no backend '" + name + "'; there are " + backends.keySet());
        }
        return spec;
    }

    /** Whether any shard is ordered to be on a backend. */
    public boolean isDesired(String backend) {
        return shards.stream()
                .anyMatch(shard ->
                        shard.desired().equals(backend) || shard.target().equals(backend));
    }

    /** Whether a backend holds a segment, or is ordered to. */
    public boolean isInUse(String backend) {
        return isDesired(backend)
                || shards.stream()
                        .flatMap(shard -> shard.chain().kept())
                        .anyMatch(segment -> segment.backend().equals(backend));
    }

    /** The size of one copy of the ended segments on a backend, but for those that a takeover ended. */
    public long endedBytesOn(String backend) {
        return shards.stream()
                .flatMap(shard -> shard.chain().kept())
                .filter(segment -> segment.backend().equals(backend))
                .mapToLong(segment -> segment.end() == null ? 0 : segment.end().bytes())
                .sum();
    }

    /** Where a backend's history is being moved: by an order, or else to save it from a lifecycle rule. */
    public Optional<BackendSpec.Drain> drainOf(String backend) {
        return Optional.ofNullable(backend(backend).drain()).or(() -> ExpiringBuckets.rescueOf(this, backend));
    }

    public boolean isDrained(String from, String to) {
        return drainOf(from).filter(drain -> drain.to().equals(to)).isPresent();
    }

    /** The backends whose drains copy into this one. */
    public List<String> drainingInto(String backend) {
        return backends.values().stream()
                .filter(spec -> isDrained(spec.name(), backend))
                .map(BackendSpec::name)
                .toList();
    }

    /** Whether a dismissed server is the last through which the segments of its backend can be read. */
    public boolean isLastWayToSegments(Member server) {
        return isInUse(server.backend())
                && members(server.role()).stream()
                        .noneMatch(other -> other.backend().equals(server.backend())
                                && settings.expected().containsKey(other.name()));
    }

    /** The segments, open or ended, that have a server among their holders. */
    public Stream<Segment> segmentsOn(String server) {
        return shards.stream()
                .flatMap(shard -> shard.chain().kept())
                .filter(segment -> segment.placement().names(server));
    }

    /** Those on a broker, and those that have lost two holders, since a takeover may have put their second copy on it. */
    public Stream<Segment> segmentsNeeding(Member broker) {
        return shards.stream()
                .flatMap(shard -> shard.chain().kept())
                .filter(segment -> segment.placement().names(broker.name())
                        || (broker.liveness() != Liveness.LOST
                                && segment.backend().equals(broker.backend())
                                && lostHolders(segment) > 1));
    }

    private long lostHolders(Segment segment) {
        return segment.placement().holders().stream()
                .map(holder -> members.get(holder.name()))
                .filter(member -> member != null && member.liveness() == Liveness.LOST)
                .count();
    }

    /** Whether a node has been dismissed, and may still be needed. */
    public boolean isLeaving(String name) {
        return members.containsKey(name) && !settings.expected().containsKey(name) && !hasLeft(name);
    }

    /** Whether a node gives up its work, for good or because its process is about to end. */
    public boolean isHandingOver(String name) {
        return isLeaving(name) || StoppingNodes.includes(this, name);
    }

    /** Whether a node has been dismissed and let go. It stays listed, so that its name is never used again. */
    public boolean hasLeft(String name) {
        Member member = members.get(name);
        return member != null
                && member.liveness() == Liveness.LOST
                && !member.retained()
                && !settings.expected().containsKey(name);
    }

    public List<Member> members(Role role) {
        return members.values().stream()
                .filter(member -> member.role() == role && !hasLeft(member.name()))
                .toList();
    }

    /** The nodes that may run, and have not said that they know a format. One that was declared lost does not count. */
    public List<String> nodesBelowFormat(int level) {
        return Stream.concat(members.keySet().stream(), settings.expected().keySet().stream())
                .distinct()
                .filter(name -> {
                    Member member = members.get(name);
                    return member == null || (member.liveness() != Liveness.LOST && member.format() < level);
                })
                .sorted()
                .toList();
    }

    /** Empty for a node that has none, or has never run. */
    public String zoneOf(String name) {
        Member member = members.get(name);
        return member == null ? "" : member.zone();
    }

    /** By name, of those of these nodes that have ever joined. */
    public Map<String, String> hostsOf(Set<String> names) {
        return members.values().stream()
                .filter(member -> names.contains(member.name()))
                .collect(Collectors.toMap(
                        Member::name, member -> member.address().host()));
    }

    public @Nullable Member ownerOf(int shard) {
        return members.get(shard(shard).owner());
    }

    public Optional<Plan> plan(long orderVersion) {
        return plans.stream().filter(plan -> plan.order() == orderVersion).findFirst();
    }

    /** The shards that plans keep from their desired backends for now. */
    public Set<Integer> held() {
        Set<Integer> held = new TreeSet<>();
        plans.forEach(plan -> held.addAll(plan.held(this)));
        return held;
    }

    /** The values whose keys start with {@code prefix}. */
    public NavigableMap<String, Stored> values(String prefix) {
        return values.subMap(prefix, true, prefix + Character.MAX_VALUE, false);
    }

    /** The version of a value, as {@link Command.Put} expects it: 0 if the value is absent. */
    public long versionOf(String key) {
        Stored stored = values.get(key);
        return stored == null ? 0 : stored.version();
    }

    /** The first position of a shard that some consumer still needs. */
    public long needed(int shard) {
        long needed = Long.MAX_VALUE;
        for (Subscription consumer : consumers.values()) {
            needed = Math.min(needed, consumer.positions().getOrDefault(shard, Long.MAX_VALUE));
        }
        return needed;
    }

    /** As {@link #needed}, without the indexers. */
    public long consumed(int shard) {
        return consumers.values().stream()
                .filter(consumer -> !consumer.indexer())
                .mapToLong(consumer -> consumer.positions().getOrDefault(shard, Long.MAX_VALUE))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Whether a consumer has let go of something that a shard's log still has. */
    public boolean hasPassedHead(String consumer, int shard) {
        Subscription hold = consumers.get(consumer);
        return hold != null
                && hold.positions().getOrDefault(shard, 0L)
                        > shard(shard).chain().head();
    }

    public Routes routes() {
        List<Member> writers = members(Role.WRITER);
        List<String> names = writers.stream().map(Member::name).toList();
        return new Routes(
                version,
                writers.stream().map(Member::address).toList(),
                shards.stream().mapToInt(shard -> names.indexOf(shard.owner())).toArray(),
                shards.stream().mapToInt(shard -> shard.chain().epoch()).toArray(),
                0,
                writers.stream().map(Member::http).toList());
    }
}
