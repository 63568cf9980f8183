package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.AddedBrokers;
import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Economy;
import dev.shardlog.cluster.ExpiringBuckets;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.LostDisk;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SegmentAges;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.StoppingNodes;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.Registry.Linked;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Shows one backend its part of the metadata. */
public final class BackendRegistry implements Registry {

    private static final String NOTES = ValueKey.INCARNATIONS.text();

    private final Metadata metadata;
    private final String backend;
    private final ShardOrder lineup = new ShardOrder();
    private final ArchivedChains archived = new ArchivedChains();
    private Map<String, Member> listed = Map.of();
    private Settings settings = ClusterState.UNCREATED.settings();
    private Map<String, Stored> values = Map.of();

    /** The servers that run and may get no segment: they have just been added, or are stopping. */
    private List<String> withheld = List.of();

    private List<Server> servers = List.of();
    private List<String> writersZones = List.of();
    private final Map<String, Boolean> selfSufficient = new HashMap<>();

    public BackendRegistry(Metadata metadata, String backend) {
        this.metadata = metadata;
        this.backend = backend;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // States share the map until a member changes.
    public List<Server> servers() {
        ClusterState state = metadata.state();
        Map<String, Member> members = state.members();
        List<String> withheldBefore = withheld;
        if (state.values() != values || members != listed) {
            values = state.values();
            withheld = Stream.concat(
                            AddedBrokers.waiting(state).stream(),
                            members.values().stream()
                                    .filter(member -> member.backend().equals(backend))
                                    .map(Member::name)
                                    .filter(name -> StoppingNodes.includes(state, name)))
                    .toList();
        }
        if (members != listed || state.settings() != settings || !withheld.equals(withheldBefore)) {
            settings = state.settings();
            listed = members;
            selfSufficient.clear();
            writersZones = members.values().stream()
                    .filter(member -> member.role() == Role.WRITER)
                    .map(Member::zone)
                    .toList();
            List<Server> latest = members.values().stream()
                    .filter(member -> member.backend().equals(backend))
                    .map(member -> new Server(
                            member.name(),
                            member.zone(),
                            member.address(),
                            member.incarnation(),
                            member.up() && (state.isLeaving(member.name()) || withheld.contains(member.name()))
                                    ? Liveness.DOWN
                                    : member.liveness(),
                            state.isLeaving(member.name())))
                    .toList();
            servers = latest.equals(servers) ? servers : latest;
        }
        return servers;
    }

    /** Members that are down count too, so that a fault does not move the shards of other zones. */
    @Override
    public boolean isSelfSufficient(String zone) {
        List<Server> all = servers();
        return selfSufficient.computeIfAbsent(zone, absent -> {
            List<String> serving = all.stream()
                    .filter(server -> !server.isRetiring())
                    .map(Server::zone)
                    .toList();
            return isSelfSufficient(zone, serving, writersZones);
        });
    }

    @Override
    public List<String> writersZones() {
        var _ = servers();
        return writersZones;
    }

    static boolean isSelfSufficient(String zone, List<String> serversZones, List<String> writersZones) {
        return 2L * Collections.frequency(writersZones, zone) * serversZones.size()
                <= 3L * Collections.frequency(serversZones, zone) * writersZones.size();
    }

    @Override
    public boolean hasLeft(String server) {
        return metadata.state().hasLeft(server);
    }

    @Override
    public int absences(String server) {
        Member member = metadata.state().members().get(server);
        return member == null ? 0 : member.absences();
    }

    @Override
    public double rank(int shard) {
        return lineup.rank(shard, metadata.state().shards());
    }

    @Override
    public boolean isLossAccepted(SegmentId segment) {
        ClusterState state = metadata.state();
        return AcceptedLosses.include(state, backend, segment)
                || (state.isCreated()
                        && segment.shard() < state.shards().size()
                        && state.shard(segment.shard()).chain().segments().stream()
                                .anyMatch(each -> !each.holes().isEmpty()
                                        && each.storedAs().equals(segment)));
    }

    @Override
    public List<Long> lostRuns(String server) {
        return LostDisk.of(metadata.state(), server).runs();
    }

    @Override
    public CompletableFuture<Done> withdrawLoss(String server, List<Long> stillLost) {
        return metadata.commit(LostDisk.withdrawal(metadata.state(), server, stillLost))
                .thenApply(state -> Done.DONE);
    }

    @Override
    public Duration retention() {
        return Duration.ofMillis(metadata.state().settings().retentionMillis());
    }

    @Override
    public Duration heldBack(int shard) {
        ClusterState state = metadata.state();
        return Duration.ofMillis(
                shard < state.shards().size() ? SegmentAges.of(state).overdueMillis(shard) : 0);
    }

    @Override
    public boolean isThrifty() {
        return Economy.isThrifty(metadata.state());
    }

    @Override
    public long version() {
        return metadata.state().version();
    }

    /** Brokers keep a segment that has left them until a recovery would know of that, since it would look for it there. */
    @Override
    public Fate fate(SegmentId segment) {
        List<Shard> shards = metadata.state().shards();
        if (segment.shard() >= shards.size()) {
            return new Fate.Open();
        }
        Chain chain = shards.get(segment.shard()).chain();
        return !backend.equals(LogArchive.BACKEND)
                        && chain.isArchived(segment)
                        && archived.chainOf(segment.shard(), metadata.state()).isArchived(segment)
                ? new Fate.Dead()
                : chain.fate(segment);
    }

    @Override
    public boolean isRebuilding() {
        return metadata.state().shards().stream()
                .anyMatch(shard -> shard.chain().isRebuilding());
    }

    @Override
    public String describe(SegmentId id, long from, long to) {
        for (Segment segment :
                metadata.state().shard(id.shard()).chain().segments().reversed()) {
            long first = segment.positionAfter(from);
            long last = segment.positionAfter(to) - 1;
            if (segment.storedAs().equals(id) && last >= first) {
                return (first == last ? "position " + first : "positions " + first + "-" + last) + " of shard "
                        + id.shard();
            }
        }
        return Registry.super.describe(id, from, to);
    }

    @Override
    public List<Linked> segments(int shard) {
        List<Shard> shards = metadata.state().shards();
        return (shard < shards.size() ? shards.get(shard).chain() : Chain.EMPTY)
                .segments().stream()
                        .filter(segment -> segment.backend().equals(backend))
                        .map(segment -> new Linked(segment.storedAs(), segment.placement(), segment.fate()))
                        .toList();
    }

    @Override
    public Supplier<List<Linked>> follow() {
        return new Supplier<>() {
            private List<Shard> seen = List.of();

            @Override
            public List<Linked> get() {
                List<Shard> before = seen;
                seen = metadata.state().shards();
                return changes(before, seen);
            }
        };
    }

    @SuppressWarnings("ReferenceEquality") // States share a chain until it changes.
    private List<Linked> changes(List<Shard> before, List<Shard> now) {
        List<Linked> changes = new ArrayList<>();
        BiConsumer<Segment, Fate> add = (segment, fate) -> {
            if (segment.backend().equals(backend)) {
                changes.add(new Linked(segment.storedAs(), segment.placement(), fate));
            }
        };
        for (Shard shard : now) {
            Chain earlier =
                    before.isEmpty() ? Chain.EMPTY : before.get(shard.number()).chain();
            if (shard.chain() != earlier) {
                shard.chain().compareWith(earlier, removed -> add.accept(removed, new Fate.Dead()), changed -> {
                    // A segment may move to its spare copy, which has the same id.
                    // When last seen, it may only have been announced.
                    Segment announced = earlier.announced();
                    Segment old = announced != null && announced.id().equals(changed.id())
                            ? announced
                            : earlier.find(changed.id());
                    if (old != null
                            && old.storedAs().equals(changed.storedAs())
                            && !old.backend().equals(changed.backend())) {
                        add.accept(old, new Fate.Dead());
                    }
                    add.accept(changed, changed.fate());
                });
            }
        }
        return changes;
    }

    @Override
    public void onChange(Runnable listener) {
        metadata.onChange(listener);
    }

    @Override
    public CompletableFuture<Done> relocate(SegmentId segment, Placement from, Placement to) {
        return metadata.commit(new ChainCommand.Relocate(segment, from, to)).thenApply(state -> Done.DONE);
    }

    @Override
    public CompletableFuture<Done> fence(long incarnation) {
        return isKnownFenced(incarnation)
                ? Done.now()
                : metadata.commit(new MemberCommand.Fence(incarnation)).thenApply(state -> Done.DONE);
    }

    @Override
    public CompletableFuture<Done> recordExpiry(String server, boolean expires) {
        return ExpiringBuckets.record(metadata, server, expires);
    }

    @Override
    public Set<Long> pastIncarnations() {
        ClusterState state = metadata.state();
        Set<Long> past = new TreeSet<>();
        state.values().keySet().stream()
                .filter(key -> key.startsWith(NOTES))
                .forEach(key -> past.add(HexFormat.fromHexDigitsToLong(key.substring(NOTES.length()))));
        state.shards().stream()
                .flatMap(shard -> shard.chain().unended().stream())
                .filter(segment -> segment.backend().equals(backend))
                .flatMap(segment -> segment.placement().holders().stream())
                .forEach(holder -> past.add(holder.incarnation()));
        state.members().values().forEach(member -> past.remove(member.incarnation()));
        past.addAll(state.fences());
        return past;
    }

    @Override
    public CompletableFuture<Boolean> isFenced(long incarnation) {
        return metadata.sync().thenApply(state -> state.fences().contains(incarnation));
    }

    @Override
    public boolean isKnownFenced(long incarnation) {
        return metadata.state().fences().contains(incarnation);
    }

    @Override
    public CompletableFuture<Done> vouch(Map<SegmentId, Long> tails) {
        return StoredTails.vouch(metadata, tails);
    }

    @Override
    public CompletableFuture<Map<SegmentId, Long>> vouched() {
        return StoredTails.vouched(metadata);
    }

    @Override
    public CompletableFuture<Map<SegmentId, Long>> vouchedBefore(CompletableFuture<?> event) {
        return StoredTails.vouchedBefore(metadata, event);
    }

    @Override
    public byte[] note(long incarnation) {
        Stored stored = metadata.state().values().get(noteKey(incarnation));
        return stored == null ? new byte[0] : stored.bytes();
    }

    @Override
    public CompletableFuture<Done> replaceNote(long incarnation, byte[] from, byte[] to) {
        return Arrays.equals(note(incarnation), from)
                ? metadata.commit(Command.Put.replacing(metadata.state(), noteKey(incarnation), to))
                        .thenApply(state -> Done.DONE)
                : CompletableFuture.failedFuture(Failure.conflict("'" + noteKey(incarnation) + "' has changed"));
    }

    @Override
    public CompletableFuture<Done> sync() {
        return metadata.sync().thenApply(state -> Done.DONE);
    }

    private static String noteKey(long incarnation) {
        return NOTES + HexFormat.of().toHexDigits(incarnation);
    }
}
