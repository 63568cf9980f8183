package dev.shardlog.gateway.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.query.model.SourceFilter;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpdateBodyTest {
    private static UpdateBody parse(String source) {
        return UpdateBody.parse(("{\"_source\": " + source + " ,\"doc\":{}}").getBytes(UTF_8), null);
    }

    @Test
    void aLongSourceFilterIsRefusedBeforeItBecomesATree() {
        assertThatThrownBy(() -> parse("[" + "{},".repeat(100_000) + "{}]"))
                .hasMessageContaining("[_source] has 300004 bytes; the limit is 262144");
        assertThat(parse("[\"ä\", \"b\"]").source()).isEqualTo(new SourceFilter(List.of("ä", "b"), List.of()));
        assertThat(parse("\"a\"").source()).isEqualTo(new SourceFilter(List.of("a"), List.of()));
    }
}
