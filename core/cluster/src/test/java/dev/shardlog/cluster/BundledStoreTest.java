package dev.shardlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.backends.BucketRecord;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class BundledStoreTest {
    private static final String ADDRESS = "store:9000/shardlog";

    private static Command join(String name, Role role, String backend) {
        return new MemberCommand.Join(
                new Member(name, role, "a", backend, new Address(name, 1), "", 1, Liveness.UP), 0);
    }

    private static Command leaving(String address) {
        return new Command.Put(Map.of(), Map.of(BucketRecord.formerKey(address), new byte[0]), List.of());
    }

    @Test
    void aStoreCanBeRemovedOnlyOnceTheClusterHasLeftIt() {
        ClusterState joined = ClusterState.UNCREATED
                .apply(new Command.Create(
                        new Settings("test", 1, 0, 1, new TreeMap<>()),
                        List.of(new BackendSpec("brokers", Role.BROKER)),
                        "brokers"))
                .apply(join("service", Role.OBJECT_LOG, "objects"))
                .apply(join("store", Role.OBJECT_STORE, ""));
        ClusterState used = joined.apply(
                        BundledStore.announce(joined, List.of(ADDRESS)).orElseThrow())
                .apply(leaving("store:9001/shardlog"));
        Command remove = new MemberCommand.Dismiss("store");
        assertThat(BundledStore.announce(used, List.of(ADDRESS))).isEmpty();
        assertThat(BundledStore.holds(used, "objects")).isTrue();
        assertThatThrownBy(() -> used.apply(remove)).hasMessageContaining("is fixed");

        ClusterState left = used.apply(leaving(ADDRESS));

        assertThat(BundledStore.holds(left, "objects")).isFalse();
        assertThat(left.apply(remove).settings().expected(Role.OBJECT_STORE)).isEmpty();
    }
}
