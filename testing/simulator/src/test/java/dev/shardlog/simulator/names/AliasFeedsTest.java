package dev.shardlog.simulator.names;

import static dev.shardlog.simulator.names.AliasScene.SHOP;
import static dev.shardlog.simulator.names.AliasScene.creating;
import static dev.shardlog.simulator.names.AliasScene.deleting;
import static dev.shardlog.simulator.names.AliasScene.pointing;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.Producer;
import dev.shardlog.client.Router;
import dev.shardlog.cluster.Role;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.names.AliasScene.Place;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Feeds go on while their alias moves from v0 to v1 and onward, messages are lost and overtaken, and writers restart. */
class AliasFeedsTest {
    private static final int SWAPS = 12;

    /** @param swapped how many swaps were complete when it was first sent */
    private record Call(List<Write> writes, int swapped, CompletableFuture<List<Ack>> acks) {}

    private final List<List<Call>> feeds = new ArrayList<>();
    private final List<List<Call>> pipelines = new ArrayList<>();
    private AliasScene scene;
    private RandomGenerator random;
    private int swapped;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("alias.seeds", 12));
    }

    /** With an odd seed the alias takes the name of an index, and each swap deletes the index before. */
    @ParameterizedTest
    @MethodSource("seeds")
    void everyWriteIsLoggedOnceAndNoneInAnIndexThatTheAliasHadLeft(long seed) {
        boolean deletes = seed % 2 == 1;
        scene = new AliasScene(seed);
        random = scene.world.random();
        scene.change(deletes ? creating(SHOP) : creating("v0").andThen(pointing("v0")));
        for (int feed = 0; feed < 2; feed++) {
            pipeline(scene.producer("java-" + feed), newFeed());
            pipelines.add(feeds.getLast());
            oneAtATime(
                    List.of(scene.gateway("gateway-a" + feed), scene.gateway("gateway-b" + feed)),
                    ProducerId.issue(scene.app),
                    newFeed());
        }
        // Only messages to and from writers are late, so that the names' own commits need no second try.
        scene.world
                .wires()
                .setExtraDelay(message -> Duration.ofMillis(
                        (message.to() + message.from()).contains("writer") && random.nextInt(10) == 0
                                ? random.nextInt(300)
                                : 0));
        while (swapped < SWAPS) {
            scene.world.runUntil(
                    Duration.ofMinutes(1),
                    "every feed to get past the last swap",
                    () -> feeds.stream().allMatch(feed -> feed.getLast().swapped() == swapped));
            scene.world.runFor(Duration.ofMillis(random.nextInt(400)));
            if (random.nextInt(5) == 0) {
                scene.cluster.reboot(scene.cluster.names(Role.WRITER).get(random.nextInt(3)));
            }
            String next = "v" + (swapped + 1);
            String last = swapped == 0 ? SHOP : "v" + swapped;
            scene.change(creating(next)
                    .andThen(
                            deletes
                                    ? deleting(last)
                                            .andThen(change -> change.addAlias(SHOP, new Names.Target(next, null)))
                                    : pointing(next)));
            swapped++;
        }
        feeds.forEach(feed -> feed.forEach(call -> scene.world.await(call.acks())));
        scene.world.runFor(Duration.ofSeconds(1));
        Map<String, Place> log = scene.readLog();
        log.forEach((id, place) -> {
            if (id.endsWith(AliasScene.ORPHANED)) {
                assertThat(deletes)
                        .as("whether the index of %s was deleted", id)
                        .isTrue();
                assertThat(place.index()).isNotIn("other", "v" + SWAPS);
                assertThat(pipelines.stream().flatMap(List::stream).flatMap(call -> call.writes().stream()))
                        .anyMatch(write -> id.equals(write.id() + AliasScene.ORPHANED));
            }
        });
        feeds.forEach(feed -> check(feed, log, deletes && !pipelines.contains(feed)));
    }

    private List<Call> newFeed() {
        feeds.add(new ArrayList<>());
        return feeds.getLast();
    }

    private void pipeline(Producer producer, List<Call> feed) {
        if (swapped < SWAPS) {
            List<Write> writes = scene.writes(random.nextInt(5) == 0 ? "other" : SHOP, random.nextInt(1, 5));
            feed.add(new Call(writes, swapped, producer.append(writes)));
            scene.world.after(Duration.ofMillis(random.nextInt(20)), () -> pipeline(producer, feed));
        }
    }

    private void oneAtATime(List<Router> gateways, ProducerId producer, List<Call> feed) {
        if (swapped < SWAPS) {
            List<Write> writes = scene.writes(SHOP, random.nextInt(1, 12));
            long sequence = feed.size() + 1L;
            CompletableFuture<List<Ack>> acks = scene.persist(() -> gateways.get(random.nextInt(2))
                    .appendNumbered(producer, sequence, writes, Duration.ofMillis(random.nextInt(1, 200))));
            feed.add(new Call(writes, swapped, acks));
            scene.app.after(acks, () -> oneAtATime(gateways, producer, feed));
        }
    }

    /** @param moves whether the rest of a request goes to the new index, as that of a numbered one does when the old is deleted */
    private static void check(List<Call> feed, Map<String, Place> log, boolean moves) {
        assertThat(feed).hasSizeGreaterThanOrEqualTo(SWAPS);
        Map<String, Long> lastPositions = new HashMap<>();
        for (Call call : feed) {
            List<Place> places = call.writes().stream()
                    .map(write -> log.getOrDefault(write.id(), log.get(write.id() + AliasScene.ORPHANED)))
                    .toList();
            assertThat(call.writes())
                    .noneMatch(
                            write -> log.containsKey(write.id()) && log.containsKey(write.id() + AliasScene.ORPHANED));
            assertThat(places).map(Place::ack).isEqualTo(call.acks().join());
            if (!moves) {
                assertThat(places)
                        .map(Place::index)
                        .containsOnly(places.getFirst().index());
            }
            for (Place place : places) {
                if (call.writes().getFirst().index().equals(SHOP)) {
                    int version = place.index().equals(SHOP)
                            ? 0
                            : Integer.parseInt(place.index().substring(1));
                    assertThat(version).as("the index of %s", call).isGreaterThanOrEqualTo(call.swapped());
                }
                // The rest of a request can follow its other writes, which went to another index.
                Long last = lastPositions.put(
                        place.ack().shard() + (moves ? place.index() : ""),
                        place.ack().position());
                assertThat(place.ack().position()).as("the order of %s", call).isGreaterThan(last == null ? -1 : last);
            }
        }
    }
}
