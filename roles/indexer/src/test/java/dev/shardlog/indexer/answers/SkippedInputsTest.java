package dev.shardlog.indexer.answers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A completion passes over inputs only once it has enough options. So one that wants more than there are tells what the first must be. */
class SkippedInputsTest {
    private static final int DOCUMENTS = 900;
    private static final List<String> WORDS = List.of("table", "Table", "tablet", "tabby", "tale", "cable");

    private final Rig rig = new Rig(1, 1, 1, 1, 1).startAll();
    private final Random random = new Random(1);

    private String input(int weights) {
        return "{\"input\":\"%s %d\",\"weight\":%d}"
                .formatted(WORDS.get(random.nextInt(WORDS.size())), random.nextInt(2000), random.nextInt(weights));
    }

    private List<JsonNode> options(String prefix, String more, int size) {
        String search = "{'_source':false,'suggest':{'s':{'prefix':'%s','completion':{'field':'s','size':%d%s}}}}"
                .formatted(prefix, size, more);
        return rig.search("shop", search.replace('\'', '"'))
                .at("/suggest/s/0/options")
                .valueStream()
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 50, Integer.MAX_VALUE})
    void aFewOptionsAreTheFirstOfAll(int weights) {
        rig.create("shop", "{\"s\":{\"type\":\"completion\",\"analyzer\":\"standard\"}}");
        rig.appendAll(IntStream.range(0, DOCUMENTS)
                .mapToObj(id -> Write.upsert(
                        "shop",
                        "p" + id,
                        "{\"s\":"
                                + IntStream.range(0, 8)
                                        .mapToObj(n -> input(weights))
                                        .toList() + "}"))
                .toList());
        rig.refresh("shop");
        rig.appendAll(IntStream.range(0, DOCUMENTS / 3)
                .mapToObj(id -> Write.delete("shop", "p" + 3 * id))
                .toList());
        rig.refresh("shop");

        for (String prefix : List.of("tab", "tabl", "table 1", "tablet", "tale", "cable")) {
            for (String more : List.of(
                    "", ",'skip_duplicates':true", ",'fuzzy':{}", ",'fuzzy':{'fuzziness':2,'prefix_length':0}")) {
                List<JsonNode> all = options(prefix, more, DOCUMENTS);
                for (int size : List.of(1, 5, 40)) {
                    assertThat(options(prefix, more, size)).as(prefix + more).isEqualTo(all.subList(0, size));
                }
            }
        }
    }
}
