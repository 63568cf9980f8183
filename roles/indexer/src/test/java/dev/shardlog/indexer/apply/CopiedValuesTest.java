package dev.shardlog.indexer.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What the target of a {@code copy_to} finds and shows. JSON is written with single quotes. */
class CopiedValuesTest {
    private static final String TARGET = "'n':{'type':'long','null_value':7}";

    private final Rig rig = new Rig(1, 2, 2).startAll();

    private static String json(String text) {
        return text.replace('\'', '"');
    }

    private long countAfter(Write write, String query) {
        rig.append(write);
        rig.refresh("shop");
        return rig.search("shop", json("{'query':" + query + "}"))
                .at("/hits/total/value")
                .longValue();
    }

    private static Write upsert(String doc) {
        return Write.upsert("shop", "1", json(doc));
    }

    @ParameterizedTest
    @ValueSource(strings = {"object", "nested"})
    void anUpdateAddsAndRemovesACopiedNull(String other) {
        rig.create("shop", json("{'k':{'type':'long','copy_to':'n'},'v':{'type':'" + other + "'}," + TARGET + "}"));
        String seven = "{'term':{'n':7}}";

        assertThat(countAfter(upsert("{'k':[]}"), seven)).isZero();
        assertThat(countAfter(Write.set("shop", "1", json("{'k':null}")), seven))
                .isOne();
        assertThat(countAfter(Write.set("shop", "1", json("{'k':[]}")), seven)).isZero();
        assertThat(countAfter(upsert("{'k':[null]}"), seven)).isOne();
    }

    @Test
    void aCopiedNullMovesWithItsNestedObject() {
        rig.create(
                "shop",
                json("{'v':{'type':'nested','properties':{'k':{'type':'long','copy_to':'v.n'}," + TARGET + "}}}"));
        String first = "{'nested':{'path':'v','query':{'bool':{'filter':[{'term':{'v.n':7}},{'term':{'v.id':1}}]}}}}";

        assertThat(countAfter(upsert("{'v':[{'id':1,'k':null},{'id':2}]}"), first))
                .isOne();
        assertThat(countAfter(upsert("{'v':[{'id':1},{'id':2,'k':null}]}"), first))
                .isZero();
    }

    /** A null makes no field, so replicas would differ by whether they knew the field when they indexed it. */
    @Test
    void aFieldThatComesLaterCannotCopyToANullValue() {
        String field = "{'type':'long','copy_to':'n'}";
        String templated = "{'mappings':{'dynamic_templates':[{'t':{'match':'*','mapping':" + field
                + "}}],'properties':{" + TARGET + "}}}";
        rig.create("shop", json("{'first':" + field + "," + TARGET + "}"));

        assertThatThrownBy(() ->
                        rig.await(rig.indexes.create("other", json(templated).getBytes(UTF_8))))
                .hasMessageContaining("[copy_to] a field with a [null_value]");
        assertThatThrownBy(() -> rig.await(rig.indexes.extend(
                        "shop", json("{'properties':{'k':" + field + "}}").getBytes(UTF_8))))
                .hasMessageContaining("[copy_to] a field with a [null_value]");
    }

    @Test
    void aStoredTargetShowsAndHighlightsItsCopies() {
        rig.create("shop", json("""
                {'title':{'type':'text','copy_to':'all'},'brand':{'type':'keyword','copy_to':'all','null_value':'red'},
                 'all':{'type':'text','store':true}}"""));
        rig.append(upsert("{'title':'red lamp','all':'sale','brand':['Red Oak',null]}"));
        rig.refresh("shop");

        JsonNode hit = rig.search("shop", json("""
                {'query':{'multi_match':{'query':'red','fields':['all','brand']}},'stored_fields':['all'],'highlight':{'fields':{'*':{}}}}""")).at("/hits/hits/0");

        assertThat(hit.at("/fields/all")).hasToString(json("['red lamp','sale','Red Oak']"));
        assertThat(hit.at("/highlight/all")).hasToString(json("['<em>red</em> lamp','<em>Red</em> Oak']"));
        assertThat(hit.at("/highlight/brand")).hasToString(json("['<em>red</em>']"));
    }
}
