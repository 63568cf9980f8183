package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.MappingJson;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** What becomes of dates and empty strings, by the age of the record and of the index. */
class DatesTest {
    private static final int OLD = LogRecord.RARE_DATES_RULES;
    private static final int NEW = LogRecord.PRESENT_VALUES_RULES;
    private static final String REJECTED = "rejected";
    private static final String MICROS = "2026-03-05T10:00:00.123456Z";
    private static final String IMPOSSIBLE = "2026-02-30T10:00:00.000Z";
    private static final String MOVED = "2026-02-28T10:00:00Z";
    private static final String DATE_TIME = "{'type':'date','format':'strict_date_time'}";

    private static JsonNode json(String text) {
        return Json.read(text.replace('\'', '"').getBytes(UTF_8));
    }

    private static OneShard index(String field) {
        return index(Declaration.ofNewIndex(json("{'mappings':{'properties':{'v':" + field + "}}}")));
    }

    private static OneShard index(Declaration declared) {
        OneShard shard = new OneShard();
        shard.state = shard.state.apply(shard.mappings.extend(shard.state, "shop", declared));
        return shard;
    }

    /** With the header that 0.5.0 wrote. */
    private static OneShard oldIndex(String field) {
        OneShard shard = index(field);
        String key = Mappings.INDEXES + "shop";
        byte[] header = Arrays.copyOf(shard.state.values().get(key).bytes(), 2 * Long.BYTES);
        shard.state = shard.state.apply(new Command.Put(Map.of(), Map.of(key, header), List.of()));
        return shard;
    }

    /** What is indexed, which an upsert and a set must agree on. */
    private static String indexed(OneShard shard, int rules, String value) throws IOException {
        byte[] document = Json.write(Json.object().put("v", value));
        List<Outcome> outcomes = shard.apply(
                rules,
                List.of(
                        Write.upsert("shop", "a", new String(document, UTF_8)),
                        Write.upsert("shop", "b", "{\"v\":null}"),
                        Write.set("shop", "b", new String(document, UTF_8))));
        assertThat(outcomes.getLast().isRefusal()).isEqualTo(outcomes.getFirst().isRefusal());
        if (outcomes.getFirst().isRefusal()) {
            return REJECTED;
        }
        List<String> values = new ArrayList<>();
        DocumentWalker.walk(shard.mapping(), document, new DocumentWalker.Sink() {
            @Override
            public void number(String path, Field field, long number) {
                values.add(
                        field.type().label().equals("date")
                                ? Instant.ofEpochMilli(number).toString()
                                : "" + number);
            }
        });
        return String.join(",", values);
    }

    /** The expected values are those of OpenSearch 3.5. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            strict_date_time;          2026-03-05T10:00:00.123456+00:00; 2026-03-05T10:00:00.123Z
            strict_date_time;          2026-03-05T10:00:00Z;             2026-03-05T10:00:00Z
            date_time;                 2026-03-05T10:00:00Z;             rejected
            date_time_no_millis;       2026-03-05T10:00:00+0200;         2026-03-05T08:00:00Z
            date_optional_time;        2026-3-5T1:2;                     2026-03-05T01:02:00Z
            strict_date_optional_time; 2026-3-5;                         rejected
            date;                      2026-3;                           2026-03-01T00:00:00Z
            YYYY-MM-dd;                2026-03-05;                       2025-12-29T00:00:00Z
            YYYY-ww;                   2027-01;                          2027-01-04T00:00:00Z
            yyyy-DDD;                  2026-064;                         2026-03-05T00:00:00Z
            yyyy-MM-dd hh:mm:ss;       2026-03-05 10:00:00;              2026-03-05T00:00:00Z
            yyyy-MM-dd hh:mm a;        2026-03-05 10:30 PM;              2026-03-05T22:30:00Z
            HH:mm;                     10:30;                            1970-01-01T10:30:00Z
            yyyy-MM-dd;                2026-02-30;                       rejected
            yyyyMMdd||epoch_millis;    20260230;                         rejected
            yyyyMMdd||epoch_millis;    1772704800123;                    2026-03-05T10:00:00.123Z
            yyyy-MM-dd;                '';                               rejected
            """)
    void aNewIndexReadsAsOpenSearchDoes(String format, String value, String expected) throws IOException {
        assertThat(indexed(index("{'type':'date','format':'" + format + "'}"), NEW, value))
                .isEqualTo(expected);
    }

    @Test
    void oldRecordsKeepTheirVerdictsInAnyIndex() throws IOException {
        for (OneShard shard : List.of(index(DATE_TIME), oldIndex(DATE_TIME))) {
            assertThat(indexed(shard, OLD, MICROS)).isEqualTo(REJECTED);
            assertThat(indexed(shard, OLD, IMPOSSIBLE)).isEqualTo(MOVED);
            assertThat(indexed(shard, OLD, "")).isEmpty();
        }
        assertThat(indexed(index("{'type':'date'}"), OLD, "")).isEmpty();
        assertThat(indexed(index("{'type':'date'}"), NEW, "")).isEqualTo(REJECTED);
    }

    @Test
    void anOldIndexAndItsCopyTakeSoundDatesAndAllThatTheyTook() throws IOException {
        OneShard old = oldIndex(DATE_TIME);
        old.apply(Write.upsert("shop", "grown", "{\"other\":1}"));
        Mapping grown = new Mappings().resolve(old.state, "shop");
        OneShard copy = index(new Declaration(grown.definition(), new TreeMap<>(grown.fields())));

        for (OneShard shard : List.of(old, copy)) {
            assertThat(indexed(shard, NEW, MICROS)).isEqualTo("2026-03-05T10:00:00.123Z");
            assertThat(indexed(shard, NEW, IMPOSSIBLE)).isEqualTo(MOVED);
            assertThat(indexed(shard, NEW, "")).isEmpty();
        }
    }

    @Test
    void anExportsDefinitionKeepsHowItsIndexReads() throws IOException {
        JsonNode unmarked = json("{'mappings':{'properties':{'v':" + DATE_TIME
                + ",'w':{'type':'date','format':'yyyy-MM-dd','null_value':'2026-02-30'}}}}");
        for (JsonNode old : List.of(MappingJson.renderWhole(oldIndex(DATE_TIME).mapping()), unmarked)) {
            OneShard loaded = index(MappingJson.declareWhole(old));
            assertThat(indexed(loaded, NEW, IMPOSSIBLE)).isEqualTo(MOVED);
            assertThat(indexed(loaded, NEW, "")).isEmpty();
        }
        JsonNode present = MappingJson.renderWhole(index(DATE_TIME).mapping());
        assertThat(indexed(index(MappingJson.declareWhole(present)), NEW, "")).isEqualTo(REJECTED);
        assertThatThrownBy(() -> Declaration.ofNewIndex(unmarked)).hasMessageContaining("2026-02-30");
    }

    @Test
    void whatIsLeftOutDependsOnTheIndexAlone() throws IOException {
        String lenient = "{'type':'date','format':'strict_date_time','ignore_malformed':true}";
        for (int rules : List.of(OLD, NEW)) {
            assertThat(indexed(index(lenient), rules, MICROS)).isEqualTo("2026-03-05T10:00:00.123Z");
            assertThat(indexed(index(lenient), rules, IMPOSSIBLE)).isEmpty();
            assertThat(indexed(index(lenient), rules, "")).isEmpty();
            assertThat(indexed(oldIndex(lenient), rules, MICROS)).isEmpty();
            assertThat(indexed(oldIndex(lenient), rules, IMPOSSIBLE)).isEqualTo(MOVED);
        }
    }

    @Test
    void anEmptyNumberGetsTheNullValueOfANewIndex() throws IOException {
        String stock = "{'type':'integer','null_value':7}";
        for (int rules : List.of(OLD, NEW)) {
            assertThat(indexed(index(stock), rules, "")).isEqualTo("7");
            assertThat(indexed(oldIndex(stock), rules, "")).isEmpty();
        }
    }
}
