package dev.shardlog.indexer.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.PrimaryTerms;
import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.Stores;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.reads.RejectionFinder;
import dev.shardlog.runtime.Principal;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas of 0.2.0 could each skip a sound write, for a reason of their own. */
class UpgradeTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replicasThatDifferBecomeEqual(boolean logIsWhole) throws IOException {
        Rig rig = new Rig(1, 1, 2);
        List<LogRecord> log = rig.log.getFirst();
        rig.commit(new Mappings().extend(rig.state, "shop", new Declaration(Map.of())));
        AtomicBoolean upgraded = new AtomicBoolean();
        rig.bucket.refuse(call -> !upgraded.get());
        for (int replica = 1; replica <= 2; replica++) {
            log.clear();
            for (int n = 0; n <= replica + 1; n++) {
                log.add(record(n, n == replica || n == 2 ? "skipped" : "{}"));
            }
            rig.restart("indexer-" + replica, new MemoryFolders());
            rig.world.runFor(Duration.ofSeconds(4));
            rig.nodes.get("indexer-" + replica).kill();
            Stores.rewriteAsOldRelease(rig, rig.disks.get("indexer-" + replica).open(0));
        }
        log.replaceAll(old -> record(old.position(), "{}"));
        log.add(record(log.size(), "{}"));
        upgraded.set(true);
        if (!logIsWhole) {
            for (String name : List.of("indexer-1", "indexer-2")) {
                rig.commit(new ConsumerCommand.Pass(name, 0, Map.of(0, 3L)));
            }
        }

        rig.restart("indexer-1", rig.disks.get("indexer-1"));
        rig.restart("indexer-2", rig.disks.get("indexer-2"));
        rig.world.runUntil(
                Duration.ofSeconds(30),
                rig.conditions,
                () -> rig.conditions.values().stream()
                        .allMatch(condition ->
                                condition.ready() && condition.problems().isEmpty()));

        assertThat(rig.await(rig.client.digest(0)).get("replicas"))
                .map(replica -> replica.get("documents").intValue())
                .containsExactly(logIsWhole ? 5 : 4, logIsWhole ? 5 : 4);
        assertThat(rig.await(rig.client.digest(0)).get("agree").booleanValue()).isTrue();
    }

    /** Each has skipped another new document, and another change of a common one. The log has been cleaned up. */
    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "3, false", "3, true"})
    void whatOnlyOneReplicaHadIsKept(int replicas, boolean writing) throws IOException {
        Rig rig = new Rig(1, 1, replicas, replicas, 1);
        List<LogRecord> log = rig.log.getFirst();
        rig.commit(new Mappings().extend(rig.state, "shop", new Declaration(Map.of())));
        AtomicBoolean upgraded = new AtomicBoolean();
        rig.bucket.refuse(call -> !upgraded.get());
        List<String> names = List.copyOf(rig.state.settings().expected(Role.INDEXER));
        for (int replica = 0; replica < replicas; replica++) {
            log.clear();
            for (int n = 0; n < 3 * replicas; n++) {
                int id = n < 2 * replicas ? n : n - replicas;
                String json = n / replicas == 1 ? "{}" : n % replicas == replica ? "{\"kept\":true}" : "skipped";
                log.add(new LogRecord(n, 0, Write.upsert("shop", "id-" + id, json), LogRecord.FIRST_RULES));
            }
            saveAsOldRelease(rig, names.get(replica));
        }
        names.forEach(name -> rig.commit(new ConsumerCommand.Pass(name, 0, Map.of(0, (long) log.size()))));
        upgraded.set(true);

        names.forEach(name -> rig.restart(name, rig.disks.get(name)));
        for (int n = 0; n < 600; n++) {
            if (writing) {
                rig.appendAll(List.of(Write.upsert("shop", "new-" + n, "{}")));
            }
            rig.world.runFor(Duration.ofMillis(100));
        }

        assertThat(rig.conditions.values())
                .allMatch(condition -> condition.ready() && condition.problems().isEmpty());
        rig.refresh("shop");
        assertThat(rig.count("shop", "{\"term\":{\"kept\":true}}")).isEqualTo(2L * replicas);
        assertThat(rig.count("shop", "{\"match_all\":{}}")).isEqualTo(2L * replicas + (writing ? 600 : 0));
        assertThat(doubts(rig).stream().map(doubt -> doubt.split(" ", 2)[0]).distinct())
                .hasSize(2 * replicas);
        assertThat(rig.await(rig.client.digest(0)).get("agree").booleanValue()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void afterTheSameLastWriteTheCopyThatSkippedNothingWins(int skipper) throws IOException {
        Rig rig = upgradedAfterOneSkipped(skipper, Write.set("shop", "id-0", "{\"stock\":0}"));

        assertThat(rig.get("shop", "id-0").get("_source")).isEqualTo(Rig.JSON.readTree("{\"price\":7,\"stock\":0}"));
        assertThat(rig.count("shop", "{\"term\":{\"price\":7}}")).isOne();
    }

    /** The files are the same if the other replica had skipped the document's creation, and nobody deleted it. */
    @Test
    @KnownBug(id = "loss-26", failsWith = "a document whose delete had got 200")
    void aDeleteThatHeldOnOnlyOneReplicaStaysDone() throws IOException {
        Rig rig = upgradedAfterOneSkipped(1, new Write(Op.DELETE, "shop", "id-0", new byte[0], ifSeqNo(1)));

        assertThat(rig.document("shop", "id-0"))
                .as("a document whose delete had got 200")
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aDocumentThatOnlyOneReplicaHadIsInDoubtUntilItIsDeleted(int skipper) throws IOException {
        Rig rig = upgradedAfterOneSkipped(skipper, new Write(Op.DELETE, "shop", "id-0", new byte[0], ifSeqNo(1)));
        assertThat(doubts(rig)).containsExactly("id-0 at 0");

        rig.appendAll(List.of(Write.delete("shop", "id-0")));
        assertThat(doubts(rig)).isEmpty();
    }

    @Test
    void aDocumentThatMayHaveBeenDeletedIsNotServedUntilTheOperatorAccepts() throws IOException {
        Rig rig = upgradedAfterOneSkipped(1, new Write(Op.DELETE, "shop", "id-0", new byte[0], ifSeqNo(1)));
        rig.commit(SettingsCommand.Configure.holdingDoubts(true));

        assertHeldUntilAccepted(rig);
    }

    @Test
    void aDocumentWhoseUpdateMayBeUndoneIsNotServedUntilTheOperatorAccepts() {
        assertHeldUntilAccepted(heldAfterAConflict().startAll());
    }

    @Test
    void aGetBeforeTheOldLogIsAppliedEndsNoHold() {
        Rig rig = heldAfterAConflict();
        rig.unreadablePosition = 2;
        rig.restart("indexer-1", new MemoryFolders());
        rig.world.runFor(Duration.ofSeconds(1));
        rig.world.await(rig.world
                .start("early")
                .network()
                .call(
                        rig.nodes.get("indexer-1").address(),
                        new IndexerMessages.GetDocument(0, 0, "shop", "sound", IndexerMessages.GetDocument.ANY_SIZE),
                        Duration.ofSeconds(2)));
        rig.unreadablePosition = -1;
        rig.awaitReady();

        assertHeldUntilAccepted(rig);
    }

    @Test
    void aHoldEndsWithItsIndex() {
        Rig rig = heldAfterAConflict().startAll();
        assertThatThrownBy(() -> rig.search("shop", "{}")).hasMessageContaining("doubts=accepted");

        rig.await(rig.indexes.delete("shop", false));
        rig.appendAll(List.of(Write.upsert("shop", "id-0", "{}")));
        rig.world.runFor(Duration.ofSeconds(3));

        assertThat(rig.search("shop", "{}").at("/hits/hits")).hasSize(1);
        assertThat(rig.conditions.get("indexer-1").problems()).isEmpty();
    }

    private static Rig heldAfterAConflict() {
        Rig rig = new Rig(1, 1, 1);
        rig.commit(SettingsCommand.Configure.holdingDoubts(true));
        Write sale = new Write(Op.UPSERT, "shop", "id-0", "{}".getBytes(UTF_8), ifSeqNo(0));
        rig.log.getFirst().add(record(0, "{}"));
        rig.log.getFirst().add(new LogRecord(1, 0, Write.upsert("shop", "id-0", "{}"), LogRecord.FIRST_RULES));
        rig.log.getFirst().add(new LogRecord(2, 0, sale, LogRecord.FIRST_RULES));
        return rig;
    }

    private static void assertHeldUntilAccepted(Rig rig) {
        rig.appendAll(List.of(Write.upsert("shop", "sound", "{}"), Write.upsert("other", "id-0", "{}")));
        rig.world.runFor(Duration.ofSeconds(3));

        assertThat(rig.conditions.get("indexer-1").problems()).anyMatch(line -> line.contains("doubts=accepted"));
        assertThatThrownBy(() -> rig.document("shop", "id-0")).hasMessageContaining("doubts=accepted");
        assertThatThrownBy(() -> rig.search("shop", "{}")).hasMessageContaining("doubts=accepted");
        assertThat(rig.document("shop", "sound")).isNotNull();
        assertThat(rig.search("other", "{}").at("/hits/hits")).hasSize(1);
        assertThat(doubts(rig)).hasSize(1);

        rig.commit(SettingsCommand.Configure.holdingDoubts(false));
        rig.world.runFor(Duration.ofSeconds(1));

        assertThat(rig.document("shop", "id-0")).isNotNull();
        assertThat(rig.search("shop", "{}").at("/hits/hits")).hasSize(2);
        assertThat(rig.conditions.get("indexer-1").problems()).isEmpty();
    }

    @Test
    void anOldWriteWhoseConditionFailsIsInDoubtAfterCleanupAndARebuild() {
        Rig rig = new Rig(1, 1, 1).startAll();
        List<LogRecord> log = rig.log.getFirst();
        Write sale = new Write(Op.UPSERT, "shop", "id-0", "{}".getBytes(UTF_8), ifSeqNo(0));
        log.add(record(0, "{}"));
        log.add(new LogRecord(1, 0, Write.upsert("shop", "id-0", "{}"), LogRecord.FIRST_RULES));
        log.add(new LogRecord(2, 0, sale, LogRecord.FIRST_RULES));
        log.add(new LogRecord(
                3, 0, new Write(Op.DELETE, "shop", "id-0", new byte[0], ifSeqNo(0)), LogRecord.FIRST_RULES));
        log.add(new LogRecord(4, 0, sale, LogRecord.LATEST_RULES));
        rig.awaitCleanup();
        rig.restart("indexer-1", new MemoryFolders());
        rig.awaitReady();

        assertThat(doubts(rig)).containsExactly("id-0 at 2", "id-0 at 3");
    }

    private static List<String> doubts(Rig rig) {
        return rig.await(rig.client.doubts().page("*", RejectionFinder.Cursor.FIRST, 100, Principal.CLUSTER))
                .get("doubts")
                .valueStream()
                .map(doubt -> doubt.get("id").asString() + " at " + doubt.get("position"))
                .toList();
    }

    /** One of two replicas has skipped the second upsert of a document, both have had a last write, and the log is cleaned up. */
    private static Rig upgradedAfterOneSkipped(int skipper, Write last) throws IOException {
        Rig rig = new Rig(1, 1, 2);
        List<LogRecord> log = rig.log.getFirst();
        rig.commit(new Mappings().extend(rig.state, "shop", new Declaration(Map.of())));
        AtomicBoolean upgraded = new AtomicBoolean();
        rig.bucket.refuse(call -> !upgraded.get());
        for (int replica = 1; replica <= 2; replica++) {
            log.clear();
            log.add(record(0, "{}"));
            Write priced = Write.upsert("shop", "id-0", replica == skipper ? "skipped" : "{\"price\":7}");
            log.add(new LogRecord(1, 0, priced, LogRecord.FIRST_RULES));
            // Under these rules a failed condition leaves no note, as it left none in the files of 0.2.0.
            log.add(new LogRecord(2, 0, last, LogRecord.LATEST_RULES));
            saveAsOldRelease(rig, "indexer-" + replica);
        }
        List<String> names = List.of("indexer-1", "indexer-2");
        names.forEach(name -> rig.commit(new ConsumerCommand.Pass(name, 0, Map.of(0, 3L))));
        upgraded.set(true);
        names.forEach(name -> rig.restart(name, rig.disks.get(name)));
        rig.world.runFor(Duration.ofMinutes(1));
        assertThat(rig.await(rig.client.digest(0)).get("agree").booleanValue()).isTrue();
        return rig;
    }

    @Test
    void filesThatAreComparedWithTheSnapshotCountTheirFields() throws IOException {
        Rig rig = new Rig(1, 1, 2);
        List<LogRecord> log = rig.log.getFirst();
        rig.commit(new Mappings().extend(rig.state, "shop", new Declaration(Map.of())));
        AtomicBoolean upgraded = new AtomicBoolean();
        rig.bucket.refuse(call -> !upgraded.get());
        int fields = 900;
        String wide = IntStream.range(0, fields)
                .mapToObj(n -> "\"f" + n + "\":\"oak\"")
                .collect(Collectors.joining(",", "{", "}"));
        List<String> names = List.of("indexer-1", "indexer-2");
        for (String name : names) {
            log.clear();
            log.add(record(0, wide));
            log.add(record(1, name.equals("indexer-1") ? "skipped" : "{}"));
            saveAsOldRelease(rig, name);
        }
        names.forEach(name -> rig.commit(new ConsumerCommand.Pass(name, 0, Map.of(0, 2L))));
        upgraded.set(true);
        rig.restart("indexer-1", rig.disks.get("indexer-1"));
        rig.world.runFor(Duration.ofSeconds(20));
        rig.bucket.hold(call -> call.node().equals("indexer-2") && call.verb() == SimBucket.Verb.GET);

        rig.restart("indexer-2", rig.disks.get("indexer-2"));
        rig.world.runUntil(
                Duration.ofMinutes(1),
                "the comparison",
                () -> rig.conditions.get("indexer-2").waitingFor().contains("downloading its snapshot"));
        rig.world.runFor(Duration.ofSeconds(2));

        assertThat(rig.tuning.poolBytes() - rig.indexers.get("indexer-2").heap().freeBytes())
                .as("what the pool counts")
                .isGreaterThan(rig.tuning.searchBytes() / 8 + 1_500L * fields);
    }

    private static void saveAsOldRelease(Rig rig, String name) throws IOException {
        rig.restart(name, new MemoryFolders());
        rig.world.runFor(Duration.ofSeconds(4));
        rig.nodes.get(name).kill();
        Stores.rewriteAsOldRelease(rig, rig.disks.get(name).open(0));
    }

    @Test
    void aConditionThatHeldIsNotUndoneByAWriteThatWasSkippedBeforeIt() throws IOException {
        Rig rig = new Rig(1, 1, 1);
        rig.keepsWholeLog = true;
        List<LogRecord> log = rig.log.getFirst();
        rig.commit(new Mappings().extend(rig.state, "shop", new Declaration(Map.of())));
        AtomicBoolean upgraded = new AtomicBoolean();
        rig.bucket.refuse(call -> !upgraded.get());
        byte[] unchanged = ifSeqNo(0);
        log.add(record(0, "{}"));
        log.add(new LogRecord(1, 0, Write.upsert("shop", "id-0", "skipped"), LogRecord.FIRST_RULES));
        log.add(new LogRecord(
                2, 0, new Write(Op.DELETE, "shop", "id-0", new byte[0], unchanged), LogRecord.FIRST_RULES));
        log.add(record(3, "{}"));
        rig.restart("indexer-1", new MemoryFolders());
        rig.world.runFor(Duration.ofSeconds(4));
        rig.nodes.get("indexer-1").kill();
        Stores.rewriteAsOldRelease(rig, rig.disks.get("indexer-1").open(0));
        log.set(1, new LogRecord(1, 0, Write.upsert("shop", "id-0", "{}"), LogRecord.FIRST_RULES));
        upgraded.set(true);

        rig.restart("indexer-1", rig.disks.get("indexer-1"));
        rig.awaitReady();

        assertThat(rig.await(rig.client.digest(0)).get("replicas"))
                .map(replica -> replica.get("documents").intValue())
                .containsExactly(1);
    }

    /** The second condition names the first write's position, so that one had been answered as applied. */
    @Test
    void aConditionThatHeldIsNotUndoneIfTheOldFilesDoNotCoverIt() {
        Rig rig = new Rig(1, 1, 1);
        List<LogRecord> log = rig.log.getFirst();
        rig.commit(new Mappings().extend(rig.state, "shop", new Declaration(Map.of())));
        byte[] empty = "{}".getBytes(UTF_8);
        log.add(record(0, "{}"));
        log.add(new LogRecord(1, 0, Write.upsert("shop", "id-0", "{}"), LogRecord.FIRST_RULES));
        log.add(new LogRecord(2, 0, new Write(Op.UPSERT, "shop", "id-0", empty, ifSeqNo(0)), LogRecord.FIRST_RULES));
        log.add(new LogRecord(
                3, 0, new Write(Op.DELETE, "shop", "id-0", new byte[0], ifSeqNo(2)), LogRecord.FIRST_RULES));

        rig.restart("indexer-1", new MemoryFolders());
        rig.awaitReady();

        assertThat(rig.await(rig.client.digest(0)).get("replicas"))
                .map(replica -> replica.get("documents").intValue())
                .as("documents after a delete that had got 200")
                .containsExactly(0);
    }

    /** The sale at 2 really lost its race. A restart comes between the one at 4 and its proof, and that one needs a new field. */
    @ParameterizedTest
    @ValueSource(ints = {LogRecord.FIRST_RULES, LogRecord.LATEST_RULES})
    void aChainOfSalesComesBackWholeAndOnlyFromTheOldRelease(int rules) {
        Rig rig = new Rig(1, 1, 2).startAll();
        List<LogRecord> log = rig.log.getFirst();
        BiConsumer<String, Integer> set = (json, seqNo) -> log.add(new LogRecord(
                log.size(),
                0,
                new Write(Op.SET, "shop", "id-0", json.getBytes(UTF_8), seqNo < 0 ? new byte[0] : ifSeqNo(seqNo)),
                rules));
        log.add(record(0, "{\"stock\":100}"));
        set.accept("{\"stock\":99}", 0);
        set.accept("{\"lost\":true}", 0);
        set.accept("{\"price\":5}", -1);
        set.accept("{\"stock\":98,\"buyer\":\"ann\"}", 1);
        rig.awaitCleanup();
        rig.restart("indexer-1", new MemoryFolders());
        rig.awaitReady();
        set.accept("{\"stock\":97}", 4);
        set.accept("{\"stock\":96}", 5);

        String expected = rules == LogRecord.FIRST_RULES
                ? "{\"stock\":96,\"price\":5,\"buyer\":\"ann\"}"
                : "{\"stock\":99,\"price\":5}";
        rig.refresh("shop");
        assertThat(rig.get("shop", "id-0").get("_source")).isEqualTo(Rig.JSON.readTree(expected));
        assertThat(doubts(rig)).isEqualTo(rules == LogRecord.FIRST_RULES ? List.of("id-0 at 2") : List.of());
        assertThat(rig.search("shop", "{}").at("/hits/hits/0/_source")).isEqualTo(Rig.JSON.readTree(expected));
        assertThat(rig.await(rig.client.digest(0)).get("agree").booleanValue()).isTrue();
    }

    /** The log is the same if the first upsert was applied and the sender of the second got 409. */
    @Test
    @KnownBug(id = "loss-15", failsWith = "an update that had got 200")
    void aConditionThatHeldIsNotUndoneIfNoLaterConditionNamesIt() {
        Rig rig = new Rig(1, 1, 1);
        List<LogRecord> log = rig.log.getFirst();
        byte[] sold = "{\"stock\":99}".getBytes(UTF_8);
        log.add(record(0, "{}"));
        log.add(new LogRecord(1, 0, Write.upsert("shop", "id-0", "{}"), LogRecord.FIRST_RULES));
        log.add(new LogRecord(2, 0, new Write(Op.UPSERT, "shop", "id-0", sold, ifSeqNo(0)), LogRecord.FIRST_RULES));
        rig.startAll();

        assertThat(rig.document("shop", "id-0").source())
                .as("an update that had got 200")
                .isEqualTo(sold);
    }

    private static byte[] ifSeqNo(long seqNo) {
        return new Conditions(Conditions.Check.SEQ_NO, seqNo, PrimaryTerms.PLAIN, 0).encode();
    }

    @Test
    void aReplayThatMeetsDamageInTheLogGivesWayToTheSnapshot() throws IOException {
        Rig rig = new Rig(1, 1, 1).startAll();
        rig.keepsWholeLog = true;
        for (int n = 0; n < 200; n++) {
            rig.append(Write.upsert("shop", "id-" + n, "{}"));
        }
        rig.awaitCleanup();
        rig.nodes.get("indexer-1").kill();
        Stores.rewriteAsOldRelease(rig, rig.disks.get("indexer-1").open(0));
        rig.unreadablePosition = 100;

        rig.restart("indexer-1", rig.disks.get("indexer-1"));
        rig.awaitReady();

        rig.assertAgreesWithModel("shop");
    }

    private static LogRecord record(long position, String json) {
        return new LogRecord(position, 0, Write.upsert("shop", "id-" + position, json), LogRecord.FIRST_RULES);
    }
}
