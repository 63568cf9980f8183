package dev.shardlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Reach;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ProbesTest {
    private static final Condition BEHIND = new Condition("copies of 2 segments", Map.of());

    private long nowNs;

    private static ClusterState joined(Role role) {
        return ClusterState.UNCREATED
                .apply(new Command.Create(
                        new Settings("c", 1, 0, 1000, new TreeMap<>(Map.of("node", role))), List.of(), "brokers"))
                .apply(new MemberCommand.Join(
                        new Member("node", role, "", "", new Address("node", 1), "", 7, Liveness.UP), 0));
    }

    private static List<Integer> liveAndReady(Probes probes) {
        return List.of(
                probes.answer("GET", "/livez").status(),
                probes.answer("HEAD", "/readyz?verbose").status());
    }

    @ParameterizedTest
    @EnumSource(names = {"METADATA", "BROKER", "OBJECT_STORE", "INDEXER"})
    void aRoleWithCopiesIsReadyOnlyWhileThisRunHasThemAll(Role role) {
        Probes probes = new Probes(role, () -> nowNs);
        assertThat(liveAndReady(probes)).containsExactly(200, 503);
        probes.observe(joined(role), true, "node", 8, Condition.READY);
        assertThat(liveAndReady(probes)).as("the cluster lists its last run").containsExactly(200, 503);
        probes.observe(joined(role), true, "node", 7, Condition.READY);
        assertThat(liveAndReady(probes)).containsExactly(200, 200);
        probes.observe(joined(role), true, "node", 7, BEHIND);
        assertThat(liveAndReady(probes)).containsExactly(200, 503);
    }

    @ParameterizedTest
    @CsvSource({
        "OBJECT_STORE, disk_hung, 503",
        "BROKER, disk_hung, 503",
        "METADATA, certificate_ended, 503",
        "OBJECT_LOG, bucket_unreadable, 503",
        "OBJECT_LOG, disk_hung, 200",
        "INDEXER, bucket_unreadable, 200"
    })
    void aNodeIsNotReadyWhileAFaultStopsItsWork(Role role, String figure, int status) {
        Probes probes = new Probes(role, () -> nowNs);
        probes.observe(joined(role), true, "node", 7, new Condition("", Map.of(figure, 1L)));
        assertThat(liveAndReady(probes)).containsExactly(200, status);
    }

    @Test
    void aWriterIsNotReadyBeforeItHasOpenedAShard() {
        Probes probes = new Probes(Role.WRITER, () -> nowNs);
        probes.observe(joined(Role.WRITER), true, "node", 7, Condition.READY);
        assertThat(liveAndReady(probes)).containsExactly(200, 503);
    }

    @ParameterizedTest
    @CsvSource({"false, 3, 503", "false, 2, 503", "false, 1, 200", "false, 0, 200", "true, 3, 200"})
    void aWriterIsNotReadyWhileItReachesNeitherTheMetadataNorMostServers(
            boolean hearsMetadata, int missed, int status) {
        List<String> brokers = List.of("a", "b", "c");
        NavigableMap<String, Role> roles = new TreeMap<>(Map.of("node", Role.WRITER));
        brokers.forEach(broker -> roles.put(broker, Role.BROKER));
        ClusterState state = ClusterState.UNCREATED.apply(
                new Command.Create(new Settings("c", 0, 0, 1000, roles), List.of(), "brokers"));
        for (String name : roles.keySet()) {
            String backend = brokers.contains(name) ? "brokers" : "";
            state = state.apply(new MemberCommand.Join(
                    new Member(name, roles.get(name), "", backend, new Address(name, 1), "", 7, Liveness.UP), 0));
        }
        Reach reach = new Reach(Map.of(), brokers.subList(0, missed), List.of(), false);
        Probes probes = new Probes(Role.WRITER, () -> nowNs);
        probes.observe(
                state, hearsMetadata, "node", 7, new Condition("", Map.of(), List.of(), List.of(), List.of(), reach));
        assertThat(liveAndReady(probes)).containsExactly(200, status);
    }

    @Test
    void aStuckLoopFailsBothAndAStopOnlyReadiness() {
        Probes probes = new Probes(Role.COORDINATOR, () -> nowNs);
        probes.observe(joined(Role.COORDINATOR), true, "node", 7, BEHIND);
        assertThat(liveAndReady(probes)).containsExactly(200, 200);
        nowNs += Duration.ofMinutes(1).toNanos();
        assertThat(liveAndReady(probes)).containsExactly(503, 503);
        probes.stop();
        probes.observe(joined(Role.COORDINATOR), true, "node", 7, Condition.READY);
        assertThat(liveAndReady(probes)).containsExactly(200, 503);
    }

    @Test
    void anIndexOfTheSameNameKeepsItsOtherRoutes() {
        Probes probes = new Probes(Role.WRITER, () -> nowNs);
        assertThat(probes.answer("PUT", "/livez")).isNull();
        assertThat(probes.answer("GET", "/livez/_search")).isNull();
    }
}
