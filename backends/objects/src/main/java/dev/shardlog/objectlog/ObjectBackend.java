package dev.shardlog.objectlog;

import static dev.shardlog.runtime.Invariants.require;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toCollection;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Fitness;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Missing;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.PutPace;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.objectlog.client.LateServices;
import dev.shardlog.objectlog.client.NearbyReads;
import dev.shardlog.objectlog.client.ServiceHealth;
import dev.shardlog.objectlog.client.ServiceLink;
import dev.shardlog.objectlog.client.Uploaders;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.service.RecoveryOwners;
import dev.shardlog.objectlog.service.ServiceMessages;
import dev.shardlog.objectlog.service.ServiceMessages.AskFitness;
import dev.shardlog.objectlog.service.ServiceMessages.FindMissing;
import dev.shardlog.objectlog.service.ServiceMessages.FoundMissing;
import dev.shardlog.objectlog.service.ServiceMessages.KeepSpare;
import dev.shardlog.objectlog.service.ServiceMessages.ReadUploads;
import dev.shardlog.objectlog.service.ServiceMessages.SealUploads;
import dev.shardlog.objectlog.service.ServiceMessages.Spared;
import dev.shardlog.objectlog.service.ServiceMessages.SurveySpares;
import dev.shardlog.objectlog.service.ServiceMessages.SurveyUploads;
import dev.shardlog.objectlog.service.ServiceMessages.Tail;
import dev.shardlog.objectlog.service.ServiceMessages.UploadInReserve;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A node's handle on an object log. A placement has one holder: the incarnation that uploads the segment. */
public final class ObjectBackend implements Backend {

    private static final int SERVICES_TRIED = 3;
    private static final Duration FITNESS_PATIENCE = Duration.ofSeconds(1);

    /** For how long the standbys upload too, once a service has had more than it can take. */
    private static final Duration SPREAD_FOR = Duration.ofHours(1);

    private final Loop loop;
    private final Network network;
    private final Registry registry;
    private final String zone;
    private final ServiceHealth health;
    private final LateServices late;
    private final NearbyReads nearby;
    private final Map<Placement.Holder, ServiceLink> links = new LinkedHashMap<>();

    /** When this node last sealed each segment, oldest first. Its reads of one soon after are those of a takeover. */
    private final LinkedHashMap<SegmentId, Long> sealed = new LinkedHashMap<>();

    /** The services that were not up at the last look. */
    private final Set<String> down = new TreeSet<>();

    private long overloadedNs;
    private double expectedBytesPerS;

    /** For a node that is in no zone. */
    public ObjectBackend(Loop loop, Network network, Registry registry) {
        this(loop, network, registry, "");
    }

    public ObjectBackend(Loop loop, Network network, Registry registry, String zone) {
        this.zone = zone;
        this.loop = loop;
        this.network = network;
        this.registry = registry;
        this.late = new LateServices(loop, server -> link(server.holder()));
        this.nearby = new NearbyReads(loop, network);
        this.overloadedNs = loop.nowNs() - SPREAD_FOR.toNanos();
        this.health = new ServiceHealth(loop, network, registry, silent -> {
            ServiceLink link = links.get(silent);
            if (link != null) {
                loop.execute(link::abortCalls);
            }
        });
        loop.every(loop.timings().serviceProbe(), this::tick);
        registry.onChange(this::abortCallsToTheDown);
    }

    /** Only the shards of a service that cannot take them are dealt again: to a standby, or else to all zones. */
    @Override
    public Optional<Placement> place(int shard) {
        List<Registry.Server> all = registry.servers();
        if (all.isEmpty()) {
            return Optional.empty();
        }
        Uploaders uploaders = uploaders();
        Registry.Server chosen = uploaders.firstChoice(shard);
        if (!qualifies(chosen, ServiceLink::isWell)) {
            chosen = uploaders.standbys(shard).stream()
                    .filter(standby -> qualifies(standby, ServiceLink::isWell))
                    .findFirst()
                    .orElse(chosen);
        }
        if (!qualifies(chosen, ServiceLink::isWell)) {
            // The few that are well could not carry all shards, so then those on probation take theirs too. When every
            // service is stalled the store is at fault, and moving would not help.
            List<Registry.Server> fit = those(ServiceLink::isWell);
            List<Registry.Server> working = those(ServiceLink::works);
            if (2 * fit.size() < working.size()) {
                fit = working;
            } else if (working.isEmpty()) {
                fit = those(ServiceLink::answers);
            }
            if (fit.isEmpty()) {
                return Optional.empty();
            }
            chosen = fit.contains(chosen) ? chosen : fit.get(shard / all.size() % fit.size());
        }
        return Optional.of(placementOn(late.isEmpty() ? chosen : late.takerFor(chosen, those(ServiceLink::isWell))));
    }

    private Uploaders uploaders() {
        Uploaders few = Uploaders.of(registry, zone, expectedBytesPerS);
        return loop.hasElapsed(overloadedNs, SPREAD_FOR) ? few : few.withNoneStandingBy();
    }

    private static Placement placementOn(Registry.Server server) {
        return new Placement(List.of(server.holder()));
    }

    @Override
    public void expect(double bytesPerS) {
        expectedBytesPerS = bytesPerS;
    }

    /**
     * No service is left if the rest could not carry the load. Nor is a thrifty one, which gathers for so long that an idle one
     * would always seem quicker.
     */
    @Override
    public List<Placement> compareServers() {
        List<Registry.Server> usable = those(ServiceLink::isWell);
        if (registry.isThrifty() || !PutPace.canCarry(usable.size() - 1, expectedBytesPerS)) {
            late.clear();
            return List.of();
        }
        return late.compare(usable, uploaders().line()).stream()
                .map(ObjectBackend::placementOn)
                .toList();
    }

    /** Deals shards to every service for a while. */
    public void callInStandbys() {
        overloadedNs = loop.nowNs();
        late.clear();
    }

    @Override
    public Optional<Placement> placeAvoiding(int shard, Set<String> avoided) {
        List<Registry.Server> others = those(ServiceLink::works).stream()
                .filter(server -> !avoided.contains(server.name()))
                .toList();
        return place(shard)
                .map(usual -> others.isEmpty()
                                || !avoided.contains(usual.holders().getFirst().name())
                        ? usual
                        : placementOn(others.get(shard % others.size())));
    }

    @Override
    public Loglet loglet(SegmentId segment, Placement placement) {
        require(placement.holders().size() == 1, "a segment in an object log has one holder");
        return new ObjectLoglet(segment, placement.holders().getFirst());
    }

    /** Nothing is deleted from a bucket before the metadata's archive says so. So a segment that is known to have ended is still there. */
    @Override
    public CompletableFuture<Survey> survey(int shard, int belowEpoch) {
        List<Survey.Item> items = new ArrayList<>();
        for (Registry.Linked known : registry.segments(shard)) {
            if (known.fate() instanceof Fate.Ended(long length)) {
                items.add(new Survey.Item(known.id(), known.placement(), length, null));
            }
        }
        if (isRemoved()) {
            return CompletableFuture.completedFuture(new Survey(items, List.of()));
        }
        return search(new SurveyUploads(shard, belowEpoch)).thenApply(open -> {
            open.segments().forEach(item -> sealed.putLast(item.id(), loop.nowNs()));
            items.addAll(open.segments());
            return new Survey(items, List.of());
        });
    }

    @Override
    public CompletableFuture<List<Survey.Item>> spares(int shard, List<Survey.Left> left) {
        return isRemoved()
                ? CompletableFuture.completedFuture(List.of())
                : search(new SurveySpares(shard, left)).thenApply(Survey::segments);
    }

    @Override
    public CompletableFuture<List<Missing>> findMissing(
            SegmentId segment, Placement placement, long offset, long limit) {
        Placement.Holder holder = placement.holders().getFirst();
        return isRemoved()
                ? CompletableFuture.completedFuture(List.of())
                : new ObjectLoglet(segment, holder)
                        .ask(
                                new FindMissing(holder.incarnation(), segment, offset, limit),
                                ServiceLink::works,
                                loop.timings().storeRead(),
                                1)
                        .thenApply(FoundMissing::missing);
    }

    @Override
    public CompletableFuture<Boolean> keepSpare(String backend, SegmentId segment, Placement placement, long length) {
        return lineForSpares(segment).stream()
                .filter(server -> qualifies(server, ServiceLink::works))
                .findFirst()
                .map(server -> link(server.holder())
                        .call(
                                server.address(),
                                new KeepSpare(backend, segment, placement, length),
                                loop.timings().storeRead())
                        .thenApply(Spared::whole))
                .orElseGet(() -> failedFuture(Failure.retryable("no object-log service works")));
    }

    @Override
    public CompletableFuture<Fitness> fitness() {
        Map<String, Fitness.Opinion> opinions = new TreeMap<>();
        Set<String> silent =
                registry.servers().stream().map(Registry.Server::name).collect(toCollection(TreeSet::new));
        return Futures.all(registry.servers().stream()
                        .filter(RecoveryOwners::isUp)
                        .map(server -> network.call(server.address(), new AskFitness(), FITNESS_PATIENCE)
                                .thenApply(opinion -> {
                                    opinions.put(server.name(), opinion);
                                    silent.remove(server.name());
                                    return Done.DONE;
                                })
                                .exceptionally(error -> {
                                    var _ = Failure.of(error);
                                    return Done.DONE;
                                }))
                        .toList())
                .thenApply(asked -> new Fitness(opinions, silent));
    }

    /** Spare packs belong to no incarnation, so their work is spread by shard. */
    private List<Registry.Server> lineForSpares(SegmentId segment) {
        return RecoveryOwners.of(segment.shard(), registry.servers());
    }

    private boolean isRemoved() {
        return registry.servers().stream()
                .allMatch(server -> registry.hasLeft(server.name())
                        || (server.leaving() && server.liveness() == Registry.Liveness.LOST));
    }

    /** All writers ask the same service, so that one scan serves every shard. */
    private CompletableFuture<Survey> search(Request<Survey> request) {
        return those(ServiceLink::works).stream()
                .findFirst()
                .map(server -> link(server.holder()).call(server.address(), request, Loglet.SEAL_TIMEOUT))
                .orElseGet(() -> failedFuture(Failure.retryable("an object-log service to search the bucket")));
    }

    /** Only the service knows whether the store is full. */
    @Override
    public Optional<Placement> placeIfFull(int shard) {
        return place(shard);
    }

    @Override
    public CompletableFuture<Done> storeInReserve(SegmentId segment, Placement placement, List<Block> blocks) {
        Placement.Holder holder = placement.holders().getFirst();
        return registry.servers().stream()
                .filter(server -> server.holder().equals(holder))
                .findFirst()
                .map(server -> network.call(
                        server.address(),
                        new UploadInReserve(holder.incarnation(), segment, Block.join(blocks)),
                        loop.timings().storeRead()))
                .orElseGet(() -> failedFuture(ServiceMessages.over()));
    }

    private List<Registry.Server> those(Predicate<ServiceLink> test) {
        return registry.servers().stream()
                .filter(server -> qualifies(server, test))
                .toList();
    }

    private boolean qualifies(Registry.Server server, Predicate<ServiceLink> test) {
        ServiceLink link = links.get(server.holder());
        return RecoveryOwners.isUp(server) && (link == null || test.test(link));
    }

    private ServiceLink link(Placement.Holder holder) {
        ServiceLink link = links.computeIfAbsent(holder, key -> new ServiceLink(loop, network, health, key));
        link.follow(registry.servers());
        return link;
    }

    /** A lost zone's writer is judged down just before its service, so a takeover's seal has already gone to that service. */
    private void abortCallsToTheDown() {
        for (Registry.Server server : registry.servers()) {
            ServiceLink link = links.get(server.holder());
            if (RecoveryOwners.isUp(server)) {
                down.remove(server.name());
            } else if (down.add(server.name()) && link != null) {
                loop.execute(link::abortCalls);
            }
        }
    }

    private void tick() {
        new LinkedHashMap<>(links).forEach((holder, link) -> {
            link.follow(registry.servers());
            if (link.isSpent()) {
                links.remove(holder);
                health.forget(holder);
                late.forget(holder);
            } else {
                link.tick();
                if (link.isOverloaded()) {
                    callInStandbys();
                }
            }
        });
        while (!sealed.isEmpty() && loop.hasElapsed(sealed.firstEntry().getValue(), Loglet.SEAL_TIMEOUT)) {
            sealed.pollFirstEntry();
        }
    }

    private final class ObjectLoglet implements Loglet {
        private final SegmentId segment;
        private final Placement.Holder holder;

        ObjectLoglet(SegmentId segment, Placement.Holder holder) {
            this.segment = segment;
            this.holder = holder;
        }

        @Override
        public Appender open(Listener listener) {
            return link(holder).open(segment, listener);
        }

        @Override
        public CompletableFuture<Long> findTail() {
            sealed.putLast(segment, loop.nowNs());
            SealUploads request = new SealUploads(holder.incarnation(), segment);
            // The holder seals in memory. Any other may need the store.
            return ask(
                            request,
                            link -> link.equals(links.get(holder)) ? link.answers() : link.works(),
                            SEAL_TIMEOUT,
                            SERVICES_TRIED)
                    .thenApply(tail -> {
                        if (tail.equals(Tail.DEAD)) {
                            throw new Failure(Failure.Kind.GONE, "segment " + segment + " was cleaned up");
                        }
                        return tail.offset();
                    });
        }

        @Override
        public CompletableFuture<List<Block>> read(long offset, long limit, int maxBytes) {
            ReadUploads request = new ReadUploads(
                    holder.incarnation(), segment, offset, limit, maxBytes, sealed.containsKey(segment));
            return ask(request, ServiceLink::works, loop.timings().storeRead(), SERVICES_TRIED)
                    .thenApply(answer -> Block.split(answer.joined()));
        }

        @Override
        public boolean hasNearbyCopy() {
            return followerOf(holder).isPresent();
        }

        @Override
        public CompletableFuture<List<Block>> readNearby(long offset, long limit, int maxBytes) {
            return followerOf(holder)
                    .map(follower -> nearby.read(
                            follower.address(),
                            new ReadUploads(holder.incarnation(), segment, offset, limit, maxBytes, false)))
                    .orElseGet(() -> CompletableFuture.completedFuture(List.of()));
        }

        /** Turns to another service only once this one fails {@code fit}, since a seal there may fence the holder. */
        private <R> CompletableFuture<R> ask(
                Request<R> request, Predicate<ServiceLink> fit, Duration holderTimeout, int tries) {
            List<Registry.Server> line = holder.incarnation() == Keys.SPARE
                    ? lineForSpares(segment)
                    : RecoveryOwners.of(holder.incarnation(), registry.servers());
            if (line.isEmpty()) {
                return failedFuture(Failure.retryable("no object-log service has started"));
            }
            Registry.Server server = line.stream()
                    .filter(each -> qualifies(each, fit))
                    .findFirst()
                    .or(() -> line.stream()
                            .filter(each -> qualifies(each, ServiceLink::answers))
                            .findFirst())
                    .orElse(line.getFirst());
            Duration timeout = server.holder().equals(holder)
                    ? holderTimeout
                    : loop.timings().storeRead();
            return link(server.holder())
                    .call(server.address(), request, timeout)
                    .exceptionallyCompose(error -> {
                        Failure failure = Failure.of(error);
                        boolean another = failure.isTransient()
                                && tries > 1
                                && (hasBetter(server, line, fit) || hasBetter(server, line, ServiceLink::answers));
                        return another ? ask(request, fit, holderTimeout, tries - 1) : failedFuture(failure);
                    });
        }
    }

    /** The service that gets another zone's objects for this one. It is the last in line, which uploads only if all do. */
    private Optional<Registry.Server> followerOf(Placement.Holder uploader) {
        Registry.Server follower = null;
        boolean isAbroad = false;
        for (Registry.Server server : registry.servers()) {
            if (RecoveryOwners.isUp(server) && server.zone().equals(zone)) {
                follower = server;
            } else if (RecoveryOwners.isUp(server) && server.incarnation() == uploader.incarnation()) {
                isAbroad = true;
            }
        }
        return isAbroad ? Optional.ofNullable(follower) : Optional.empty();
    }

    private boolean hasBetter(Registry.Server server, List<Registry.Server> line, Predicate<ServiceLink> fit) {
        Predicate<Registry.Server> isStillFit = each -> !down.contains(each.name()) && qualifies(each, fit);
        return !isStillFit.test(server) && line.stream().anyMatch(isStillFit);
    }
}
