package dev.shardlog.objectstore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.World;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that starts from its inventory, and compares digests with its peers. A sheet has 16 lines here. */
class RestartTest {
    private static final List<String> KEYS =
            IntStream.range(100, 164).mapToObj(number -> "k" + number).toList();

    private final SimStore store = new SimStore(1, 3);
    private final World world = store.world;
    private final SimDisk disk = store.disk(0);

    @BeforeEach
    void fill() {
        KEYS.forEach(key -> world.await(store.put(0, key, 10)));
        store.settle();
    }

    private List<String> sheets() {
        return disk.list().stream()
                .filter(name -> name.endsWith(Inventory.SUFFIX))
                .toList();
    }

    @Test
    void aListedFileIsNotOpenedAtTheStartAndItsDamageIsStillFound() {
        store.objectFiles(0).forEach(file -> disk.flipBit(file, 20));
        store.restart(0, disk);
        assertThat(store.nodes[0].local().size()).isEqualTo(KEYS.size());
        store.awaitWhole();
        assertThat(world.await(store.get(0, "k100"))).contains(10);
        store.settle();
        KEYS.forEach(key -> world.await(store.nodes[0].local().verify(key)));
    }

    @Test
    void aFileThatVanishesWithItsSheetIsFetchedAgain() {
        String vanished = store.objectFiles(0).getFirst();
        sheets().stream()
                .filter(sheet -> new String(disk.peek(sheet), ISO_8859_1).contains(vanished))
                .forEach(sheet -> disk.flipBit(sheet, 60));
        disk.loseFile(vanished);
        store.restart(0, disk);
        assertThat(store.nodes[0].local().size()).isEqualTo(KEYS.size() - 1);
        assertThat(store.nodes[0].local().horizon()).isZero();

        store.settle();
        assertThat(store.objectFiles(0)).hasSameSizeAs(KEYS);
    }

    @Test
    void aDamagedSheetIsReplacedAndAVanishedFileIsNotClaimed() throws IOException {
        String vanished = store.objectFiles(0).getLast();
        String damaged = sheets().stream()
                .filter(sheet -> !new String(disk.peek(sheet), ISO_8859_1).contains(vanished))
                .findFirst()
                .orElseThrow();
        disk.flipBit(damaged, 60);
        disk.delete(vanished);
        store.restart(0, disk);
        assertThat(store.nodes[0].local().size()).isEqualTo(KEYS.size());
        assertThat(store.nodes[0].local().damaged()).containsExactly(KEYS.getLast());
        assertThat(store.nodes[0].local().hasObjectFile(KEYS.getLast())).isFalse();

        store.settle();
        assertThat(store.objectFiles(0)).hasSameSizeAs(KEYS);
        assertThat(sheets()).doesNotContain(damaged).hasSizeGreaterThanOrEqualTo(3);
    }

    @Test
    void sheetsGoWithTheirObjects() {
        assertThat(sheets()).hasSize(4);
        world.await(store.delete(0, KEYS));
        store.settle();
        assertThat(disk.list()).containsExactly("process-1-of-3", "spare", "store");
    }

    @Test
    void aDigestDependsOnEveryPartOfEveryEntry() {
        List<KeyVersion> entries = List.of(
                new KeyVersion("Aa", 1, 1, 1, 1, 1),
                new KeyVersion("BB", 1, 1, 1, 1, 1),
                new KeyVersion("Aa", 2, 1, 1, 1, 1),
                new KeyVersion("Aa", 1, 2, 1, 1, 1),
                new KeyVersion("Aa", 1, 1, 2, 1, 1),
                new KeyVersion("Aa", 1, 1, 1, 2, 1),
                new KeyVersion("Aa", 1, 1, 1, 1, 2));
        assertThat(entries.stream().map(entry -> Summary.digest(List.of(entry))))
                .doesNotHaveDuplicates()
                .doesNotContain(Summary.digest(List.of()));
        String key = "0123456789abc";
        assertThat(IntStream.rangeClosed(0, key.length())
                        .mapToObj(at -> new StringBuilder(key + "x")
                                .replace(at, at + 1, "_")
                                .toString())
                        .map(changed -> Summary.digest(List.of(KeyVersion.tombstone(changed, 1)))))
                .doesNotHaveDuplicates();
    }
}
