package dev.shardlog.testkit;

import static java.util.Objects.requireNonNull;

import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.Registry.Linked;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.Registry.Server;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The metadata of one backend, which a test changes by hand. Each node sees it through a {@link View} of its own,
 * which lags by a few milliseconds, or for as long as the node is {@link #cutOff}.
 */
public final class FakeRegistry {
    private record Snapshot(
            long version, List<Server> servers, NavigableMap<SegmentId, Linked> segments, Map<Long, byte[]> notes) {}

    private static final Placement NOWHERE = new Placement(List.of());

    private final World world;
    private final Map<String, Server> servers = new TreeMap<>();
    private final NavigableMap<SegmentId, Linked> segments = new TreeMap<>();
    private final Map<String, Condition> conditions = new TreeMap<>();
    private final Set<Long> fences = new HashSet<>();
    private final Map<Long, byte[]> notes = new HashMap<>();
    private final Map<SegmentId, Long> vouched = new HashMap<>();
    private final Set<String> cutOff = new HashSet<>();
    private final List<View> views = new ArrayList<>();
    private Snapshot latest = new Snapshot(0, List.of(), new TreeMap<>(), Map.of());

    private Duration retention = Duration.ZERO;
    private boolean thrifty;

    public FakeRegistry(World world) {
        this.world = world;
    }

    /** Changes what every view says at once. Nothing is trimmed by it. */
    public void setRetention(Duration retention) {
        this.retention = retention;
    }

    /** Changes what every view says at once. */
    public void setThrifty(boolean thrifty) {
        this.thrifty = thrifty;
    }

    /** A node's own view. */
    public Registry view(SimNode node) {
        View view = new View(node);
        views.add(view);
        return view;
    }

    /** Registers a new run of a server, which is up. */
    public Presence join(SimNode node, String zone) {
        Presence presence = new Presence() {
            private long incarnation;

            @Override
            public String name() {
                return node.name();
            }

            @Override
            public long incarnation() {
                return incarnation;
            }

            @Override
            public void renew() {
                incarnation = node.random().nextLong() | 1;
                servers.put(name(), new Server(name(), zone, node.address(), incarnation, Liveness.UP));
                publish();
            }

            @Override
            public void report(Condition condition) {
                conditions.put(name(), condition);
            }
        };
        presence.report(Condition.STARTING);
        presence.renew();
        return presence;
    }

    /** What a server last reported. */
    public Condition condition(String name) {
        return requireNonNull(conditions.get(name));
    }

    public void judge(String name, Liveness liveness) {
        Server server = requireNonNull(servers.get(name));
        servers.put(name, new Server(name, server.zone(), server.address(), server.incarnation(), liveness));
        publish();
    }

    /** Marks a server as leaving, until it next joins or is judged. */
    public void dismiss(String name) {
        Server server = requireNonNull(servers.get(name));
        servers.put(name, new Server(name, server.zone(), server.address(), server.incarnation(), Liveness.DOWN, true));
        publish();
    }

    public void link(SegmentId id, Placement placement) {
        put(new Linked(id, placement, new Fate.Open()));
    }

    /** Ends a linked segment. */
    public void end(SegmentId id, long length) {
        put(new Linked(id, placementOf(id), new Fate.Ended(length)));
    }

    /** Makes a segment dead, whether or not it was linked. */
    public void trim(SegmentId id) {
        put(new Linked(id, NOWHERE, new Fate.Dead()));
    }

    public Placement placementOf(SegmentId id) {
        return requireNonNull(segments.get(id)).placement();
    }

    public boolean isFenced(long incarnation) {
        return fences.contains(incarnation);
    }

    /** Freezes the views of a node and fails its calls, until {@link #reconnect}. */
    public void cutOff(String node) {
        cutOff.add(node);
    }

    public void reconnect(String node) {
        cutOff.remove(node);
        publish();
    }

    private void put(Linked segment) {
        segments.put(segment.id(), segment);
        publish();
    }

    private void publish() {
        List<Server> listed = List.copyOf(servers.values());
        Snapshot snapshot = new Snapshot(
                latest.version() + 1,
                listed.equals(latest.servers()) ? latest.servers() : listed,
                new TreeMap<>(segments),
                Map.copyOf(notes));
        latest = snapshot;
        views.removeIf(view -> !view.node.alive());
        views.forEach(view -> view.node.schedule(drawDelay(), () -> view.advanceTo(snapshot)));
    }

    private Duration drawDelay() {
        return Duration.ofNanos(world.random().nextLong(100_000, 3_000_000));
    }

    /** What one node knows. */
    private final class View implements Registry {
        private final SimNode node;
        private final List<Runnable> listeners = new ArrayList<>();
        private Snapshot seen = latest;

        View(SimNode node) {
            this.node = node;
        }

        void advanceTo(Snapshot snapshot) {
            if (snapshot.version() > seen.version() && !cutOff.contains(node.name())) {
                seen = snapshot;
                List.copyOf(listeners).forEach(Runnable::run);
            }
        }

        @Override
        public List<Server> servers() {
            return seen.servers();
        }

        /** Multiples of the golden ratio are spread evenly, however many shards a test uses. */
        @Override
        public double rank(int shard) {
            return shard * (Math.sqrt(5) - 1) / 2 % 1;
        }

        @Override
        public Fate fate(SegmentId segment) {
            Linked linked = seen.segments().get(segment);
            return linked == null ? new Fate.Open() : linked.fate();
        }

        @Override
        public List<Linked> segments(int shard) {
            return seen.segments().values().stream()
                    .filter(segment -> segment.id().shard() == shard)
                    .filter(segment -> !(segment.fate() instanceof Fate.Dead))
                    .toList();
        }

        @Override
        public boolean isThrifty() {
            return thrifty;
        }

        @Override
        public Duration retention() {
            return retention;
        }

        @Override
        public long version() {
            return seen.version();
        }

        @Override
        public Supplier<List<Linked>> follow() {
            Map<SegmentId, Linked> told = new TreeMap<>();
            return () -> {
                List<Linked> changes = seen.segments().values().stream()
                        .filter(segment -> !segment.equals(told.get(segment.id())))
                        .toList();
                changes.forEach(segment -> told.put(segment.id(), segment));
                return changes;
            };
        }

        @Override
        public void onChange(Runnable listener) {
            listeners.add(listener);
        }

        @Override
        public CompletableFuture<Done> relocate(SegmentId segment, Placement from, Placement to) {
            return call(() -> {
                Linked linked = segments.get(segment);
                if (linked != null
                        && linked.fate() instanceof Fate.Ended
                        && linked.placement().equals(from)) {
                    put(new Linked(segment, to, linked.fate()));
                }
                return Done.DONE;
            });
        }

        @Override
        public CompletableFuture<Done> fence(long incarnation) {
            return call(() -> {
                fences.add(incarnation);
                return Done.DONE;
            });
        }

        @Override
        public Set<Long> pastIncarnations() {
            return Set.copyOf(fences);
        }

        @Override
        public CompletableFuture<Boolean> isFenced(long incarnation) {
            return call(() -> fences.contains(incarnation));
        }

        @Override
        public int absences(String server) {
            return 0;
        }

        @Override
        public CompletableFuture<Done> vouch(Map<SegmentId, Long> tails) {
            return call(() -> {
                tails.forEach((segment, tail) -> vouched.merge(segment, tail, Math::max));
                return Done.DONE;
            });
        }

        @Override
        public CompletableFuture<Map<SegmentId, Long>> vouched() {
            return call(() -> Map.copyOf(vouched));
        }

        @Override
        public byte[] note(long incarnation) {
            return seen.notes().getOrDefault(incarnation, new byte[0]);
        }

        @Override
        public CompletableFuture<Done> replaceNote(long incarnation, byte[] from, byte[] to) {
            return call(() -> {
                        boolean unchanged = Arrays.equals(notes.getOrDefault(incarnation, new byte[0]), from);
                        if (unchanged) {
                            notes.put(incarnation, to);
                            publish();
                        }
                        return unchanged;
                    })
                    .thenApply(replaced -> {
                        if (!replaced) {
                            throw Failure.conflict("the note has changed");
                        }
                        return Done.DONE;
                    });
        }

        @Override
        public CompletableFuture<Done> sync() {
            return call(() -> Done.DONE);
        }

        /** Takes effect at one moment between the call and its answer. */
        private <T> CompletableFuture<T> call(Supplier<T> effect) {
            CompletableFuture<T> result = new CompletableFuture<>();
            world.after(drawDelay(), () -> {
                if (cutOff.contains(node.name())) {
                    node.schedule(
                            Duration.ofSeconds(1),
                            () -> result.completeExceptionally(Failure.unknown("the metadata did not answer")));
                    return;
                }
                T value = effect.get();
                Snapshot after = latest;
                node.schedule(drawDelay(), () -> {
                    advanceTo(after);
                    result.complete(value);
                });
            });
            return result;
        }
    }
}
