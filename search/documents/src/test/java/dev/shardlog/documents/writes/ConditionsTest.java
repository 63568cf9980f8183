package dev.shardlog.documents.writes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.PrimaryTerms;
import dev.shardlog.documents.writes.Conditions.Check;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConditionsTest {
    private static final Write PUT = Write.upsert("shop", "a", "{\"n\":2}");
    private static final Write DELETE = Write.delete("shop", "a");

    private final OneShard shard = new OneShard();

    private static Write put(Conditions conditions) {
        return new Write(PUT.op(), PUT.index(), PUT.id(), PUT.doc(), conditions.encode());
    }

    private static Write external(long version) {
        return put(new Conditions(Check.EXTERNAL, version, 0, 0));
    }

    private Outcome.Kind underEarlierRules(Write write) throws IOException {
        return shard.apply(LogRecord.RARE_DATES_RULES, List.of(write))
                .getFirst()
                .kind();
    }

    @ParameterizedTest
    @CsvSource({"COPIED,7,7", "COPIED,100,100", "MERGED,7,51", "MERGED,50,50", "MERGED,100,100"})
    void aCarriedVersionReplacesTheDocumentButFallsOnlyInACopy(Check check, long carried, long after)
            throws IOException {
        shard.apply(external(50));

        assertThat(shard.apply(Conditions.carrying(Write.upsert("shop", "a", "{}"), check, carried)))
                .isEqualTo(Outcome.ACCEPTED);
        assertThat(shard.source("a")).isEqualTo("{}");
        assertThat(shard.find("shop", "a").version()).isEqualTo(after);
    }

    @Test
    void aPlainDeleteCreatesItsIndexOnlyUnderEarlierRules() {
        Write delete = Write.delete("shop", "1");

        assertThat(Effects.createsIndex(delete, "shop", LogRecord.SCOPED_WRITES_RULES))
                .isTrue();
        assertThat(Effects.createsIndex(delete, "shop", LogRecord.IDLE_DELETE_RULES))
                .isFalse();
    }

    @Test
    void aMergedDeletionIsRememberedButRemovesNothing() throws IOException {
        shard.apply(Conditions.carrying(DELETE, Check.MERGED, 100));
        assertThat(shard.apply(external(100)).kind()).isEqualTo(Outcome.Kind.CONFLICT);
        assertThat(shard.apply(external(101)).kind()).isEqualTo(Outcome.Kind.CREATED);

        shard.apply(Conditions.carrying(DELETE, Check.MERGED, 200));
        assertThat(shard.find("shop", "a").version()).isEqualTo(101);
    }

    @ParameterizedTest
    @CsvSource({"d,101", "dd,102", "du,102", "dud,103"})
    void writesWithoutConditionsKeepAnOlderVersionOut(String ops, long reached) throws IOException {
        shard.apply(external(100));
        for (int place = 0; place < ops.length(); place++) {
            assertThat(shard.apply(ops.charAt(place) == 'd' ? DELETE : PUT)).isEqualTo(Outcome.ACCEPTED);
        }

        assertThat(shard.apply(external(reached)).kind()).isEqualTo(Outcome.Kind.CONFLICT);
        assertThat(shard.apply(external(reached + 1)).isRefusal()).isFalse();
    }

    @Test
    void aPlainDeleteOfAnUnknownDocumentLeavesNothing() throws IOException {
        assertThat(shard.apply(DELETE)).isEqualTo(Outcome.ACCEPTED);

        assertThat(shard.stored).isEmpty();
    }

    @Test
    void underEarlierRulesAWriteWithoutConditionsNeitherLeavesNorHeedsADeletion() throws IOException {
        shard.apply(LogRecord.SCOPED_WRITES_RULES, List.of(external(100), DELETE, external(90)));
        assertThat(shard.find("shop", "a").version()).isEqualTo(90);

        shard.apply(LogRecord.SCOPED_WRITES_RULES, List.of(Conditions.carrying(DELETE, Check.COPIED, 200), PUT));
        assertThat(shard.find("shop", "a").version()).isOne();
    }

    @Test
    void aWriteForAnotherScopeCreatesNoIndex() throws IOException {
        Write late = put(new Conditions(Check.NONE, 0, 0, 0).onlyIn("shop#1"));

        assertThat(Effects.createsIndex(late, "shop", LogRecord.LATEST_RULES)).isFalse();
        assertThat(Effects.createsIndex(late, "shop#1", LogRecord.LATEST_RULES)).isTrue();
        assertThat(shard.apply(late).kind()).isEqualTo(Outcome.Kind.NO_INDEX);
        assertThat(shard.commits).isZero();
    }

    @Test
    void aScopeAloneLeavesAWritePlain() throws IOException {
        assertThat(Effects.createsIndex(
                        Conditions.confine(PUT, Conditions.anyIndexBut("shop")), "shop#2", LogRecord.LATEST_RULES))
                .isFalse();
        assertThat(shard.apply(Conditions.confine(PUT, "shop#1")).kind()).isEqualTo(Outcome.Kind.NO_INDEX);
        assertThat(shard.apply(Conditions.confine(PUT, "shop"))).isEqualTo(Outcome.ACCEPTED);
        assertThat(shard.apply(Conditions.confine(DELETE, Conditions.anyIndexBut("alias"))))
                .isEqualTo(Outcome.ACCEPTED);
        assertThat(underEarlierRules(Conditions.confine(PUT, "shop"))).isEqualTo(Outcome.Kind.REJECTED);
    }

    @Test
    void earlierRulesKeepTheirVerdicts() throws IOException {
        shard.apply(PUT);
        Write afterMove = Conditions.afterMove(put(new Conditions(Check.SEQ_NO, 0, PrimaryTerms.PLAIN, 0)));

        assertThat(shard.apply(afterMove).kind()).isEqualTo(Outcome.Kind.CONFLICT);
        assertThat(underEarlierRules(afterMove)).isEqualTo(Outcome.Kind.UPDATED);
        assertThat(underEarlierRules(Conditions.carrying(PUT, Check.COPIED, 9))).isEqualTo(Outcome.Kind.REJECTED);
        assertThat(underEarlierRules(put(new Conditions(Check.NONE, 0, 0, 0).onlyIn("shop"))))
                .isEqualTo(Outcome.Kind.REJECTED);
    }
}
