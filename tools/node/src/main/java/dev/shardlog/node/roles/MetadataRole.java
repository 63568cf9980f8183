package dev.shardlog.node.roles;

import dev.shardlog.metadata.MetadataMember;
import dev.shardlog.metadata.MetadataTuning;
import dev.shardlog.node.Host;
import dev.shardlog.node.Node;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import java.util.List;
import java.util.Map;

/** A metadata member, which also joins the cluster like any other node. */
final class MetadataRole {
    private MetadataRole() {}

    static void start(Node node, Host host) {
        NodeConfig config = node.config();
        MetadataMember member = host.build(() -> {
            MetadataMember started = new MetadataMember(
                    host.loop(),
                    host.network(),
                    node.disk(),
                    config.seat(),
                    List.copyOf(config.metadata().values()),
                    MetadataTuning.DEFAULT);
            started.findMembersIn(host.metadata()::state);
            started.hear(host.metadata().testimony());
            return started;
        });
        host.joinReporting(() -> explain(member.condition(), config.address(), config.seat()));
        node.handOverBy(host, member::resign);
    }

    /** The seat may also be a second address of this node, so it is suspected only while the member cannot work. */
    static Condition explain(Condition said, Address address, Address seat) {
        return said.ready() || seat.equals(address)
                ? said
                : said.with(
                        Map.of(),
                        List.of("it runs at " + address + ", but its own entry under 'metadata' in its node.yaml is "
                                + seat + ". If it has moved, correct that entry and restart it"));
    }
}
