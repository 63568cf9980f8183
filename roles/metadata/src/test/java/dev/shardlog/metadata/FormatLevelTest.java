package dev.shardlog.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.cluster.client.Membership;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Gates;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Upgrades node by node to a made-up release, whose level brings the command {@code Exclude}. */
final class FormatLevelTest {
    private static final int NOW = Release.CURRENT.format();
    private static final int THEN = NOW + 1;
    private static final Command NEW_COMMAND =
            new Command.Signed("operator", 0, new Command.Noted("excluded", new OrderCommand.Exclude("objects", true)));
    private static final Release NEXT = new Release(THEN, command -> command.equals(NEW_COMMAND) ? THEN : 0);
    private static final Command RAISE = new SettingsCommand.Configure(THEN, null);

    private final Rig rig = Rig.running(1, 3);
    private final Map<String, SimNode> writers = new TreeMap<>();
    private final List<Throwable> stops = new ArrayList<>();

    private MetadataClient join(SimNode node, Role role, Release release) {
        node.onFatal(stops::add);
        MetadataClient client = new MetadataClient(node, node.network(), rig.addresses, release);
        new Membership(node, client, new Member(node.name(), role, "a", "", node.address(), "", 0, Liveness.UP));
        rig.runMillis(2000);
        return client;
    }

    private MetadataClient startWriter(String name, Release release) {
        Optional.ofNullable(writers.get(name)).ifPresent(SimNode::kill);
        SimNode node = rig.world.start(name);
        writers.put(name, node);
        return join(node, Role.WRITER, release);
    }

    private void startMember(int member, SimDisk disk, Release release) {
        rig.start(member, disk, rig.addresses, Rig.SMALL.with(release));
        join(rig.nodes[member], Role.METADATA, release);
    }

    private void assertRefused(MetadataClient client, Command command, String reason) {
        assertThatThrownBy(() -> rig.world.await(client.commit(command))).hasMessageContaining(reason);
    }

    @Test
    void theLevelRisesOnlyWhenEveryNodeKnowsItAndThenShutsOlderOnesOut() {
        rig.all().forEach(member -> join(rig.nodes[member], Role.METADATA, Release.CURRENT));
        MetadataClient old = startWriter("w1", Release.CURRENT);
        MetadataClient upgraded = startWriter("w2", NEXT);
        for (int member = 0; member < 3; member++) {
            assertRefused(upgraded, NEW_COMMAND, "needs format " + THEN);
            assertRefused(upgraded, RAISE, "m2, w1; upgrade");
            startMember(member, rig.nodes[member].disk(), NEXT);
            rig.write(member % 2 == 0 ? old : upgraded, 20L * member, 20L * member + 20);
            assertThat(rig.world.await(old.sync())).isEqualTo(rig.world.await(upgraded.sync()));
        }
        assertRefused(old, NEW_COMMAND, "needs format " + THEN);
        requireNonNull(writers.get("w1")).kill();
        rig.runMillis(5000);
        assertRefused(upgraded, RAISE, "not known to w1;");

        startWriter("w1", NEXT);
        assertThat(rig.world.await(upgraded.commit(RAISE)).format()).isEqualTo(THEN);
        assertThat(rig.world
                        .await(upgraded.commit(NEW_COMMAND))
                        .backend("objects")
                        .excluded())
                .isTrue();
        assertRefused(upgraded, new SettingsCommand.Configure(NOW, null), "cannot be lowered");
        assertThat(stops).isEmpty();

        String refusal =
                "this cluster is at format " + THEN + ", and this release of shardlog knows formats up to " + NOW;
        startWriter("w1", Release.CURRENT);
        assertThatThrownBy(() -> startMember(0, rig.nodes[0].disk(), Release.CURRENT))
                .hasMessageContaining(refusal);
        rig.start(0, rig.emptyDisk());
        rig.nodes[0].onFatal(stops::add);
        rig.runMillis(5000);
        assertThat(stops)
                .hasSize(2)
                .allMatch(stop -> String.valueOf(stop.getMessage()).contains(refusal));
        assertThat(rig.world.await(upgraded.sync()).fences()).hasSize(60);
    }

    @Test
    void aReleaseJoinsNoClusterWhoseLastUpgradeIsUnfinished() {
        MetadataClient early = startWriter("w1", new Release(THEN + 1, Gates::levelOf));
        assertRefused(early, Command.Put.NOTHING, "run 'shardlog set format=latest' on the previous release first");
        assertThat(rig.world.await(early.sync()).members()).doesNotContainKey("w1");
    }
}
