package dev.shardlog.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.json.JsonMapper;

class CodecsTest {
    record Keyed(Map<String, String> values) {}

    /** Such names collide in Jackson's table, by a seed that each factory draws and by what it has read before. */
    @ParameterizedTest
    @ValueSource(strings = {"customer_group_%d_price_%d", "fields/tenant-%d/attribute_%d"})
    void manySimilarNamesAreRead(String format) {
        for (int factory = 0; factory < 10; factory++) {
            List<ObjectMapper> mappers = List.of(
                    Codecs.mapper(Codecs.strictJson(2)).build(), Codecs.cbor().build());
            for (int names : new int[] {100, 1000}) {
                Map<String, String> values = new TreeMap<>();
                for (int n = 0; n < 40 * names; n++) {
                    values.put(format.formatted(n / names, n % names), "x");
                }
                Keyed sent = new Keyed(values);
                mappers.forEach(mapper -> assertThat(mapper.readValue(mapper.writeValueAsBytes(sent), Keyed.class))
                        .isEqualTo(sent));
            }
        }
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
