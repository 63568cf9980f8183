package dev.shardlog.simulator.names;

import static dev.shardlog.simulator.names.AliasScene.SHOP;
import static dev.shardlog.simulator.names.AliasScene.creating;
import static dev.shardlog.simulator.names.AliasScene.deleting;
import static dev.shardlog.simulator.names.AliasScene.pointing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.Appended;
import dev.shardlog.client.Numbered;
import dev.shardlog.client.Producer;
import dev.shardlog.client.Router;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.simulator.NetworkPartition;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Scripted meetings of a write and a change of its alias. */
class AliasWritesTest {
    private static final Duration PATIENCE = Duration.ofMillis(1800);

    private final AliasScene scene = new AliasScene(1);
    private final Router first = scene.gateway("gateway-1");
    private final Router second = scene.gateway("gateway-2");
    private final ProducerId producer = ProducerId.issue(scene.app);
    private final List<Write> writes = scene.writes(SHOP, 30);

    AliasWritesTest() {
        scene.change(creating("old").andThen(creating("new")));
    }

    private List<Ack> append(Router gateway, long sequence, List<Write> request) {
        return scene.world.await(gateway.appendNumbered(producer, sequence, request, PATIENCE));
    }

    private Wires.Rule holdAppends(String from) {
        String writer = scene.cluster.state().shard(0).owner();
        return scene.world
                .wires()
                .hold(message -> message.request() instanceof Append
                        && message.from().equals(from)
                        && message.to().equals(writer));
    }

    /** The rule holds the rest of it. */
    private Wires.Rule appendInPart() {
        append(first, 1, scene.writes("other", 1));
        Wires.Rule held = holdAppends("gateway-1");
        assertThatThrownBy(() -> append(first, 2, writes)).hasMessageContaining("in time");
        assertThat(scene.readLog()).hasSizeBetween(2, writes.size());
        return held;
    }

    private List<String> indexesOf(List<Write> request, List<Ack> acks) {
        scene.world.runFor(Duration.ofSeconds(1));
        Map<String, AliasScene.Place> log = scene.readLog();
        List<AliasScene.Place> places =
                request.stream().map(write -> log.get(write.id())).toList();
        assertThat(places).map(AliasScene.Place::ack).isEqualTo(acks);
        return places.stream().map(AliasScene.Place::index).toList();
    }

    @Test
    void aResendAfterASwapFinishesItsRequestInTheOldIndex() {
        scene.change(pointing("old"));
        Wires.Rule held = appendInPart();
        scene.change(pointing("new"));

        List<Ack> acks = append(second, 2, writes);
        held.lift();
        assertThat(append(first, 2, writes)).isEqualTo(acks);
        assertThat(indexesOf(writes, acks)).containsOnly("old");

        List<Write> next = scene.writes(SHOP, 30);
        assertThat(indexesOf(next, append(first, 3, next))).containsOnly("new");
    }

    @Test
    void aKeyedResendAfterASwapFinishesItsRequestInTheOldIndex() {
        scene.change(pointing("old"));
        ProducerId key = ProducerId.claimed(
                7, append(first, 1, scene.writes("other", 1)).getFirst().timestamp());
        Wires.Rule held = holdAppends("gateway-1");
        assertThatThrownBy(() -> scene.world.await(first.appendNumbered(key, 1, writes, PATIENCE)))
                .hasMessageContaining("in time");
        scene.change(pointing("new"));

        List<Ack> acks = scene.world.await(second.appendNumbered(key, 1, writes, PATIENCE));
        held.lift();
        assertThat(indexesOf(writes, acks)).containsOnly("old");
    }

    @Test
    void onlyTheWritesThatAWriterMayStillLogAreInDoubt() {
        Wires.Rule held = holdAppends("gateway-3");
        SimNode node = scene.world.start("gateway-3");
        List<Write> plain = scene.writes("old", 30);
        Appended appended = scene.world.await(scene.clients
                .router(node)
                .append(new Numbered(
                        producer, 1, plain, node.nowNs() + PATIENCE.toNanos(), Numbered.Sender.THIS_NODE)));

        assertThat(held.hits()).isPositive();
        assertThat(appended.inDoubt().stream())
                .isNotEmpty()
                .isEqualTo(IntStream.range(0, plain.size())
                        .filter(place -> appended.acks()[place] == null)
                        .boxed()
                        .toList());
    }

    @Test
    void theLaterPartsOfABulkStayWithItsFirstWhileThatIndexExists() {
        scene.change(pointing("old"));
        SimNode node = scene.world.start("gateway-3");
        Router router = scene.clients.router(node);
        long version = Numbered.FIRST;
        List<Runnable> changes =
                List.of(() -> {}, () -> scene.change(pointing("new")), () -> {}, () -> scene.change(deleting("old")));
        List<String> went = new ArrayList<>();
        for (Runnable change : changes) {
            change.run();
            List<Write> part = scene.writes(SHOP, 30);
            Appended appended = scene.world.await(router.append(new Numbered(
                    producer,
                    went.size() + 1,
                    part,
                    node.nowNs() + PATIENCE.toNanos(),
                    Numbered.Sender.THIS_NODE,
                    () -> true,
                    0,
                    Numbered.Adapter.NONE,
                    version)));
            version = appended.version();
            went.add(String.join("+", new TreeSet<>(indexesOf(part, appended.all()))));
        }
        assertThat(went).containsExactly("old", "old", "old", "new");
    }

    @Test
    void whenAnAliasReplacesTheIndexTheRestOfARequestGoesToTheNewOne() {
        scene.change(creating(SHOP));
        Wires.Rule held = appendInPart();
        scene.change(deleting(SHOP).andThen(pointing("new")));

        List<Ack> acks = append(second, 2, writes);
        held.lift();
        scene.change(pointing("old"));
        assertThat(append(scene.gateway("gateway-3"), 2, writes)).isEqualTo(acks);
        assertThat(append(first, 2, writes)).isEqualTo(acks);
        assertThat(indexesOf(writes, acks)).containsOnly(SHOP, "new");
    }

    @Test
    void theRestOfARequestIsNotLoggedAgainWhenItsFirstIndexHasComeBack() {
        scene.change(pointing("old"));
        appendInPart();
        scene.change(pointing("new").andThen(deleting("old")));
        List<Ack> acks = append(second, 2, writes);

        scene.finishDeleting("old");
        scene.change(creating("old").andThen(pointing("old")));
        assertThat(indexesOf(writes, append(second, 2, writes))).containsOnly("old", "new");
        assertThat(append(second, 2, writes)).isEqualTo(acks);
    }

    @Test
    void aNodeThatMissedTheSwapAnswersAResendAsTheOthersDo() {
        append(first, 1, scene.writes("other", 1));
        scene.change(pointing("new"));
        List<Ack> acks = append(second, 2, writes);

        assertThat(append(first, 2, writes)).isEqualTo(acks);
        assertThat(indexesOf(writes, acks)).containsOnly("new");
    }

    @Test
    void aLateCopyOfAnEarlierRequestIsNotLoggedInTheNewIndex() {
        scene.change(pointing("old"));
        List<Write> one = writes.stream()
                .filter(write -> write.to("old").shard(6) != write.to("new").shard(6))
                .limit(1)
                .toList();
        List<Ack> acks = append(first, 1, one);
        append(first, 2, scene.writes(SHOP, 30));
        scene.change(pointing("new"));

        assertThatThrownBy(() -> append(second, 1, one)).hasMessageContaining("later sequence");
        assertThat(indexesOf(one, acks)).containsOnly("old");
    }

    @Test
    void aResendThatIsOlderThanItsAliasRemembersIsRefused() {
        scene.change(creating("first").andThen(pointing("first")));
        List<Write> one = writes.stream()
                .filter(write -> Stream.of("old", "new")
                        .allMatch(index ->
                                write.to(index).shard(6) != write.to("first").shard(6)))
                .limit(1)
                .toList();
        List<Ack> acks = append(first, 1, one);
        for (int swap = 0; swap < 100; swap++) {
            scene.change(pointing(swap % 2 == 0 ? "old" : "new"));
        }
        assertThat(append(second, 1, one)).isEqualTo(acks);

        scene.change(pointing("old"));
        assertThatThrownBy(() -> append(second, 1, one)).hasMessageContaining("other content");
        assertThat(indexesOf(one, acks)).containsOnly("first");
    }

    @Test
    void anAliasWithNoWriteIndexRefusesOnlyWhatIsNotInTheLog() {
        scene.change(pointing("old"));
        List<Ack> acks = append(first, 1, writes);
        scene.change(change -> change.addAlias(SHOP, new Names.Target("new", null)));

        assertThat(append(second, 1, writes)).isEqualTo(acks);
        assertThatThrownBy(() -> append(first, 2, scene.writes(SHOP, 30)))
                .isInstanceOfSatisfying(
                        Failure.class, refusal -> assertThat(refusal.kind()).isEqualTo(Failure.Kind.INVALID));
        assertThat(scene.readLog()).hasSameSizeAs(writes);
    }

    @Test
    void aProducerIsRefusedOnlyWhileItsAliasHasNoWriteIndex() {
        scene.change(pointing("old").andThen(change -> change.addAlias(SHOP, new Names.Target("new", null))));
        Producer java = scene.producer("java");
        assertThatThrownBy(() -> scene.world.await(java.append(writes))).hasMessageContaining("no write index");
        assertThat(scene.readLog()).isEmpty();

        scene.change(pointing("new"));
        assertThat(indexesOf(writes, scene.world.await(java.append(writes)))).containsOnly("new");
    }

    @Test
    void aProducersCallsBeforeItsLastLoggedOneStayWithTheOldIndex() {
        scene.change(pointing("old"));
        Producer java = scene.producer("java");
        scene.world.await(java.append(scene.writes(SHOP, 1)));
        Wires.Rule held = holdAppends("java");
        CompletableFuture<List<Ack>> before = java.append(writes);
        scene.world.runFor(Duration.ofMillis(100));
        scene.change(pointing("new"));
        List<Write> later = scene.writes(SHOP, 30);
        CompletableFuture<List<Ack>> after = java.append(later);
        scene.world.runFor(Duration.ofMillis(100));
        held.lift();

        assertThat(indexesOf(writes, scene.world.await(before))).containsOnly("old");
        assertThat(indexesOf(later, scene.world.await(after))).containsOnly("new");
    }

    @Test
    void aProducerLeavesNoWriteInAnIndexThatHasBeenCopied() {
        scene.change(pointing("old"));
        Producer java = scene.producer("java");
        scene.world.await(java.append(scene.writes(SHOP, 1)));
        Wires.Rule held = holdAppends("java");
        List<Write> second = scene.writes(SHOP, 30);
        CompletableFuture<List<Ack>> firstCall = java.append(writes);
        CompletableFuture<List<Ack>> secondCall = java.append(second);
        scene.world.runFor(Duration.ofMillis(100));
        scene.change(change -> change.swapToCopy("old", "new"));
        held.lift();

        Function<Write, String> home = write -> isHeld(write.to("old")) ? "new" : "old";
        assertThat(indexesOf(writes, scene.world.await(firstCall)))
                .contains("old", "new")
                .isEqualTo(writes.stream().map(home).toList());
        assertThat(indexesOf(second, scene.world.await(secondCall)))
                .isEqualTo(second.stream().map(home).toList());
    }

    /** A write whose shard is the first one in the index {@code old}, and has another writer in {@code new}. */
    private Write heldOnlyInOld() {
        return scene.writes(SHOP, 200).stream()
                .filter(write -> write.to("old").shard(6) == 0 && !isHeld(write.to("new")))
                .findFirst()
                .orElseThrow();
    }

    private Write neverHeld() {
        return scene.writes(SHOP, 200).stream()
                .filter(write -> !isHeld(write.to("old")) && !isHeld(write.to("new")))
                .findFirst()
                .orElseThrow();
    }

    private void assertOrphanedInOld(Write write, CompletableFuture<List<Ack>> call) {
        Ack ack = scene.world.await(call).getFirst();
        assertThat(scene.readLog()).containsEntry(write.id() + AliasScene.ORPHANED, new AliasScene.Place("old", ack));
    }

    private boolean isHeld(Write write) {
        ClusterState state = scene.cluster.state();
        return state.shard(write.shard(6)).owner().equals(state.shard(0).owner());
    }

    @Test
    void aWriteThatStayedIsNotPassedWhenTheOldIndexIsDeletedAfterTheSwap() {
        scene.change(pointing("old"));
        Producer java = scene.producer("java");
        scene.world.await(java.append(scene.writes(SHOP, 1)));
        Write price = heldOnlyInOld();
        Wires.Rule beforeSwap = holdAppends("java");
        CompletableFuture<List<Ack>> earlier = java.append(List.of(price, neverHeld()));
        scene.world.runFor(Duration.ofMillis(100));
        scene.change(pointing("new"));
        long swapped = AliasHistory.storedVersion(scene.cluster.state());
        Wires.Rule stayer = scene.world
                .wires()
                .hold(message -> message.request() instanceof Append append
                        && append.aliases() == swapped
                        && message.to().equals(scene.cluster.state().shard(0).owner()));
        beforeSwap.lift();
        CompletableFuture<List<Ack>> later = java.append(List.of(price));
        scene.world.runFor(Duration.ofMillis(500));
        scene.change(deleting("old"));
        assertThat(stayer.hits()).isPositive();
        stayer.lift();

        assertOrphanedInOld(price, earlier);
        assertThat(indexesOf(List.of(price), scene.world.await(later))).containsOnly("new");
    }

    @Test
    void aWriteWhoseIndexIsDeletedDoesNotFollowItsProducersLaterOneIntoTheNewIndex() {
        scene.change(pointing("old"));
        Producer java = scene.producer("java");
        scene.world.await(java.append(scene.writes(SHOP, 1)));
        Write price = heldOnlyInOld();
        Wires.Rule held = holdAppends("java");
        CompletableFuture<List<Ack>> earlier = java.append(List.of(price));
        List<Ack> later = scene.world.await(java.append(List.of(price.to("new"))));
        scene.change(pointing("new").andThen(deleting("old")));
        held.lift();

        assertOrphanedInOld(price, earlier);
        assertThat(indexesOf(List.of(price), later)).containsOnly("new");
        List<Write> next = scene.writes(SHOP, 30);
        assertThat(indexesOf(next, scene.world.await(java.append(next)))).containsOnly("new");
    }

    @Test
    void aProducersCallGoesToOneIndexEvenIfThatIsDeletedHalfWay() {
        scene.change(pointing("old"));
        Producer java = scene.producer("java");
        scene.world.await(java.append(scene.writes("new", 30)));
        Wires.Rule held = holdAppends("java");
        List<Write> both = List.of(heldOnlyInOld(), neverHeld());
        CompletableFuture<List<Ack>> acks = java.append(both);
        scene.world.runFor(Duration.ofMillis(100));
        scene.change(pointing("new").andThen(deleting("old")));
        held.lift();

        List<Ack> logged = scene.world.await(acks);
        Map<String, AliasScene.Place> log = scene.readLog();
        assertThat(both)
                .map(write -> log.get(write.id() + (write.equals(both.getFirst()) ? AliasScene.ORPHANED : "")))
                .containsExactly(
                        new AliasScene.Place("old", logged.getFirst()), new AliasScene.Place("old", logged.getLast()));
    }

    /** A first write to the free name {@code shop} is held, and then an alias of {@code new} takes that name. */
    private CompletableFuture<List<Ack>> overtakenByAlias(
            Producer java, Write first, Write later, List<Ack> laterAcks) {
        scene.world.await(java.append(scene.writes("other", 1)));
        Wires.Rule held = holdAppends("java");
        CompletableFuture<List<Ack>> acks = java.append(List.of(first));
        laterAcks.addAll(scene.world.await(java.append(List.of(later))));
        scene.change(pointing("new"));
        held.lift();
        return acks;
    }

    private Write heldOnlyUnderItsOwnName() {
        return scene.writes(SHOP, 200).stream()
                .filter(write -> isHeld(write) && !isHeld(write.to("new")))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aFirstWriteToAFreeNameGoesToTheAliasThatTakesIt() {
        Write first = heldOnlyUnderItsOwnName();
        CompletableFuture<List<Ack>> acks =
                overtakenByAlias(scene.producer("java"), first, neverHeld().to("old"), new ArrayList<>());
        assertThat(indexesOf(List.of(first), scene.world.await(acks))).containsOnly("new");
    }

    @Test
    void aWriteThatAnAliasOvertakesIsNotMovedBehindItsProducersLaterWriteToThatIndex() {
        Write first = heldOnlyUnderItsOwnName();
        List<Ack> later = new ArrayList<>();
        CompletableFuture<List<Ack>> acks = overtakenByAlias(scene.producer("java"), first, first.to("new"), later);
        assertThatThrownBy(() -> scene.world.await(acks)).hasMessageContaining("out of order");
        assertThat(indexesOf(List.of(first), later)).containsOnly("new");
    }

    private Write toOldInTheNewShardOf(Write first) {
        return scene.writes("old", 200).stream()
                .filter(write -> write.shard(6) == first.to("new").shard(6))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aWriteThatAnAliasOvertakesIsNotMovedBehindLaterWritesToOtherIndexes() {
        Write first = heldOnlyUnderItsOwnName();
        Producer java = scene.producer("java");
        CompletableFuture<List<Ack>> acks =
                overtakenByAlias(java, first, toOldInTheNewShardOf(first), new ArrayList<>());

        assertThatThrownBy(() -> scene.world.await(acks))
                .hasMessageContaining("out of order")
                .isInstanceOfSatisfying(
                        Failure.class, refusal -> assertThat(refusal.kind()).isEqualTo(Failure.Kind.INVALID));
        assertThat(scene.readLog()).doesNotContainKeys(first.id(), first.id() + AliasScene.ORPHANED);
        assertThat(indexesOf(List.of(first), scene.world.await(java.append(List.of(first)))))
                .containsOnly("new");
    }

    @Test
    void aCallThatIsLoggedInPartEndsItsProducerInstead() {
        Write first = heldOnlyUnderItsOwnName();
        Producer java = scene.producer("java");
        scene.world.await(java.append(scene.writes("other", 1)));
        Wires.Rule held = holdAppends("java");
        CompletableFuture<List<Ack>> acks = java.append(List.of(first, toOldInTheNewShardOf(first)));
        scene.world.runFor(Duration.ofMillis(100));
        scene.change(pointing("new"));
        held.lift();

        assertThatThrownBy(() -> scene.world.await(acks))
                .isInstanceOfSatisfying(
                        Failure.class, refusal -> assertThat(refusal.kind()).isEqualTo(Failure.Kind.CONFLICT));
        assertThat(scene.readLog()).doesNotContainKey(first.id());
    }

    @Test
    void theRestOfAnAbandonedRequestDoesNotFollowALaterOneIntoTheNewIndex() {
        scene.change(pointing("old"));
        Write price = heldOnlyInOld();
        Write logged = scene.writes(SHOP, 200).stream()
                .filter(write -> !isHeld(write.to("old"))
                        && write.to("old").shard(6) != price.to("new").shard(6))
                .findFirst()
                .orElseThrow();
        append(first, 1, scene.writes("other", 1));
        holdAppends("gateway-1");
        assertThatThrownBy(() -> append(first, 2, List.of(price, logged))).hasMessageContaining("in time");
        scene.change(pointing("new").andThen(deleting("old")));
        List<Ack> later = append(second, 3, List.of(price));

        assertThatThrownBy(() -> append(second, 2, List.of(price, logged))).hasMessageContaining("later sequence");
        assertThat(indexesOf(List.of(price), later)).containsOnly("new");
    }

    @Test
    void aLargeTableOfAliasesComesInPages() {
        scene.change(pointing("old")
                .andThen(change -> IntStream.range(0, Aliases.PAGE_ROWS)
                        .forEach(n -> change.addAlias("tenant-" + n, new Names.Target("old", null)))));
        Wires.Rule laterPages = scene.world
                .wires()
                .hold(message -> message.request() instanceof Aliases.Lookup lookup
                        && message.from().equals("java")
                        && !lookup.from().isEmpty());
        List<Write> request = Stream.concat(writes.stream(), scene.writes("tenant-999", 1).stream())
                .toList();
        CompletableFuture<List<Ack>> acks = scene.producer("java").append(request);
        scene.world.runFor(Duration.ofMillis(100));
        scene.change(pointing("new").andThen(change -> {
            change.removeAlias("tenant-999", "old");
            change.addAlias("tenant-999", new Names.Target("new", null));
        }));
        assertThat(laterPages.hits()).isPositive();
        laterPages.lift();

        assertThat(indexesOf(request, scene.world.await(acks))).containsOnly("new");
    }

    @Test
    void newSendersWriteThroughAnAliasWhileTheMetadataIsDown() {
        scene.change(pointing("old"));
        scene.change(pointing("new"));
        Wires.Rule outage = scene.world
                .wires()
                .drop(message ->
                        message.from().startsWith("metadata") || message.to().startsWith("metadata"));
        scene.world.runFor(Duration.ofSeconds(5));

        List<Ack> fromJava = scene.world.await(scene.producer("java").append(writes));
        List<Write> numbered = scene.writes(SHOP, 30);
        List<Ack> fromGateway = append(scene.gateway("gateway-3"), 1, numbered);
        assertThat(outage.hits()).isPositive();
        outage.lift();
        assertThat(indexesOf(writes, fromJava)).containsOnly("new");
        assertThat(indexesOf(numbered, fromGateway)).containsOnly("new");
    }

    @Test
    void aSwapIsNotCompleteWhileAWriterThatMissedItCanLog() {
        scene.change(pointing("old"));
        Producer java = scene.producer("java");
        scene.world.await(java.append(scene.writes(SHOP, 30)));
        String deaf = scene.cluster.state().shard(0).owner();
        scene.world
                .wires()
                .drop(message -> message.to().equals(deaf) && message.from().startsWith("metadata"));
        scene.world.after(Duration.ofSeconds(3), () -> scene.cluster.node(deaf).kill());
        scene.change(pointing("new"));

        List<Write> one = writes.stream()
                .filter(write -> write.to("old").shard(6) == 0)
                .limit(1)
                .toList();
        assertThat(scene.world.await(java.append(one)).getFirst().shard())
                .isEqualTo(one.getFirst().to("new").shard(6))
                .isNotZero();
    }

    private void cutFromOwnerOfShardZero(String node) {
        NetworkPartition.of(
                        List.of(node), List.of(scene.cluster.state().shard(0).owner()), true)
                .impose(scene.cluster);
    }

    @Test
    void aProducerLearnsTheAliasesThroughItsDetour() {
        scene.change(pointing("old"));
        cutFromOwnerOfShardZero("java");
        List<Write> one = List.of(Write.upsert("catalog", scene.clients.idIn(0), "{}"));
        CompletableFuture<List<Ack>> acks = scene.producer("java").append(one);
        scene.world.runFor(Duration.ofSeconds(2));
        assertThat(acks).isCompleted();
    }

    @Test
    void aGatewayThatIsCutFromOneWriterWritesThroughAnAliasThatHasMoved() {
        scene.change(pointing("old"));
        scene.change(pointing("new"));
        append(first, 1, scene.writes("other", 30));
        cutFromOwnerOfShardZero("gateway-1");
        assertThat(indexesOf(writes, append(first, 2, writes))).containsOnly("new");
    }
}
