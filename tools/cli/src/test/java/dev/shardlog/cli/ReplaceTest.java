package dev.shardlog.cli;

import static dev.shardlog.client.api.HttpApi.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.HttpApi;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.testkit.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** {@code load --replace} on real processes. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class ReplaceTest {
    private static final int PORT = Ports.block();

    @TempDir
    Path dir;

    @Test
    void aFileReplacesTheCatalogAndKeepsLaterPrices() throws Exception {
        LocalCluster cluster = LocalCluster.create(
                dir,
                ClusterOptions.DEFAULT.with(Map.of("port", PORT, "shards", 4, "metadata", 1)),
                LocalCluster.Lifetime.THIS_PROCESS);
        try {
            cluster.up();
            try (HttpApi api =
                    new HttpApi(cluster.manifest().urls(), cluster.manifest().token())) {
                replace(new Terminal(dir), api);
            }
        } finally {
            cluster.down();
        }
    }

    private void replace(Terminal terminal, HttpApi api) throws Exception {
        call(api, "PUT", "/v1", "{'aliases':{'shop':{}}}");
        terminal.succeeds("load shop " + file("monday.csv", "a,old,1", "b,old,1", "dropped,old,1"));
        Instant since = Instant.now();
        call(api, "POST", "/shop/_update/a?timeout=60s", "{'doc':{'price':5}}");
        String options = " --replace --since " + since;
        Path good = file("tuesday.csv", "a,new,2", "b,new,2", "added,new,2");

        assertThat(terminal.fails("load shop " + good + " --replace --since 2001-01-01T00:00:00Z"))
                .contains("outside the retention");
        assertThat(terminal.fails("load v1 " + good + options)).contains("not an alias");
        assertThat(terminal.fails("load shop " + file("bad.csv", "a,new,2", "b,new,2", "c,new") + options))
                .contains("line 4 is rejected", "shop is as it was");
        assertThat(call(api, "GET", "/_alias", "").propertyNames()).containsExactly("v1");

        await(api.reload("shop", since.toString(), "abandoned", "gone", false));
        assertThat(terminal.succeeds("load shop " + good + options)).contains("deleting abandoned", "shop stands for");
        assertThat(catalog(api)).isEqualTo(Map.of("a", "new 5", "b", "new 2", "added", "new 2"));

        call(api, "POST", "/shop/_update/b?timeout=60s&refresh=true", "{'doc':{'price':6}}");
        assertThat(terminal.succeeds("load shop " + good + options)).doesNotContain("Loaded");
        assertThat(catalog(api)).containsEntry("b", "new 6");

        assertThat(terminal.fails("load shop " + good + options + " --id-field title"))
                .as("a file that is read otherwise does not find the earlier run's index")
                .contains("stood for another index");
    }

    private Path file(String name, String... rows) throws Exception {
        return Files.writeString(dir.resolve(name), "id,title,price\n" + String.join("\n", rows));
    }

    private static Map<String, String> catalog(HttpApi api) {
        Map<String, String> found = new TreeMap<>();
        for (JsonNode hit : await(api.search("shop", "{}")).at("/hits/hits")) {
            found.put(hit.path("_id").asString(), hit.at("/_source/title").asString() + " " + hit.at("/_source/price"));
        }
        return found;
    }

    private static JsonNode call(HttpApi api, String method, String path, String singleQuoted) {
        return await(api.call(method, path, singleQuoted.replace('\'', '"')));
    }
}
