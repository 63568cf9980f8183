package dev.shardlog.node.roles;

import dev.shardlog.broker.store.PreciousBlocks;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.client.OrderlyStop;
import dev.shardlog.metadata.MetadataMember;
import dev.shardlog.metadata.PreciousLog;
import dev.shardlog.node.DataFolder;
import dev.shardlog.node.Host;
import dev.shardlog.node.Node;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.objectstore.ObjectStore;
import dev.shardlog.objectstore.PreciousObjects;
import dev.shardlog.runtime.PreciousFiles;
import java.io.IOException;
import java.util.EnumSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Which class builds each role. */
public final class Roles {
    private Roles() {}

    /** Writes what marks a data folder as that of a new cluster, as opposed to one that was lost. */
    public static void create(NodeConfig node, DataFolder data, Command.Create first) throws IOException {
        if (node.role() == Role.METADATA) {
            MetadataMember.create(data.disk(), first);
        } else if (node.role() == Role.OBJECT_STORE) {
            ObjectStore.create(data.disk());
        }
    }

    /** Null for a role that can make all of its files again. */
    public static @Nullable PreciousFiles preciousFiles(Role role) {
        return switch (role) {
            case METADATA -> new PreciousLog();
            case BROKER -> new PreciousBlocks();
            case OBJECT_STORE -> new PreciousObjects();
            case COORDINATOR, WRITER, OBJECT_LOG, INDEXER -> null;
        };
    }

    public static void start(Node node, Host main) {
        BiConsumer<Node, Host> assembly = switch (node.config().role()) {
            case METADATA -> MetadataRole::start;
            case COORDINATOR -> CoordinatorRole::start;
            case WRITER -> WriterRole::start;
            case BROKER -> BrokerRole::start;
            case OBJECT_LOG -> ObjectLogRole::start;
            case OBJECT_STORE -> ObjectStoreRole::start;
            case INDEXER -> IndexerRole::start;
        };
        if (EnumSet.of(Role.WRITER, Role.BROKER, Role.OBJECT_LOG, Role.INDEXER)
                .contains(node.config().role())) {
            node.handOverBy(
                    main,
                    () -> OrderlyStop.handOver(
                            main.loop(), main.metadata(), node.config().name()));
        }
        assembly.accept(node, main);
    }
}
