package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NestedWritesTest {
    private static final String MAPPING = """
        {"mappings": {"properties": {"title": {"type": "text"}, "plain": {"properties": {"sku": {"type": "keyword"}}},
          "v": {"type": "nested", "properties": {
            "sku": {"type": "keyword"}, "size": {"type": "integer"}, "price": {"type": "double"}, "name": {"type": "text"},
            "in": {"type": "nested", "properties": {"at": {"type": "keyword"}, "n": {"type": "long"}}}}}}}}""";
    private static final String PRODUCT =
            "{'title':'lamp','plain':{'sku':'a'},'v':[{'sku':'a','size':1,'price':1.50,'name':'red'}, null,"
                    + " [{'sku':'a','size':2,'in':{'at':'x','n':1}}], {'sku':'\\u0062','in':[{'at':'y','n':9223372036854775807}]}]}";

    private final OneShard shard = new OneShard();

    private static String json(String text) {
        return text.replace('\'', '"');
    }

    @BeforeEach
    void load() throws IOException {
        shard.state = shard.state.apply(
                shard.mappings.extend(shard.state, "shop", Declaration.ofNewIndex(Json.read(MAPPING.getBytes(UTF_8)))));
        shard.apply(Write.upsert("shop", "1", json(PRODUCT)));
    }

    private static Write write(String op, String doc) {
        return Write.of(Op.labelled(op), "shop", "1", json(doc).getBytes(UTF_8));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        set_nested | {'path':'v','key':{'sku':'a'},'values':{'price':2}}                  | 1.50     | 2                  | 1
        add_nested | { 'values': {'price':-0.25}, 'key': {'size':'1'}, 'path': 'v' }      | 1.50     | 1.25               | 1
        add_nested | {'path':'v','key':{'sku':'a','size':2},'values':{'price':3}}         | 'n':1}}  | 'n':1},'price':3}  | 1
        set_nested | {'path':'v','key':{'sku':'b'},'values':{'size':7}}                   | 807}]}   | 807}],'size':7}    | 1
        add_nested | {'path':'v.in','key':{'at':'y'},'values':{'n':-7}}                   | 807      | 800                | 1
        set_nested | {'path':'v','key':{'name':'red'},'values':{'price':2}}               | 1.50     | 2                  | 0
        set_nested | {'path':'v','key':{'sku':'a'},'values':{'name':'blue','new.x':true}} | 'red'    | 'blue','new':{'x':true} | 0
        """)
    void aWriteChangesTheFirstObjectWithItsKey(String op, String doc, String before, String after, int inPlace)
            throws IOException {
        for (boolean cuts : List.of(true, false)) {
            shard.cuts = cuts;
            shard.apply(Write.upsert("shop", "1", json(PRODUCT)));
            assertThat(shard.apply(write(op, doc)).isRefusal()).isFalse();
            assertThat(shard.source("1")).isEqualTo(json(PRODUCT.replace(before, after)));
            assertThat(shard.amended).isEqualTo(inPlace);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        set_nested | {'path':'v','key':{'sku':'z'},'values':{'price':2}}             | no nested object
        set_nested | {'path':'plain','key':{'sku':'a'},'values':{'sku':'b'}}         | no nested object
        set_nested | {'path':'','key':{'title':'lamp'},'values':{'x':1}}             | no nested object
        set_nested | {'path':'v','key':{'sku':'a'},'values':{'price':'low'}}         | needs a number
        add_nested | {'path':'v','key':{'sku':'a'},'values':{'price':'1'}}           | add needs a number
        add_nested | {'path':'v.in','key':{'at':'y'},'values':{'n':1}}               | overflows
        set_nested | {'path':'v','key':{},'values':{'price':2}}                      | needs a doc with just
        set_nested | {'path':'v','key':{'sku':['a']},'values':{'price':2}}           | needs a doc with just
        set_nested | {'path':'v','key':{'sku':'a'},'values':{'price':2},'more':1}    | needs a doc with just
        set_nested | {'path':'v','key':{'sku':'a'}}                                  | needs a doc with just
        set        | {'v.price':2}                                                   | cannot lead through [v]
        """)
    void aWriteThatDoesNotFitChangesNothing(String op, String doc, String reason) throws IOException {
        assertThat(shard.apply(write(op, doc)).reason()).contains(reason);
        assertThat(shard.source("1")).isEqualTo(json(PRODUCT));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        {'v':[{'size':1},{'size':2}]}          | {'v':[{},[{'price':2}]]}               | true
        {'v':[]}                               | {}                                     | true
        {'v':[{'size':1}]}                     | {'v':[{'size':1},{}]}                  | false
        {'v':[{'name':'a'},{}]}                | {'v':[{},{'name':'a'}]}                | false
        {'v':[{'in':[{},{}]},{'in':[{}]}]}     | {'v':[{'in':[{}]},{'in':[{},{}]}]}     | false
        """)
    void onlyTheSameChildrenWithTheSameTextHashAlike(String one, String other, boolean alike) {
        assertThat(Arrays.equals(hashOf(one), hashOf(other))).isEqualTo(alike);
    }

    private byte[] hashOf(String source) {
        return Cut.of(shard.mapping(), json(source).getBytes(UTF_8)).textHash();
    }

    @Test
    void aSetOfAllChildrenIsInPlaceOnlyIfTheyAreAsMany() throws IOException {
        shard.apply(write("upsert", "{'title':'lamp','v':[{'size':1},{'size':2}]}"));
        shard.apply(write("set", "{'v':[{'size':3},{'price':4}]}"));
        assertThat(shard.amended).isOne();
        shard.apply(write("set", "{'v':[{'size':3}]}"));
        assertThat(shard.amended).isOne();
    }

    @Test
    void childrenAreLimitedAcrossAllPathsAndWrites() throws IOException {
        String most = "{'v':[{'sku':'a'}" + ",{}".repeat(NestedObjects.MOST - 1) + "]}";
        assertThat(shard.apply(write("upsert", most)).isRefusal()).isFalse();
        assertThat(shard.apply(write("set_nested", "{'path':'v','key':{'sku':'a'},'values':{'in':{}}}"))
                        .reason())
                .contains("over 10000 nested objects");
        assertThat(shard.apply(write("upsert", most.replace("]", ",{}]"))).reason())
                .contains("over 10000 nested objects");
    }
}
