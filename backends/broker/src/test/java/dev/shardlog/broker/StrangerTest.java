package dev.shardlog.broker;

import static dev.shardlog.broker.Scene.SEGMENT;
import static dev.shardlog.broker.Scene.between;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.testkit.TestAppender;
import org.junit.jupiter.api.Test;

/** A new broker, D, listens where a holder did. */
class StrangerTest {
    private final Scene scene = new Scene();
    private final TestAppender writer = scene.written(3);

    private void replaceA() {
        scene.brokers.node("A").kill();
        scene.brokers.restart("D", scene.brokers.emptyDisk());
        scene.wires.redirect("A", "D");
        scene.runMillis(2000);
    }

    @Test
    void aNewBrokerAtAHoldersAddressDoesNotTestifyForIt() {
        scene.appendExceptTo(writer, "C");
        assertThat(writer.durable()).isEqualTo(4);
        scene.brokers.restart("B", scene.brokers.emptyDisk());
        replaceA();

        assertThatThrownBy(() -> scene.world.await(scene.loglet("S", SEGMENT).findTail()))
                .hasMessageContaining("D listens at the address of A");

        scene.wires.redirect("A", "A");
        scene.brokers.losePowerAndRestart("A");
        assertThat(scene.recover("S")).isEqualTo(4);
    }

    @Test
    void aCopyOnANewBrokerAtAHoldersAddressDoesNotCountAsTheHolders() {
        scene.appendExceptTo(writer, "AB");
        replaceA();
        scene.wires.drop(between("S", "B").and(message -> message.request() instanceof RepairBlocks));

        assertThatThrownBy(() -> scene.world.await(scene.loglet("S", SEGMENT).findTail()))
                .hasMessageContaining("waits for a second copy");
    }
}
