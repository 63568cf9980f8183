package dev.shardlog.simulator;

import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Pacing;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Role;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** What operators order: switches, waves, rollbacks and drains. */
final class Orders {
    /** What sound brokers take at p99 here. */
    private static final int BROKERS_P99_MILLIS = 5;

    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final FaultContext stage;
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final Clients clients;

    Orders(FaultContext stage) {
        this.stage = stage;
        this.cluster = stage.cluster;
        this.random = cluster.world().random();
        this.clients = stage.clients;
    }

    List<Runnable> all() {
        return List.of(this::order, this::order, this::order, this::orderInWaves, this::steerPlan, this::drain);
    }

    void order() {
        String backend = random.nextBoolean() ? SimCluster.BROKERS : SimCluster.OBJECTS;
        List<Integer> shards = clients.allShards().stream()
                .filter(shard -> random.nextInt(4) > 0)
                .toList();
        stage.tell("switch " + shards + " to " + backend);
        cluster.node("operator").detach(clients.order(backend, shards));
    }

    private void orderInWaves() {
        String backend = random.nextBoolean() ? SimCluster.BROKERS : SimCluster.OBJECTS;
        boolean guarded = random.nextBoolean();
        Pacing pacing = new Pacing(
                random.nextInt(2),
                random.nextInt(3),
                random.nextInt(4) == 0,
                guarded ? Pacing.LEAST_GUARDED_SOAK_MILLIS : random.nextInt(500),
                guarded ? random.nextInt(400) : 0,
                guarded ? random.nextDouble(20) : null);
        stage.tell("switch to " + backend + " with " + pacing);
        cluster.node("operator").detach(clients.order(backend, clients.allShards(), pacing));
    }

    private void steerPlan() {
        if (!cluster.state().plans().isEmpty()) {
            Plan plan = stage.pick(cluster.state().plans());
            OrderCommand.Steer.Turn turn = stage.pick(List.of(
                    OrderCommand.Steer.Turn.PAUSE, OrderCommand.Steer.Turn.RESUME, OrderCommand.Steer.Turn.ROLL_BACK));
            stage.tell(turn + " order " + plan.order());
            cluster.node("operator").detach(clients.steer(plan, turn));
        }
    }

    /**
     * A paused plan waits for an operator, and so would convergence. An order still on its way may pause one later. So does a plan
     * whose limit no backend can keep.
     */
    void keepResuming() {
        SimNode operator = cluster.node("operator");
        long sinceNs = operator.nowNs();
        operator.every(Duration.ofSeconds(1), () -> {
            for (Plan plan : cluster.state().plans()) {
                if (plan.phase() == Plan.Phase.PAUSED) {
                    operator.detach(clients.steer(plan, OrderCommand.Steer.Turn.RESUME));
                } else if (plan.isActive() && asksTheImpossible(plan) && operator.hasElapsed(sinceNs, PATIENCE)) {
                    operator.detach(clients.steer(plan, OrderCommand.Steer.Turn.ROLL_BACK));
                }
            }
        });
    }

    private boolean asksTheImpossible(Plan plan) {
        long limit = plan.pacing().maxP99Millis();
        return plan.to().equals(SimCluster.BROKERS)
                && limit > 0
                && limit <= BROKERS_P99_MILLIS
                && cluster.names(Role.COORDINATOR).stream()
                        .filter(name -> cluster.node(name).alive())
                        .flatMap(name -> cluster.condition(name).problems().stream())
                        .anyMatch(problem -> problem.contains("order " + plan.order() + " tripped, since the p99 wait")
                                && problem.endsWith("are slow or fail too"));
    }

    private void drain() {
        boolean brokers = random.nextBoolean();
        String from = brokers ? SimCluster.BROKERS : SimCluster.OBJECTS;
        String to = brokers ? SimCluster.OBJECTS : SimCluster.BROKERS;
        stage.tell("drain " + from);
        cluster.node("operator")
                .detach(clients.order(to, clients.allShards())
                        .thenCompose(ordered -> cluster.node("operator").sleep(Duration.ofMillis(100)))
                        .thenCompose(cleared -> clients.commit(new CopyCommand.StartDrain(from, to, 1 << 20))));
    }
}
