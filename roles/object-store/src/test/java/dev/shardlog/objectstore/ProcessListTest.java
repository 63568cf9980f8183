package dev.shardlog.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The list of processes says where each key lives and how many disks make it durable, so it must never change. */
class ProcessListTest {
    @ParameterizedTest
    @CsvSource({"3, 1", "5, 4", "4, 5"})
    void aDiskIsNotOpenedWithAnotherList(int count, int listed) {
        SimStore store = new SimStore(1, count);
        store.world.await(store.put(0, "a", 10));
        store.settle();

        assertThatThrownBy(() -> store.restart(0, store.disk(0), listed))
                .hasMessageContaining("process 1 of " + count)
                .hasMessageContaining("process 1 of " + listed);

        store.restart(0, store.disk(0));
        store.settle();
        assertThat(store.world.await(store.get(0, "a"))).contains(10);
    }

    @Test
    void aDiskIsNotOpenedAtAnotherPlaceInTheList() {
        SimStore store = new SimStore(1, 5);
        store.settle();
        assertThatThrownBy(() -> store.restart(1, store.disk(0).copy())).hasMessageContaining("process 2 of 5");
    }

    @Test
    void aDiskWithoutItsRootDoesNotServeUnderAListOfItselfAlone() {
        SimStore store = new SimStore(1, 3);
        store.world.await(store.put(0, "old", 10));
        store.settle();
        store.hosts[0].kill();
        store.world.await(store.put(1, "a", 10));
        store.disk(0).loseFile(InventoryFiles.ROOT);
        assertThatThrownBy(() -> store.restart(0, store.disk(0), 1)).hasMessageContaining("process 1 of 3");

        store.restart(0, store.disk(0));
        store.settle();
        assertThat(store.world.await(store.get(0, "a"))).contains(10);
    }

    @Test
    void anEmptyDiskWithAnotherListDoesNotServe() {
        SimStore store = new SimStore(1, 5);
        store.restart(0, store.emptyDisk(), 4);
        store.world.runFor(Duration.ofSeconds(10));
        assertThat(store.nodes[0].waitingFor()).contains("lists 5 processes, and this one 4");

        store.restart(0, store.disk(0));
        store.awaitWhole();
    }
}
