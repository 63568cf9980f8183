package dev.shardlog.simulator.resends;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.MetadataVersion;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.DurableEnds;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.cluster.feed.MetadataProtocol.CommitCommand;
import dev.shardlog.host.HttpServer;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.LastEntries;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Futures;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SimRoles;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A request acts as of when it was sent, so a copy that comes late undoes nothing. A request is written as {@code METHOD PATH BODY}. */
@Tag("slow")
final class LateRequestsTest {
    private static final String SLOW = "writer-2";
    private static final String OTHER = "writer-1";
    private static final String ALIAS = "POST /_aliases {'actions':[{'%s':{'index':'blue','alias':'shop'}}]}";
    private static final String DRAIN = "PUT /_log/backends/objects/_drain {'to':'brokers','bytes_per_second':1}";

    /** Those that write documents, or change nothing. */
    private static final String NO_ORDER =
            "GET .*|.*/(_doc|_create|_update|_bulk|_append|_m?search|_mget|_count|_explain|_refresh|_analyze|_reindex|_(delete|update)_by_query|_rejections|_export)(/.*)?|POST /_log/producers";

    /** How the late copy is held up. */
    enum Delay {
        /** It states its version, and the network delivers it late. */
        STATED,
        /** It lies in the socket of a paused node, and its connection stays open. */
        PAUSED,
        /** The network delivers it late, with the end of its connection. */
        ABANDONED,
        /** The network delivers it late on the connection that was opened for it, and keeps that open. */
        HELD
    }

    /** After {@code before}, a request is answered, and {@code afterwards} lets its copy do harm. */
    private record Story(Runnable before, String request, Runnable afterwards) {}

    private record Answer(int status, JsonNode json) {}

    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(2, 3, 1, 2, 3, 1, 1, Duration.ofHours(1)), "brokers");

    LateRequestsTest() {
        cluster.awaitGreen();
    }

    private CompletableFuture<Answer> send(String node, String request, HttpHeaders headers, boolean hungUp) {
        return send(node, request, headers, hungUp, silenceFromNow(node, true));
    }

    private HttpServer.Silence silenceFromNow(String node, boolean isOpening) {
        return new HttpServer.Silence(
                cluster.node(node).nowNs(), cluster.gateway(node).mark(), isOpening);
    }

    private CompletableFuture<Answer> send(
            String node, String request, HttpHeaders headers, boolean hungUp, HttpServer.Silence silence) {
        String[] words = (request.replace('\'', '"') + " ").split(" ", 3);
        HttpServer.Call call = new HttpServer.Call(
                words[0],
                words[1],
                headers.set("Authorization", "Bearer " + SimRoles.TOKEN),
                words[2].strip().getBytes(UTF_8),
                () -> hungUp,
                0,
                silence);
        CompletableFuture<HttpServer.Reply> reply = new CompletableFuture<>();
        SimNode server = cluster.node(node);
        server.execute(() -> server.when(cluster.gateway(node).answer(call), reply::complete, server::fail));
        return reply.thenApply(got -> new Answer(got.status(), ApiJson.MAPPER.readTree(got.body())));
    }

    private CompletableFuture<Answer> send(String node, String request) {
        return send(node, request, new DefaultHttpHeaders(), false);
    }

    private Answer ask(String request) {
        Answer answer = world.await(send(OTHER, request));
        for (int resend = 0; resend < 5 && answer.status() == 503; resend++) {
            answer = world.await(send(OTHER, request));
        }
        return answer;
    }

    private Runnable doing(String... requests) {
        return () -> List.of(requests)
                .forEach(
                        request -> assertThat(ask(request).status()).as(request).isLessThan(300));
    }

    private void stop(String node) {
        cluster.node(node).kill();
        world.runUntil(
                Duration.ofSeconds(10),
                node + " to be down",
                () -> !cluster.state().members().get(node).up());
    }

    /** A witness gets a note that no chain bears out. */
    private void reportALoss() {
        DurableEnds ends = new DurableEnds();
        ends.raise(0, new DurableEnds.End(0, 1000));
        Witness.Note note = new Witness.Note("coordinator-1", ends.encode());
        world.await(cluster.node(OTHER).network().call(cluster.addressOf(note.witness()), note, Duration.ofSeconds(1)));
        world.runFor(Duration.ofSeconds(2));
    }

    /** By route, in the order in which they are told. */
    private Map<String, Story> stories() {
        Map<String, Story> all = new LinkedHashMap<>();
        String token = "PUT /_tokens/feed {'rights':['read']}";
        all.put("PUT /_tokens/{name}", new Story(doing(), token, doing("DELETE /_tokens/feed")));
        all.put("DELETE /_tokens/{name}", new Story(doing(), "DELETE /_tokens/feed", doing(token)));
        all.put(
                "PUT /_log/settings",
                new Story(
                        doing(),
                        "PUT /_log/settings {'retention':'5s'}",
                        doing("PUT /_log/settings {'retention':'7d'}")));

        String register = "PUT /_log/consumers/store";
        String drop = "DELETE /_log/consumers/store";
        String assign = "PUT /_log/consumers/store/_owner {'token':'%s'}";
        all.put("PUT /_log/consumers/{name}", new Story(doing(), register, doing(drop)));
        all.put("DELETE /_log/consumers/{name}", new Story(doing(register), drop, doing(register)));
        all.put(
                "PUT /_log/consumers/{name}/_owner",
                new Story(doing(), assign.formatted("feed"), doing(assign.formatted("cluster"))));
        Runnable write = doing(IntStream.range(0, 8)
                .mapToObj(id -> "PUT /rows/_doc/" + id + " {}")
                .toArray(String[]::new));
        all.put(
                "POST /_log/consumers/{name}/_commit",
                new Story(write, "POST /_log/consumers/store/_commit {'positions':{'0':1}}", doing(drop, register)));

        all.put("PUT /{index}", new Story(doing(), "PUT /blue", doing("DELETE /blue")));
        all.put("DELETE /{index}", new Story(doing("PUT /blue"), "DELETE /blue", doing("PUT /blue")));
        all.put("POST /_aliases", new Story(doing(), ALIAS.formatted("add"), doing(ALIAS.formatted("remove"))));
        for (String method : List.of("PUT", "POST")) {
            all.put(
                    method + " /{index}/_mapping",
                    new Story(
                            doing(),
                            method + " /blue/_mapping {'properties':{'a':{'type':'long'}}}",
                            doing("DELETE /blue", "PUT /blue")));
        }
        for (String word : List.of("_alias", "_aliases")) {
            String route = " /{index}/" + word + "/{name}";
            String path = " /blue/" + word + "/shop";
            all.put("DELETE" + route, new Story(doing(), "DELETE" + path, doing("PUT" + path)));
            all.put("PUT" + route, new Story(doing(), "PUT" + path, doing("DELETE" + path)));
            all.put("POST" + route, new Story(doing(), "POST" + path, doing("DELETE" + path)));
        }

        all.put(
                "PUT /_log/mappings/{index}",
                new Story(doing(), "PUT /_log/mappings/whole {'mappings':{}}", doing("DELETE /whole")));
        all.put(
                "PUT /_log/jobs/{index}",
                new Story(
                        doing("PUT /old {'aliases':{'live':{}}}", "PUT /new"),
                        "PUT /_log/jobs/new {'reindex':'live'}",
                        () -> {
                            world.runFor(Duration.ofSeconds(5));
                            doing("DELETE /new", "PUT /new", "PUT /old/_alias/live")
                                    .run();
                        }));
        Runnable reload = () -> doing("PUT /_log/jobs/tonight {'reload':'nightly','since':'%s','loader':'a'}"
                        .formatted(Instant.EPOCH.plus(cluster.node(OTHER).wallMicros() - 1_000_000, ChronoUnit.MICROS)))
                .run();
        Runnable firstReload = () -> {
            doing("PUT /today {'aliases':{'nightly':{}}}").run();
            reload.run();
        };
        all.put("DELETE /_log/jobs/{index}", new Story(firstReload, "DELETE /_log/jobs/tonight", reload));
        String mirror = "PUT /_cluster/mirror {}";
        String noMirror = "DELETE /_cluster/mirror";
        all.put("DELETE /_cluster/mirror", new Story(doing(mirror), noMirror, doing(mirror)));
        all.put("PUT /_cluster/mirror", new Story(doing(noMirror), mirror, doing(noMirror)));
        String take = "PUT /_log/producers/stock";
        String forget = "DELETE /_log/producers/stock";
        all.put("PUT /_log/producers/{name}", new Story(doing(), take, doing(take)));
        all.put("DELETE /_log/producers/{name}", new Story(doing(), forget, doing(take)));
        String give = take + "/_owner {'token':'%s'}";
        all.put(
                "PUT /_log/producers/{name}/_owner",
                new Story(doing(take), give.formatted("feed"), doing(give.formatted("cluster"))));

        String pace = "PUT /blue/_settings {'refresh_interval':'%s'}";
        all.put("PUT /{index}/_settings", new Story(doing(), pace.formatted("-1"), doing(pace.formatted("1s"))));
        for (String kind : List.of(" /_template/", " /_index_template/")) {
            String template = kind + "logs {'index_patterns':'logs-*'}";
            String remove = "DELETE" + kind + "logs";
            all.put("PUT" + kind + "{name}", new Story(doing(), "PUT" + template, doing(remove)));
            all.put("POST" + kind + "{name}", new Story(doing(), "POST" + template, doing(remove)));
            all.put("DELETE" + kind + "{name}", new Story(doing("PUT" + template), remove, doing("PUT" + template)));
        }

        String exclude = "PUT /_log/backends/objects/_fallback {'excluded':%s}";
        all.put(
                "PUT /_log/backends/{backend}/_fallback",
                new Story(doing(), exclude.formatted(true), doing(exclude.formatted(false))));
        all.put(
                "PUT /_log/backends/{backend}/_drain",
                new Story(doing(), DRAIN, doing("DELETE /_log/backends/objects/_drain", exclude.formatted(false))));

        String steer = "POST /_log/switch/_%s {'order':3}";
        String toBrokers = "POST /_log/switch {'to':'brokers'}";
        Runnable slowly = doing("POST /_log/switch {'to':'objects','pace':{'canary':1,'soak_millis':600000}}");
        all.put("POST /_log/switch", new Story(doing(), "POST /_log/switch {'to':'objects'}", doing(toBrokers)));
        all.put("POST /_log/switch/_rollback", new Story(doing(), steer.formatted("rollback"), slowly));
        all.put(
                "POST /_log/switch/_pause",
                new Story(doing(), steer.formatted("pause"), doing(steer.formatted("resume"))));
        all.put(
                "POST /_log/switch/_resume",
                new Story(doing(), steer.formatted("resume"), doing(steer.formatted("pause"))));
        Runnable leaveHistory = () -> {
            write.run();
            doing(toBrokers).run();
            world.runFor(Duration.ofSeconds(3));
        };
        all.put(
                "DELETE /_log/backends/{backend}/_drain",
                new Story(leaveHistory, "DELETE /_log/backends/objects/_drain", doing(DRAIN)));

        all.put("DELETE /_cluster/nodes/{node}", new Story(doing(), "DELETE /_cluster/nodes/broker-1", () -> {
            cluster.add(Role.BROKER);
            world.runFor(Duration.ofSeconds(3));
        }));
        all.put(
                "POST /_cluster/nodes/{node}/_declare_lost",
                new Story(doing(), "POST /_cluster/nodes/broker-3/_declare_lost", () -> stop("broker-3")));
        all.put("POST /_cluster/_accept_loss", new Story(doing(), "POST /_cluster/_accept_loss", this::reportALoss));
        return all;
    }

    @Test
    void everyRouteThatTakesOrdersHasAStory() {
        assertThat(cluster.gateway(OTHER).routes())
                .filteredOn(route -> !route.matches(NO_ORDER))
                .containsExactlyInAnyOrderElementsOf(stories().keySet());
    }

    @ParameterizedTest
    @EnumSource
    void aLateCopyOfAnOrderChangesNothing(Delay delay) {
        stories().forEach((route, story) -> {
            story.before().run();
            world.runFor(Duration.ofSeconds(1));
            HttpHeaders headers = delay == Delay.STATED ? asOfNow() : new DefaultHttpHeaders();
            HttpServer.Silence opened = silenceFromNow(SLOW, true);
            if (delay == Delay.PAUSED) {
                pause();
            }
            ask(story.request());
            story.afterwards().run();
            world.runFor(Duration.ofMillis(100));
            List<JsonNode> before = history();

            cluster.node(SLOW).resume();
            Answer late = world.await(send(
                    SLOW,
                    story.request(),
                    headers,
                    delay == Delay.ABANDONED,
                    delay == Delay.HELD ? opened : silenceFromNow(SLOW, true)));
            assertThat(late.status()).as("%s: %s", route, late).isEqualTo(503);
            assertThat(late.json().at("/error/reason").asString()).as(route).contains("nothing was changed");
            assertThat(history()).as(route).isEqualTo(before);
        });
    }

    /** The coordinator may finish an earlier order at any moment. */
    private List<JsonNode> history() {
        return ask("GET /_log/history")
                .json()
                .get("history")
                .valueStream()
                .filter(event -> !event.get("what").asString().equals("finished"))
                .toList();
    }

    private void pause() {
        cluster.node(SLOW).pause();
        world.runFor(Duration.ofSeconds(3));
    }

    @Test
    void anOrderThatFindsNothingToDoStopsOneThatIsOnItsWay() {
        String register = "PUT /_log/consumers/store";
        doing(register).run();
        Map.of(
                        "PUT /_tokens/feed {'rights':['read']}", "DELETE /_tokens/feed",
                        "PUT /blue", "DELETE /blue",
                        "DELETE /_log/consumers/store", register,
                        "POST /_log/switch {'to':'objects'}", "POST /_log/switch/_rollback {'order':1}")
                .forEach((order, undoing) -> {
                    Wires.Rule link = holdCommitsOf(SLOW);
                    assertThat(world.await(send(SLOW, order)).status()).isEqualTo(503);
                    ask(undoing);
                    link.lift();
                    world.runFor(Duration.ofSeconds(1));
                    assertThat(history()).as(order).isEmpty();
                    assertThat(ask("GET /blue").status()).isEqualTo(404);
                });
    }

    private Wires.Rule holdCommitsOf(String node) {
        return world.wires()
                .hold(message -> message.from().equals(node)
                        && message.request() instanceof CommitCommand commit
                        && commit.command() instanceof Command.Ordered);
    }

    @Test
    void anOrderIsJudgedAgainIfAnotherLandsBeforeItsRefusalIsFinal() {
        Wires.Rule link = holdCommitsOf(SLOW);
        CompletableFuture<Answer> revoked = send(SLOW, "DELETE /_tokens/feed");
        world.runFor(Duration.ofMillis(50));
        doing("PUT /_tokens/feed {'rights':['read']}").run();
        link.lift();
        // It may neither deny a token that exists, nor revoke one that was made after it was sent.
        assertThat(world.await(revoked).status()).isEqualTo(503);
        assertThat(ask("GET /_tokens").json().get("tokens")).hasSize(1);
    }

    @Test
    void ordersThatAreGivenTogetherAllLandOnce() {
        List<Answer> answers = world.await(Futures.all(IntStream.range(1, 9)
                .mapToObj(
                        days -> send(days % 2 == 0 ? SLOW : OTHER, "PUT /_log/settings {'retention':'" + days + "d'}"))
                .toList()));
        assertThat(answers).allMatch(answer -> answer.status() == 200);
        assertThat(history()).hasSize(answers.size());
    }

    @Test
    void aCopyOfAnOrderThatHasLandedSucceedsWithoutActingAgain() {
        HttpHeaders headers = new DefaultHttpHeaders()
                .set(MetadataVersion.HEADER, cluster.state().version());
        for (String node : List.of(SLOW, OTHER)) {
            assertThat(world.await(send(node, "PUT /_log/settings {'retention':'7d'}", headers, false))
                            .status())
                    .isEqualTo(200);
        }
        assertThat(history()).hasSize(1);
    }

    @Test
    void aWriteThatWasAbandonedInAPausedNodeUndoesNoLaterOne() {
        pause();
        doing("PUT /rows/_doc/1 {'stock':1}", "PUT /rows/_doc/1 {'stock':2}").run();
        cluster.node(SLOW).resume();
        world.runFor(Duration.ofMillis(100));
        world.await(send(SLOW, "PUT /rows/_doc/1 {'stock':1}", new DefaultHttpHeaders(), true));
        assertThat(ask("GET /rows/_doc/1").json().at("/_source/stock").intValue())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void noCopyOfAnAppendIsLoggedAfterItsRefusal(int readAfterMillis) {
        String append = appendToAnAliasWithNoWriteIndex();
        // A node's first writes have too short a deadline to outlast a stall.
        world.await(send(SLOW, append));
        world.runFor(Duration.ofSeconds(11));
        pause();
        assertThat(ask(append).status()).isEqualTo(400);
        doing("PUT /green/_alias/shop {'is_write_index':true}").run();
        cluster.node(SLOW).resume();
        world.runFor(Duration.ofMillis(readAfterMillis));
        world.await(send(SLOW, append));
        world.runFor(Duration.ofSeconds(3));
        assertThat(ask("GET /green/_doc/1").status()).isEqualTo(404);
    }

    @Test
    void aCopyOfAnAppendThatIsUnderWayIsNotLoggedAfterItsRefusal() {
        String append = appendToAnAliasWithNoWriteIndex();
        Wires.Rule link = world.wires()
                .hold(message -> message.from().equals(SLOW)
                        && !message.answer()
                        && message.request() instanceof LastEntries last
                        && append.contains(last.producer().toString()));
        CompletableFuture<Answer> first = send(SLOW, append);
        assertThat(ask(append).status()).isEqualTo(400);
        doing("PUT /green/_alias/shop {'is_write_index':true}").run();
        link.lift();
        world.await(first);
        assertThat(ask("GET /green/_doc/1").status()).isEqualTo(404);
    }

    private String appendToAnAliasWithNoWriteIndex() {
        doing("PUT /blue", "PUT /green", "PUT /blue,green/_alias/shop").run();
        return "POST /shop/_append {'producer':'%s','sequence':1,'writes':[{'op':'upsert','id':'1','doc':{}}]}"
                .formatted(ask("POST /_log/producers").json().get("producer").asString());
    }

    @Test
    void aWriteThatWasUnderWayWhenItsNodeWasPausedUndoesNoLaterOne() {
        Wires.Rule lost =
                world.wires().drop(message -> message.from().equals(SLOW) && message.request() instanceof Append);
        CompletableFuture<Answer> first = send(SLOW, "PUT /rows/_doc/1 {'stock':1}", new DefaultHttpHeaders(), true);
        world.runUntil(Duration.ofSeconds(1), "the write to be sent", () -> lost.hits() > 0);
        pause();
        lost.lift();
        doing("PUT /rows/_doc/1 {'stock':1}", "PUT /rows/_doc/1 {'stock':2}").run();
        cluster.node(SLOW).resume();
        world.await(first);
        assertThat(ask("GET /rows/_doc/1").json().at("/_source/stock").intValue())
                .isEqualTo(2);
    }

    @Test
    void anAppendThatWasUnderWayWhenItsNodeWasPausedUndoesNoLaterWrite() {
        String append =
                "POST /rows/_append {'producer':'%s','sequence':%d,'writes':[{'op':'upsert','id':'1','doc':{'stock':1}}]}";
        String producer = ask("POST /_log/producers").json().get("producer").asString();
        // A node's first writes have too short a deadline to outlast a stall.
        world.await(send(SLOW, append.formatted(producer, 1)));
        world.runFor(Duration.ofSeconds(11));
        CompletableFuture<Answer> first = send(SLOW, append.formatted(producer, 2), new DefaultHttpHeaders(), true);
        SimNode slow = cluster.node(SLOW);
        slow.execute(slow::pause);
        world.runFor(Duration.ofMillis(600));
        doing("PUT /rows/_doc/1 {'stock':2}").run();
        slow.resume();
        world.await(first);
        assertThat(ask("GET /rows/_doc/1").json().at("/_source/stock").intValue())
                .isEqualTo(2);
    }

    @Test
    void aLateMappingOrCommitUndoesNoOrderThatChangedNothing() {
        doing("PUT /rows/_doc/1 {}").run();
        HttpHeaders headers = asOfNow();
        assertThat(ask("DELETE /blue").status()).isEqualTo(404);
        assertThat(ask("DELETE /_log/consumers/store").status()).isEqualTo(404);

        for (String late : List.of(
                "PUT /blue/_mapping {'properties':{'a':{'type':'long'}}}",
                "POST /_log/consumers/store/_commit {'positions':{'0':0}}")) {
            assertThat(world.await(send(SLOW, late, headers, false)).status())
                    .as(late)
                    .isEqualTo(404);
        }
        assertThat(ask("GET /blue").status()).isEqualTo(404);
    }

    @Test
    void idleOrdersAndThoseAboutOtherIndexesOvertakeNothing() {
        String register = "PUT /_log/consumers/store";
        doing("PUT /logs", "PUT /blue", "PUT /rows/_doc/1 {}", register).run();
        for (String order : List.of(
                "PUT /logs/_mapping {'properties':{'a':{'type':'long'}}}",
                ALIAS.formatted("add"),
                "PUT /_tokens/feed {'rights':['read']}",
                "PUT /_log/consumers/other",
                "PUT /_log/backends/objects/_fallback {'excluded':true}",
                "POST /_log/consumers/store/_commit {'positions':{'%s':1}}"
                        .formatted(Write.upsert("rows", "1", "{}").shard(2)))) {
            HttpHeaders headers = asOfNow();
            assertThat(ask("PUT /logs").status()).isEqualTo(400);
            doing("PUT /green", "DELETE /green", register).run();
            assertThat(world.await(send(SLOW, order, headers, false)).status())
                    .as(order)
                    .isEqualTo(200);
        }
    }

    @Test
    void anOrderThatWasAbandonedInAPausedNodeIsDroppedThoughItStatesItsVersion() {
        doing("PUT /_log/consumers/store").run();
        HttpHeaders headers = asOfNow();
        pause();
        cluster.node(SLOW).resume();
        assertThat(world.await(send(SLOW, "DELETE /_log/consumers/store", headers, true))
                        .status())
                .isEqualTo(503);
        assertThat(cluster.state().consumers()).containsKey("store");
    }

    @Test
    void aWriteThatWasAbandonedWhileItWaitedForTheMetadataUndoesNoLaterOne() {
        doing("PUT /rows/_doc/1 {'stock':0}").run();
        cluster.names(Role.METADATA).forEach(name -> cluster.node(name).kill());
        world.runFor(Duration.ofSeconds(2));
        CompletableFuture<Answer> first =
                send(OTHER, "PUT /rows/_doc/1 {'stock':1,'sale':true}", new DefaultHttpHeaders(), true);
        world.runFor(Duration.ofSeconds(1));
        doing("PUT /rows/_doc/1 {'stock':2}").run();
        cluster.names(Role.METADATA).forEach(cluster::reboot);
        world.await(first);
        assertThat(ask("GET /rows/_doc/1").json().at("/_source/stock").intValue())
                .isEqualTo(2);
    }

    @Test
    void aMappingThatIsOvertakenIsRefusedAtOnce() {
        HttpHeaders headers = asOfNow();
        doing("PUT /blue").run();
        CompletableFuture<Answer> late =
                send(SLOW, "PUT /blue/_mapping {'properties':{'a':{'type':'long'}}}", headers, false);
        world.runFor(Duration.ofSeconds(1));
        assertThat(late).isCompletedWithValueMatching(answer -> answer.status() == 503);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            POST /_aliases {'actions':[{'remove_index':{'index':'bl*'}}]} | DELETE /blue; PUT /blue
            POST /_aliases {'actions':[{'remove_index':{'index':'bl*'}}]} | PUT /black
            PUT /blue/_alias/shop | PUT /green {'aliases':{'shop':{}}}
            DELETE /blue | PUT /bl*/_alias/live
            DELETE /blue | PUT /blue/_mapping {'properties':{'a':{'type':'long'}}}
            POST /_aliases {'actions':[{'remove_index':{'index':'blue'}}]} | PUT /blue/_mapping {'properties':{'a':{'type':'long'}}}
            POST /_aliases {'actions':[{'remove_index':{'index':'bl*'}}]} | PUT /blue/_mapping {'properties':{'a':{'type':'long'}}}
            PUT /shop/_mapping {'properties':{'a':{'type':'long'}}} | PUT /blue/_alias/shop
            """)
    void aLateOrderYieldsToOnesThatSpellItsNamesOtherwise(String order, String later) {
        doing("PUT /blue").run();
        HttpHeaders headers = asOfNow();
        doing(later.split("; ")).run();
        world.runFor(Duration.ofMillis(100));
        assertThat(world.await(send(SLOW, order, headers, false)).status()).isEqualTo(503);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PUT /blue/_alias/shop | DELETE /bl*/_alias/shop
            PUT /blue/_alias/shop | DELETE /*/_alias/sh*
            PUT /bl*/_alias/shop  | DELETE /blue/_alias/shop
            """)
    void aLateOrderYieldsToOnesThatFindNoSuchAlias(String order, String later) {
        doing("PUT /blue").run();
        HttpHeaders headers = asOfNow();
        assertThat(world.await(send(SLOW, later, asOfNow(), false)).status()).isEqualTo(404);
        assertThat(world.await(send(SLOW, order, headers, false)).status()).isEqualTo(503);
    }

    @Test
    void aDeletionWhoseCallerHasGoneHoldsUpNoWrite() {
        doing("PUT /blue").run();
        CompletableFuture<Answer> abandoned = send(SLOW, "DELETE /blue", new DefaultHttpHeaders(), true);
        world.runFor(Duration.ofMillis(200));
        CompletableFuture<Answer> write = send(OTHER, "PUT /blue/_doc/1 {}");
        world.runFor(Duration.ofMillis(500));

        assertThat(write).isCompletedWithValueMatching(answer -> answer.status() == 201);
        assertThat(abandoned).isCompletedWithValueMatching(answer -> answer.status() == 503);
    }

    @Test
    void aLateMappingYieldsToADeletionThatFoundNoIndex() {
        HttpHeaders headers = asOfNow();
        assertThat(ask("DELETE /blue").status()).isEqualTo(404);
        doing("PUT /blue/_doc/1 {}").run();
        String mapping = "PUT /blue/_mapping {'properties':{'a':{'type':'long'}}}";
        assertThat(world.await(send(SLOW, mapping, headers, false)).status()).isEqualTo(503);
    }

    @Test
    void aLateDeletionYieldsToAMappingThroughAnAlias() {
        doing("PUT /blue", "PUT /blue/_alias/shop").run();
        HttpHeaders headers = asOfNow();
        doing("PUT /shop/_mapping {'properties':{'a':{'type':'long'}}}").run();
        assertThat(world.await(send(SLOW, "DELETE /blue", headers, false)).status())
                .isEqualTo(503);
    }

    @Test
    void anAliasHoldsUpNoMappingOfAnotherName() {
        doing("PUT /blue", "PUT /logs").run();
        HttpHeaders headers = asOfNow();
        doing("PUT /logs/_alias/current").run();
        String mapping = "PUT /blue/_mapping {'properties':{'a':{'type':'long'}}}";
        assertThat(world.await(send(SLOW, mapping, headers, false)).status()).isEqualTo(200);
    }

    @Test
    void aCopyThatIsLateOnAReusedConnectionIsRefusedUntilItsCallerResends() {
        doing("PUT /blue").run();
        HttpServer.Silence idle = silenceFromNow(SLOW, false);
        world.runFor(Duration.ofSeconds(3));
        doing("DELETE /blue", "PUT /blue").run();

        assertThat(deleteBlueAfter(idle, new DefaultHttpHeaders())).isEqualTo(503);
        assertThat(ask("GET /blue").status()).isEqualTo(200);
        assertThat(deleteBlueAfter(silenceFromNow(SLOW, false), new DefaultHttpHeaders()))
                .isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"opensearch-go/4.3.0", "opensearch-py/3.0.0"})
    void aResendMayTakeAnotherIdleConnectionButNoCopyMayFollowIt(String client) {
        HttpHeaders headers = new DefaultHttpHeaders().set("User-Agent", client);
        HttpServer.Silence idle = silenceFromNow(SLOW, false);
        HttpServer.Silence idleElsewhere = silenceFromNow(OTHER, false);
        deleteAndMakeBlueAgain(headers);

        assertThat(deleteBlueAfter(idle, headers)).isEqualTo(503);
        Answer resend = world.await(send(OTHER, "DELETE /blue", headers, false, idleElsewhere));
        assertThat(resend.status()).as("the resend").isEqualTo(200);

        doing("PUT /blue").run();
        assertThat(deleteBlueAfter(idle, headers)).isEqualTo(503);
    }

    @Test
    void copiesThatArriveTogetherOrFarApartDoNotPassForEachOthersResend() {
        HttpServer.Silence opened = silenceFromNow(SLOW, true);
        HttpServer.Silence idle = silenceFromNow(SLOW, false);
        HttpServer.Silence idleElsewhere = silenceFromNow(OTHER, false);
        HttpHeaders headers = new DefaultHttpHeaders();
        deleteAndMakeBlueAgain(headers);

        assertThat(List.of(
                        send(SLOW, "DELETE /blue", headers, false, idle),
                        send(OTHER, "DELETE /blue", headers, false, idleElsewhere)))
                .map(copy -> world.await(copy).status())
                .containsOnly(503);
        assertThat(deleteBlueAfter(opened, headers)).as("on a new connection").isEqualTo(503);
        world.runFor(Duration.ofSeconds(11));
        assertThat(deleteBlueAfter(idle, headers)).as("a further copy").isEqualTo(503);
    }

    private void deleteAndMakeBlueAgain(HttpHeaders headers) {
        doing("PUT /blue").run();
        assertThat(deleteBlueAfter(silenceFromNow(SLOW, true), headers)).isEqualTo(200);
        doing("PUT /blue").run();
        world.runFor(Duration.ofSeconds(3));
    }

    @Test
    void anIdleConnectionMayFollowOtherOrdersAboutItsIndex() {
        HttpServer.Silence idle = silenceFromNow(SLOW, false);
        world.runFor(Duration.ofSeconds(3));
        doing("PUT /blue", "PUT /blue/_alias/shop").run();

        assertThat(deleteBlueAfter(idle, new DefaultHttpHeaders())).isEqualTo(200);
    }

    @Test
    void aQuickLoopMayTakeItsConnectionsInTurn() {
        doing("PUT /blue").run();
        HttpServer.Silence idle = silenceFromNow(SLOW, false);
        doing("DELETE /blue", "PUT /blue").run();

        assertThat(deleteBlueAfter(idle, new DefaultHttpHeaders())).isEqualTo(200);
    }

    @Test
    void soMayAProxyInAnyLoop() {
        doing("PUT /blue").run();
        HttpServer.Silence idle = silenceFromNow(SLOW, false);
        world.runFor(Duration.ofSeconds(3));
        doing("DELETE /blue", "PUT /blue").run();

        assertThat(deleteBlueAfter(idle, new DefaultHttpHeaders().set("X-Forwarded-For", "192.0.2.1")))
                .isEqualTo(200);
    }

    private int deleteBlueAfter(HttpServer.Silence silence, HttpHeaders headers) {
        return world.await(send(SLOW, "DELETE /blue", headers, false, silence)).status();
    }

    /** A proxy holds it, and only then connects. The node cannot tell this copy from a second deletion that is meant. */
    @Test
    @KnownBug(id = "loss-1", failsWith = "the index that was made since")
    void aCopyWithNoVersionThatTheNetworkDeliversLateOnAnOpenConnectionChangesNothing() {
        doing("PUT /blue", "DELETE /blue", "PUT /blue").run();
        world.await(send(SLOW, "DELETE /blue"));
        assertThat(ask("GET /blue").status())
                .as("the index that was made since")
                .isEqualTo(200);
    }

    private HttpHeaders asOfNow() {
        return new DefaultHttpHeaders()
                .set(
                        MetadataVersion.HEADER,
                        ask("GET /_cluster/version").json().get("version").asString());
    }
}
