package dev.shardlog.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads an index out of both servers by scrolls and by a point in time, and expects the same pages. */
@Tag("outside")
@ExtendWith(Servers.Shared.class)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ScrollDifferentialTest {
    @Test
    void scrollsGiveTheSamePages(Servers servers) {
        servers.load("scrolled", Catalog.generate(new Random(1), 200));
        Twins twins = servers.twins();
        for (String search : List.of(
                "{\"size\":70,\"sort\":[\"stock\",\"_id\"],\"aggs\":{\"most\":{\"max\":{\"field\":\"stock\"}}}}",
                "{\"size\":9,\"sort\":\"_id\",\"query\":{\"match\":{\"title\":\"chair\"}},\"_source\":false}",
                "{\"query\":{\"match_none\":{}}}")) {
            assertThat(scroll(twins.ours, search)).as(search).isEqualTo(scroll(twins.theirs, search));
        }
    }

    @Test
    void aPointInTimeHidesLaterWritesFromBoth(Servers servers) {
        servers.load("pinned", Catalog.generate(new Random(1), 200));
        Twins twins = servers.twins();
        assertThat(readPointInTime(twins.ours)).hasSize(200).isEqualTo(readPointInTime(twins.theirs));
    }

    private static List<Object> scroll(Api api, String search) {
        List<Object> seen = new ArrayList<>();
        JsonNode page = api.succeed("POST", "/scrolled/_search?scroll=1m", search);
        String id = Requests.object("scroll_id", page.get("_scroll_id")).toString();
        while (true) {
            seen.add(List.of(page.get("hits"), page.path("aggregations")));
            if (page.at("/hits/hits").isEmpty()) {
                break;
            }
            page = api.succeed("POST", "/_search/scroll?scroll=1m&rest_total_hits_as_int=true", id);
        }
        for (String method : List.of("DELETE", "DELETE", "POST")) {
            seen.add(api.send(method, "/_search/scroll", id).status());
        }
        return seen;
    }

    private static List<String> readPointInTime(Api api) {
        JsonNode id = api.succeed("POST", "/pinned/_search/point_in_time?keep_alive=1m", "")
                .get("pit_id");
        api.succeed("DELETE", "/pinned/_doc/p7?refresh=true", "");
        assertThat(api.succeed("GET", "/_search/point_in_time/_all", "").findValues("pit_id"))
                .containsExactly(id);
        ObjectNode search =
                Requests.object("pit", Requests.object("id", id, "keep_alive", "1m"), "size", 30, "sort", "_doc");
        List<String> ids = new ArrayList<>();
        for (int page = 0; page < 8; page++) {
            JsonNode reply = api.succeed("POST", "/_search", search.toString());
            assertThat(reply.get("pit_id")).isEqualTo(id);
            for (JsonNode hit : reply.at("/hits/hits")) {
                ids.add(hit.get("_id").asString());
                search.set("search_after", hit.get("sort"));
            }
        }
        assertThat(api.send("POST", "/pinned/_search", search.toString()).status())
                .isEqualTo(400);
        assertThat(api.succeed(
                                "DELETE",
                                "/_search/point_in_time",
                                Requests.object("pit_id", List.of(id)).toString())
                        .at("/pits/0/successful")
                        .booleanValue())
                .isTrue();
        assertThat(api.send("POST", "/_search", search.toString()).status()).isEqualTo(404);
        return ids.stream().sorted().toList();
    }
}
