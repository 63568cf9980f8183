package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A write that its own new fields would reject decides no type. JSON is written with single quotes. */
class MisfitsTest {
    private static final String TOO_LARGE = "{'size':42,'n_left':300}";

    private final OneShard shard = new OneShard();

    private static String json(String text) {
        return text.replace('\'', '"');
    }

    private static Write upsert(String id, String doc) {
        return Write.upsert("shop", id, json(doc));
    }

    @BeforeEach
    void createIndex() throws IOException {
        String body = json("""
                {'mappings':{'properties':{'variants':{'type':'nested'}},'dynamic_templates':[
                  {'small':{'match':'n_*','match_mapping_type':'long','mapping':{'type':'byte'}}}]}}""");
        shard.state = shard.state.apply(
                shard.mappings.extend(shard.state, "shop", Declaration.ofNewIndex(Json.read(body.getBytes(UTF_8)))));
        shard.apply(upsert("1", "{}"));
    }

    static List<Write> misfits() {
        String crowded = "{'size':42,'variants':[" + "{},".repeat(NestedObjects.MOST) + "{}]}";
        return List.of(upsert("1", crowded), upsert("1", TOO_LARGE), Write.set("shop", "1", json(TOO_LARGE)));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("misfits")
    void aLaterWriteChoosesTheTypesAndAReplayAgrees(Write misfit) throws IOException {
        List<Outcome> outcomes = shard.apply(
                LogRecord.LATEST_RULES,
                List.of(upsert("0", "{'other':1}"), misfit, upsert("2", "{'size':'XL','n_left':'few'}")));

        assertThat(outcomes).extracting(Outcome::isRefusal).containsExactly(false, true, false);
        assertThat(outcomes.get(1).reason()).containsAnyOf("n_left", NestedObjects.TOO_MANY);
        OneShard replay = new OneShard();
        replay.state = shard.state;
        assertThat(replay.applyPage(shard.log).get(2).reason())
                .isEqualTo(outcomes.get(1).reason());
        assertThat(replay.source("1")).isEqualTo("{}");
        assertThat(replay.commits).isZero();
    }

    @Test
    void aRunOfThemTakesOneCommit() throws IOException {
        assertThat(shard.apply(LogRecord.LATEST_RULES, Collections.nCopies(50, upsert("2", TOO_LARGE))))
                .allMatch(Outcome::isRefusal);
        assertThat(shard.commits).isOne();
        assertThat(shard.mapping().fields()).containsOnlyKeys("variants");
    }

    @Test
    void soDoThoseBetweenDeletesAndUpdatesThatNeedNoField() throws IOException {
        shard.apply(upsert("1", "{'stock':1}"));
        long before = shard.commits;
        List<Write> writes = new ArrayList<>();
        for (int n = 0; n < 20; n++) {
            writes.addAll(List.of(
                    upsert("2", TOO_LARGE),
                    Write.delete("shop", "3"),
                    Write.set("shop", "1", json("{'stock':" + n + "}"))));
        }
        writes.add(Write.set("shop", "1", json("{'colour':'red'}")));

        assertThat(shard.apply(LogRecord.LATEST_RULES, writes))
                .filteredOn(Outcome::isRefusal)
                .hasSize(20);
        assertThat(shard.source("1")).isEqualTo(json("{'stock':19,'colour':'red'}"));
        assertThat(shard.commits - before).isEqualTo(2);
    }

    @Test
    void andARunOfUpdatesThatAreMisfits() throws IOException {
        shard.apply(LogRecord.LATEST_RULES, Collections.nCopies(50, Write.set("shop", "1", json(TOO_LARGE))));
        assertThat(shard.commits).as("commits of the metadata").isOne();
    }

    @Test
    void andThoseBetweenAnyWritesToTheSameDocument() throws IOException {
        shard.apply(upsert("1", "{'stock':0,'title':'a lamp'}"));
        long before = shard.commits;
        List<Write> writes = new ArrayList<>();
        for (int n = 0; n < 20; n++) {
            writes.addAll(List.of(
                    Write.set("shop", "1", json(TOO_LARGE)),
                    Write.add("shop", "1", json("{'stock':1}")),
                    Write.add("shop", "1", json("{'n_left':300}"))));
        }

        assertThat(shard.apply(LogRecord.LATEST_RULES, writes))
                .filteredOn(Outcome::isRefusal)
                .hasSize(40);
        assertThat(shard.source("1")).isEqualTo(json("{'stock':20,'title':'a lamp'}"));
        assertThat(shard.commits - before).isOne();
    }

    /** Whether an update needs a field depends on whether the writes before it have made or deleted its document. */
    @Test
    void aRunHasTheOutcomesOfItsWritesOneByOne() throws IOException {
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            List<Write> writes = new ArrayList<>();
            for (int n = 0; n < 40; n++) {
                String id = Integer.toString(random.nextInt(3));
                String doc = List.of(
                                "{}", "{'stock':1}", "{'n_" + n + "':300}", "{'n_" + n + "':300}", "{'n_" + n + "':3}")
                        .get(random.nextInt(5));
                writes.add(List.of(
                                upsert(id, doc),
                                Write.set("shop", id, json(doc)),
                                Write.add("shop", id, json(doc)),
                                Write.delete("shop", id))
                        .get(random.nextInt(4)));
            }
            OneShard together = new OneShard();
            OneShard apart = new OneShard();
            together.state = shard.state;
            apart.state = shard.state;
            List<Outcome> expected = new ArrayList<>();
            for (Write write : writes) {
                expected.add(apart.apply(write));
            }

            assertThat(together.apply(LogRecord.LATEST_RULES, writes))
                    .as("seed %d", seed)
                    .usingRecursiveComparison()
                    .isEqualTo(expected);
            assertThat(together.stored).usingRecursiveComparison().isEqualTo(apart.stored);
        }
    }

    @Test
    void aReplicaThatHasNotHeardOfAFittingTypeCannotRejectTheWrite() throws IOException {
        LogRecord record = new LogRecord(2, 0, upsert("2", TOO_LARGE), LogRecord.LATEST_RULES);
        Effects behind = new Effects(shard, shard.mappings, shard.state);
        Effects.ShardEffects effects = behind.of(shard.notes);
        assertThat(effects.apply(record)).isNull();
        effects.plan(List.of(record), Precedence.NONE);
        Command.Put rejection = behind.proposal();

        shard.apply(upsert("3", "{'n_left':'few'}"));

        assertThatThrownBy(() -> shard.state.apply(rejection)).hasMessageContaining("has changed");
        assertThat(shard.applyPage(List.of(record)).getFirst().isRefusal()).isFalse();
    }

    @Test
    void earlierRulesStillMakeTheFields() throws IOException {
        shard.apply(LogRecord.MISFITS_RULES - 1, List.of(upsert("2", TOO_LARGE)));
        assertThat(shard.mapping().fields()).containsKeys("size", "n_left");
    }
}
