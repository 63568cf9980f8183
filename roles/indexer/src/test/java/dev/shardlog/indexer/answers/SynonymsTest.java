package dev.shardlog.indexer.answers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Synonyms change under an index that keeps its documents. JSON is written with single quotes. */
class SynonymsTest {
    private final Rig rig = new Rig(1, 4, 2, 2, 1).startAll();

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    private void change(String rules) {
        rig.await(rig.indexes.configure("shop", json("{'analysis.filter.same.synonyms':[" + rules + "]}")));
    }

    private long count(String word) {
        return rig.count("shop", "{\"match\":{\"title\":\"" + word + "\"}}");
    }

    @BeforeEach
    void load() {
        rig.await(rig.indexes.create("shop", json("""
                {'settings': {'analysis': {'filter': {'same': {'type': 'synonym_graph', 'synonyms': []}},
                                           'analyzer': {'default_search': {'tokenizer': 'standard', 'filter': 'same'}}}}}""")));
        rig.append(Write.upsert("shop", "1", "{\"title\":\"green sofa\"}"));
        rig.refresh("shop");
    }

    /** A long list is not sent with the search, so each indexer takes it from its own mapping. */
    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void everySearchAfterAChangeHeedsItEvenIfAReplicaHasNotHeardOfIt(int otherRules) {
        assertThat(count("couch")).isZero();
        rig.cutFromMetadata.add("indexer-1");
        change(IntStream.range(0, otherRules)
                        .mapToObj(n -> "'a" + n + ",b" + n + "',")
                        .collect(Collectors.joining()) + "'couch,sofa'");
        assertThat(LongStream.generate(() -> count("couch")).limit(40)).containsOnly(1L);
    }

    @Test
    void anUnfinishedWordKeepsItsLongerSynonymsWhereNothingIsScored() {
        change("'settee,green sofa'");

        assertThat(rig.count("shop", "{\"match_bool_prefix\":{\"title\":\"settee\"}}"))
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"match", "match_bool_prefix", "match_phrase", "match_phrase_prefix"})
    void theWordsOfALongerSynonymAreHighlightedOnlyTogether(String kind) {
        change("'settee,green sofa'");
        rig.append(Write.upsert("shop", "1", "{\"title\":\"big settee or green big green sofa\"}"));
        rig.refresh("shop");

        String search = "{'query':{'" + kind + "':{'title':'big settee'}},'highlight':{'fields':{'title':{}}}}";

        assertThat(rig.search("shop", search.replace('\'', '"'))
                        .at("/hits/hits/0/highlight/title/0")
                        .asString())
                .isEqualTo("<em>big</em> <em>settee</em> or green <em>big</em> <em>green</em> <em>sofa</em>");
    }

    @Test
    void aListThatCannotBeReadLeavesTheOldOneInForce() {
        change("'couch,sofa'");
        assertThatThrownBy(() -> change("'a => b => c'")).hasMessageContaining("[synonyms] cannot be read");
        assertThat(count("couch")).isOne();
    }
}
