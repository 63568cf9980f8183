package dev.shardlog.node.roles;

import dev.shardlog.cluster.Role;
import dev.shardlog.node.Host;
import dev.shardlog.node.Node;
import dev.shardlog.node.warmup.SwitchDrill;
import dev.shardlog.node.warmup.WarmUp;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.writer.Writer;
import dev.shardlog.writer.WriterTuning;

/** A writer. It joins last, since shards come to it at once and must not wait while classes load. */
final class WriterRole {
    private WriterRole() {}

    static void start(Node node, Host host) {
        HeapPlan.Writer plan = new HeapPlan.Writer(HeapPlan.OF_THIS_PROCESS);
        plan.requireFit();
        HeapPool heap = new HeapPool(plan.common().poolBytes());
        host.countIn(heap);
        WarmUp warmUp = new WarmUp(Role.WRITER);
        GatewayPart.start(node, warmUp, heap);
        Writer writer = host.build(() -> new Writer(
                        host.loop(),
                        host.network(),
                        host.metadata(),
                        MappingRoom.keep(host.loop(), host.metadata(), host.presence(), plan),
                        new Backends(host),
                        host.witness(),
                        WriterTuning.DEFAULT)
                .countedIn(heap));
        // The code of real writes would wait for the compiler behind that of the made-up searches.
        warmUp.finish(writer::hasBeenWrittenTo, () -> false);
        SwitchDrill.start(Role.WRITER, node.isRestart(), host::isOnObjects);
    }
}
