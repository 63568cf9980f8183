package dev.shardlog.simulator.documents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.ApiClients;
import dev.shardlog.simulator.jobs.JobScene;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Writes that their own new fields would reject, on replicas that apply other writes ahead of them. */
class MisfitsInBulkTest {
    @Test
    void theyDecideNoTypeAndHoldUpNothing() {
        JobScene scene = new JobScene(1, Duration.ofHours(1));
        scene.ask("PUT /shop", """
                {'mappings':{'properties':{'code':{'type':'text','analyzer':'keyword'}},'dynamic_templates':[
                  {'small':{'match':'n_*','match_mapping_type':'long','mapping':{'type':'byte'}}}]}}""");
        List<String> docs = List.of(
                "{'size':42,'n_left':300}", "{'code':'fits'}", "{'size':42,'code':'" + "x".repeat(33_000) + "'}");
        String bulk = IntStream.range(0, 60)
                .mapToObj(id -> "{'index':{'_id':'" + id + "'}}\n" + docs.get(id % 3) + "\n")
                .collect(Collectors.joining());

        JsonNode items = scene.ask("POST /shop/_bulk?refresh=true", bulk).required("items");

        assertThat(items.findValuesAsString("status"))
                .containsExactlyElementsOf(IntStream.range(0, 60)
                        .mapToObj(id -> id % 3 == 1 ? "201" : "400")
                        .toList());
        assertThat(scene.ask("GET /shop/_mapping", "")
                        .at("/shop/mappings/properties")
                        .propertyNames())
                .containsExactly("code");
        scene.ask("PUT /shop/_doc/later?refresh=true", "{'size':'XL','n_left':'few'}");
        scene.cluster.names(Role.INDEXER).forEach(scene.cluster::reboot);
        scene.cluster.awaitGreen();
        assertThat(scene.ask("GET /shop/_count", "").required("count").asInt()).isEqualTo(21);
        IntStream.range(0, 4).forEach(shard -> ApiClients.requireAgreement(scene.http, shard));
    }
}
