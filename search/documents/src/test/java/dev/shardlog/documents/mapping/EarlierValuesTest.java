package dev.shardlog.documents.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.values.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class EarlierValuesTest {
    private static IndexDefinition withNote(int letters) {
        ObjectNode index = Json.object();
        index.withObject("/mappings/_meta").put("note", "x".repeat(letters));
        return Declaration.ofNewIndex(index).definition();
    }

    @Test
    void anOldDefinitionOfTheGreatestSizeStillOpens() {
        IndexDefinition largest = withNote((1 << 20) - withNote(0).encode().length);

        assertThat(IndexDefinition.decode(largest.withEarlierValues().encode()).hasEarlierValues())
                .isTrue();
    }
}
