package dev.shardlog.indexer.answers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A {@code rescore} over several partitions. The search itself ranks the products by their ids, from 39 down. */
class RescoreTest {
    private static final String BY_ID = "'query':{'function_score':{'field_value_factor':{'field':'n'}}}";
    private static final String BY_SALES = "'rescore_query':{'function_score':{'field_value_factor':{'field':'sold'}}}";

    private final Rig rig = new Rig(1, 4, 4).startAll();

    @BeforeEach
    void fill() {
        rig.create("shop", "{'n':{'type':'long'},'sold':{'type':'long'},'t':{'type':'text'}}".replace('\'', '"'));
        rig.appendAll(IntStream.range(0, 40)
                .mapToObj(n -> Write.upsert(
                        "shop",
                        String.valueOf(n),
                        "{\"n\":%d,\"sold\":%d,\"t\":\"%s\"}"
                                .formatted(n, 100 - 2 * n, n % 9 == 0 ? "oak desk" : "desk")))
                .toList());
        rig.refresh("shop");
    }

    private JsonNode search(String members) {
        return rig.search("shop", ("{" + members + "}").replace('\'', '"')).get("hits");
    }

    private List<String> ranked(String members) {
        return search(members)
                .get("hits")
                .valueStream()
                .map(hit -> hit.at("/_source/n") + "=" + hit.get("_score"))
                .toList();
    }

    @Test
    void theWindowIsOfTheWholeIndexAndMayEndWithinThePageOrBeyondIt() {
        String rescored = BY_ID + ",'rescore':{'window_size':5,'query':{" + BY_SALES + "}}";

        assertThat(ranked(rescored + ",'size':2")).containsExactly("35=65.0", "36=64.0");
        assertThat(ranked(rescored + ",'from':3,'size':3")).containsExactly("38=62.0", "39=61.0", "34=34.0");
        JsonNode hits = search(rescored + ",'from':3");
        assertThat(hits.get("max_score").doubleValue()).isEqualTo(65);
        assertThat(hits.at("/hits/0").propertyNames()).containsExactly("_index", "_id", "_score", "_source");
    }

    @Test
    void aLaterStageTakesTheOrderOfTheEarlier() {
        assertThat(ranked(BY_ID + ",'size':3,'rescore':[{'window_size':40,'query':{" + BY_SALES + "}},"
                        + "{'window_size':2,'query':{'rescore_query':{'terms':{'n':[1,2]}},'query_weight':0.5,"
                        + "'rescore_query_weight':4,'score_mode':'multiply'}}]"))
                .containsExactly("1=198.0", "0=50.0", "2=49.0");
    }

    @Test
    void itsWordsScoreByTheStatisticsOfTheWholeIndex() {
        String oak = "{'match':{'t':'oak'}}";

        assertThat(ranked(
                        "'size':5,'rescore':{'window_size':40,'query':{'query_weight':0,'rescore_query':" + oak + "}}"))
                .hasSize(5)
                .isEqualTo(ranked("'query':" + oak));
    }

    @Test
    void whatItCannotDoIsRefused() {
        assertThatThrownBy(() -> search("'sort':'n','rescore':{'window_size':10001,'query':{" + BY_SALES + "}}"))
                .hasMessageContainingAll("with [sort]", "the limit is 10000");
        assertThatThrownBy(() -> search("'rescore':{'query':{'query_weight':1e300," + BY_SALES + "}}"))
                .hasMessageContaining("too large");
    }
}
