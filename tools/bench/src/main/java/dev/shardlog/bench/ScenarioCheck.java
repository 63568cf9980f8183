package dev.shardlog.bench;

import dev.shardlog.bench.scenario.Event;
import dev.shardlog.bench.scenario.Pick;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.runtime.Failure;
import java.util.Optional;
import java.util.Set;

/** Refuses a scenario that does not fit its cluster, before any time is spent on it. */
final class ScenarioCheck {
    private ScenarioCheck() {}

    static void check(Scenario scenario, ClusterOptions options) {
        check(
                scenario,
                options.shards(),
                Set.of(ClusterOptions.BROKERS, ClusterOptions.OBJECTS),
                options.indexers() > 0,
                true);
    }

    static void check(Scenario scenario, int shards, Set<String> backends, boolean indexed, boolean own) {
        scenario.keys().hot().forEach(hot -> hot.shards().within(shards));
        Optional.ofNullable(scenario.keys().quiet())
                .ifPresent(quiet -> quiet.shards().within(shards));
        scenario.consumers().forEach(consumer -> consumer.shardsWithin(shards));
        if (!indexed && scenario.queries() != null && scenario.queries().rate().peak() > 0) {
            throw Failure.invalid("the scenario has queries, but the cluster has no indexers");
        }
        for (Event event : scenario.timeline()) {
            switch (event) {
                case Event.Switch order -> {
                    Optional.ofNullable(order.shards()).ifPresent(some -> some.within(shards));
                    if (!backends.contains(order.to())) {
                        throw refusal(event, "there is no backend '" + order.to() + "'");
                    }
                }
                case Event.Reload _ -> {
                    if (!scenario.sizes().containsKey("upsert")) {
                        throw refusal(event, "sizes has no 'upsert'");
                    }
                }
                case Event.Refresh _ -> {
                    if (!indexed) {
                        throw refusal(event, "the cluster has no indexers");
                    }
                }
                case Event.Fault fault -> {
                    if (!own) {
                        throw refusal(event, "faults hit only a cluster that this command starts, so leave out --url");
                    }
                    if (fault.pick() instanceof Pick.Serving(int shard) && shard >= shards) {
                        throw refusal(event, "there is no shard " + shard);
                    }
                }
            }
        }
    }

    private static Failure refusal(Event event, String cause) {
        return Failure.invalid("event '" + event.id() + "': " + cause);
    }
}
