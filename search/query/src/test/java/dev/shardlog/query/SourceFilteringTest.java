package dev.shardlog.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.model.SourceFiltering;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Filters share threads, so none may take long. */
class SourceFilteringTest {
    private static final String LONG_NAME = "a".repeat(500);

    /** Each nearly matches at every place of that name. */
    private static final SourceFilter COSTLY = patterns(n -> "*" + "a".repeat(250) + "b" + n + "*");

    private final SourceFiltering filtering = new SourceFiltering();

    private static SourceFilter patterns(IntFunction<String> pattern) {
        return new SourceFilter(IntStream.range(0, 256).mapToObj(pattern).toList(), List.of());
    }

    private static String members(int count) {
        return IntStream.range(0, count).mapToObj(n -> "\"f" + n + "\":1").collect(Collectors.joining(",", "{", "}"));
    }

    private String apply(SourceFilter filter, String source) {
        return new String(filtering.apply(filter, source.getBytes(UTF_8)), UTF_8);
    }

    @Test
    void aFilterThatWouldTakeLongIsRefused() {
        assertThatThrownBy(() -> apply(COSTLY, "{\"" + LONG_NAME + "\":" + members(300) + "}"))
                .hasMessageContaining("[_source]")
                .hasMessageContaining("limit");
    }

    @Test
    void aPathThatRepeatsIsMatchedOnce() {
        String source = "{\"" + LONG_NAME + "\":[" + "{\"x\":1},".repeat(10_000) + "{}]}";
        for (int document = 0; document < 100; document++) {
            assertThat(apply(COSTLY, source)).isEqualTo("{}");
        }
    }

    @Test
    void theMostPatternsFitTheWidestDocuments() {
        SourceFilter filter = patterns(n -> "*f" + (9999 + n) + "*");
        String source = members(10_000);
        for (int document = 0; document < 20; document++) {
            assertThat(apply(filter, source)).isEqualTo("{\"f9999\":1}");
        }
    }
}
