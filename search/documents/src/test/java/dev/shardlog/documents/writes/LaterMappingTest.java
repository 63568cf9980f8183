package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.MappingJson;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.KnownBug;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Single changes of a mapping that has taken writes. JSON is written with single quotes. */
class LaterMappingTest {
    private static final int RULES_OF_0_5 = LogRecord.RARE_DATES_RULES;
    private static final int HEADER_BYTES_OF_0_5 = 16;
    private static final String NESTED = "{'properties':{'variants':{'type':'nested'}}}";

    private final OneShard shard = new OneShard();

    private static JsonNode json(String text) {
        return Json.read(text.replace('\'', '"').getBytes(UTF_8));
    }

    private static void declare(OneShard on, Declaration declared) {
        on.state = on.state.apply(on.mappings.extend(on.state, "shop", declared));
    }

    private void create(String mappings) {
        declare(shard, Declaration.ofNewIndex(json("{'mappings':" + mappings + "}")));
    }

    private void change(String mappings) {
        declare(shard, Declaration.ofMappings(shard.mapping(), json(mappings)));
    }

    private static Write upsert(String doc) {
        return Write.upsert("shop", "1", doc.replace('\'', '"'));
    }

    private static Write set(String doc) {
        return Write.set("shop", "1", doc.replace('\'', '"'));
    }

    private boolean takes(int rules, Write write) throws IOException {
        return !shard.apply(rules, List.of(write)).getFirst().isRefusal();
    }

    private boolean takes(Write write) throws IOException {
        return takes(LogRecord.LATEST_RULES, write);
    }

    private void assertReplaysAlike() throws IOException {
        OneShard replay = new OneShard();
        replay.state = shard.state;
        replay.applyPage(shard.log);
        assertThat(replay.find("shop", "1"))
                .isNotNull()
                .usingRecursiveComparison()
                .isEqualTo(shard.find("shop", "1"));
    }

    @ParameterizedTest
    @ValueSource(ints = {RULES_OF_0_5, LogRecord.LATEST_RULES})
    void emptyColumnsOutliveTheNestingOfTheirObjects(int rules) throws IOException {
        create("{}");
        assertThat(takes(rules, upsert("{'price':10}"))).isTrue();
        assertThat(takes(rules, upsert("{'price':20,'variants.sku':null,'offers.id':[[]]}")))
                .isTrue();
        assertThat(takes(rules, set("{'stock.berlin':1}"))).isTrue();
        change(NESTED);
        change("{'dynamic':'strict','properties':{'offers':{'type':'nested'}}}");
        assertReplaysAlike();
    }

    @ParameterizedTest
    @ValueSource(ints = {RULES_OF_0_5, LogRecord.LATEST_RULES})
    void aSetThatOverwritesItsOwnValueOutlivesALaterType(int rules) throws IOException {
        create("{}");
        assertThat(takes(rules, upsert("{}"))).isTrue();
        assertThat(takes(rules, set("{'size.eu':40,'size':null}"))).isTrue();
        shard.apply(rules, List.of(Write.upsert("shop", "2", "{\"size\":40}")));
        assertReplaysAlike();
    }

    @Test
    void aDottedNameThroughANestedObjectMayHaveNoValue() throws IOException {
        create("{'properties':{'v':{'type':'nested','properties':{'n':{'type':'long','null_value':0}}}}}");
        assertThat(takes(upsert("{'v':[{'sku':'a'},{'sku':'b'}],'v.sku':null}")))
                .isTrue();
        assertThat(takes(set("{'v.sku':[]}"))).isTrue();
        assertThat(shard.source("1")).contains("[{\"sku\":\"a\"},{\"sku\":\"b\"}]");
        for (String doc : List.of("{'v.sku':[null,'a']}", "{'v.o':{}}", "{'v.n':null}")) {
            assertThat(shard.apply(upsert(doc)).reason()).contains("cannot lead through [v]");
        }
    }

    @Test
    void anEarlierReleasesRefusalStandsIfTheIndexWasCreatedNested() throws IOException {
        create(NESTED);
        assertThat(takes(RULES_OF_0_5, upsert("{'variants.sku':null}"))).isFalse();
    }

    @Test
    void anEarlierReleasesRefusalStandsIfANewerFieldShowsThatItCameLater() throws IOException {
        create("{'properties':{'price':{'type':'long'}}}");
        change(NESTED);
        assertThat(takes(RULES_OF_0_5, upsert("{'title':'x'}"))).isTrue();
        assertThat(takes(RULES_OF_0_5, upsert("{'price':1,'variants.sku':null}")))
                .isFalse();
        assertThat(takes(RULES_OF_0_5, Write.upsert("shop", "2", "{\"title\":\"x\",\"variants.sku\":null}")))
                .isFalse();
    }

    @Test
    void anEarlierReleasesRefusalStandsWhenANumberIsWidenedLater() throws IOException {
        create("{}");
        assertThat(takes(RULES_OF_0_5, upsert("{'price':1}"))).isTrue();
        change(NESTED);
        assertThat(takes(RULES_OF_0_5, upsert("{'price':1.5,'variants.sku':null}")))
                .isFalse();
        shard.apply(Write.upsert("shop", "2", "{\"price\":2.5}"));
        assertReplaysAlike();
    }

    @Test
    @KnownBug(id = "loss-251", failsWith = "0.5.0 refused it")
    void anEarlierReleasesRefusalStandsThoughNothingShowsThatItCameLater() throws IOException {
        create("{'properties':{'price':{'type':'long'}}}");
        change(NESTED);
        assertThat(takes(RULES_OF_0_5, upsert("{'price':1,'variants.sku':null}")))
                .as("0.5.0 refused it")
                .isFalse();
    }

    @Test
    void suchAWriteIsListedAmongTheDoubts() throws IOException {
        create("{'properties':{'price':{'type':'long'}}}");
        change(NESTED);
        assertThat(takes(RULES_OF_0_5, upsert("{'price':1}"))).isTrue();
        assertThat(takes(RULES_OF_0_5, upsert("{'price':1,'variants.sku':null}")))
                .isTrue();

        assertThat(shard.notes.doubts().list(index -> true)).singleElement().satisfies(doubt -> {
            assertThat(doubt.position()).isOne();
            assertThat(doubt.id()).isEqualTo("1");
            assertThat(doubt.reason()).contains("refused it if the present mapping came first");
        });
    }

    @Test
    void theListOfSuchWritesSaysWhereItEnds() throws IOException {
        create("{}");
        change(NESTED);
        shard.apply(RULES_OF_0_5, Collections.nCopies(DoubtLog.MOST_GUESSES + 5, upsert("{'variants.sku':null}")));

        List<Rejection> doubts = shard.notes.doubts().list(index -> true);
        assertThat(doubts).hasSize(DoubtLog.MOST_GUESSES);
        assertThat(doubts.getLast().reason()).contains("lists no more");
    }

    @Test
    void noDatesPatternTakesADecimalThatAnUnmappedFieldRefuses() throws IOException {
        create("{}");
        assertThat(takes(upsert("{'day':2024e365}"))).isFalse();
        change("{'properties':{'day':{'type':'date','format':'yyyy\\u0027e\\u0027DDD'}}}");
        assertThat(takes(upsert("{'day':2024e365}"))).isFalse();
        assertThat(takes(upsert("{'day':'2024e365'}"))).isTrue();
    }

    @Test
    void aNestedFieldNamedTypeIsNestedFromItsStart() throws IOException {
        create("{'properties':{'type':{'type':'nested'}}}");
        assertThat(takes(upsert("{'type.name':'x'}"))).isFalse();
    }

    @Test
    void aNestedFieldThatAnEarlierReleaseOverlookedStaysSo() throws IOException {
        String mappings = "{'properties':{'type':{'type':'nested'}}}";
        create(mappings);
        storeWhetherItNests(false);
        assertThat(takes(upsert("{'type.name':'x'}"))).isTrue();

        change(mappings);
        assertThatThrownBy(() -> change(NESTED)).hasMessageContaining("did not index [type]");
        assertReplaysAlike();
    }

    /** 0.5.0 noticed the first nested field when a second came. */
    @Test
    void writesOutliveTheNoticingOfANestedFieldThatWasOverlooked() throws IOException {
        create("{'properties':{'type':{'type':'nested'}}}");
        storeWhetherItNests(false);
        assertThat(takes(RULES_OF_0_5, upsert("{'type.name':'x'}"))).isTrue();

        storeWhetherItNests(true);
        change(NESTED);

        assertReplaysAlike();
    }

    @Test
    void anEarlierReleasesIndexCopiesNoNull() {
        create("{'properties':{'k':{'type':'long','copy_to':'n'},'n':{'type':'long','null_value':7}}}");
        storeAsEarlierRelease("copies", true);
        change("{'properties':{'later':{'type':'long','copy_to':'n'}}}");
        List<Long> indexed = new ArrayList<>();

        var _ = DocumentWalker.walk(
                shard.mapping(), upsert("{'k':null,'later':null,'n':null}").doc(), new DocumentWalker.Sink() {
                    @Override
                    public void number(String path, Field field, long value) {
                        indexed.add(value);
                    }
                });

        assertThat(indexed).containsExactly(7L);
    }

    private void overlookAndThenNotice() throws IOException {
        create(
                "{'properties':{'type':{'type':'nested'},'all':{'type':'text'},'title':{'type':'text','copy_to':'all'}}}");
        storeWhetherItNests(false);
        assertThat(takes(RULES_OF_0_5, upsert("{'type.name':'x'}"))).isTrue();
        assertThat(takes(RULES_OF_0_5, set("{'title':'oak','type.size':2}"))).isTrue();
        storeWhetherItNests(true);
        change(NESTED);
    }

    @Test
    void aDocumentFromBeforeTheNoticingCanBeChangedButNoOtherIsTaken() throws IOException {
        overlookAndThenNotice();

        assertThat(takes(RULES_OF_0_5, upsert("{'type.name':'y','variants':{}}")))
                .isFalse();
        assertThat(takes(upsert("{'type.name':'y'}"))).isFalse();
        assertThat(takes(set("{'title':'ash'}"))).isTrue();
        assertReplaysAlike();
    }

    @Test
    void aCopyTakesADocumentFromBeforeTheNoticing() throws IOException {
        overlookAndThenNotice();
        OneShard copy = new OneShard();
        declare(copy, Declaration.ofCopy(shard.mapping()));
        assertThat(takes(set("{'added':1}"))).isTrue();

        copy.apply(Conditions.copying(upsert(String.valueOf(shard.source("1"))), 3, true));

        assertThat(copy.source("1")).isEqualTo(shard.source("1"));
    }

    @Test
    void anEarlierReleasesRefusalStandsIfItNoticedANestedFieldFromTheStart() throws IOException {
        create("{'properties':{'type':{'type':'nested','properties':{'n':{'type':'long'}}},'v':{'type':'nested'}}}");
        storeWhetherItNests(true);

        assertThat(takes(RULES_OF_0_5, upsert("{'type.n':1}"))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"nested,nests,{},10001", "completion,copies,1,130000"})
    void writesOutliveTheLimitsThatCameWithTheNoticing(String type, String flag, String value, int values)
            throws IOException {
        create("{'properties':{'type':{'type':'" + type + "'}}}");
        storeAsEarlierRelease(flag, false);
        assertThat(takes(RULES_OF_0_5, upsert("{'type':" + Collections.nCopies(values, value) + "}")))
                .isTrue();
        storeAsEarlierRelease(flag, true);
        change("{'properties':{'second':{'type':'" + type + "'}}}");

        assertReplaysAlike();
    }

    private void storeWhetherItNests(boolean nests) {
        storeAsEarlierRelease("nests", nests);
    }

    private void storeAsEarlierRelease(String flag, boolean value) {
        String key = "fields/shop/";
        byte[] definition = new String(shard.state.values(key).get(key).bytes(), UTF_8)
                .replace(flag + "\":" + !value, flag + "\":" + value)
                .getBytes(UTF_8);
        String header = Mappings.INDEXES + "shop";
        shard.state = shard.state.apply(new Command.Put(
                Map.of(),
                Map.of(
                        key,
                        definition,
                        header,
                        Arrays.copyOf(shard.state.values(header).get(header).bytes(), HEADER_BYTES_OF_0_5)),
                List.of()));
    }

    @Test
    void anEarlierReleasesRejectionsDoNotEachCopyTheMapping() throws IOException {
        create("{'properties':{'stock':{'properties':{'berlin':{'type':'long'}}}}}");
        for (int field = 0; field < 500; field++) {
            change("{'properties':{'f" + field + "':{'type':'long'}}}");
        }
        assertThat(takes(RULES_OF_0_5, upsert("{}"))).isTrue();

        assertThat(bytesAllocatedToReject(set("{'stock.berlin':'n/a'}")))
                .isLessThan(20 * bytesAllocatedToReject(set("{'stock':{'berlin':'n/a'}}")));
    }

    @Test
    void norDoThoseThatNameFieldsOfManyVersions() throws IOException {
        create("{}");
        for (int field = 0; field < 500; field++) {
            change("{'properties':{'stock.s" + field + "':{'type':'long'}}}");
        }
        assertThat(takes(RULES_OF_0_5, upsert("{}"))).isTrue();

        assertThat(bytesAllocatedToReject(IntStream.range(0, 500)
                        .mapToObj(n -> set("{'stock.s" + n * 181 % 500 + "':'n/a'}"))
                        .toArray(Write[]::new)))
                .isLessThan(20 * bytesAllocatedToReject(set("{'stock':{'s0':'n/a'}}")));
    }

    private long bytesAllocatedToReject(Write... writes) throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        Effects.ShardEffects round = new Effects(shard, shard.mappings, shard.state).of(new Notes(shard, 0, 1));
        for (int position = 1; position <= 1000; position++) {
            assertThat(round.apply(new LogRecord(position, 0, writes[position % writes.length], RULES_OF_0_5, 0)))
                    .matches(Outcome::isRefusal);
        }
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    @Test
    void whatAnIndexAlwaysIgnoredStaysFreeWhenItBeginsToIgnoreMore() throws IOException {
        create("{'properties':{'raw':{'enabled':false}}}");
        change("{'dynamic':false}");
        assertThat(takes(upsert("{'raw':{'sizes':['M',{'eu':40}]},'note':'sale'}")))
                .isTrue();
        assertThat(takes(upsert("{'sizes':['M',{'eu':40}]}"))).isFalse();
    }

    @Test
    void aCopyTakesADocumentThatGrewPastWhatOneWriteMayIgnore() throws IOException {
        create("{}");
        change("{'dynamic':false}");
        assertThat(takes(upsert("{}"))).isTrue();
        for (String part : List.of("a", "b")) {
            assertThat(takes(set(IntStream.range(0, 3000)
                            .mapToObj(n -> "'" + part + n + "':1")
                            .collect(Collectors.joining(",", "{", "}")))))
                    .isTrue();
        }
        OneShard copy = new OneShard();
        declare(copy, Declaration.ofCopy(shard.mapping()));
        assertThat(copy.apply(upsert(String.valueOf(shard.source("1")))).isRefusal())
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        {'type':'long','meta':{'unit':'g'}}                 | {'type':'long','meta':{'unit':'kg'}}
        {'type':'long','meta':{'unit':'g'}}                 | {'type':'long'}
        {'type':'keyword'}                                  | {'type':'keyword','eager_global_ordinals':true}
        {'type':'text','fields':{'k':{'type':'keyword'}}}   | {'type':'text','fields':{'k':{'type':'keyword','meta':{'a':'b'}}}}
        {'type':'text'}                                     | {'type':'text','analyzer':'standard'}
        """)
    void aChangeThatAltersNoAnswerIsStored(String before, String after) {
        create("{'properties':{'f':" + before + "}}");
        long version = Mappings.versionOfField(shard.state, "shop", "f");
        for (String field : List.of(after, before, after)) {
            change("{'properties':{'f':" + field + "}}");
            for (Mappings reader : List.of(shard.mappings, new Mappings())) {
                assertThat(MappingJson.render(reader.resolve(shard.state, "shop")))
                        .isEqualTo(json("{'properties':{'f':" + field + "}}"));
            }
        }
        assertThat(Mappings.versionOfField(shard.state, "shop", "f")).isEqualTo(version);
    }

    @Test
    void aFieldThatTakesCopiesStillDoesOnceItsMetaHasChanged() {
        create("{'properties':{'a':{'type':'long','copy_to':'b'},'b':{'type':'long'}}}");
        change("{'properties':{'b':{'type':'long','meta':{'unit':'g'}}}}");
        assertThat(shard.mapping().fields().get("b")).matches(field -> !field.isLive());
    }

    @Test
    void anObjectCannotBeToldToTakeBackItsOptions() {
        create("{'properties':{'variants':{'type':'nested'},'raw':{'enabled':false}}}");
        assertThatThrownBy(() -> change("{'properties':{'variants':{'type':'object'}}}"))
                .hasMessageContaining("to or from [nested]");
        assertThatThrownBy(() -> change("{'properties':{'raw':{'enabled':true}}}"))
                .hasMessageContaining("[enabled] of object [raw]");
        change("{'properties':{'variants':{'properties':{'sku':{'type':'keyword'}}},'raw':{'type':'object'}}}");
        assertThat(shard.mapping().isNested("variants")).isTrue();
    }
}
