package dev.shardlog.documents.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** Dynamic templates whose {@code match_pattern} is {@code regex}. */
class RegularTemplatesTest {
    private static Declaration withPatterns(List<String> patterns) {
        ObjectNode request = Json.object();
        for (String pattern : patterns) {
            request.withObjectProperty("mappings")
                    .withArrayProperty("dynamic_templates")
                    .addObject()
                    .putObject("each")
                    .put("match_pattern", "regex")
                    .put("path_match", pattern)
                    .putObject("mapping")
                    .put("type", "keyword");
        }
        return Declaration.ofNewIndex(request);
    }

    /** Java's own engine would never finish with these names. */
    @Test
    void aDocumentWhoseNamesAreDearToMatchGetsItsFieldsInSeveralTurns() throws IOException {
        OneShard shard = new OneShard();
        shard.state = shard.state.apply(
                shard.mappings.extend(shard.state, "shop", withPatterns(List.of("(.*a){100}b", "(a+)+\\d*[05]"))));
        ObjectNode document = Json.object();
        IntStream.range(0, 100).forEach(n -> document.put("a".repeat(400) + n, 1));

        assertThat(shard.apply(Write.upsert("shop", "lamp", document.toString()))
                        .isRefusal())
                .isFalse();
        assertThat(shard.commits).isGreaterThan(2);
        assertThat(shard.mapping().fields())
                .hasSize(100)
                .allSatisfy((path, field) -> assertThat(field.type() == FieldType.KEYWORD)
                        .isEqualTo(path.endsWith("0") || path.endsWith("5")));
    }

    @Test
    void theirSizeIsBoundedTogether() {
        assertThatThrownBy(() -> withPatterns(Collections.nCopies(6, "a{400}")))
                .hasMessageContaining("2048 characters together");
    }
}
