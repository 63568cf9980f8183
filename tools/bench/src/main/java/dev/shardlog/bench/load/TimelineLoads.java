package dev.shardlog.bench.load;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.RunThreads;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.metrics.Waits;
import dev.shardlog.bench.scenario.Event;
import dev.shardlog.protocol.Op;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The events that add load in a closed loop, and what they measure. Each call returns when its event is over. */
public final class TimelineLoads {
    private static final double REFRESH_GAP_S = 1;

    private final Stage stage;
    private final LoadClients traffic;
    private final Waits reloaded = new Waits();
    private final Waits refreshes = new Waits();

    public TimelineLoads(Stage stage, LoadClients traffic) {
        this.stage = stage;
        this.traffic = traffic;
    }

    /** The waits of the reloads' writes, by when they were acknowledged. */
    public Waits reloaded() {
        return reloaded;
    }

    /** One that failed has an infinite wait. */
    public Waits refreshes() {
        return refreshes;
    }

    public void reload(Event.Reload reload) throws InterruptedException {
        double endS = stage.clock().nowS() + reload.forS();
        RunThreads.join(IntStream.range(0, reload.feeds())
                .mapToObj(number -> {
                    Sender sender = traffic.newFeed();
                    RandomGenerator random = stage.random("feed " + number + " of " + reload.id());
                    return stage.workers().start(() -> feed(sender, random, reload.batch(), endS));
                })
                .toList());
    }

    public void refresh(Event.Refresh refresh) throws InterruptedException {
        double endS = stage.clock().nowS() + refresh.forS();
        do {
            double sentS = stage.clock().nowS();
            boolean done = Calls.attempt(stage.api().refresh(stage.index())).isPresent();
            refreshes.record(sentS, done ? stage.clock().nowS() - sentS : Double.POSITIVE_INFINITY, 1);
            stage.clock().sleepUntil(sentS + REFRESH_GAP_S);
        } while (stage.clock().nowS() < endS);
    }

    private void feed(Sender sender, RandomGenerator random, int batch, double endS) throws InterruptedException {
        RandomGenerator contents = stage.contents(random);
        while (stage.clock().nowS() < endS) {
            List<Workload.Drawn> writes = new ArrayList<>();
            for (int i = 0; i < batch; i++) {
                Workload.Aim aim = stage.workload().aim(stage.clock().nowS(), random);
                if (stage.part().has(aim.shard())) {
                    writes.add(stage.workload().draw(Op.UPSERT, aim, contents));
                }
            }
            DueWrites due = new DueWrites(writes, DueWrites.UNTIMED);
            double sentS = stage.clock().nowS();
            sender.send(due);
            if (due.await(LoadClients.PATIENCE)) {
                reloaded.record(stage.clock().nowS(), stage.clock().nowS() - sentS, writes.size());
            }
        }
    }
}
