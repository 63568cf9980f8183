package dev.shardlog.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortBlockTest {
    @Test
    void twoClustersWhoseNodesDoNotListenYetGetDifferentPorts() {
        try (PortBlock large = PortBlock.forCluster(450);
                PortBlock other = PortBlock.forCluster(450)) {
            assertThat(Math.abs(large.first() - other.first())).isGreaterThan(450);
        }
    }

    @Test
    void aBlockWithAPortInUseIsNotGiven() throws IOException {
        try (PortBlock own = PortBlock.forCluster(20);
                ServerSocket _ = new ServerSocket(own.first() + 5, 1, InetAddress.getLoopbackAddress())) {
            int from = own.first();
            assertThatThrownBy(() -> PortBlock.reserve(from, from + 10, 10)).hasMessageContaining("no 10 ports");
            try (PortBlock next = PortBlock.reserve(from, from + 20, 10)) {
                assertThat(next.first()).isEqualTo(from + 11);
            }
        }
    }
}
