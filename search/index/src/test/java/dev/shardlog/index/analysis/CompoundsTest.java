package dev.shardlog.index.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.documents.mapping.Analysis;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.junit.jupiter.api.Test;

class CompoundsTest {
    private static Analysis decompounder(String options) {
        return new Analysis(
                ("{'type':'custom','tokenizer':'keyword','filter':{'type':'dictionary_decompounder'," + options + "}}")
                        .replace('\'', '"'),
                3);
    }

    @Test
    void anEmptyPartIsRefused() {
        assertThatThrownBy(() ->
                        Recipes.build(decompounder("'word_list':[''],'min_subword_size':0,'only_longest_match':true")))
                .hasMessageContaining("[min_subword_size]");
    }

    @Test
    void aWordWhosePartsCouldFillTheHeapIsRefused() throws IOException {
        try (Analyzer analyzer = Recipes.build(decompounder("'word_list':['aa','aaa']"))) {
            assertThat(TokenLister.list(analyzer, List.of("aaaaa"), 1).get("tokens"))
                    .hasSize(8);
            assertThatThrownBy(() -> TokenLister.list(analyzer, List.of("a".repeat(20_000)), 1))
                    .hasMessageContaining("too many steps");
        }
    }
}
