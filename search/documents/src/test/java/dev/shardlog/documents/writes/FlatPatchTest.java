package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.MappingJson;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The parser, on the whole document, is the oracle. Each character of these strings is one byte. */
class FlatPatchTest {
    private static final String MAPPING = """
            {"mappings": {"properties": {
              "t": {"type": "text"}, "k": {"type": "keyword", "ignore_above": 5}, "n": {"type": "long"}, "y": {"type": "byte"},
              "p": {"type": "double"}, "f": {"type": "float"}, "d": {"type": "date"}, "b": {"type": "boolean"},
              "s": {"type": "text", "index": false}, "m": {"type": "keyword", "fields": {"n": {"type": "long"}}},
              "c": {"type": "scaled_float", "scaling_factor": 100}, "e": {"type": "date", "format": "epoch_second"},
              "x": {"type": "object", "enabled": false}, "to": {"type": "keyword", "copy_to": "t"},
              "o": {"properties": {"n": {"type": "long"}}}}}}""";
    private static final List<String> SOURCES = List.of(
            "{\"t\":\"oak\",\"k\":\"a\",\"n\":1,\"y\":127,\"p\":2.50,\"b\":true,\"whole\":1,\"real\":0.5}",
            " { \"\\u006e\" : [1, 2] , \"p\" : null , \"k\" : [\"a\"], \"o\": {\"n\": 1}, \"f\": 1e-7 } ",
            "{\"o.n\":1,\"n\":9223372036854775807}",
            "{}");
    private static final List<String> NAMES =
            List.of("t k k n n y p p f d b s s m c e x to o o.n whole real new \\u006e".split(" "));
    private static final List<String> VALUES =
            List.of(("0 -0 1 1 -1 2 2.5 2.50 -0.0 0.0000001 128 1e2 01 1. true false null [1] "
                            + "9223372036854775807 9007199254740993 \"\" \"1\" \"a\" \"longer\" \"true\" \"2026-12-01\" "
                            + "\"2026-12-01T10:30UTC\" \"\\n\" \"" + "x".repeat(1100) + "\" " + "9".repeat(400) + ".5")
                    .split(" "));
    private static final String STRAYS = " \t\n\f\0,:\"\\{}-+.0e\u007f\u00c3\u00ff";

    private final FieldTree fields = new FieldTree();
    private final Random random = new Random(1);

    static IntStream rules() {
        return IntStream.rangeClosed(LogRecord.FIRST_RULES, LogRecord.LATEST_RULES);
    }

    @ParameterizedTest
    @MethodSource("rules")
    void aPatchThatItTakesGivesTheSourceAndColumnsThatTheParserDoes(int rules) throws IOException {
        OneShard shard = new OneShard();
        shard.state = shard.state.apply(shard.mappings.extend(
                shard.state, "shop", new Declaration(MappingJson.parse(Json.read(MAPPING.getBytes(ISO_8859_1))))));
        shard.apply(Write.upsert("shop", "lamp", SOURCES.getFirst()));
        Mapping mapping = shard.mapping();

        int taken = 0;
        for (int n = 0; n < 50_000; n++) {
            Conditions conditions =
                    random.nextBoolean() ? null : new Conditions(Conditions.Check.NONE, 0, 0, Conditions.SKIP_NOOP);
            Write write = Write.of(random.nextInt(3) == 0 ? Op.ADD : Op.SET, "shop", "lamp", patch());
            byte[] source = pick(SOURCES).getBytes(ISO_8859_1);
            taken += isTakenRightly(mapping, new LogRecord(0, 0, write, rules), conditions, source) ? 1 : 0;
        }
        assertThat(taken).isGreaterThan(1000);
    }

    private boolean isTakenRightly(Mapping mapping, LogRecord record, Conditions conditions, byte[] source)
            throws IOException {
        Cut cut = Cut.of(mapping, source);
        Amendment amendment;
        try {
            amendment = FlatPatch.apply(fields, mapping, record, conditions, cut.skeleton());
        } catch (Failure misfit) {
            return false;
        }
        if (amendment == null) {
            return false;
        }

        Edit expected = Edit.of(mapping, record, conditions, source);
        assertThat(expected.missing()).isEmpty();
        assertThat(Cut.join(amendment.skeleton(), cut.text())).isEqualTo(expected.source());
        assertThat(amendment.skeleton())
                .isEqualTo(Cut.of(mapping, expected.source()).skeleton());

        Columns columns = new Columns(mapping, cut.skeleton());
        amendment.changes().tell(columns);
        assertThat(columns.byField).isEqualTo(new Columns(mapping, amendment.skeleton()).byField);
        return true;
    }

    /** Half have a stray byte, in the place of another or before it. */
    private byte[] patch() {
        StringBuilder json = new StringBuilder(IntStream.rangeClosed(0, random.nextInt(3))
                .mapToObj(n -> "\"" + pick(NAMES) + "\":" + pick(VALUES))
                .collect(Collectors.joining(", ", "{", "} ")));
        if (random.nextBoolean()) {
            int at = random.nextInt(json.length());
            json.replace(at, at + random.nextInt(2), String.valueOf(STRAYS.charAt(random.nextInt(STRAYS.length()))));
        }
        return json.toString().getBytes(ISO_8859_1);
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static final class Columns implements LiveValues.Sink {
        final Map<String, List<String>> byField = new HashMap<>();
        private final List<String> values = new ArrayList<>();

        Columns(Mapping mapping, byte[] skeleton) throws IOException {
            LiveValues.compare(mapping, "{}".getBytes(ISO_8859_1), skeleton, this);
        }

        @Override
        public void keyword(String path, Field field, String term) {
            values.add(path + " is the term " + term);
        }

        @Override
        public void number(String path, Field field, long value) {
            values.add(path + " is " + value);
        }

        @Override
        public void changed(String path, Field field) {
            byField.put(path, List.copyOf(values));
            values.clear();
        }
    }
}
