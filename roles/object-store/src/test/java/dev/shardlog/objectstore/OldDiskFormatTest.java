package dev.shardlog.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.testkit.SimDisk;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A disk that release 0.2.0 wrote, a file to a line. Keys k10 to k29 were put, with as many bytes as their number, and
 * a sheet lists 16 of them. Then k10 was deleted and its tombstone went. The tombstone of k11 is still there.
 */
@Tag("slow")
class OldDiskFormatTest {
    private static SimDisk oldDisk(SimStore store) throws IOException {
        SimDisk disk = store.emptyDisk();
        try (InputStream files = OldDiskFormatTest.class.getResourceAsStream("/store-0.2.0.txt")) {
            for (String line : new String(files.readAllBytes(), UTF_8).lines().toList()) {
                String[] nameAndBytes = line.split(" ", 2);
                disk.replace(nameAndBytes[0], Base64.getDecoder().decode(nameAndBytes[1]));
            }
        }
        return disk;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aDiskOfTheOldFormatOpensWholeWhereverThePowerFailsInItsFirstRun(int count) throws IOException {
        for (int changes = 0; changes < 30; changes++) {
            SimStore store = new SimStore(changes, count);
            for (int node = 0; node < count; node++) {
                store.restart(node, oldDisk(store));
                store.disk(node).losePowerAfter(changes);
            }
            store.world.runFor(Duration.ofSeconds(5));
            store.powerCycle();

            for (int number = 10; number < 30; number++) {
                assertThat(store.world.await(store.get(0, "k" + number)))
                        .isEqualTo(number < 12 ? Optional.empty() : Optional.of(number));
            }
            assertThat(store.objectFiles(0)).hasSize(18);
            assertThat(new Saboteur(store).unsoundFiles(0)).isEmpty();
        }
    }
}
