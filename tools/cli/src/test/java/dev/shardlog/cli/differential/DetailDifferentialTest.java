package dev.shardlog.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** The small members of hits and of writes' answers. JSON is written with single quotes, and a bar ends a line. */
@Tag("outside")
@ExtendWith(Servers.Shared.class)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class DetailDifferentialTest {
    private static final String MAPPING = "{'mappings':{'properties':{'t':{'type':'text'},'k':{'type':'keyword'},"
            + "'bare':{'type':'keyword','doc_values':false},"
            + "'o':{'properties':{'k':{'type':'keyword'},'s':{'type':'keyword','store':true}}},"
            + "'v':{'type':'nested','properties':{'w':{'type':'nested','properties':{'q':{'type':'long'}}}}}}}}";

    private final Twins twins;

    DetailDifferentialTest(Servers servers) {
        twins = servers.twins();
    }

    private void send(String method, String path, String body) {
        twins.sendTyped(method, path, body.replace('\'', '"').replace('|', '\n'));
    }

    private void create(String index, String... documents) {
        send("PUT", index, MAPPING);
        for (int i = 0; i < documents.length; i++) {
            send("PUT", index + "/_doc/" + i + "?refresh=true", documents[i]);
        }
    }

    @Test
    void aNoopSharesTheForcedRefreshOfItsIndex() {
        create("/detail-noop", "{'k':'a'}");
        String noop = "{'update':{'_id':'0'}}|{'doc':{'k':'a'}}|";
        for (String other : List.of(
                "",
                "{'index':{'_id':'1'}}|{}|",
                "{'delete':{'_id':'absent'}}|",
                "{'create':{'_id':'0'}}|{}|",
                "{'index':{'_index':'detail-beside','_id':'1'}}|{}|")) {
            send("POST", "/detail-noop/_bulk?refresh=true", noop + other);
        }
        twins.assertAgreed();
    }

    @Test
    void anExternalVersionCanBeAnyLongAndNeverTurnsNegative() {
        String external = "/detail-version/_doc/1?version_type=external&version=";
        for (long version : List.of(Long.MAX_VALUE - 1, Long.MAX_VALUE, Long.MAX_VALUE, 5L)) {
            send("PUT", external + version, "{}");
            send("GET", "/detail-version/_doc/1", "");
        }
        twins.send("PUT", external + "9223372036854775808", "{}");
        twins.assertAgreed();

        // OpenSearch's overflows here.
        assertThat(twins.ours
                        .succeed("PUT", "/detail-version/_doc/1", "{}")
                        .get("_version")
                        .longValue())
                .isEqualTo(Long.MAX_VALUE);
        assertThat(twins.ours.send("PUT", external + 5, "{}").status()).isEqualTo(409);
    }

    @Test
    void aRangeWithoutBoundsAsksOnlyWhetherTheFieldExists() {
        create("/detail-range", "{'t':'oak desk','k':'oak','bare':'oak','o':{'k':'oak'}}", "{'t':'!','bare':''}", "{}");
        for (String field : List.of("t", "k", "bare", "absent")) {
            for (String query : List.of(
                    "{'range':{'#':{}}}",
                    "{'range':{'#':{'gt':null,'boost':2}}}",
                    "{'exists':{'field':'#'}}",
                    "{'query_string':{'query':'#:[* TO *]'}}",
                    "{'query_string':{'query':'#:{* TO *}'}}")) {
                send(
                        "POST",
                        "/detail-range/_search?sort=_id&track_scores=true&filter_path=hits.hits",
                        "{'query':" + query.replace("#", field)
                                + ",'highlight':{'require_field_match':false,'fields':{'t':{},'k':{}}}}");
            }
        }
        twins.assertAgreed();
    }

    @Test
    void theValuesOfTermsCountAsOneWordInAFragmentsScore() {
        create(
                "/detail-terms",
                "{'t':['tables tables','table tables pine couch steel'],'k':['steel','tables','tables']}");
        String terms = "{'terms':{'t':['tables','oak','steel']}}";
        for (String query : List.of(
                terms,
                "{'terms':{'k':['tables','steel']}}",
                "{'match':{'t':'tables steel'}}",
                "{'bool':{'must':[" + terms + ",{'match_phrase':{'t':'couch steel'}}]}}")) {
            send(
                    "POST",
                    "/detail-terms/_search",
                    "{'query':" + query
                            + ",'highlight':{'number_of_fragments':1,'require_field_match':false,'fields':{'t':{},'k':{}}}}");
        }
        twins.assertAgreed();
    }

    @Test
    void valuesWithinFewerArraysComeFirstUnlessTheyAreStored() {
        create(
                "/detail-order",
                "{'o':[{'k':['a1','a2'],'s':['a1','a2']},{'k':'a3','s':'a3'}],"
                        + "'v':[{'w':[{'q':[1,2]},{'q':3}]},{'w':{'q':4}},{'w':{'q':[5,6]}},{'w':[{'q':7}]}]}");
        String marking = "{'query':{'prefix':{'o.k':'a'}},'highlight':{'require_field_match':false,'fields':{'o.*':";
        for (String search : List.of(
                "{'fields':['o.*','v.w.q']}",
                "{'stored_fields':['o.s']}",
                marking + "{}}}}",
                marking + "{'force_source':true}}}}")) {
            send("POST", "/detail-order/_search", search);
        }
        twins.assertAgreed();
    }
}
