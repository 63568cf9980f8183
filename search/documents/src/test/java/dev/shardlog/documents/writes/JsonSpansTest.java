package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

class JsonSpansTest {
    private static final List<String> SCALARS =
            List.of("0", "-7", "12345678901234567890123", "1.50", "-1e3", "2E+2", "true", "false", "null");
    private static final List<String> IN_STRINGS =
            List.of("a", "plain words", "\\\"", "\\\\", "\\u0061", "\\n", "{", "}", "[", "]", ",", ":", " ", "é", "😀");

    private final Random random = new Random(1);

    @Test
    void spansFindTheMembersThatTheParserFinds() {
        for (int round = 0; round < 20_000; round++) {
            List<String> values = new ArrayList<>();
            byte[] bytes = (space() + object(3, values) + space()).getBytes(UTF_8);
            List<String> expected = new ArrayList<>();
            try (JsonParser parser = JsonObject.enter(bytes)) {
                while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
                    long start = parser.currentTokenLocation().getByteOffset();
                    expected.add(parser.currentName() + start + values.get(expected.size()));
                    parser.nextToken();
                    parser.skipChildren();
                }
            }
            List<String> found = new ArrayList<>();
            Members members = JsonSpans.of(bytes);
            for (int member = 0; member < members.size(); member++) {
                found.add(members.name(member) + members.start(member) + new String(members.value(member), UTF_8));
            }
            assertThat(found).isEqualTo(expected);
        }
    }

    private String object(int depth, List<String> values) {
        StringJoiner members = new StringJoiner(",", "{" + space(), "}");
        for (int n = random.nextInt(5); n > 0; n--) {
            values.add(value(depth - 1));
            members.add(space() + string(n) + space() + ":" + space() + values.getLast() + space());
        }
        return members.toString();
    }

    private String value(int depth) {
        return switch (random.nextInt(depth == 0 ? 2 : 4)) {
            case 0 -> SCALARS.get(random.nextInt(SCALARS.size()));
            case 1 -> string("");
            case 2 -> "[" + space() + value(depth - 1) + "," + value(depth - 1) + space() + "]";
            default -> object(depth, new ArrayList<>());
        };
    }

    private String string(Object start) {
        StringBuilder text = new StringBuilder("\"").append(start);
        for (int n = random.nextInt(6); n > 0; n--) {
            text.append(IN_STRINGS.get(random.nextInt(IN_STRINGS.size())));
        }
        return text.append('"').toString();
    }

    private String space() {
        return List.of("", "", " ", "\r\n\t").get(random.nextInt(4));
    }
}
