package dev.shardlog.node.roles;

import dev.shardlog.gateway.Gateway;
import dev.shardlog.node.Host;
import dev.shardlog.node.Node;
import dev.shardlog.node.warmup.WarmUp;
import dev.shardlog.runtime.HeapPool;

/** The HTTP API of a writer or an indexer. It has a loop and connections of its own, so that reads never slow writes. */
final class GatewayPart {
    private GatewayPart() {}

    /** Listens only once its code is loaded. Until then a client is refused at once, and tries another node. */
    static void start(Node node, WarmUp warmUp, HeapPool heap) {
        Host host = node.newHost("http");
        host.countIn(heap);
        Gateway gateway = host.build(() -> Gateway.connect(
                host.loop(),
                host.network(),
                host.metadata(),
                new Backends(host),
                node.config().name(),
                node.credentials()::isClusterToken,
                heap));
        host.loop().execute(gateway::logRequests);
        node.reportFigures(gateway::figures);
        warmUp.loadCode();
        node.serveHttp(host, Gateway.LIMITS.countedIn(heap), gateway);
    }
}
