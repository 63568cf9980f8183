package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Generated writes to a {@code geo_point}, most of them wrong in some way. */
class PointWritesTest {
    private static final String POINTS = "{'properties':{'o':{'properties':{'at':{'type':'geo_point'}}}}}";
    private static final List<String> VALUES = List.of(
            "{'lat':1,'lon':2}",
            "{'lon':1,'lat':2}",
            "{'lat':3}",
            "{'lat':null}",
            "{'other':null}",
            "{}",
            "{'geohash':'u33'}",
            "{'type':'Point','coordinates':[1,2]}",
            "{'lat':[1,{}]}",
            "[1,2]",
            "[[1,2,3],[4,5,6]]",
            "[[1,2],[3,4],[5,6]]",
            "['1,2',{'lat':1,'lon':2}]",
            "'1,2'",
            "'u33'",
            "12",
            "1e999",
            "null",
            "[]",
            "[null,[]]",
            "[91,91]",
            "{ 'lat' : 1 , 'lon' : '2' } ",
            "[ 1 , 2 ] ",
            "{'lat':1,'lat':2}",
            "[1,2}",
            "['1,2','3,4']");
    private static final List<String> SHAPES = List.of(
            "{'o':{'at':$}}",
            "{'o':{'at':$},'stock':1}",
            "{'o.at':$}",
            "{'o.at':$,'o':null}",
            "{'o.at.lat':$}",
            "{'o.at':$,'x.y':1,'x':null}",
            "{'stock':2}",
            "{'o':{'at':$},'new':1}");

    private static void declare(OneShard shard, Declaration declared) {
        shard.state = shard.state.apply(shard.mappings.extend(shard.state, "shop", declared));
    }

    private static JsonNode json(String text) {
        return Json.read(text.replace('\'', '"').getBytes(UTF_8));
    }

    private static Write anyWrite(Random random) {
        Op op = List.of(Op.UPSERT, Op.SET, Op.SET, Op.ADD).get(random.nextInt(4));
        String doc = SHAPES.get(random.nextInt(SHAPES.size())).replace("$", VALUES.get(random.nextInt(VALUES.size())));
        byte[] conditions = op == Op.SET && random.nextBoolean()
                ? new Conditions(Conditions.Check.NONE, 0, 0, Conditions.SKIP_NOOP).encode()
                : new byte[0];
        return new Write(op, "shop", "lamp", doc.replace('\'', '"').getBytes(UTF_8), conditions);
    }

    /** Throws if the source cannot be indexed. */
    private static List<Long> pointsOf(Mapping mapping, byte[] source) {
        List<Long> points = new ArrayList<>();
        assertThat(DocumentWalker.walk(mapping, source, addingTo(points))).isEmpty();
        return points;
    }

    private static DocumentWalker.Sink addingTo(List<Long> points) {
        return new DocumentWalker.Sink() {
            @Override
            public void number(String path, Field field, long value) {
                if (field.type() == FieldType.GEO_POINT) {
                    points.add(value);
                }
            }
        };
    }

    @Test
    void whatIsTakenCanBeIndexedAndOtherPointsAreOtherText() throws IOException {
        OneShard shard = new OneShard();
        declare(shard, Declaration.ofNewIndex(json("{'mappings':" + POINTS + "}")));
        Map<String, List<Long>> byText = new HashMap<>();
        Random random = new Random(1);
        List<Long> before = List.of();
        for (int n = 0; n < 20_000; n++) {
            int amended = shard.amended;
            shard.apply(anyWrite(random));
            byte[] source = requireNonNullElse(shard.source("lamp"), "{}").getBytes(UTF_8);
            List<Long> points = pointsOf(shard.mapping(), source);
            Cut cut = Cut.of(shard.mapping(), source);
            assertThat(Cut.join(cut.skeleton(), cut.text())).isEqualTo(source);
            assertThat(byText.computeIfAbsent(Arrays.toString(cut.textHash()), first -> points))
                    .isEqualTo(points);
            assertThat(shard.amended == amended || points.equals(before)).isTrue();
            before = points;
        }
        assertThat(byText).hasSizeGreaterThan(10);
    }

    @Test
    void theQuickReaderOfSourcesAgreesWithTheParser() {
        OneShard shard = new OneShard();
        declare(
                shard,
                Declaration.ofNewIndex(
                        json(
                                "{'mappings':{'properties':{'o':{'type':'nested','properties':{'at':{'type':'geo_point'}}}}}}")));
        int taken = 0;
        for (String one : VALUES) {
            for (String other : VALUES) {
                byte[] source = ("{'o':[{'at':" + one + "},{'at':" + other + "}]}")
                        .replace('\'', '"')
                        .getBytes(UTF_8);
                ParsedSource parsed = ParsedSource.of(new FieldTree(), shard.mapping(), source, LogRecord.LATEST_RULES);
                if (parsed != null) {
                    List<Long> points = new ArrayList<>();
                    parsed.walk(addingTo(points));
                    assertThat(points).isEqualTo(pointsOf(shard.mapping(), source));
                    assertThat(parsed.cut().skeleton())
                            .isEqualTo(Cut.of(shard.mapping(), source).skeleton());
                    assertThat(parsed.cut().textHash())
                            .isEqualTo(Cut.of(shard.mapping(), source).textHash());
                    taken++;
                }
            }
        }
        assertThat(taken).isGreaterThan(50);
    }

    @Test
    void stockBesideAPointChangesInPlace() throws IOException {
        OneShard shard = new OneShard();
        declare(
                shard,
                Declaration.ofNewIndex(
                        json(
                                "{'mappings':{'properties':{'stores':{'type':'nested','properties':{'at':{'type':'geo_point'}}}}}}")));
        shard.apply(Write.upsert(
                "shop",
                "lamp",
                json("{'price':1,'stores':[{'code':7,'at':{'lat':1,'lon':2},'stock':3}]}")
                        .toString()));
        shard.apply(Write.set("shop", "lamp", "{\"price\":2}"));
        shard.apply(Write.addNested("shop", "lamp", "stores", "{\"code\":7}", "{\"stock\":-1}"));
        assertThat(shard.amended).isEqualTo(2);
        assertThat(shard.source("lamp"))
                .isEqualTo(json("{'price':2,'stores':[{'code':7,'at':{'lat':1,'lon':2},'stock':2}]}")
                        .toString());
    }

    /** See wrong-1520. */
    @Test
    void aDottedNameInASetIsAPathIntoAPoint() throws IOException {
        OneShard shard = new OneShard();
        declare(shard, Declaration.ofNewIndex(json("{'mappings':" + POINTS + "}")));
        shard.apply(Write.upsert(
                "shop", "lamp", json("{'o':{'at':{'lat':1,'lon':2}}}").toString()));
        for (String patch :
                List.of("{'o.at.lat':3,'new':1}", "{'o':{'at.lon':4}}", "{'o.at.lat':91}", "{'o.at.x':1}")) {
            shard.apply(Write.set("shop", "lamp", json(patch).toString()));
        }
        assertThat(shard.source("lamp"))
                .isEqualTo(json("{'o':{'at':{'lat':3,'lon':4}},'new':1}").toString());
    }

    @Test
    void replicasAgreeWhetherOrNotTheyKnowOfALaterPoint() throws IOException {
        int declared = 0;
        for (int seed = 0; seed < 3000; seed++) {
            Random random = new Random(seed);
            OneShard live = new OneShard();
            List<Outcome.Kind> verdicts = new ArrayList<>(List.of(
                    live.apply(Write.upsert("shop", "lamp", "{\"stock\":1}")).kind()));
            List<ClusterState> states = new ArrayList<>(List.of(live.state));
            for (int step = 0; step < 6; step++) {
                if (step == 2 && !live.mapping().fields().containsKey("o.at")) {
                    declare(live, Declaration.ofMappings(live.mapping(), json(POINTS)));
                    declared++;
                }
                verdicts.add(live.apply(anyWrite(random)).kind());
                states.add(live.state);
            }
            assertThat(replay(live.log, states)).as("seed %d", seed).isEqualTo(verdicts);
            assertThat(replay(live.log, List.of(live.state)))
                    .as("seed %d", seed)
                    .isEqualTo(verdicts);
        }
        assertThat(declared).isGreaterThan(500);
    }

    /** Goes on to the next state only while a write waits. */
    private static List<Outcome.Kind> replay(List<LogRecord> log, List<ClusterState> states) throws IOException {
        OneShard replica = new OneShard();
        List<Outcome.Kind> verdicts = new ArrayList<>();
        for (int known = 0; verdicts.size() < log.size(); ) {
            Outcome outcome = new Effects(replica, replica.mappings, states.get(known))
                    .of(replica.notes)
                    .apply(log.get(verdicts.size()));
            if (outcome == null) {
                known++;
            } else {
                verdicts.add(outcome.kind());
            }
        }
        return verdicts;
    }
}
