package dev.shardlog.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class CodecsTest {
    record Keyed(Map<String, String> values) {}

    /** Names like these collide in Jackson's table, by a seed that each new parser factory draws. */
    private static Keyed similarNames(String format) {
        Map<String, String> values = new TreeMap<>();
        for (int group = 0; group < 40; group++) {
            for (int n = 0; n < 1000; n++) {
                values.put(format.formatted(group, n), "x");
            }
        }
        return new Keyed(values);
    }

    @ParameterizedTest
    @ValueSource(strings = {"customer_group_%d_price_%d", "field/tenant-%d/attribute_%d"})
    void manySimilarNamesAreRead(String format) {
        Keyed names = similarNames(format);
        JsonMapper json = Codecs.mapper(Codecs.strictJson(2)).build();

        assertThat(Wire.decode(Wire.encode(names), Keyed.class)).isEqualTo(names);
        assertThat(json.readValue(json.writeValueAsBytes(names), Keyed.class)).isEqualTo(names);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 3995, 70_000})
    void halfASurrogatePairTravelsAsTheReplacementCharacter(int length) {
        String text = "é".repeat(length);
        for (String half : new String[] {"\ud83d", "\ude00"}) {
            Keyed sent = new Keyed(Map.of(text + half, half + text + half + " 😀"));

            assertThat(Wire.decode(Wire.encode(sent), Keyed.class).values())
                    .isEqualTo(Map.of(text + "\ufffd", "\ufffd" + text + "\ufffd 😀"));
        }
    }

    @Test
    void halfASurrogatePairIsEscapedInJson() {
        JsonMapper json = Codecs.mapper().build();
        String text = "\ud83d a \ude00 \ud83d😀 \ud83d";

        assertThat(json.readValue(new String(json.writeValueAsBytes(text), UTF_8), String.class))
                .isEqualTo(text);
    }
}
