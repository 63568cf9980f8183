package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.protocol.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The general parser is the oracle. */
class ParsedSourceTest {
    private final SourceParser parser = new SourceParser();

    @ParameterizedTest
    @ValueSource(ints = {LogRecord.PRESENT_VALUES_RULES, LogRecord.LATEST_RULES})
    void aSourceThatItTakesHasTheParsersVerdictValuesCutAndChanges(int rules) throws IOException {
        Mapping mapping = OddWrites.newShard().mapping();
        OddWrites writes = new OddWrites(rules);
        int taken = 0;
        int compared = 0;
        for (int n = 0; n < 20_000; n++) {
            byte[] before = writes.source();
            byte[] source = writes.revised(before);
            if (!parser.fits(mapping, before, rules) || !parser.fits(mapping, source, rules)) {
                continue;
            }
            taken++;
            String shown = new String(before, ISO_8859_1) + " then " + new String(source, ISO_8859_1);
            ParsedSource parsed = parser.parse(mapping, source);
            assertThat(DocumentWalker.check(mapping, source, rules)).as(shown).isEmpty();

            for (boolean byLength : List.of(false, true)) {
                Values values = new Values(byLength);
                Values expected = new Values(byLength);
                parsed.walk(values);
                DocumentWalker.walk(mapping, source, expected);
                assertThat(values.all).as(shown).isEqualTo(expected.all);
            }

            Cut cut = Cut.of(mapping, source);
            assertThat(parsed.cut().skeleton()).as(shown).isEqualTo(cut.skeleton());
            assertThat(parsed.cut().text()).as(shown).isEqualTo(cut.text());
            assertThat(parsed.cut().textHash()).as(shown).isEqualTo(cut.textHash());

            Cut old = Cut.of(mapping, before);
            LiveValues.Changes changes =
                    Arrays.equals(old.textHash(), cut.textHash()) ? parsed.changesFrom(old.skeleton()) : null;
            if (changes != null) {
                Values columns = columnsOf(mapping, before);
                changes.tell(columns);
                assertThat(columns.byField).as(shown).isEqualTo(columnsOf(mapping, source).byField);
                compared++;
            }
        }
        assertThat(taken).isGreaterThan(3000);
        assertThat(compared).isGreaterThan(2000);
    }

    @Test
    void everyEscapeIsDecodedAsTheParserDoes() {
        List<String> escapes = new ArrayList<>(List.of("\\ud83d\\ude00", "\\\\u0041", "\\udbff\\udfff"));
        for (int unit = 0; unit <= Character.MAX_VALUE; unit++) {
            escapes.add(unit < 0x80 ? "\\" + (char) unit : "");
            escapes.add("\\u" + HexFormat.of().toHexDigits((char) unit));
        }
        int taken = 0;
        for (String escape : escapes) {
            byte[] string = ("\"a" + escape + "\u00e9" + escape + "\"").getBytes(UTF_8);
            JsonCursor json = new JsonCursor(string, 0);
            if (json.takeScalar()) {
                assertThat(json.textFrom(0)).isEqualTo(JsonSpans.textOf(string, 0, string.length));
                taken++;
            }
        }
        assertThat(escapes.size() - taken)
                .as("halves of pairs, and wrong letters")
                .isEqualTo(2048 + 120);
    }

    @Test
    void aLaterMappingOfAnIndexIsReadAfresh() {
        byte[] source = "{\"n\":\"x\"}".getBytes(UTF_8);

        assertThat(parser.fits(mappingWith(1, FieldType.KEYWORD), source, LogRecord.LATEST_RULES))
                .isTrue();
        assertThat(parser.fits(mappingWith(1, FieldType.LONG), source, LogRecord.LATEST_RULES))
                .isFalse();
    }

    @Test
    void itForgetsFieldsOnceItHasMetMany() {
        Mapping wide = mappingWith(Mapping.MAX_FIELDS, FieldType.LONG);
        for (String name : wide.fields().keySet()) {
            byte[] source = ("{\"" + name + "\":1}").getBytes(UTF_8);
            // The source that fills it is left to the general parser.
            var _ = parser.fits(wide, source, LogRecord.LATEST_RULES);
            assertThat(parser.fits(wide, source, LogRecord.LATEST_RULES)).isTrue();
        }
    }

    private static Mapping mappingWith(int fields, FieldType type) {
        Map<String, Field> all = new HashMap<>(Map.of("n", Field.of(type)));
        while (all.size() < fields) {
            all.put("n" + all.size(), Field.of(type));
        }
        return new Mapping("shop", 1, all);
    }

    private static Values columnsOf(Mapping mapping, byte[] source) {
        Values columns = new Values(false);
        NestedObjects objects = NestedObjects.of(mapping, source);
        List<NestedObjects.Part> parts = new ArrayList<>(List.of(objects.root()));
        parts.addAll(objects.children());
        for (NestedObjects.Part part : parts) {
            columns.enter(part.path(), part.ordinal());
            part.texts().forEach((path, texts) -> {
                Field field = mapping.fields().get(path);
                DocumentWalker walker = DocumentWalker.ofApplied(mapping, columns);
                texts.forEach(text -> {
                    if (text == null) {
                        walker.nothing(path, field);
                    } else {
                        walker.scalar(path, field, () -> text);
                    }
                });
                columns.changed(path, field);
            });
        }
        columns.enter("", 0);
        return columns;
    }

    private static final class Values implements LiveValues.Sink {
        final List<String> all = new ArrayList<>();
        final Map<String, List<String>> byField = new TreeMap<>();
        private final boolean byLength;
        private String part = "";

        Values(boolean byLength) {
            this.byLength = byLength;
        }

        @Override
        public boolean textOfLength(String path, Field field, int bytes) {
            return byLength && all.add(path + " has a text of " + bytes);
        }

        @Override
        public void text(String path, Field field, String text) {
            if (!textOfLength(path, field, text.getBytes(UTF_8).length)) {
                all.add(path + " is the text " + text);
            }
        }

        @Override
        public void keyword(String path, Field field, String term) {
            all.add(path + " is the term " + term);
        }

        @Override
        public void number(String path, Field field, long value) {
            all.add(path + " is " + value);
        }

        @Override
        public void enter(String path, int ordinal) {
            part = path + ordinal;
        }

        @Override
        public void changed(String path, Field field) {
            byField.compute(part + "/" + path, (key, old) -> all.isEmpty() ? null : List.copyOf(all));
            all.clear();
        }
    }
}
