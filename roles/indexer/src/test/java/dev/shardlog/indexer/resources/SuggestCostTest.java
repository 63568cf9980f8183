package dev.shardlog.indexer.resources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.suggest.SuggestSteps;
import dev.shardlog.runtime.Steps;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The work of suggestions is counted for a whole request. */
class SuggestCostTest {
    private static final String HEAVY =
            "'text':'" + "lampo1 ".repeat(9) + "','phrase':{'field':'t','max_errors':4,'confidence':0,'size':100}";
    private static final String USUAL = "'text':'lampo1 lampo2 lampo3 lampo4','phrase':{'field':'t','max_errors':2}";

    private final Rig rig = new Rig(1, 1, 1, 1, 1).startAll();

    SuggestCostTest() {
        rig.create("shop", "{\"t\":{\"type\":\"text\"}}");
        IntStream.range(0, 26 * 8)
                .forEach(n -> rig.append(
                        Write.upsert("shop", "" + n, "{\"t\":\"lamp%c%c\"}".formatted('a' + n % 26, 'a' + n / 26))));
        rig.refresh("shop");
    }

    @Test
    void theSearchesOfOneRequestShareALimitWhichSparesTheUsualOnes() {
        Steps request = SuggestSteps.ofRequest();
        assertThat(rig.await(suggest(HEAVY, 1, "a", request)).at("/suggest/s0/0/options"))
                .hasSize(100);

        assertThatThrownBy(() -> rig.await(suggest(HEAVY, 32, "a", request)))
                .hasMessageContaining("one request's suggestions takes over 4000000 steps");
        assertThatThrownBy(() -> rig.await(suggest(HEAVY, 1, "a", request))).hasMessageContaining("4000000 steps");
        assertThat(request.spent()).isLessThan(4_001_000);
        assertThat(rig.await(suggest(USUAL, 1, "a", request)).at("/suggest/s0/0/options"))
                .isNotEmpty();
    }

    @Test
    void aWordThatIsRepeatedCountsEachTime() {
        String generators = IntStream.rangeClosed(1, 8)
                .mapToObj(n -> "{'field':'t','size':1,'max_inspections':" + n + "}")
                .collect(joining(","));
        String repeated = "'text':'" + "lampo1 ".repeat(128)
                + "','phrase':{'field':'t','token_limit':200,'max_errors':1,'direct_generator':[" + generators + "]}";

        assertThatThrownBy(() -> rig.await(suggest(repeated, 32, "a", SuggestSteps.ofRequest())))
                .hasMessageContaining("4000000 steps");
    }

    @Test
    void theLongestTermAndUsualPhraseSuggestionsAreServed() {
        Steps request = SuggestSteps.ofRequest();
        String longest = "'text':'" + "lampo1 ".repeat(128) + "','term':{'field':'t'}";
        CompletableFuture<JsonReply> terms = suggest(longest, 32, "a", request);
        JsonNode other = rig.await(suggest(USUAL, 32, "b", SuggestSteps.ofRequest()));

        assertThat(other.at("/suggest/s31/0/options")).isNotEmpty();
        assertThat(rig.await(terms).at("/suggest/s31/127/options")).hasSize(5);
    }

    private CompletableFuture<JsonReply> suggest(String suggestion, int copies, String token, Steps request) {
        String body = IntStream.range(0, copies)
                .mapToObj(n -> "'s" + n + "':{" + suggestion + "}")
                .collect(joining(",", "{'size':0,'suggest':{", "}}"));
        return rig.client
                .searching()
                .search(
                        "shop",
                        new SearchParameters(Map.of(), token),
                        body.replace('\'', '"').getBytes(UTF_8),
                        request);
    }
}
