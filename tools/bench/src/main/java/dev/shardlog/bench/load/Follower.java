package dev.shardlog.bench.load;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.RunThreads;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.metrics.Clock;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.verdict.Hashes;
import dev.shardlog.bench.verdict.Ledger;
import dev.shardlog.bench.verdict.Promise;
import dev.shardlog.bench.verdict.Reading;
import dev.shardlog.bench.verdict.RunHistory;
import dev.shardlog.bench.verdict.Seen;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.LogPage;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A registered consumer that reads the log through the API, lags as it is told to, and commits as it goes. The parts of a run share one, and each reads its own shards. */
public final class Follower {
    /** How long after the end of a lag the consumer was within two seconds of the tail. */
    public record CatchUp(double fromS, double tookS) {}

    private record Tails(double atS, long[] ends) {}

    private static final int PAGE_RECORDS = 5_000;
    private static final int PAGES_IN_FLIGHT = 48;
    private static final double PACE_S = 0.4;
    private static final double NEAR_S = 2;
    private static final double TICK_S = 0.05;
    private static final double STALL_LIMIT_S = 60;

    private final Stage stage;
    private final Scenario.Reader spec;
    private final String name;
    private final Audit audit;
    private final Semaphore pages = new Semaphore(PAGES_IN_FLIGHT);
    private final Map<Integer, Reading> readings = new ConcurrentSkipListMap<>();
    private final List<Thread> readers = new ArrayList<>();
    private final Map<Double, Double> catchUps = new ConcurrentHashMap<>();
    private final CountDownLatch joined = new CountDownLatch(1);
    private volatile long @Nullable [] finalTails;
    private volatile boolean registered;
    private volatile boolean stopped;

    /** Takes each page that a follower reads, with the hash of each write. */
    public interface Audit {
        Audit NONE = (shard, records, hashes) -> {};

        void take(int shard, List<Seen> records, long[] hashes);
    }

    public Follower(Stage stage, Scenario.Reader spec, Audit audit) {
        this.stage = stage;
        this.spec = spec;
        // A name of the run's own cannot disturb a real consumer of a shared cluster.
        this.name = stage.index() + "-" + spec.name();
        this.audit = audit;
        spec.lag().forEach(lag -> catchUps.put(lag.toS(), Double.POSITIVE_INFINITY));
    }

    /** From now on, cleanup waits for this consumer. */
    public void register() throws InterruptedException {
        Map<Integer, Long> heads =
                Calls.insist(() -> stage.api().registerConsumer(name)).positions();
        registered = true;
        Set<Integer> wanted = Set.copyOf(spec.shardsWithin(stage.shards()));
        for (int shard :
                IntStream.of(stage.ownShards()).filter(wanted::contains).toArray()) {
            RunHistory.OfShard history = stage.history().of(shard);
            long from = Math.max(history.ledger().base(), heads.getOrDefault(shard, 0L));
            readings.put(shard, new Reading(name, shard, from, history.agreement(), stage.verdict()));
        }
    }

    /** Registers and starts. If the cluster does not answer, nobody waits for it any longer. */
    public void join() throws InterruptedException {
        try {
            register();
            start();
        } finally {
            joined.countDown();
        }
    }

    public void start() {
        readings.forEach((shard, reading) -> readers.add(stage.workers().start(() -> read(shard, reading))));
        stage.workers().start(this::commitAsItGoes);
        if (!spec.lag().isEmpty()) {
            readers.add(stage.workers().start(this::timeCatchUps));
        }
        joined.countDown();
    }

    /** Reads on to these tails, for as long as that makes progress, and commits them. */
    public void finish(long[] tails) throws InterruptedException {
        joined.await();
        finalTails = tails;
        stage.clock().sleepUntil(catchUps.keySet().stream().reduce(0.0, Math::max));
        long before;
        do {
            before = progress();
        } while (!stage.clock()
                        .await(STALL_LIMIT_S, TICK_S, () -> readers.stream().noneMatch(Thread::isAlive))
                && progress() > before);
        stop();
        readings.forEach((shard, reading) -> {
            reading.close(reading.next() == tails[shard]);
            if (reading.next() < tails[shard]) {
                stage.verdict()
                        .broken(
                                Promise.CONSUMERS_AGREE,
                                name + " could not read shard " + shard + " past " + reading.next() + " of "
                                        + tails[shard]);
            }
        });
        Calls.insist(() -> stage.api().commit(name, positions()));
    }

    /** Ends where it is, in a cluster that cannot say where its logs end. */
    public void abandon() throws InterruptedException {
        stop();
        readings.values().forEach(reading -> reading.close(false));
    }

    private void stop() throws InterruptedException {
        stopped = true;
        readers.forEach(Thread::interrupt);
        RunThreads.join(readers);
    }

    /** Leaves the cluster's cleanup free again, if this run registered the consumer. */
    public void unregister() {
        if (registered) {
            stopped = true;
            HttpApi.await(stage.api().removeConsumer(name));
        }
    }

    public List<CatchUp> catchUps() {
        return catchUps.entrySet().stream()
                .map(lag -> new CatchUp(lag.getKey(), lag.getValue()))
                .toList();
    }

    private void read(int shard, Reading reading) throws InterruptedException {
        Ledger ledger = stage.history().of(shard).ledger();
        Clock clock = stage.clock();
        clock.sleepUntil(clock.nowS() + PACE_S * shard / stage.shards());
        long ackedBefore = ledger.ackedEnd();
        double allowance = 0;
        while (!stopped) {
            long[] tails = finalTails;
            if (tails != null && reading.next() >= tails[shard]) {
                return;
            }
            double nowS = clock.nowS();
            long acked = ledger.ackedEnd();
            Optional<Scenario.Lag> lag = spec.lag().stream()
                    .filter(period -> nowS >= period.fromS() && nowS < period.toS())
                    .findFirst();
            allowance = lag.isEmpty() ? 0 : allowance + lag.get().speed() * (double) (acked - ackedBefore);
            ackedBefore = acked;
            int limit = lag.isEmpty() ? PAGE_RECORDS : (int) Math.min(PAGE_RECORDS, allowance);
            // A page may run past the acknowledgements, but an idle shard is not asked at all.
            long known = tails == null ? acked : tails[shard];
            int count = limit > 0 && reading.next() < known ? readPage(shard, reading, limit) : 0;
            if (count < 0) {
                return;
            }
            allowance -= count;
            if (count == 0 || reading.next() >= acked) {
                clock.sleepUntil(
                        Math.min(nowS + PACE_S, lag.map(Scenario.Lag::toS).orElse(Double.MAX_VALUE)));
            }
        }
    }

    /** Returns how many records came, or -1 if no more ever can. */
    private int readPage(int shard, Reading reading, int limit) throws InterruptedException {
        pages.acquire();
        try {
            LogPage page = Calls.await(stage.api().read(shard, reading.next(), limit, Duration.ZERO));
            List<Seen> records = new ArrayList<>(page.records().size());
            long[] hashes = new long[page.records().size()];
            for (LogRecord record : page.records()) {
                Seen seen =
                        new Seen(record.position(), record.timestamp(), page.segment(), page.backend(), record.write());
                hashes[records.size()] = Hashes.of(record.write());
                reading.accept(seen, hashes[records.size()]);
                records.add(seen);
            }
            audit.take(shard, records, hashes);
            stage.verdict().tested(Promise.CLEANUP_WAITS_FOR_CONSUMERS, records.size());
            return records.size();
        } catch (Failure failure) {
            if (failure.isTransient()) {
                return 0;
            }
            stage.verdict()
                    .broken(
                            failure.kind() == Failure.Kind.GONE
                                    ? Promise.CLEANUP_WAITS_FOR_CONSUMERS
                                    : Promise.CONSUMERS_AGREE,
                            name + " at " + reading.next() + " of shard " + shard + ": " + failure.getMessage());
            return -1;
        } finally {
            pages.release();
        }
    }

    private void commitAsItGoes() throws InterruptedException {
        while (!stopped) {
            Calls.attempt(stage.api().commit(name, positions()));
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    private void timeCatchUps() throws InterruptedException {
        Deque<Tails> recent = new ArrayDeque<>();
        while (catchUps.containsValue(Double.POSITIVE_INFINITY)) {
            double nowS = stage.clock().nowS();
            recent.addLast(new Tails(nowS, stage.history().ackedEnds()));
            while (recent.getFirst().atS() < nowS - NEAR_S) {
                recent.removeFirst();
            }
            long[] goal = recent.getFirst().ends();
            if (positions().entrySet().stream().allMatch(at -> at.getValue() >= goal[at.getKey()])) {
                catchUps.replaceAll((endS, tookS) -> endS <= nowS ? Math.min(tookS, nowS - endS) : tookS);
            }
            stage.clock().sleepUntil(nowS + TICK_S);
        }
    }

    private Map<Integer, Long> positions() {
        return IntStream.of(stage.ownShards()).boxed().collect(Collectors.toMap(shard -> shard, this::position));
    }

    /** It keeps up with a shard that it does not read. */
    private long position(int shard) {
        Reading reading = readings.get(shard);
        return reading == null ? stage.history().of(shard).ledger().ackedEnd() : reading.next();
    }

    private long progress() {
        return readings.values().stream().mapToLong(Reading::next).sum();
    }
}
