package dev.shardlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class WriteRulesTest {
    static Stream<Arguments> refusals() {
        return Stream.of(
                Arguments.of(Write.upsert("Products", "a", "{}"), "invalid index name"),
                Arguments.of(Write.upsert("_log", "a", "{}"), "invalid index name"),
                Arguments.of(Write.upsert("a/b", "a", "{}"), "invalid index name"),
                Arguments.of(Write.upsert("..", "a", "{}"), "invalid index name"),
                Arguments.of(Write.upsert("p", "", "{}"), "an id must have"),
                Arguments.of(Write.upsert("p", "é".repeat(257), "{}"), "an id must have"),
                Arguments.of(Write.upsert("p", "\ud800", "{}"), "valid Unicode"),
                Arguments.of(Write.upsert("p", "a", "[]"), "must be a JSON object"),
                Arguments.of(Write.upsert("p", "a", "{\"a\":"), "malformed JSON"),
                Arguments.of(Write.upsert("p", "a", "{} {}"), "text follows"),
                Arguments.of(Write.upsert("p", "a", "{\"a\":".repeat(30) + "1" + "}".repeat(30)), "nesting depth"),
                Arguments.of(Write.add("p", "a", "{\"stock\":\"1\"}"), "needs a number for 'stock'"),
                Arguments.of(Write.upsert("p", "a", "{}" + " ".repeat(Limits.DOCUMENT_BYTES)), "the limit is"));
    }

    @ParameterizedTest(name = "{1}")
    @MethodSource("refusals")
    void aRefusalNamesItsCause(Write write, String cause) {
        assertThatThrownBy(() -> WriteRules.check(List.of(Write.delete("p", "fine"), write)))
                .isInstanceOf(Failure.class)
                .hasMessageContaining(cause);
    }

    @Test
    void shardListsAreReadOrRefused() {
        assertThat(ShardSet.parse("12, 0-2,1", 16)).containsExactly(0, 1, 2, 12);
        assertThatThrownBy(() -> ShardSet.parse("3-16", 16)).hasMessageContaining("within shards 0-15");
        assertThatThrownBy(() -> ShardSet.parse("1,,2", 16)).hasMessageContaining("not a list of shards");
    }

    @Test
    void aNameMustBeValidUnicode() {
        WriteRules.checkIndex("shop\ud83d\ude00");
        assertThatThrownBy(() -> WriteRules.checkIndex("shop\ud83d")).hasMessageContaining("valid Unicode");
    }
}
