package dev.shardlog.indexer.segments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Model;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.indexer.segments.SegmentMessages.Offer;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Four copies of one partition, while a write arrives every 10 ms. Times are simulated. */
@Tag("slow")
class FollowingTest {
    private static final List<String> ALL = List.of("indexer-1", "indexer-2", "indexer-3", "indexer-4");
    private static final String QUERY = """
            {"size": 500, "query": {"bool": {"should": [{"match": {"title": "red oak"}}, {"range": {"stock": {"gte": 3}}}]}},
             "aggs": {"tags": {"terms": {"field": "tags"}}, "prices": {"max": {"field": "price"}}}}""";

    private Rig rig;
    private SimNode probe;
    private boolean writing = true;

    /** Copies save their notes of rejections at different times, so each inverts those for itself. */
    private boolean rejections = true;

    /** By indexer, the longest that applied text has waited to become searchable. */
    private final Map<String, Long> worstMillis = new TreeMap<>();

    private int bufferBytes = 1 << 20;

    private void start(long seed, String... zones) {
        rig = new Rig(seed, 3, 4, 4, 1);
        rig.tuning = new IndexerTuning(Duration.ofMillis(200), bufferBytes, 200_000, 2, 64 << 10);
        for (int i = 0; i < zones.length; i++) {
            rig.zones.put(ALL.get(i), zones[i]);
        }
        rig.startAll().create("shop", Model.PROPERTIES);
        probe = rig.world.start("probe");
        rig.world.runFor(Duration.ofSeconds(1));
        write();
        probe.every(
                Duration.ofMillis(20),
                () -> ALL.forEach(name -> probe.detach(probe.network()
                        .call(World.addressOf(name), new SegmentMessages.Watch(0, 0, false), Duration.ofMillis(50))
                        .thenAccept(status -> worstMillis.merge(name, status.pendingMillis(), Math::max)))));
        run(2);
    }

    private void write() {
        if (writing) {
            Write write = Model.randomWrite("shop", rig.world.random(), 300);
            boolean sound = write.op() == Op.DELETE || new String(write.doc(), UTF_8).contains("tags");
            if (sound || rejections) {
                rig.append(write);
            } else if (rig.model.documents.containsKey(write.id())) {
                rig.append(Write.set("shop", write.id(), "{\"price\":2.5}"));
            }
            rig.world.after(Duration.ofMillis(10), this::write);
        }
    }

    private void run(int seconds) {
        rig.world.runFor(Duration.ofSeconds(seconds));
    }

    private long figure(String name, String figure) {
        return rig.conditions.get(name).figures().getOrDefault(figure, 0L);
    }

    private List<String> leaders(List<String> among) {
        return among.stream()
                .filter(name -> figure(name, "partitions_led") == 1)
                .toList();
    }

    private String leader() {
        assertThat(leaders(ALL)).hasSize(1);
        return leaders(ALL).getFirst();
    }

    private static List<String> without(String name) {
        return ALL.stream().filter(other -> !other.equals(name)).toList();
    }

    /** Those that invert anything in the next seconds. */
    private List<String> inverting(List<String> among) {
        Map<String, Long> before = new TreeMap<>();
        among.forEach(name -> before.put(name, figure(name, "documents_inverted")));
        run(3);
        return among.stream()
                .filter(name -> figure(name, "documents_inverted") > before.get(name))
                .toList();
    }

    private void assertFresh(List<String> copies, long millis) {
        copies.forEach(name -> assertThat(worstMillis.get(name)).as(name).isBetween(100L, millis));
    }

    private List<String> segmentsOf(String name) {
        return rig
                .world
                .await(probe.network()
                        .call(World.addressOf(name), new SegmentMessages.Watch(0, 0, true), Duration.ofSeconds(1)))
                .offers()
                .stream()
                .map(Offer::id)
                .sorted()
                .toList();
    }

    /** Stops writing, and compares the copies with the model, and each one's own answer with the others'. */
    private void assertAllAgree() {
        writing = false;
        rig.awaitReady();
        run(5);
        List<JsonNode> answers = new ArrayList<>();
        for (String name : ALL) {
            Wires.Rule others = rig.world
                    .wires()
                    .drop(message ->
                            message.from().equals("gateway") && !message.to().equals(name));
            JsonNode answer = rig.search("shop", QUERY);
            answers.add(Rig.JSON.createArrayNode().add(answer.get("hits")).add(answer.get("aggregations")));
            others.lift();
        }
        assertThat(answers.getFirst().at("/0/hits")).isNotEmpty();
        assertThat(answers).containsOnly(answers.getFirst());
        rig.assertAgreesWithModel("shop");
    }

    @Test
    void oneCopyInvertsAndMergesForAll() {
        rejections = false;
        start(1);
        String leader = leader();
        run(15);

        assertThat(figure(leader, "documents_merged")).isPositive();
        for (String name : without(leader)) {
            assertThat(figure(name, "documents_inverted") + figure(name, "documents_merged"))
                    .isZero();
            assertThat(figure(name, "documents_taken")).isGreaterThan(figure(leader, "documents_inverted") * 9 / 10);
        }
        assertFresh(ALL, 400);
        assertAllAgree();
        without(leader).forEach(name -> assertThat(segmentsOf(name)).isEqualTo(segmentsOf(leader)));
    }

    @ParameterizedTest
    @CsvSource({"1, 2000", "2, 2000", "3, 2000", "1, 3000", "2, 3000", "3, 3000"})
    void followersKeepTakingSegmentsWhileALoadFillsTheirBuffers(long seed, long documents) {
        rig = new Rig(seed, 3, 4, 4, 1);
        rig.tuning = new IndexerTuning(Duration.ofMillis(200), 16 << 10, 200_000, 2, 64 << 10);
        rig.startAll().create("shop", Model.PROPERTIES);
        run(1);
        ALL.forEach(name -> rig.slowWorkers.put(name, "invert"));

        for (int id = 0; id < documents; id++) {
            rig.append(Write.upsert("shop", "id-" + id, "{\"title\":\"oak " + id + "\"}"));
        }
        run(3);
        assertThat(rig.conditions.values())
                .anyMatch(condition -> condition.figures().get("lag_millis") > 1500);
        rig.world.runFor(Duration.ofMinutes(2));
        rig.slowWorkers.clear();

        assertThat(ALL.stream()
                        .mapToLong(name -> figure(name, "documents_inverted"))
                        .sum())
                .isBetween(documents, documents * 3 / 2);
        assertAllAgree();
    }

    @Test
    void eachZoneHasItsOwnLeaderAndNoSegmentLeavesIt() {
        start(1, "a", "a", "b", "b");
        Wires.Rule crossing = rig.world
                .wires()
                .drop(message -> message.request().getClass().getEnclosingClass() == SegmentMessages.class
                        && rig.zones.containsKey(message.from())
                        && rig.zones.containsKey(message.to())
                        && !rig.zones.get(message.from()).equals(rig.zones.get(message.to())));
        rig.restart("indexer-4", new MemoryFolders());
        run(5);

        assertThat(inverting(ALL).stream().map(rig.zones::get)).containsExactly("a", "b");
        assertAllAgree();
        assertThat(crossing.hits()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneFollowerTakesOverFromALeaderThatIsKilledOrFrozen(boolean killed) {
        start(2);
        String first = leader();
        if (killed) {
            rig.nodes.get(first).kill();
        } else {
            rig.nodes.get(first).pause();
        }
        run(2);

        assertThat(inverting(without(first))).hasSize(1).isEqualTo(leaders(without(first)));
        if (killed) {
            rig.restart(first, rig.disks.get(first));
        } else {
            rig.nodes.get(first).resume();
        }
        run(8);
        assertThat(inverting(ALL)).containsExactly(first);
        assertFresh(without(first), 800);
        assertAllAgree();
    }

    @Test
    void aFollowerThatHasFallenBehindCatchesUpThoughItsBufferIsSmall() {
        bufferBytes = 6 << 10;
        start(1);
        String follower = without(leader()).getLast();
        rig.nodes.get(follower).pause();
        run(20);
        rig.nodes.get(follower).resume();
        run(20);
        assertThat(figure(follower, "lag_millis")).isLessThan(1500);
        assertAllAgree();
    }

    /** A copy's own notes of rejections can fill so small a buffer, and no segment of the leader's has them. */
    @Test
    void aFollowerDoesNotWaitForSegmentsThatItHasNoRoomToReach() {
        bufferBytes = 6 << 10;
        start(2);
        run(10);

        for (int look = 0; look < 60; look++) {
            rig.world.runFor(Duration.ofMillis(250));
            ALL.forEach(name -> assertThat(figure(name, "lag_millis")).as(name).isLessThan(1200));
        }
        assertAllAgree();
    }

    @Test
    void aSlowLeaderFollowsAnother() {
        start(3);
        String slow = leader();
        rig.slowWorkers.put(slow, "invert");
        run(2);

        assertThat(leader()).isNotEqualTo(slow);
        run(20);
        assertFresh(without(slow), 1000);
        rig.slowWorkers.clear();
        assertAllAgree();
    }

    @Test
    void whenAllAreSlowOnlyOneInverts() {
        start(3);
        ALL.forEach(name -> rig.slowWorkers.put(name, "invert"));
        run(40);
        long before = ALL.stream()
                .mapToLong(name -> figure(name, "documents_inverted"))
                .sum();
        long taken =
                ALL.stream().mapToLong(name -> figure(name, "documents_taken")).sum();
        run(40);

        long inverted = ALL.stream()
                        .mapToLong(name -> figure(name, "documents_inverted"))
                        .sum()
                - before;
        assertThat(ALL.stream()
                                .mapToLong(name -> figure(name, "documents_taken"))
                                .sum()
                        - taken)
                .isGreaterThan(inverted * 3 / 2);
        rig.slowWorkers.clear();
        assertAllAgree();
    }

    @ParameterizedTest
    @ValueSource(strings = {"invert", "apply"})
    void whenTheFirstTwoAreSlowTheOthersWaitForThem(String worker) {
        start(3);
        List<String> others = ALL.subList(2, 4);
        assertThat(leader()).isEqualTo(ALL.getFirst());
        ALL.subList(0, 2).forEach(name -> rig.slowWorkers.put(name, worker));
        run(10);

        for (int look = 0; look < 5; look++) {
            assertThat(inverting(ALL)).isNotEmpty().doesNotContainAnyElementsOf(others);
        }
        rig.slowWorkers.clear();
        assertAllAgree();
    }

    @Test
    void aSoundCopyThatOnlyItsSlowLeaderKeepsBehindTakesOver() {
        start(3);
        rig.slowTask = Duration.ofSeconds(3);
        ALL.subList(0, 2).forEach(name -> rig.slowWorkers.put(name, "invert"));
        run(3);
        rig.slowWorkers.remove(ALL.get(1));

        int fresh = 0;
        for (int second = 0; second < 30; second++) {
            worstMillis.clear();
            run(1);
            fresh += worstMillis.get(ALL.get(1)) < 1000 ? 1 : 0;
        }
        assertThat(fresh).as("seconds in which its text was fresh").isGreaterThan(24);
        rig.slowWorkers.clear();
        assertAllAgree();
    }

    @Test
    void followersInvertWhatALeaderCannotReadFromTheLog() {
        start(4);
        String first = leader();
        rig.cutFromLog.add(first);
        run(5);

        assertThat(inverting(ALL)).hasSize(1).doesNotContain(first);
        assertFresh(without(first), 1000);
        rig.cutFromLog.clear();
        assertAllAgree();
    }

    @Test
    void aDamagedSegmentIsNotInstalledAndEndsNoCopy() {
        start(5);
        String first = leader();
        RandomGenerator random = rig.world.random();
        rig.tamper = (from, answer) -> {
            if (from.equals(first) && answer instanceof SegmentMessages.Piece piece && piece.bytes().length > 0) {
                piece.bytes()[random.nextInt(piece.bytes().length)] ^= 4;
            }
        };
        for (int tenth = 0; tenth < 100; tenth++) {
            rig.world.runFor(Duration.ofMillis(100));
            assertThat(rig.conditions.values())
                    .allMatch(condition -> condition.waitingFor().isEmpty());
        }

        without(first)
                .forEach(name ->
                        assertThat(figure(name, "segment_transfers_failed")).isPositive());
        assertFresh(ALL, 1000);
        assertAllAgree();
    }

    @Test
    void freshSegmentsDoNotWaitForMergedOnes() {
        start(6);
        String leader = leader();
        rig.slowWorkers.put(leader, "transfer-bulk");
        run(10);

        assertThat(figure(leader, "documents_merged")).isPositive();
        without(leader)
                .forEach(name -> assertThat(figure(name, "documents_inverted")).isZero());
        assertFresh(ALL, 400);
        rig.slowWorkers.clear();
        assertAllAgree();
    }

    @Test
    void aSearchThatWaitsHurriesTheLeader() {
        rig = new Rig(1, 1, 2, 2, 1);
        rig.tuning = new IndexerTuning(Duration.ofMinutes(10), 1 << 20, 200_000, 2, 64 << 10);
        rig.startAll().create("shop", Model.PROPERTIES);
        run(1);
        String leader = leaders(ALL.subList(0, 2)).getFirst();
        rig.append(Write.upsert("shop", "first", "{\"title\":\"lamp\"}"));
        run(1);
        var _ = rig.world
                .wires()
                .drop(message ->
                        message.from().equals("gateway") && message.to().equals(leader));
        rig.append(Write.upsert("shop", "second", "{\"title\":\"lamp\"}"));
        rig.refresh("shop");

        assertThat(rig.count("shop", "{\"match\":{\"title\":\"lamp\"}}")).isEqualTo(2);
        run(1);
        assertThat(figure(leader, "documents_inverted")).isEqualTo(2);
    }

    @Test
    void aCopyThatLosesItsDiskStartsFromAPeerAndTakesNothingTwice() {
        rejections = false;
        start(7);
        run(20);
        writing = false;
        run(5);
        String leader = leader();
        String cold = without(leader).getFirst();
        SimBucket.Rule reads = rig.bucket.refuse(call -> call.node().equals(cold) && call.verb() == SimBucket.Verb.GET);
        rig.restart(cold, new MemoryFolders());
        run(2);

        assertThat(rig.conditions.get(cold).ready()).isTrue();
        assertThat(figure(cold, "documents_inverted")).isZero();
        assertThat(segmentsOf(cold)).isEqualTo(segmentsOf(leader));
        reads.lift();
        assertAllAgree();
    }

    @Test
    void aCopyWithOldFilesTakesAPeersInsteadOfReplaying() {
        start(7);
        run(10);
        String old = without(leader()).getFirst();
        rig.nodes.get(old).kill();
        run(20);
        rig.restart(old, rig.disks.get(old));
        run(3);

        assertThat(rig.conditions.get(old).ready()).isTrue();
        assertThat(figure(old, "documents_inverted")).isLessThan(40);
        assertAllAgree();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyThatWakesFarBehindTakesAPeersFilesOrTheSnapshot(boolean hasPeerInZone) {
        start(7, "a", "a", "a", hasPeerInZone ? "a" : "b");
        rig.keepsWholeLog = true;
        run(10);
        writing = false;
        run(1);
        String old = ALL.getLast();
        rig.nodes.get(old).pause();
        for (int n = 0; n < 20_000; n++) {
            rig.append(Write.upsert("shop", "id-" + n % 300, "{\"title\":\"lamp %d\"}".formatted(n)));
        }
        run(40);
        long before = rig.recordsRead;
        rig.nodes.get(old).resume();
        run(5);

        assertThat(rig.conditions.get(old).ready()).isTrue();
        assertThat(rig.recordsRead - before).as("writes read from the log").isLessThan(10_000);
        assertAllAgree();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 20_000})
    void aCopyAloneInItsZoneAsksAnotherZoneOnlyIfTheSnapshotIsFarBehind(int laterWrites) {
        start(7, "a", "a", "a", "b");
        rig.keepsWholeLog = true;
        run(10);
        writing = false;
        run(10);
        SimBucket.Rule uploads = rig.bucket.refuse(call -> call.verb() == SimBucket.Verb.PUT);
        for (int n = 0; n < laterWrites; n++) {
            rig.append(Write.upsert("shop", "id-" + n % 300, "{\"title\":\"lamp %d\"}".formatted(n)));
        }
        run(40);
        String cold = ALL.getLast();
        long before = rig.recordsRead;
        rig.restart(cold, new MemoryFolders());
        run(5);

        assertThat(rig.conditions.get(cold).ready()).isTrue();
        assertThat(rig.recordsRead - before).as("writes read from the log").isLessThan(1000);
        assertThat(figure(cold, "segment_bytes_taken") > 0).isEqualTo(laterWrites > 1000);
        uploads.lift();
        assertAllAgree();
    }

    @Test
    void oldFilesSurviveALenderThatFails() {
        start(7);
        run(10);
        String old = without(leader()).getFirst();
        rig.nodes.get(old).kill();
        run(20);
        Wires.Rule pieces = rig.world
                .wires()
                .drop(message -> message.from().equals(old) && message.request() instanceof SegmentMessages.Read);
        var _ = rig.bucket.refuse(call -> call.node().equals(old) && call.verb() == SimBucket.Verb.GET);
        rig.restart(old, rig.disks.get(old));
        rig.awaitReady();

        assertThat(pieces.hits()).isPositive();
        assertAllAgree();
    }

    @Test
    void transfersFromAFrozenLeaderDoNotHoldUpThoseFromTheNext() {
        start(2);
        String first = leader();
        var _ = rig.world
                .wires()
                .drop(message -> message.from().equals(first) && message.request() instanceof SegmentMessages.Read);
        rig.world.runFor(Duration.ofMillis(700));
        rig.nodes.get(first).pause();
        rig.world.runFor(Duration.ofMillis(800));

        assertThat(inverting(without(first))).hasSize(1);
    }

    @Test
    void aFollowerUploadsOnlyWhatIsNew() {
        start(8);
        writing = false;
        for (int id = 0; id < 3000; id++) {
            rig.append(Write.upsert(
                    "shop",
                    "id-" + id,
                    "{\"title\":\"%x\"}".formatted(rig.world.random().nextLong())));
        }
        run(10);
        rig.awaitCleanup();
        long stored = Snapshot.of(rig.state, rig.state.layout().partitions().getFirst())
                        .documents()
                * 30;
        String first = Snapshot.of(rig.state, rig.state.layout().partitions().getFirst())
                .uploader();
        rig.nodes.get(first).kill();
        rig.commit(new MemberCommand.Judge(first, 1, Liveness.DOWN));
        long before = rig.bucket.putBytes();
        rig.append(Write.upsert("shop", "one more", "{}"));
        rig.world.runUntil(
                Duration.ofMinutes(1),
                "another uploader",
                () -> !Snapshot.of(rig.state, rig.state.layout().partitions().getFirst())
                        .uploader()
                        .equals(first));

        assertThat(before).isGreaterThan(stored);
        assertThat(rig.bucket.putBytes() - before).isLessThan(stored / 4);
    }

    @ParameterizedTest
    @ValueSource(longs = {11, 12, 13, 14, 15, 16})
    void copiesAgreeAfterAnyFaults(long seed) {
        start(seed);
        RandomGenerator random = rig.world.random();
        rig.world.wires().setChaos(0.01);
        rig.tamper = (from, answer) -> {
            if (answer instanceof SegmentMessages.Piece piece && piece.bytes().length > 0 && random.nextInt(50) == 0) {
                piece.bytes()[random.nextInt(piece.bytes().length)] ^= 1;
            }
        };
        for (int fault = 0; fault < 12; fault++) {
            String name = ALL.get(random.nextInt(2) * random.nextInt(4));
            String other = ALL.get(random.nextInt(4));
            Runnable undo = inject(
                    random.nextInt(7),
                    name,
                    message -> message.from().equals(name) && message.to().equals(other));
            rig.world.runFor(Duration.ofMillis(random.nextInt(100, 4000)));
            undo.run();
            rig.world.runFor(Duration.ofMillis(random.nextInt(1500)));
        }
        rig.world.wires().setChaos(0);
        assertAllAgree();
    }

    /** Returns what ends the fault. */
    private Runnable inject(int kind, String name, Predicate<Wires.Message> link) {
        SimNode node = rig.nodes.get(name);
        return switch (kind) {
            case 0, 1 -> {
                node.kill();
                yield () -> rig.restart(name, kind == 0 ? rig.disks.get(name) : new MemoryFolders());
            }
            case 2 -> {
                node.pause();
                yield node::resume;
            }
            case 3 -> rig.world.wires().isolate(name)::lift;
            case 4 -> rig.world.wires().hold(link)::lift;
            case 5 -> {
                rig.cutFromLog.add(name);
                yield rig.cutFromLog::clear;
            }
            default -> {
                rig.slowWorkers.put(name, "invert");
                yield rig.slowWorkers::clear;
            }
        };
    }
}
