package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Drops;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two copies apply one log at their own pace. They build, merge and swap segments in any order, restart from checkpoints, and
 * are split and joined. Outcomes, documents and views must be those of a plain map.
 */
@Tag("slow")
class StoreModelTest {
    private static final int STEPS = 500;

    private final History history = new History();
    private final List<Copy> copies = new ArrayList<>();
    private final List<ViewCheck> held = new ArrayList<>();
    private Random random;
    private long changedBytes;
    private boolean cramped;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 24));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void copiesAgreeWithAMap(int seed) throws Exception {
        random = new Random(seed);
        // Only a large segment is installed in several slices.
        boolean large = seed % 4 == 3;
        changedBytes = seed % 3 == 0 ? 4_000 : 1 << 30;
        // Columns then have room at some times and none at others.
        changedBytes = seed >= 12 && seed % 3 != 0 ? 60_000 : changedBytes;
        cramped = seed >= 18;
        RandomWrites writes = new RandomWrites(random, large ? 1500 : 40);
        history.state = history.state.apply(history.mappings.extend(
                history.state, "shop", Declaration.ofNewIndex(Json.read(RandomWrites.MAPPING.getBytes(UTF_8)))));
        copies.add(new Copy(history, History.SHARDS, random, changedBytes, List.of()));
        copies.add(new Copy(history, History.SHARDS, random, changedBytes, List.of()));
        for (int step = 0; step < STEPS; step++) {
            for (int n = random.nextInt(large ? 40 : 6); n > 0; n--) {
                history.append(writes.next());
            }
            if (step == STEPS * 3 / 4) {
                for (Write drop : Drops.of("other", 0, History.SHARDS.size())) {
                    history.append(drop);
                }
            }
            act(random.nextInt(2), large);
        }
        checkHeld();
        for (Copy copy : copies) {
            checkAtRest(copy);
        }
        for (int shard : History.SHARDS) {
            assertThat(copies.get(0).store.digest(shard).compute())
                    .isEqualTo(copies.get(1).store.digest(shard).compute());
        }
    }

    private void act(int which, boolean large) throws Exception {
        Copy copy = copies.get(which);
        copy.apply(random.nextInt(large ? 120 : 20));
        switch (random.nextInt(16)) {
            case 0, 1, 2 -> copy.take(copy.store.jobs().freeze(0));
            case 3 -> copy.take(copy.store.jobs().nextMerge());
            case 4 ->
                copy.take(
                        random.nextInt(3) == 0
                                ? copy.store.jobs().nextCompaction(true)
                                : copy.store.jobs().nextRelief());
            case 5, 6 -> copy.fetchFrom(copies.get(1 - which));
            case 7 -> copy.store.unpin(copy.checkpoint());
            case 8 -> held.add(ViewCheck.of(history, copy));
            case 9 -> restart(which);
            case 10, 11, 12 -> {
                copy.store.deleteUnusedFiles();
                if (cramped) {
                    copy.bringBack();
                }
            }
            default -> copy.store.deleteUnusedFiles();
        }
        if (copy != copies.get(which)) {
            return;
        }
        if (!copy.jobs.isEmpty() && random.nextBoolean()) {
            copy.built.add(
                    copy.jobs.remove(random.nextInt(copy.jobs.size())).build().get());
        }
        if (!copy.built.isEmpty() && random.nextBoolean()) {
            copy.store.install(copy.built.remove(random.nextInt(copy.built.size())));
        }
        if (random.nextBoolean()) {
            copy.store.installSome();
        }
        copy.store.publish(copy.applied);
        if (!large || random.nextInt(12) == 0) {
            check(copy);
        }
    }

    private void restart(int which) throws Exception {
        if (random.nextInt(3) > 0) {
            return;
        }
        checkHeld();
        Copy old = copies.get(which);
        if (random.nextInt(3) > 0) {
            old.cramped = cramped;
            old.reopen();
            return;
        }
        // One half comes from each copy, so the halves share some segments and differ in others.
        List<Copy> halves = new ArrayList<>();
        for (int shard : History.SHARDS) {
            Copy half = new Copy(history, List.of(shard), random, changedBytes, List.of(copies.get(random.nextInt(2))));
            half.apply(random.nextInt(30));
            check(half);
            halves.add(half);
        }
        copies.set(which, new Copy(history, History.SHARDS, random, changedBytes, halves));
        check(copies.get(which));
    }

    private void checkHeld() throws IOException {
        while (!held.isEmpty()) {
            held.removeLast().run();
        }
    }

    private void check(Copy copy) throws IOException {
        if (!cramped) {
            assertThat(copy.store.setAside()).as("with ample room").isEmpty();
        }
        Map<String, Long> shown = ViewCheck.of(history, copy).run();
        shown.forEach((key, seqNo) -> assertThat(seqNo)
                .as("%s does not go back", key)
                .isGreaterThanOrEqualTo(copy.shown.getOrDefault(key, 0L)));
        copy.shown.putAll(shown);
        long count = 0;
        for (History.Life life : history.lives.values()) {
            int slot = copy.shards.indexOf(life.shard());
            if (slot >= 0 && !life.scope().equals(Notes.INDEX)) {
                Document expected = life.before(copy.applied[slot]);
                assertThat(describe(copy.store.documents().find(life.scope(), life.id())))
                        .isEqualTo(describe(expected));
                count += expected == null ? 0 : 1;
            }
        }
        assertThat(copy.store.tally().documents()).isEqualTo(count);
    }

    static String describe(Document document) {
        return document == null
                ? "none"
                : document.id() + " " + document.version() + " " + document.seqNo() + " "
                        + new String(document.source(), UTF_8);
    }

    private void checkAtRest(Copy copy) throws Exception {
        copy.apply(Integer.MAX_VALUE);
        copy.settle();
        while (cramped && !copy.store.setAside().isEmpty()) {
            copy.bringBack();
            copy.settle();
        }
        check(copy);
        assertThat(copy.store.searchable()).isEqualTo(copy.applied);
        assertThat(copy.store.isFull()).isFalse();
        IndexStore.Pin pin = copy.checkpoint();
        copy.store.deleteUnusedFiles();
        assertThat(copy.disk.listAll())
                .as("no other file is left")
                .containsExactlyInAnyOrderElementsOf(
                        pin.files().stream().map(IndexFiles.Identity::name).toList());
    }
}
