package dev.shardlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.message.BasicHeader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.opensearch._types.Refresh;
import org.opensearch.client.opensearch._types.Result;
import org.opensearch.client.opensearch.core.BulkRequest;
import org.opensearch.client.opensearch.core.BulkResponse;
import org.opensearch.client.opensearch.core.SearchResponse;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/**
 * OpenSearch's three official clients, unmodified, load and search while every shard switches there and back. Each
 * works in rounds: it bulk-loads documents with generated ids, so that a doubled write would show, and checks that a
 * search counts exactly those so far. A script prints a line for each round, and stops loading when its input ends.
 */
@Tag("outside")
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StockClientsTest {
    private static final int BATCH = 200;

    public record Product(String title, String brand, int stock) {}

    @TempDir
    Path dir;

    @Test
    void threeClientsLoadAndSearchThroughASwitchThereAndBack() throws Exception {
        ClientsUnderSwitch clients = new ClientsUnderSwitch(dir);
        clients.run(
                (url, token, rounds) -> java(url, token, rounds, clients),
                clients.script("python3", "catalog.py"),
                clients.script("node", "catalog.js"));
    }

    private static void java(URI url, String token, Semaphore rounds, ClientsUnderSwitch clients) throws IOException {
        try (OpenSearchTransport transport = ApacheHttpClient5TransportBuilder.builder(HttpHost.create(url))
                .setDefaultHeaders(new Header[] {new BasicHeader("Authorization", "Bearer " + token)})
                .build()) {
            OpenSearchClient client = new OpenSearchClient(transport);
            assertThat(client.info().version().distribution()).isEqualTo("opensearch");
            client.indices()
                    .create(index -> index.index("java")
                            .mappings(mapping ->
                                    mapping.properties("brand", field -> field.keyword(keyword -> keyword))));
            for (long loaded = BATCH; !clients.haveSwitched(); loaded += BATCH) {
                loadAndSearch(client, loaded);
                rounds.release();
            }
            useSingleDocuments(client);
        }
    }

    private static void loadAndSearch(OpenSearchClient client, long expected) throws IOException {
        BulkRequest.Builder bulk = new BulkRequest.Builder().index("java").refresh(Refresh.True);
        IntStream.range(0, BATCH)
                .forEach(n -> bulk.operations(
                        operation -> operation.index(index -> index.document(new Product("steel kettle", "b", n)))));
        BulkResponse written = client.bulk(bulk.build());
        assertThat(written.items())
                .hasSize(BATCH)
                .allSatisfy(item ->
                        assertThat(item.status()).as(() -> item.toJsonString()).isEqualTo(201));
        SearchResponse<Product> found = client.search(
                search -> search.index("java")
                        .query(query ->
                                query.match(match -> match.field("title").query(text -> text.stringValue("kettle"))))
                        .aggregations("brands", aggregation -> aggregation.terms(terms -> terms.field("brand"))),
                Product.class);
        assertThat(found.aggregations()
                        .get("brands")
                        .sterms()
                        .buckets()
                        .array()
                        .getFirst()
                        .docCount())
                .isEqualTo(expected);
    }

    private static void useSingleDocuments(OpenSearchClient client) throws IOException {
        Product kettle = new Product("kettle", "b", 1);
        assertThat(client.index(index -> index.index("java").id("a").document(kettle))
                        .result())
                .isEqualTo(Result.Created);
        assertThat(client.<Product, Map<String, Integer>>update(
                                update -> update.index("java")
                                        .id("a")
                                        .doc(Map.of("stock", 2))
                                        .source(source -> source.fetch(true)),
                                Product.class)
                        .get()
                        .source()
                        .stock())
                .isEqualTo(2);
        assertThat(client.mget(get -> get.index("java").ids("a", "none"), Product.class)
                        .docs())
                .hasSize(2);
        assertThat(client.bulk(bulk -> bulk.operations(operation ->
                                operation.index(index -> index.index("java").document(Map.of("stock", "many")))))
                        .items()
                        .getFirst()
                        .error()
                        .type())
                .isEqualTo("mapper_parsing_exception");
        client.indices()
                .updateAliases(aliases -> aliases.actions(
                        action -> action.add(add -> add.index("java").alias("beans"))));
        assertThat(client.get(get -> get.index("beans").id("a"), Product.class).version())
                .isEqualTo(2);
        assertThat(client.indices()
                        .get(get -> get.index("java"))
                        .result()
                        .get("java")
                        .mappings()
                        .properties())
                .containsKey("stock");
        assertThat(client.delete(delete -> delete.index("java").id("none")).result())
                .isEqualTo(Result.NotFound);
        client.indices().delete(delete -> delete.index("java"));
        assertThatThrownBy(() -> client.count(count -> count.index("java")))
                .isInstanceOf(OpenSearchException.class)
                .hasMessageContaining("index_not_found_exception");
    }
}
