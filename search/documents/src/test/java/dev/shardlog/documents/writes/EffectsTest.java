package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.Capacity;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Growth;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.mapping.Shortages;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EffectsTest {
    private final OneShard shard = new OneShard();

    private static Write write(Op op, String id, String json) {
        return Write.of(op, "shop", id, json.replace('\'', '"').getBytes(UTF_8));
    }

    private static Write with(Conditions.Check check, int flags, Write write) {
        return new Write(
                write.op(), write.index(), write.id(), write.doc(), new Conditions(check, 0, 0, flags).encode());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'stock':{'berlin':5,'bonn':1.50}}      | ADD | {'stock.berlin':-1}          | {'stock':{'berlin':4,'bonn':1.50}}
            {'stock.berlin':5}                      | ADD | {'stock.berlin':-1}          | {'stock.berlin':4}
            {'a':{'b.c':{'d':1}}}                   | ADD | {'a.b.c.d':1,'a.e':2}        | {'a':{'b.c':{'d':2},'e':2}}
            {'stock':null}                          | ADD | {'stock.berlin':-1}          | {'stock':{'berlin':-1}}
            {'stock.berlin':9,'stock':{'berlin':5}} | ADD | {'stock.berlin':-1}          | {'stock.berlin':9,'stock':{'berlin':4}}
            {'stock':[{'berlin':5}]}                | ADD | {'stock.berlin':-1}          | {'stock':[{'berlin':5}]}
            {'stock':{'berlin':5}}                  | SET | {'stock.berlin':7}           | {'stock':{'berlin':7}}
            {'stock.berlin':5}                      | SET | {'stock':{'berlin':7}}       | {'stock.berlin':7}
            {'a':{'b':{'c':1,'d':2}}}               | SET | {'a':{'b.c':3}}              | {'a':{'b':{'c':3,'d':2}}}
            {}                                      | SET | {'é.b':null}                 | {'é':{'b':null}}
            {'a':{'_id':{'b':1}}}                   | SET | {'a._id.b':2}                | {'a':{'_id':{'b':2}}}
            {'n':1}                                 | SET | {'n.b':null}                 | {'n':1}
            """)
    void aPathChangesTheValueWhereItIs(String before, Op op, String patch, String after) throws IOException {
        shard.apply(write(Op.UPSERT, "a", before));

        assertThat(shard.apply(write(op, "a", patch)).isRefusal()).isEqualTo(before.equals(after));
        assertThat(shard.source("a")).isEqualTo(after.replace('\'', '"'));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'n':1,'stock.berlin':5,'stocks':2}     | {'stock':null}                  | {'n':1,'stocks':2,'stock':null}
            {'stock.berlin':5}                      | {'stock':[{'bonn':1}]}          | {'stock':[{'bonn':1}]}
            {'a':{'b.c':1,'d':2}}                   | {'a':{'b':null}}                | {'a':{'d':2,'b':null}}
            {'a.b.c':1,'a':{'b':{'d':2}}}           | {'a.b':null}                    | {'a':{'b':null}}
            {'a.b.c':1,'a.b':{'d':2}}               | {'a':{'b':null}}                | {'a.b':null}
            {'stock.berlin':9,'stock':{'berlin':5}} | {'stock':{'berlin':7}}          | {'stock':{'berlin':7}}
            {'a':{'b.c':1}}                         | {'a.b':{'c':2}}                 | {'a':{'b.c':2}}
            {}                                      | {'a':{'b.c':1,'b':{'c':2}}}     | {'a':{'b':{'c':2}}}
            {'a.b':[{'c':1}]}                       | {'a':{'b':{'c':2}}}             | {'a.b':{'c':2}}
            {'stock.berlin':5}                      | {'stock':null,'stock.bonn':1}   | {'stock':{'bonn':1}}
            {'stock.berlin':5}                      | {'stock':{},'n':1}              | {'stock.berlin':5,'n':1}
            """)
    void aSetLeavesNoOtherSpellingOfWhatItReplaces(String before, String patch, String after) throws IOException {
        shard.apply(write(Op.UPSERT, "a", before));

        assertThat(shard.apply(write(Op.SET, "a", patch))).isEqualTo(Outcome.ACCEPTED);
        assertThat(shard.source("a")).isEqualTo(after.replace('\'', '"'));
    }

    @Test
    void aSetThatWasLoggedUnderEarlierRulesReplaysAsItDid() throws IOException {
        shard.apply(
                LogRecord.ONE_SPELLING_RULES - 1,
                List.of(write(Op.UPSERT, "a", "{'stock.berlin':5}"), write(Op.SET, "a", "{'stock':null}")));
        assertThat(shard.source("a")).isEqualTo("{\"stock.berlin\":5,\"stock\":null}");
    }

    @Test
    void aPathWithTooManySpellingsIsNotSearched() throws IOException {
        shard.apply(write(Op.UPSERT, "a", spellings(10)));

        assertThat(shard.apply(write(Op.SET, "a", "{'a.a.x':1}"))).isEqualTo(Outcome.ACCEPTED);
        assertThat(shard.apply(write(Op.SET, "a", "{'" + "a.".repeat(10) + "x':1}"))
                        .reason())
                .contains("too many ways");
    }

    /** Has an object for each way to put dots between so many names. */
    private static String spellings(int names) {
        return IntStream.range(0, names)
                .mapToObj(dots -> "'" + "a.".repeat(dots) + "a':" + spellings(names - dots - 1))
                .collect(Collectors.joining(",", "{", "}"));
    }

    @Test
    void aShortageMayBeDeclaredBehindAnother() {
        for (long from : List.of(100L, 60L)) {
            Growth growth = new Growth(shard.state);
            growth.refuse(Shortages.Kind.FIELDS, 0, from, from + 50, LogRecord.LATEST_RULES);
            shard.state = shard.state.apply(growth.command());
        }
        Shortages shortages = Shortages.of(shard.state, Shortages.Kind.FIELDS, 0);

        assertThat(shortages.asOf(59)).isEqualTo(Shortages.NONE);
        assertThat(shortages.asOf(60)).isNotEqualTo(Shortages.NONE).isEqualTo(shortages.asOf(99));
        assertThat(shortages.asOf(100)).isLessThan(shortages.asOf(99)).isEqualTo(shortages.asOf(149));
    }

    @Test
    void whatEarlierReleasesLoggedKeepsItsMeaning() throws IOException {
        shard.apply(
                LogRecord.FIRST_RULES,
                List.of(
                        write(Op.UPSERT, "a", "{'stock':{'berlin':5},'n':1}"),
                        write(Op.ADD, "a", "{'stock.berlin':-1}"),
                        write(Op.SET, "a", "{'n':'2 '}")));

        assertThat(shard.source("a")).isEqualTo("{\"stock\":{\"berlin\":5},\"n\":1,\"stock.berlin\":-1}");
    }

    @Test
    void aRejectedDocumentDecidesNoType() throws IOException {
        List<Outcome> outcomes = shard.apply(
                LogRecord.LATEST_RULES,
                List.of(
                        write(Op.UPSERT, "a", "{'n':1,'sizes':[8,'XL']}"),
                        write(Op.UPSERT, "b", "{'first':1,'n':'many'}"),
                        with(Conditions.Check.SEQ_NO, 0, write(Op.SET, "a", "{'second':1}")),
                        write(Op.UPSERT, "c", "{'third':[1,{'x':1}]}"),
                        write(Op.UPSERT, "d", "{'fourth':1e999}"),
                        write(Op.SET, "a", "{'fifth':'" + "x".repeat((1 << 20) - 20) + "'}")));

        assertThat(outcomes).map(Outcome::isRefusal).containsExactly(false, true, true, true, true, true);
        assertThat(shard.mapping().fields()).isEqualTo(Map.of("n", Field.DYNAMIC_LONG, "sizes", Field.DYNAMIC_TEXT));
    }

    @Test
    void aDocumentThatConflictsHasOneOutcomeWhateverFieldsComeLater() throws IOException {
        List<Outcome> outcomes = shard.apply(
                LogRecord.LATEST_RULES,
                List.of(
                        write(Op.UPSERT, "a", "{}"),
                        with(Conditions.Check.ABSENT, 0, write(Op.UPSERT, "a", "{'size':'XL'}"))));
        shard.apply(write(Op.UPSERT, "b", "{'size':8}"));
        OneShard late = new OneShard();
        late.state = shard.state;

        assertThat(outcomes.get(1).kind()).isEqualTo(Outcome.Kind.CONFLICT);
        assertThat(late.applyPage(shard.log).get(1).kind()).isEqualTo(Outcome.Kind.CONFLICT);
    }

    @Test
    void aLaterWriteOfThePageChoosesNoTypeBeforeAnEarlierOne() throws IOException {
        List<Outcome> outcomes = shard.apply(
                LogRecord.LATEST_RULES,
                List.of(
                        write(Op.UPSERT, "a", "{'n':1}"),
                        write(Op.SET, "a", "{'size':'XL'}"),
                        write(Op.UPSERT, "b", "{'size':8}")));

        assertThat(outcomes).containsOnly(Outcome.ACCEPTED);
        assertThat(shard.mapping().fields()).containsEntry("size", Field.DYNAMIC_TEXT);
    }

    @Test
    void aNumberWithAHugeExponentIsComparedLikeAnyOther() throws IOException {
        Write poison =
                with(Conditions.Check.NONE, Conditions.SKIP_NOOP, write(Op.SET, "a", "{'codes':[12e3456789012]}"));
        shard.apply(write(Op.UPSERT, "a", "{'codes':['A7']}"));

        assertThat(shard.apply(poison).kind()).isEqualTo(Outcome.Kind.REJECTED);
        assertThat(shard.apply(LogRecord.FIRST_RULES, List.of(poison, poison)))
                .map(Outcome::kind)
                .containsExactly(Outcome.Kind.UPDATED, Outcome.Kind.NOOP);
    }

    @Test
    void aWideDocumentGetsItsFieldsInSeveralCommands() throws IOException {
        String members =
                IntStream.range(0, 9000).mapToObj(n -> "'a" + n + "':'x'").collect(Collectors.joining(","));

        assertThat(shard.apply(write(Op.UPSERT, "a", "{'" + "語".repeat(320) + "':{" + members + "}}")))
                .isEqualTo(Outcome.ACCEPTED);
        assertThat(shard.mapping().fields()).hasSize(9001);
    }

    @Test
    void aNameThatIsNotUtf8IsRejectedWhateverTheParserHasRead() throws IOException {
        shard.apply(write(Op.UPSERT, "a", "{'n':1}"));

        assertThat(shard.apply(Write.of(Op.UPSERT, "shop", "b", "{\"\u00ffn\":1}".getBytes(ISO_8859_1)))
                        .reason())
                .isEqualTo("a document must be UTF-8");
    }

    @Test
    void aReplicasOwnTroubleIsNoVerdict() throws IOException {
        shard.apply(write(Op.UPSERT, "a", "{'n':1}"));
        shard.state = shard.state.apply(new Command.Put(
                Map.of(), Map.of("indexes/shop", new byte[0], "fields/shop/m", new byte[] {-1, -1}), List.of()));

        assertThatThrownBy(() -> shard.apply(write(Op.UPSERT, "b", "{'n':1}"))).isInstanceOf(Failure.class);
        assertThat(shard.notes.rejections().count(0, null)).isZero();
    }

    @Test
    void writesThatFoundNoRoomForFieldsAreRefusedAgainAfterThereIs() throws IOException {
        Map<String, Field> wide = IntStream.range(0, Mapping.MAX_FIELDS)
                .boxed()
                .collect(Collectors.toMap(n -> "f" + n, n -> Field.of(FieldType.KEYWORD)));
        for (int n = 1; n < Capacity.MAX_FIELDS / Mapping.MAX_FIELDS; n++) {
            shard.state = shard.state.apply(shard.mappings.extend(shard.state, "wide-" + n, new Declaration(wide)));
        }
        wide.remove("f0");
        shard.state = shard.state.apply(shard.mappings.extend(shard.state, "wide-0", new Declaration(wide)));
        List<Outcome> outcomes = shard.apply(
                LogRecord.LATEST_RULES,
                List.of(
                        write(Op.UPSERT, "a", "{'last':1}"),
                        write(Op.UPSERT, "b", "{'more':1}"),
                        write(Op.UPSERT, "c", "{'last':1.5}"),
                        write(Op.SET, "a", "{'more':1}")));
        assertThat(outcomes).map(Outcome::isRefusal).containsExactly(false, true, false, true);
        assertThat(outcomes.get(1).reason()).contains("400000 fields");
        assertThatThrownBy(() ->
                        shard.mappings.extend(shard.state, "shop", new Declaration(Map.of("x", Field.DYNAMIC_TEXT))))
                .hasMessageContaining("400000 fields");

        shard.state = shard.state.apply(
                new Command.Put(Map.of(), Map.of(Names.RETIRED + "wide-0", Wire.encode(0L)), List.of()));
        assertThat(shard.apply(write(Op.UPSERT, "d", "{'more':1}"))).isEqualTo(Outcome.ACCEPTED);
        OneShard late = new OneShard();
        late.state = shard.state;

        assertThat(late.applyPage(shard.log)).map(Outcome::isRefusal).containsExactly(false, true, false, true, false);
    }

    @Test
    void aBadFeedTakesLittleRoomAndLeavesWithTheLog() throws IOException {
        int count = 5 * RejectionPage.POSITIONS;
        shard.apply(write(Op.UPSERT, "a", "{'n':1}"));
        shard.apply(
                LogRecord.LATEST_RULES,
                IntStream.range(0, count)
                        .mapToObj(n -> write(Op.UPSERT, "id-" + n, "{'n':'bad " + n + "'}"))
                        .toList());
        shard.notes.save();
        assertThat(shard.stored.values().stream()
                        .mapToInt(document -> document.source().length)
                        .sum())
                .isLessThan(8000);

        shard.notes = new Notes(shard, 0, count + 1);
        RejectionLog reopened = shard.notes.rejections();
        assertThat(reopened.count(0, null)).isEqualTo(count);
        assertThat(reopened.count(10_001, "shop"::equals)).isEqualTo(count - 10_000);
        assertThat(reopened.list(10_001, index -> true, 1))
                .containsExactly(new Rejection(0, 10_001, "shop", null, "[n] needs a number"));

        reopened.trim(6L * RejectionPage.POSITIONS);
        shard.notes.save();
        assertThat(shard.stored).containsOnlyKeys("shop/a");
    }

    @Test
    void rejectionsThatTheLogHasLeftBehindLeaveTheirPage() throws IOException {
        RejectionLog log = shard.notes.rejections();
        for (int position : List.of(3, 4, 5, RejectionPage.POSITIONS + 1, RejectionPage.POSITIONS + 2)) {
            log.add(position, "shop", "id-" + position, "bad");
        }
        for (int head : List.of(5, RejectionPage.POSITIONS + 2)) {
            log.trim(head);
            assertThat(log.list(0, index -> true, 1))
                    .containsExactly(new Rejection(0, head, "shop", "id-" + head, "bad"));
        }
        assertThat(new RejectionLog(shard.notes).count(0, null)).isOne();
    }

    /** A token that may only write can ask for the reason. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'pay':51234.5}        | {'pay':1e400}
            {'pay':{'net':51234.5}} | {'pay.net':1e400}
            """)
    void theReasonForARejectedAddShowsNoStoredNumber(String stored, String amounts) throws IOException {
        shard.apply(write(Op.UPSERT, "a", stored));

        assertThat(shard.apply(write(Op.ADD, "a", amounts)).reason())
                .startsWith("[pay")
                .contains("needs a")
                .doesNotContain("not [");
    }

    @Test
    void signedYearsAndZonesWithSecondsAreDatesOnlyInWhatThisReleaseLogs() throws IOException {
        shard.apply(write(Op.UPSERT, "first", "{'since':'2020-01-01'}"));
        List<String> dates = List.of(
                "-0001-11-30T00:00:00+00:00", "+10000-01-01", "1890-01-01T00:00:00+00:19:32", "2020-01-01T10:00UTC");
        for (String date : dates) {
            for (int rules : List.of(LogRecord.ONE_SPELLING_RULES, LogRecord.LATEST_RULES)) {
                boolean taken = rules > LogRecord.ONE_SPELLING_RULES;
                String path = "new" + shard.log.size();
                List<Outcome> outcomes = shard.apply(
                        rules,
                        List.of(
                                write(Op.UPSERT, "a", "{'since':'" + date + "'}"),
                                write(Op.SET, "first", "{'since':'" + date + "'}"),
                                write(Op.UPSERT, "b", "{'" + path + "':'" + date + "'}")));

                assertThat(outcomes).map(Outcome::isRefusal).as(date).containsExactly(!taken, !taken, false);
                assertThat(shard.mapping().fields().get(path).type())
                        .isEqualTo(taken ? FieldType.DATE : FieldType.TEXT);
            }
        }
        assertThat(shard.source("a")).contains(dates.getLast());
    }
}
