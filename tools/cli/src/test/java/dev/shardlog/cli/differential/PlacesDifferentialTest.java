package dev.shardlog.cli.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Searches for what is near, among products whose stores lie in a few towns, two of them at the date line and a pole. */
@Tag("outside")
@ExtendWith(Servers.Shared.class)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class PlacesDifferentialTest {
    /** Enough for segments in which a small area is sought by an index of values. */
    private static final int PRODUCTS = 12_000;

    private static final int ROUNDS = 25;
    private static final double[][] TOWNS = {{52.5, 13.4}, {-33.9, -70.6}, {0, 0}, {-16.5, 180}, {89.5, 40}};
    private static final String NESTED = "'nested':{'path':'stores','filter':{'range':{'stores.stock':{'gt':0}}}}";
    private static final String IN_STOCK =
            "{'bool':{'filter':[{'geo_distance':{'stores.at':$P,'distance':$D}},{'range':{'stores.stock':{'gt':0}}}]}}";
    private static final List<String> SEARCHES = List.of(
            "'query':{'geo_distance':{'at':$P,'distance':$D}},'sort':['id']",
            "'query':{'geo_bounding_box':{'at':$B}},'sort':['id']",
            "'query':{'bool':{'must_not':{'geo_distance':{'at':$P,'distance':$D}},'filter':{'range':{'id':{'lt':900}}}}},'sort':['id']",
            "'query':{'geo_distance':{'at':$P,'distance':$D}},'sort':[{'_geo_distance':{'at':$P}},'id'],'aggs':{'n':{'sum':{'field':'id'}}}",
            "'sort':[{'_geo_distance':{'at':$P,'unit':'km'}},'id'],'from':30",
            "'sort':[{'_geo_distance':{'at':$P,'mode':'max'}},'id']",
            "'sort':[{'_geo_distance':{'at':$P}},'id'],'search_after':[20000,0]",
            "'query':{'exists':{'field':'at'}},'sort':[{'_geo_distance':{'at':[$P,'10,10'],'order':'desc','distance_type':'plane'}},'id']",
            "'query':{'nested':{'path':'stores','query':" + IN_STOCK + "}},'sort':[{'_geo_distance':{'stores.at':$P,"
                    + NESTED + "}},'id']",
            "'query':{'nested':{'path':'stores','query':" + IN_STOCK
                    + ",'inner_hits':{'sort':[{'_geo_distance':{'stores.at':$P}}]}}},'sort':['id']",
            "'query':{'nested':{'path':'stores','query':{'geo_bounding_box':{'stores.at':$B}}}},'sort':['id']",
            "'sort':[{'_geo_distance':{'stores.at':$P," + NESTED + "}},'id']",
            "'sort':[{'_geo_distance':{'stores.at':[$P,'10,10'],'mode':'avg'," + NESTED + "}},'id']",
            "'query':{'function_score':{'query':{'exists':{'field':'at'}},'gauss':{'at':{'origin':$P,'scale':'40km','offset':'100m'}}}}",
            "'query':{'function_score':{'query':{'range':{'id':{'lt':8}}},'linear':{'at':{'origin':$P,'scale':'9000km','decay':0.2}}}}",
            "'query':{'nested':{'path':'stores','score_mode':'max','query':{'function_score':{'exp':{'stores.at':{'origin':$P,'scale':$D}}}}}}",
            "'query':{'distance_feature':{'field':'at','origin':$P,'pivot':$D}}",
            "'query':{'function_score':{'query':{'range':{'id':{'gt':50}}},'functions':[{'exp':{'at':{'origin':$P,'scale':$D}},'weight':3}],'boost_mode':'sum'}},'from':1700,'size':30",
            "'query':{'function_score':{'query':{'exists':{'field':'at'}},'linear':{'at':{'origin':$P,'scale':$D,'offset':'1km'}},'boost_mode':'replace'}}",
            "'size':0,'aggs':{'s':{'nested':{'path':'stores'},'aggs':{'near':{'filter':" + IN_STOCK + "}}}}");

    private final RandomGenerator random = new Random(SearchDifferentialTest.SEED);

    @ParameterizedTest
    @ValueSource(strings = {"places.txt", "features.txt"})
    void scriptedRequestsAgree(String script, Servers servers) throws IOException {
        Twins twins = servers.twins();
        IndexDifferentialTest.play(script, twins, false);
        twins.assertAgreed();
    }

    @Test
    void nearbySearchesAgreeAcrossPartitionsWhileStockChanges() {
        try (Servers servers = Servers.start("2")) {
            Twins twins = servers.twins();
            twins.send(
                    "PUT",
                    "/near",
                    json(
                            "{'mappings':{'properties':{'id':{'type':'long'},'at':{'type':'geo_point'},"
                                    + "'stores':{'type':'nested','properties':{'code':{'type':'keyword'},'at':{'type':'geo_point'},'stock':{'type':'integer'}}}}}}"));
            load(servers);
            for (int round = 0; round < ROUNDS; round++) {
                for (String search : SEARCHES) {
                    twins.search("/near/_search", (ObjectNode)
                            Api.JSON.readTree(json("{'track_total_hits':true," + filled(search) + "}")));
                }
            }
            twins.assertAgreed();
        }
    }

    /** Shardlog gets the first store's stock later, by itself. */
    private void load(Servers servers) {
        List<String> stores = Stream.generate(this::point).limit(300).toList();
        StringBuilder whole = new StringBuilder();
        List<Write> first = new ArrayList<>();
        List<Write> later = new ArrayList<>();
        for (int id = 0; id < PRODUCTS; id++) {
            String at = switch (id % 7) {
                case 0 -> "null";
                case 1 -> "[" + point() + "," + point() + "]";
                default -> point();
            };
            String product = json(
                    "{'id':%d,'at':%s,'stores':[{'code':'a','at':%s,'stock':STOCK},{'code':'b','at':%s,'stock':%d}]}"
                            .formatted(id, at, stores.get(random.nextInt(stores.size())), point(), random.nextInt(2)));
            String stock = String.valueOf(random.nextInt(3));
            whole.append(json("{'index':{'_id':'" + id + "'}}\n"))
                    .append(product.replace("STOCK", stock))
                    .append('\n');
            first.add(Write.upsert("near", String.valueOf(id), product.replace("STOCK", "1")));
            later.add(Write.of(
                    Op.SET_NESTED,
                    "near",
                    String.valueOf(id),
                    json("{'path':'stores','key':{'code':'a'},'values':{'stock':" + stock + "}}")
                            .getBytes(UTF_8)));
        }
        assertThat(servers.twins()
                        .theirs
                        .succeed("POST", "/near/_bulk?refresh", whole.toString())
                        .get("errors")
                        .booleanValue())
                .isFalse();
        servers.write("near", first);
        servers.write("near", later);
    }

    private String filled(String search) {
        double[] corner = place();
        String box = "{'bottom':%s,'left':%s,'top':%s,'right':%s}"
                .formatted(
                        corner[0],
                        corner[1],
                        Math.min(90, corner[0] + random.nextDouble()),
                        Math.IEEEremainder(corner[1] + random.nextDouble(), 360));
        return search.replace("$P", point())
                .replace("$B", box)
                .replace("$D", "'" + (1 << random.nextInt(1, 14)) + "km'");
    }

    private double[] place() {
        double[] town = TOWNS[random.nextInt(TOWNS.length)];
        return new double[] {
            town[0] + random.nextDouble(-0.5, 0.5), Math.IEEEremainder(town[1] + random.nextGaussian(), 360)
        };
    }

    private String point() {
        double[] place = place();
        return switch (random.nextInt(3)) {
            case 0 -> "{'lat':" + place[0] + ",'lon':" + place[1] + "}";
            case 1 -> "[" + place[1] + "," + place[0] + "]";
            default -> "'" + place[0] + "," + place[1] + "'";
        };
    }

    private static String json(String text) {
        return text.replace('\'', '"');
    }
}
