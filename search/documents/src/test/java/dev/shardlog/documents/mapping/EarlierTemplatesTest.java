package dev.shardlog.documents.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Settings;
import dev.shardlog.documents.values.Json;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** First writes under a stored template that this release would refuse. */
class EarlierTemplatesTest {
    @Test
    void oneThatCopiesToANullValueStillMakesItsIndexes() {
        ClusterState state = afterFirstWrites("'properties':{'n':{'type':'long','null_value':0}},"
                + "'dynamic_templates':[{'t':{'match':'*','mapping':{'type':'long','copy_to':'n'}}}]");

        Mapping shop = new Mappings().resolve(state, "shop");

        assertThat(shop.fields()).containsKey("n");
        assertThat(shop.definition().hasEarlierValues()).isTrue();
    }

    @Test
    void oneThatCannotBeReadStopsNoOtherCreation() {
        ClusterState state = afterFirstWrites("'properties':{'n':{'type':'unknown'}}");

        assertThat(Names.isIndex(state, "shop")).isFalse();
        assertThat(Names.isIndex(state, "other")).isTrue();
    }

    private static ClusterState afterFirstWrites(String mappings) {
        String body = "{'index_patterns':['shop'],'template':{'mappings':{" + mappings + "}}}";
        ClusterState state = ClusterState.UNCREATED.apply(
                new Command.Create(new Settings("test", 1, 1, 0, new TreeMap<>()), List.of(), "brokers"));
        state = state.apply(IndexTemplates.COMPOSABLE.put(
                state, "old", Json.read(body.replace('\'', '"').getBytes(UTF_8)), false));
        return state.apply(new Creations(state).command(List.of("shop", "other")));
    }
}
