package dev.shardlog.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreOrderTest {
    @ParameterizedTest
    @ValueSource(ints = {2, 4, 7})
    void storesThatAreListedZoneByZoneGetNeighboursInOtherZones(int inEachZone) {
        List<Description.Machine> hosts = new ArrayList<>();
        for (String zone : List.of("a", "b", "c")) {
            hosts.add(new Description.Machine(
                    zone, zone, List.of(Role.METADATA, Role.COORDINATOR, Role.WRITER, Role.BROKER, Role.OBJECT_LOG)));
            for (int store = 0; store < inEachZone; store++) {
                hosts.add(new Description.Machine(zone + store, zone, List.of(Role.OBJECT_STORE)));
            }
        }

        List<NodeConfig> stores = new Description(null, null, hosts)
                .blueprint().nodes().stream()
                        .filter(node -> node.role() == Role.OBJECT_STORE)
                        .sorted(Comparator.comparing(NodeConfig::name))
                        .toList();

        assertThat(String.join("", stores.stream().map(NodeConfig::zone).toList()))
                .isEqualTo("abc".repeat(inEachZone));
        assertThat(stores)
                .allSatisfy(store -> assertThat(store.address().host()).startsWith(store.zone()))
                .extracting(NodeConfig::address)
                .doesNotHaveDuplicates();
    }
}
