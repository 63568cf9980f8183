package dev.shardlog.node.roles;

import dev.shardlog.cluster.Role;
import dev.shardlog.node.Host;
import dev.shardlog.node.Node;
import dev.shardlog.node.warmup.WarmUp;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.writer.Writer;
import dev.shardlog.writer.WriterTuning;

/** A writer. It joins last, since shards come to it at once and must not wait while classes load. */
final class WriterRole {
    private WriterRole() {}

    static void start(Node node, Host host) {
        HeapPool heap = new HeapPool(HeapPool.capacityIn(Runtime.getRuntime().maxMemory()));
        WarmUp warmUp = new WarmUp(Role.WRITER);
        GatewayPart.start(node, warmUp, heap);
        Writer writer = host.build(() -> new Writer(
                        host.loop(),
                        host.network(),
                        host.metadata(),
                        host.presence(),
                        new Backends(host),
                        host.witness(),
                        WriterTuning.DEFAULT)
                .countedIn(heap));
        // The code of real writes would wait for the compiler behind that of the made-up searches.
        warmUp.finish(writer::hasBeenWrittenTo);
    }
}
