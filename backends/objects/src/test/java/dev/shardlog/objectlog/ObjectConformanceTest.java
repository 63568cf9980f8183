package dev.shardlog.objectlog;

import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.testkit.FakeRegistry;
import dev.shardlog.testkit.LogletConformance;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.World;

class ObjectConformanceTest extends LogletConformance {
    @Override
    protected Servers start(World world, FakeRegistry registry) {
        Services services = new Services(world, registry, 2, ObjectTuning.DEFAULT);
        services.bucket.setSpeed(SimBucket.Speed.S3);
        return services;
    }
}
