package dev.shardlog.indexer.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.messages.IndexerMessages.SearchPartitions;
import dev.shardlog.query.messages.IndexerMessages.SurveyPartitions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Partitions that choose hits by their own statistics give the very answers of one partition, mostly in one round. */
@Tag("slow")
class DraftsTest {
    private static final int PARTITIONS = 5;

    /** Each {@code ?} stands for some words. */
    private static final List<String> QUERIES = List.of(
            "{'match':{'title':'?'}}",
            "{'match':{'title':{'query':'?','operator':'and'}}}",
            "{'multi_match':{'query':'?','fields':['title^3','about'],'minimum_should_match':'75%'}}",
            "{'multi_match':{'query':'?','fields':['title','about^0.3','badge'],'tie_breaker':0.3}}",
            "{'multi_match':{'query':'?','fields':['title','about'],'type':'most_fields'}}",
            "{'multi_match':{'query':'?','fields':['title','about'],'type':'cross_fields'}}",
            "{'bool':{'must':{'match':{'title':'?'}},'should':[{'range':{'n':{'lt':30,'boost':2}}},{'match':{'about':'?'}}]}}",
            "{'bool':{'should':[{'constant_score':{'filter':{'term':{'badge':'w1'}},'boost':2}},{'match':{'title':'?'}}]}}",
            "{'bool':{'filter':{'range':{'n':{'lt':50}}},'should':{'match':{'title':'?'}},'must_not':{'match':{'about':'?'}}}}",
            "{'bool':{'should':[{'term':{'sale':true}},{'bool':{'must':{'match':{'title':'?'}},'filter':{'range':{'n':{'lt':50}}}}}]}}",
            "{'bool':{'should':[{'match_phrase':{'about':'w0 w1'}},{'match':{'title':{'query':'?','boost':0}}}]}}",
            "{'match_bool_prefix':{'title':'?'}}",
            "{'match':{'title':'?'}},'min_score':2",
            "{'match':{'title':'?'}},'post_filter':{'term':{'sale':true}},'_source':['n']",
            "{'match':{'title':'?'}},'from':7,'highlight':{'fields':{'title':{}}}");

    private final RandomGenerator random = new Random(1);
    private final Rig one = new Rig(1, 1, 1).startAll();
    private final Rig many = new Rig(2, PARTITIONS, PARTITIONS, 1, PARTITIONS).startAll();
    private final List<SearchPartitions> searches = new ArrayList<>();
    private int surveys;

    @BeforeEach
    void create() {
        for (Rig rig : List.of(one, many)) {
            rig.create("shop", """
                    {"title":{"type":"text"},"about":{"type":"text"},"badge":{"type":"keyword"},
                     "sale":{"type":"boolean"},"n":{"type":"integer"}}""");
        }
        many.world.wires().drop(message -> {
            if (!message.answer() && message.request() instanceof SearchPartitions search) {
                searches.add(search);
            }
            surveys += !message.answer() && message.request() instanceof SurveyPartitions ? 1 : 0;
            return false;
        });
    }

    @Test
    void hitsAndScoresAreThoseOfOnePartition() {
        for (int round = 0; round < 3; round++) {
            for (int i = 0; i < 800; i++) {
                String id = "" + random.nextInt(1500);
                write(
                        switch (random.nextInt(10)) {
                            case 0 -> Write.delete("shop", id);
                            case 1, 2 -> Write.set("shop", id, "{" + offer() + "}");
                            default -> Write.upsert("shop", id, product());
                        });
            }
            refresh();
            for (int i = 0; i < 8 * QUERIES.size(); i++) {
                compare(1 + random.nextInt(25), QUERIES.get(i % QUERIES.size()));
            }
        }
        assertThat(drafts()).isGreaterThan(searches.size() / 2);
    }

    @Test
    void mostPartitionsSearchOnceAndNoneIsSurveyed() {
        for (int id = 0; id < 2000; id++) {
            write(Write.upsert("shop", "" + id, product()));
        }
        refresh();
        for (int i = 0; i < 100; i++) {
            compare(10, QUERIES.getFirst());
        }

        assertThat(surveys).isZero();
        assertThat(searches).hasSizeBetween(100 * PARTITIONS, 125 * PARTITIONS);
    }

    @Test
    void whereAllHitsTieSurveysTakeThePlaceOfDrafts() {
        for (int id = 0; id < 200; id++) {
            write(Write.upsert("shop", "" + id, "{\"title\":\"lamp\"}"));
        }
        refresh();
        for (int i = 0; i < 100; i++) {
            compare(10, "{'match':{'title':'lamp'}}");
        }

        assertThat(drafts()).isBetween(20L * PARTITIONS, 30L * PARTITIONS);
    }

    private long drafts() {
        return searches.stream().filter(SearchPartitions::drafts).count();
    }

    private void compare(int size, String query) {
        String search = Pattern.compile("\\?")
                .matcher(("{'size':" + size + ",'query':" + query + "}").replace('\'', '"'))
                .replaceAll(any -> words(4));
        assertThat(many.search("shop", search).get("hits"))
                .as(search)
                .isNotNull()
                .isEqualTo(one.search("shop", search).get("hits"));
    }

    private void write(Write write) {
        one.append(write);
        many.append(write);
    }

    private void refresh() {
        one.refresh("shop");
        many.refresh("shop");
    }

    private String product() {
        return "{\"title\":\"%s\",\"about\":\"%s\",%s}".formatted(words(20), words(80), offer());
    }

    private String offer() {
        return "\"badge\":\"%s\",\"sale\":%b,\"n\":%d".formatted(words(1), random.nextInt(4) == 0, random.nextInt(100));
    }

    private String words(int most) {
        return Stream.generate(() -> "w" + ((int) Math.pow(1000, random.nextDouble()) - 1))
                .limit(1 + random.nextInt(most))
                .collect(Collectors.joining(" "));
    }
}
