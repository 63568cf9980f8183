package dev.shardlog.bench.timeline;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.RunThreads;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.scenario.Event;
import dev.shardlog.bench.scenario.Shards;
import dev.shardlog.bench.verdict.Promise;
import dev.shardlog.client.api.ShardList;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Sends switch orders, and watches the chains to see them through. Any thread may call. */
public final class Switches {
    private static final double BUSY_POLL_S = 0.025;
    private static final double IDLE_POLL_S = 0.5;

    /** A shard's log moved to another backend. Its old segment was sealed at {@code sealS}. */
    public record Join(int shard, String to, double sealS, String event) {}

    /** One switch event, as it went. */
    public static final class Order {
        private final Event.Switch event;
        private final double orderedS;
        /** Its shards, less those that a later order sends elsewhere. */
        private final Set<Integer> shards;

        private volatile long version = Long.MAX_VALUE;
        private volatile double doneS = Double.POSITIVE_INFINITY;
        private volatile double movedFraction;
        private volatile boolean replaced;

        private Order(Event.Switch event, double orderedS, List<Integer> shards) {
            this.event = event;
            this.orderedS = orderedS;
            this.shards = new TreeSet<>(shards);
        }

        public String id() {
            return event.id();
        }

        public String to() {
            return event.to();
        }

        public double orderedS() {
            return orderedS;
        }

        /** Infinite until it is done. */
        public double doneS() {
            return doneS;
        }

        /** Whether later orders took all of its shards before it was done. */
        public boolean replaced() {
            return replaced;
        }

        private boolean running() {
            return Double.isInfinite(doneS) && !replaced;
        }
    }

    private final Stage stage;
    private final List<Order> orders = new CopyOnWriteArrayList<>();
    private final List<Join> joins = new ArrayList<>();
    /** For each shard, the order that last named it. */
    private final Map<Integer, Order> latest = new HashMap<>();
    /** For each shard and backend, the order that sends the shard there, until it has joined. */
    private final Map<String, Order> causes = new HashMap<>();

    private final Semaphore wake = new Semaphore(0);
    private final ShardList first;
    private volatile ShardList view;

    public Switches(Stage stage, ShardList first) {
        this.stage = stage;
        this.first = first;
        this.view = first;
    }

    /** Polls until interrupted: closely during a switch, and otherwise often enough to see every segment. */
    public void watch() throws InterruptedException {
        while (true) {
            Calls.attempt(stage.api().chains()).ifPresent(this::see);
            double pauseS =
                    stage.part().leads() && orders.stream().anyMatch(Order::running) ? BUSY_POLL_S : IDLE_POLL_S;
            boolean _ = wake.tryAcquire((long) (pauseS * 1e3), TimeUnit.MILLISECONDS);
        }
    }

    /** Repeats the order each second until it is accepted or replaced, or the run is over. */
    private void send(Order order) throws InterruptedException {
        Event.Switch event = order.event;
        wake.release();
        while (true) {
            double attemptS = stage.clock().nowS();
            try {
                // The version comes first, so that an order which replaces this one meanwhile makes it conflict.
                long version = Calls.await(stage.api().chains()).orderVersion();
                String shards = shardsStillFor(order);
                order.version = shards.isEmpty()
                        ? version
                        : Calls.await(stage.api().orderSwitch(event.to(), shards, version))
                                .orderVersion();
                return;
            } catch (Failure refusal) {
                if (!refusal.isTransient() && refusal.kind() != Failure.Kind.CONFLICT) {
                    throw refusal;
                }
                stage.say().accept(event.id() + " was refused: " + refusal.getMessage());
                stage.clock().sleepUntil(attemptS + 1);
            }
        }
    }

    public double movedFraction(String event) {
        return orders.stream()
                .filter(order -> order.id().equals(event))
                .mapToDouble(order -> order.movedFraction)
                .findFirst()
                .orElse(-1);
    }

    /** The chains as last seen. */
    public ShardList view() {
        return view;
    }

    public List<Order> orders() {
        return orders;
    }

    public synchronized List<Join> joins() {
        return List.copyOf(joins);
    }

    /** How often a shard changed its backend with no order: in a fallback, a rollback, or the return from one. */
    public synchronized long unorderedMoves(double fromS, double toS, Set<Integer> spared) {
        return joins.stream()
                .filter(join -> join.event().isEmpty() && join.sealS() >= fromS && join.sealS() < toS)
                .filter(join -> !spared.contains(join.shard()))
                .count();
    }

    /** The shards that were asked for in an order and never moved. */
    public synchronized Set<Integer> stuck(Order order) {
        return order.running()
                ? order.shards.stream()
                        .filter(shard -> !openOn(view.shards().get(shard)).equals(order.to()))
                        .collect(Collectors.toSet())
                : Set.of();
    }

    /** The backend that all shards were on throughout a period, or empty if there was none. */
    public synchronized Optional<String> soleBackend(double fromS, double toS) {
        List<String> on = first.shards().stream().map(Switches::openOn).collect(Collectors.toList());
        for (Join join : joins) {
            if (join.sealS() < fromS) {
                on.set(join.shard(), join.to());
            } else if (join.sealS() < toS) {
                return Optional.empty();
            }
        }
        return Set.copyOf(on).size() == 1 ? Optional.of(on.getFirst()) : Optional.empty();
    }

    /** Waits for every shard to settle on the backend last ordered, and judges whether it did. */
    public void judge(double patienceS) throws InterruptedException {
        stage.clock()
                .await(
                        patienceS,
                        BUSY_POLL_S,
                        () -> orders.stream().noneMatch(Order::running)
                                && view.shards().stream().allMatch(shard -> isOn(shard, wanted(shard.shard()))));
        for (int number : stage.ownShards()) {
            ShardList.ShardView shard = view.shards().get(number);
            String wanted = wanted(shard.shard());
            stage.verdict()
                    .check(
                            Promise.SWITCHES_CONVERGE,
                            isOn(shard, wanted),
                            () -> "shard " + shard.shard() + " has not settled on " + wanted + "; it is on "
                                    + shard.backend() + ", and desires " + shard.desired());
        }
    }

    private synchronized String wanted(int shard) {
        Order order = latest.get(shard);
        return order == null ? first.shards().get(shard).desired() : order.to();
    }

    /** Makes this the latest order for its shards, and returns the job that sends it, unless another part does. */
    synchronized RunThreads.Job open(Event.Switch event) {
        List<Integer> shards = Objects.requireNonNullElse(event.shards(), new Shards("0-" + (stage.shards() - 1)))
                .within(stage.shards());
        for (Order earlier : orders) {
            if (earlier.running() && !earlier.to().equals(event.to())) {
                shards.forEach(earlier.shards::remove);
                earlier.replaced = earlier.shards.isEmpty();
            }
        }
        Order order = new Order(event, stage.clock().nowS(), shards);
        for (int shard : shards) {
            if (!wanted(shard).equals(event.to())) {
                causes.put(shard + " " + event.to(), order);
            }
            latest.put(shard, order);
        }
        orders.add(order);
        return stage.part().leads() ? () -> send(order) : () -> order.version = first.orderVersion();
    }

    private synchronized String shardsStillFor(Order order) {
        return order.shards.stream()
                .filter(shard -> order.equals(latest.get(shard)))
                .map(String::valueOf)
                .collect(Collectors.joining(","));
    }

    private synchronized void see(ShardList now) {
        double nowS = stage.clock().nowS();
        now.shards().forEach(shard -> findJoins(view.shards().get(shard.shard()), shard, nowS));
        view = now;
        for (Order order : orders) {
            if (order.running()) {
                List<ShardList.ShardView> shards =
                        order.shards.stream().map(now.shards()::get).toList();
                long moved = shards.stream()
                        .filter(shard -> openOn(shard).equals(order.to()))
                        .count();
                order.movedFraction = (double) moved / shards.size();
                if (now.orderVersion() >= order.version && shards.stream().allMatch(shard -> isOn(shard, order.to()))) {
                    order.doneS = nowS;
                    stage.say()
                            .accept(String.format(
                                    Locale.ROOT,
                                    "%d shards are on %s after %.2f s",
                                    moved,
                                    order.to(),
                                    nowS - order.orderedS));
                }
            }
        }
    }

    /** Walks the segments that are new since the last poll. Most only roll, and stay on their backend. */
    private void findJoins(ShardList.ShardView before, ShardList.ShardView now, double nowS) {
        if (before.segments().isEmpty()) {
            return;
        }
        ShardList.SegmentView previous = before.segments().getLast();
        List<String> ids =
                now.segments().stream().map(ShardList.SegmentView::id).toList();
        int known = ids.indexOf(previous.id());
        for (int i = known + 1; i < ids.size(); i++) {
            previous = i == 0 ? previous : now.segments().get(i - 1);
            String to = now.segments().get(i).backend();
            if (!to.equals(previous.backend())) {
                Order cause = causes.remove(now.shard() + " " + to);
                Long endedAt = previous.endedAt();
                double sealS = endedAt == null ? nowS : stage.clock().ofWallMicros(endedAt);
                // The writer's clock may be skewed. If its time is impossible, the time of this poll is the best known.
                boolean possible = sealS <= nowS && (cause == null || sealS >= cause.orderedS - 0.01);
                joins.add(new Join(now.shard(), to, possible ? sealS : nowS, cause == null ? "" : cause.id()));
            }
        }
    }

    private static boolean isOn(ShardList.ShardView shard, String backend) {
        return shard.settled()
                && shard.desired().equals(backend)
                && openOn(shard).equals(backend);
    }

    private static String openOn(ShardList.ShardView shard) {
        return shard.segments().isEmpty()
                ? shard.backend()
                : shard.segments().getLast().backend();
    }
}
