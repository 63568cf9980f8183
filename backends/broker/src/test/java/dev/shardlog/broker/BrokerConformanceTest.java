package dev.shardlog.broker;

import dev.shardlog.testkit.FakeRegistry;
import dev.shardlog.testkit.LogletConformance;
import dev.shardlog.testkit.World;

class BrokerConformanceTest extends LogletConformance {
    @Override
    protected Servers start(World world, FakeRegistry registry) {
        return new Brokers(world, registry, 3);
    }
}
