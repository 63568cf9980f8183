package dev.shardlog.bench.load;

import dev.shardlog.bench.Stage;
import dev.shardlog.bench.metrics.Waits;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.protocol.Op;
import dev.shardlog.runtime.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The open-loop load. Each driver has a client of its own and a share of the producers, with a thread for each group. That makes a batch
 * before that falls due, sleeps until then, and hands it over without waiting for the cluster. Every zone has as
 * many drivers as the others.
 */
public final class Generator {
    private static final double WRITES_PER_S_PER_DRIVER = 100_000;

    /** The retail catalog draws each word of each document. */
    private static final double RETAIL_WRITES_PER_S_PER_DRIVER = 40_000;

    private static final int PRELOAD_BATCH_WRITES = 500;
    private static final int PRELOAD_BATCHES_IN_FLIGHT = 16;

    private final Stage stage;
    private final LoadClients traffic;
    private final Waits lateness = new Waits();
    private final List<Flow> flows = new ArrayList<>();

    /** One driver's producers of one group, whose batches together are one Poisson process. */
    private final class Flow {
        final Scenario.Producers group;
        final ShardlogClient client;
        final RandomGenerator random;
        final RandomGenerator contents;
        final Weighted mix;
        final Sender[] senders;
        final double[] diesAtS;
        double dueS;

        Flow(Scenario.Producers group, int count, ShardlogClient client, RandomGenerator random) {
            this.group = group;
            this.client = client;
            this.random = random;
            this.contents = stage.contents(random);
            this.mix = Workload.mix(group);
            this.senders = new Sender[count];
            this.diesAtS = new double[count];
            for (int producer = 0; producer < count; producer++) {
                beBorn(producer);
            }
            drawDue();
        }

        void run() throws InterruptedException {
            while (Double.isFinite(dueS)) {
                send();
            }
        }

        private void send() throws InterruptedException {
            int producer = random.nextInt(senders.length);
            if (dueS >= diesAtS[producer]) {
                senders[producer].retire(random.nextDouble() < group.crashFraction());
                beBorn(producer);
            }
            List<Workload.Drawn> writes = new ArrayList<>(group.batch());
            for (int i = 0; i < group.batch(); i++) {
                Op op = Workload.op(mix, random);
                Workload.Aim aim = stage.workload().aim(dueS, random);
                if (stage.part().has(aim.shard())) {
                    writes.add(stage.workload().draw(op, aim, contents));
                }
            }
            if (!writes.isEmpty()) {
                DueWrites batch = new DueWrites(writes, dueS);
                stage.clock().sleepUntil(dueS);
                lateness.record(dueS, stage.clock().nowS() - dueS, 1);
                senders[producer].send(batch);
            }
            drawDue();
        }

        private void beBorn(int producer) {
            senders[producer] = traffic.newSender(client, group);
            diesAtS[producer] = group.meanLifeS() == 0
                    ? Double.POSITIVE_INFINITY
                    : dueS + group.meanLifeS() * random.nextExponential();
        }

        private void drawDue() {
            double batchesPerWrite = group.share() * senders.length / group.count() / group.batch();
            dueS = stage.scenario().rate().next(dueS, stage.scenario().durationS(), batchesPerWrite, random);
        }
    }

    public Generator(Stage stage, LoadClients traffic) {
        this.stage = stage;
        this.traffic = traffic;
        double writesPerSPerZone = stage.scenario().rate().peak() / stage.part().count() / traffic.zones();
        double perDriver =
                stage.scenario().catalog() == null ? WRITES_PER_S_PER_DRIVER : RETAIL_WRITES_PER_S_PER_DRIVER;
        int driverCount = Math.clamp(
                Math.max(1, (long) Math.ceil(writesPerSPerZone / perDriver)) * traffic.zones(),
                1,
                stage.scenario().producers().stream()
                        .mapToInt(Scenario.Producers::count)
                        .sum());
        int dealt = 0;
        int[][] counts = new int[stage.scenario().producers().size()][driverCount];
        for (int group = 0; group < counts.length; group++) {
            for (int i = 0; i < stage.scenario().producers().get(group).count(); i++) {
                counts[group][dealt++ % driverCount]++;
            }
        }
        for (int driver = 0; driver < driverCount; driver++) {
            ShardlogClient client = traffic.newClient(driver);
            for (int group = 0; group < counts.length; group++) {
                if (counts[group][driver] > 0) {
                    RandomGenerator random = stage.random("driver " + driver + " group " + group);
                    flows.add(new Flow(stage.scenario().producers().get(group), counts[group][driver], client, random));
                }
            }
        }
    }

    /** Upserts the keys that exist before time 0, as fast as the cluster takes them, and returns how many. */
    public long preload() throws InterruptedException {
        Workload workload = stage.workload();
        RandomGenerator random = stage.contents(stage.random("preload"));
        int[] shards = stage.ownShards();
        Sender sender = traffic.errands();
        Deque<DueWrites> inFlight = new ArrayDeque<>();
        List<Workload.Drawn> writes = new ArrayList<>();
        long total = IntStream.of(shards).mapToLong(workload::preloaded).sum();
        long made = 0;
        for (int rank = 0; made < total; rank++) {
            for (int shard : shards) {
                if (rank < workload.preloaded(shard)) {
                    writes.add(workload.write(Op.UPSERT, shard, rank, random));
                    made++;
                    if (writes.size() == PRELOAD_BATCH_WRITES || made == total) {
                        inFlight.add(new DueWrites(List.copyOf(writes), DueWrites.UNTIMED));
                        sender.send(inFlight.getLast());
                        writes.clear();
                    }
                }
            }
            while (inFlight.size() > (made == total ? 0 : PRELOAD_BATCHES_IN_FLIGHT)) {
                if (!inFlight.removeFirst().await(LoadClients.PATIENCE)) {
                    throw Failure.unknown("the cluster stopped taking the preload");
                }
            }
        }
        return total;
    }

    public List<Thread> start() {
        List<Thread> threads = new ArrayList<>();
        for (Flow flow : flows) {
            threads.add(stage.workers().startTimed("generator-" + threads.size(), flow::run));
        }
        return threads;
    }

    /** How long after its time each batch was handed over. */
    public Waits lateness() {
        return lateness;
    }
}
