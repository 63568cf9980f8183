package dev.shardlog.bench.timeline;

import dev.shardlog.bench.Stage;
import dev.shardlog.bench.load.Follower;
import dev.shardlog.bench.load.TimelineLoads;
import dev.shardlog.bench.scenario.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Fires each event at its time, on a thread of its own, so that a slow one delays no other. */
public final class Timeline {
    private static final double WHEN_POLL_S = 0.002;

    private final Stage stage;
    private final Switches switches;
    private final TimelineLoads loads;
    private final Optional<Faults> faults;

    public Timeline(Stage stage, Switches switches, TimelineLoads loads, Optional<Faults> faults) {
        this.loads = loads;
        this.stage = stage;
        this.switches = switches;
        this.faults = faults;
    }

    /** The threads end once every fault has, and the cluster has recovered or failed to. */
    public List<Thread> start(boolean randomFaults) {
        List<Thread> threads = new ArrayList<>();
        stage.scenario().timeline().forEach(event -> threads.add(stage.workers().start(() -> fire(event))));
        if (randomFaults) {
            threads.addAll(new RandomFaults(stage, this, faults.orElseThrow()).start());
        }
        return threads;
    }

    public List<Hit> hits() {
        return faults.map(Faults::hits).orElse(List.of());
    }

    /** Of indexers after their faults, if a check asks for that. */
    public List<Follower.CatchUp> catchUps() {
        return faults.map(Faults::catchUps).orElse(List.of());
    }

    void fire(Event event) throws InterruptedException {
        Event.When when = event.when();
        if (when == null) {
            stage.clock().sleepUntil(event.atS());
        } else {
            stage.clock()
                    .await(
                            event.atS() - stage.clock().nowS(),
                            WHEN_POLL_S,
                            () -> switches.movedFraction(when.event()) >= when.movedFraction());
        }
        switch (event) {
            case Event.Switch order -> {
                stage.say()
                        .accept(order.id() + ": switch "
                                + (order.shards() == null
                                        ? "every shard"
                                        : "shards " + order.shards().text()) + " to " + order.to());
                // An order may be refused for ever, and the end of the run must not wait for that.
                stage.workers().start(switches.open(order));
            }
            case Event.Reload reload -> {
                stage.say().accept(reload.id() + ": " + reload.feeds() + " feeds reload the catalog");
                loads.reload(reload);
            }
            case Event.Refresh refresh -> {
                stage.say().accept(refresh.id() + ": refresh the index");
                loads.refresh(refresh);
            }
            case Event.Fault fault -> faults.orElseThrow().inflict(fault);
        }
    }
}
