package dev.shardlog.cli;

import static dev.shardlog.client.api.HttpApi.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.ShardlogClient;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.testkit.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A load and its dry run go by all of an index's mapping. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class LoadByMappingTest {
    @TempDir
    static Path dir;

    @BeforeAll
    static void start() {
        terminal().succeeds("up --shards 2 --indexers 1 --object-stores 1 --port " + Ports.block());
    }

    @AfterAll
    static void stop() {
        terminal().run("down");
    }

    @Test
    void dynamicTemplatesShapeNewFields() throws IOException {
        call("PUT", "/_index_template/shops", """
                {'index_patterns': ['shop-*'], 'template': {
                  'settings': {'analysis': {'analyzer': {'whole': {'tokenizer': 'keyword'}}}},
                  'mappings': {'date_detection': false, 'properties': {'all': {'type': 'text'}}, 'dynamic_templates': [
                    {'title': {'match': 'title', 'mapping': {'type': 'text', 'analyzer': 'whole'}}},
                    {'words': {'match_mapping_type': 'string', 'mapping': {'type': 'keyword', 'copy_to': 'all'}}},
                    {'raw': {'match': 'raw', 'mapping': {'type': 'object', 'enabled': false}}},
                    {'variants': {'match': 'variants', 'mapping': {'type': 'nested'}}}]}}}""");
        call("PUT", "/shop-made", "");
        Path file = file(
                "shop.jsonl",
                "{'id':'a','title':'A b','brand':'Acme','day':'2026-01-31','raw':{'x':'y'},'variants':[{'color':'red','n':1}]}");
        for (String index : List.of("shop-made", "shop-absent")) {
            for (String option : List.of(" --dry-run", "")) {
                assertThat(terminal().succeeds("load " + index + " " + file + option))
                        .contains("brand keyword", "day keyword")
                        .doesNotContain("raw.x");
            }
            for (String query : List.of(
                    "{'match':{'all':'acme'}}",
                    "{'term':{'brand':'Acme'}}",
                    "{'term':{'title':'A b'}}",
                    "{'nested':{'path':'variants','query':{'term':{'variants.color':'red'}}}}")) {
                assertThat(count(index, query)).as(query).isOne();
            }
        }
    }

    @Test
    void valuesAreReadByTheTypesOfTemplates() throws IOException {
        call(
                "PUT",
                "/typed",
                "{'mappings':{'dynamic_templates':[{'days':{'match':'day','mapping':{'type':'date'}}}]}}");
        assertRejectsOnly(3, "typed", file("typed.csv", "id,day\na,2026-02-03\nb,20260203\n"));
    }

    @Test
    void numbersChooseTheirTemplateByTheirSpelling() throws IOException {
        call("PUT", "/_index_template/spelled", """
                {'index_patterns': ['spelled-*'], 'template': {'mappings': {'dynamic_templates': [
                  {'wholes': {'match_mapping_type': 'long', 'mapping': {'type': 'integer'}}},
                  {'reals': {'match_mapping_type': 'double', 'mapping': {'type': 'float'}}}]}}}""");
        Path json = file("spelled.jsonl", """
                {'id':'a','price':10.0,'order':20260001,'stock':1,'weight':1,'tax':1}
                {'id':'b','price':20.0,'order':20260000,'stock':'2','weight':1e2,'tax':'2.0'}
                {'id':'c','order':''}
                """);
        assertThat(terminal().succeeds("load spelled-json " + json))
                .contains("price float, order integer, stock integer, weight float, tax float");
        Path csv = file("spelled.csv", "id,price,order\na,10.00,20260001\nb,20.00,20260000\nc,,\n");
        terminal().succeeds("load spelled-csv " + csv);
        for (String index : List.of("spelled-json", "spelled-csv")) {
            call("PUT", "/" + index + "/_doc/d?refresh=true", "{'price':19.99}");
            assertThat(count(index, "{'range':{'price':{'gt':19.5}}}"))
                    .as(index)
                    .isEqualTo(2);
            assertThat(count(index, "{'term':{'order':20260001}}")).as(index).isOne();
        }
    }

    @Test
    void theFirstNumberDoesNotChooseATemplateForTheOthers() throws IOException {
        call("PUT", "/partial", """
                {'mappings': {'dynamic_templates': [
                  {'wholes': {'match': 'price', 'match_mapping_type': 'long', 'mapping': {'type': 'integer'}}},
                  {'reals': {'unmatch': 'price', 'match_mapping_type': 'double', 'mapping': {'type': 'float'}}}]}}""");
        Path file =
                file("partial.jsonl", "{'id':'a','price':[10,20.0],'size':[10.0,11],'order':[20260001,''],'n':1}\n");
        assertThat(terminal().succeeds("load partial " + file))
                .contains("price double, size float, order double, n long");
        call("PUT", "/partial/_doc/b?refresh=true", "{'price':19.99}");
        assertThat(count("partial", "{'range':{'price':{'gt':19.5}}}")).isEqualTo(2);
        assertThat(count("partial", "{'term':{'order':20260000}}")).isZero();
    }

    @Test
    void aDryRunKnowsThatAnIndexIsStrict() throws IOException {
        call(
                "PUT",
                "/_index_template/strict",
                "{'index_patterns':['strict-*'],'template':{'mappings':{'dynamic':'strict','properties':{'id':{'type':'keyword'}}}}}");
        call("PUT", "/strict-made", "");
        Path file = file("strict.jsonl", "{'id':'a'}\n{'id':'b','brand':'Bolt'}\n");
        assertRejectsOnly(2, "strict-made", file);
        assertRejectsOnly(2, "strict-absent", file);
    }

    @Test
    void datesAreReadInTheirFieldsFormat() throws IOException {
        call("PUT", "/days", """
                {'mappings': {'properties': {'day': {'type': 'date', 'format': 'yyyyMMdd||epoch_millis'},
                  'at': {'type': 'date', 'format': 'epoch_second'}}}}""");
        assertRejectsOnly(
                2,
                "days",
                file("days.jsonl", "{'id':'a','day':'20260203','at':1770120000}\n{'id':'c','day':1770120000}\n"));
        assertRejectsOnly(3, "days", file("days.csv", "id,day,at\nb,20260203,1770120000\nd,20260203,20260203\n"));
        for (String field : List.of("day", "at")) {
            assertThat(count(
                            "days",
                            "{'range':{'" + field + "':{'gte':'2026-02-03','lt':'2026-02-04','format':'yyyy-MM-dd'}}}"))
                    .isEqualTo(2);
        }
    }

    @Test
    void emptyDatesLetNoOtherMisfitPass() throws IOException {
        String printed = terminal()
                .succeeds(
                        "load sales " + file("first.jsonl", "{'id':'a','ends':'2026-01-31'}\n{'id':'b','ends':''}\n"));
        Path later = file("later.csv", "id,ends\nc,2026-01-31\nd,31.01.2026\ne,\n");
        assertRejectsOnly(3, "sales", later);
        assertRejectsOnly(2, "sales", file("later.jsonl", "{'id':'f','ends':''}\n{'id':'g','ends':'soon'}\n"));
        assertThat(printed).contains("ignore_malformed");

        call("PUT", "/lenient", "{'mappings':{'properties':{'ends':{'type':'date','ignore_malformed':true}}}}");
        terminal().succeeds("load lenient " + later);
    }

    @Test
    void theLimitsOfAnalysisHoldInADryRunAndForAnExportOfAnotherMapping() throws IOException {
        call("PUT", "/whole", "{'mappings':{'properties':{'title':{'type':'text','analyzer':'keyword'}}}}");
        Path rows = file("long.jsonl", "{'id':'a','title':'" + "oak ".repeat(10_000) + "'}\n");
        Path export = dir.resolve("words.jsonl");
        terminal().succeeds("load words " + rows);
        terminal().succeeds("export words " + export);

        assertRejectsOnly(1, "whole", rows);
        assertRejectsOnly(2, "whole", export);
    }

    @Test
    void theDryRunOfAnExportMakesTheFieldsThatItsIndexLacks() throws IOException {
        Path export = dir.resolve("sizes.jsonl");
        terminal().succeeds("load sizes " + file("xl.jsonl", "{'id':'a','size':'XL'}\n"));
        terminal().succeeds("export sizes " + export);
        call(
                "PUT",
                "/counted",
                "{'mappings':{'dynamic_templates':[{'n':{'match':'size','mapping':{'type':'long'}}}]}}");

        assertRejectsOnly(2, "counted", export);
    }

    private static void assertRejectsOnly(int line, String index, Path file) {
        for (String option : List.of(" --dry-run", "")) {
            assertThat(terminal().fails("load " + index + " " + file + option))
                    .contains("line " + line + " is rejected")
                    .containsOnlyOnce(" is rejected");
        }
    }

    private static Terminal terminal() {
        return new Terminal(dir.resolve("cluster"));
    }

    private static Path file(String name, String text) throws IOException {
        return Files.writeString(dir.resolve(name), text.replace('\'', '"'));
    }

    private static int count(String index, String query) throws IOException {
        return call("POST", "/" + index + "/_count", "{'query':" + query + "}")
                .path("count")
                .asInt();
    }

    private static JsonNode call(String method, String path, String body) throws IOException {
        ClusterFile cluster = LocalCluster.open(dir.resolve("cluster"), LocalCluster.Lifetime.UNTIL_DOWN)
                .manifest();
        try (ShardlogClient client = ShardlogClient.connect(cluster.urls(), cluster.token())) {
            return await(client.http().call(method, path, body.replace('\'', '"')));
        }
    }
}
