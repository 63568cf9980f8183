package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.MappingJson;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws JSON that is mostly right, and odd in a place or two. Each character of its strings is one byte. */
final class OddWrites {
    private static final String MAPPING = """
            {"mappings": {"properties": {
              "t": {"type": "text"}, "k": {"type": "keyword", "ignore_above": 5}, "n": {"type": "long"}, "y": {"type": "byte"},
              "p": {"type": "double"}, "f": {"type": "float"}, "d": {"type": "date"}, "b": {"type": "boolean"},
              "s": {"type": "text", "index": false}, "m": {"type": "keyword", "fields": {"n": {"type": "long"}}},
              "a_long_name_1_of_a_field": {"type": "long", "null_value": 7}, "a_long_name_2_of_a_field": {"type": "keyword"},
              "nine_byte": {"type": "text", "analyzer": "english", "fields": {"raw": {"type": "keyword"}}},
              "gr\\u00f6\\u00dfe": {"type": "keyword", "doc_values": false, "null_value": "none"},
              "c": {"type": "scaled_float", "scaling_factor": 100}, "e": {"type": "date", "format": "epoch_second"},
              "lax": {"type": "date", "ignore_malformed": true}, "x": {"type": "object", "enabled": false},
              "o": {"properties": {"n": {"type": "long"}, "t": {"type": "text"}, "w": {"type": "nested", "properties": {
                "k": {"type": "keyword"}, "n": {"type": "long"}, "t": {"type": "text"}}}}},
              "v": {"type": "nested", "properties": {
                "k": {"type": "keyword"}, "n": {"type": "long"}, "p": {"type": "double"}, "t": {"type": "text"},
                "s": {"type": "text", "index": false}, "o": {"properties": {"n": {"type": "long"}}},
                "w": {"type": "nested", "properties": {"n": {"type": "long"}}}}},
              "up": {"type": "nested", "include_in_root": true, "properties": {"k": {"type": "keyword"}, "n": {"type": "long"}}}}}}""";

    private static final String SIZE = "gr\u00c3\u00b6\u00c3\u009fe";
    private static final Map<String, List<String>> NAMES = Map.of(
            "",
            words("t t k n n y p f d b s m a_long_name_1_of_a_field a_long_name_2_of_a_field nine_byte c e lax o v v v "
                    + "whole real " + SIZE),
            "o",
            words("n t w w"),
            "o.w",
            words("k n t"),
            "v",
            words("k k k n n p p t s o"),
            "v.o",
            words("n"),
            "v.w",
            words("n"),
            "up",
            words("k n"));
    private static final List<String> ODD_NAMES =
            words("x up w new o.n v.n \\u006e \\u006b gr\\u00f6\\u00dfe \u00c1\u00ae \u007f n\\u002e ");
    private static final List<String> NUMBERS = words("0 -0 1 1 -1 2 127 -128");
    private static final List<String> DECIMALS = words("1 2.5 2.50 -0.0 0.0000001 19.99");
    private static final List<String> DATES = words("\"2026-12-01\" \"2026-12-01T10:30:15Z\" 1700000000000");
    private static final List<String> KEYS = words("\"a\" \"a\" \"b\" \"1\" 1");
    private static final List<String> TEXTS = words("\"oak\" \"oak\" \"\\u006fak\" \"\" \"longer\\tthan\\\"eight\\\\\" "
            + "\"\u00c3\u00a9\u00e2\u0082\u00ac\u00f0\u009f\u0098\u0080\" \"\\u00e9\\u20AC\\ud83d\\ude00\\/\" \""
            + "x".repeat(1100) + "\"");
    private static final List<String> ODD_VALUES = words(
            "128 1e2 1E400 01 1. -  true false null null null [] [null] [[1],2] {} 9223372036854775807 -9223372036854775808 "
                    + "999999999999999999 9007199254740993 \"\" \"\\u00201\" \"true\" \"2026-12-01T10:30UTC\" \"\\ud83d\" "
                    + "\"\\ude00\" \"\\ud83dx\" \"\\x\" \"\\u12\" \"\u007f\" \"\\u007f\" \"\u00c0\u0080\" \"\u00ed\u00a0\u0080\" "
                    + "\"\u00e2\u0082\" \"\u0080\" \"\u00f4\u0090\u0080\u0080\" \"\u00f8\u0088\u0080\u0080\u0080\" tru nul "
                    + "[".repeat(20) + "1" + "]".repeat(20) + " " + "9".repeat(400) + ".5");
    private static final String STRAYS = " \t\n\f\0,:\"\\{}[]-+.0e\u007f\u00c3\u00ff";

    private static final byte[] SKIP_NOOP = new Conditions(Conditions.Check.NONE, 0, 0, Conditions.SKIP_NOOP).encode();

    private final Random random;

    OddWrites(long seed) {
        this.random = new Random(seed);
    }

    private static List<String> words(String all) {
        return List.of(all.split(" ", -1));
    }

    /** One that has the index that these writes are for. */
    static OneShard newShard() throws IOException {
        OneShard shard = new OneShard();
        shard.state = shard.state.apply(shard.mappings.extend(
                shard.state, "shop", new Declaration(MappingJson.parse(Json.read(MAPPING.getBytes(ISO_8859_1))))));
        shard.apply(Write.upsert("shop", "first", "{\"whole\": 1, \"real\": 0.5}"));
        return shard;
    }

    byte[] source() {
        return withStray(object("", 8));
    }

    /** Most keep the text of the source, so that only live values differ. */
    byte[] revised(byte[] source) {
        String json = new String(source, ISO_8859_1);
        for (int left = random.nextInt(4); left > 0; left--) {
            json = switch (random.nextInt(4)) {
                case 0 -> json.replaceFirst(": ?-?\\d+", ":" + pick(List.of("5", "null", "[1,2]", "[]")));
                case 1 -> json.replaceFirst("\"[npk]\" ?: ?[^\\[{,]+,", "");
                case 2 -> json.replaceFirst("\\{", "{\"b\":true,");
                default -> json.replace("1", "2").replace("\"a\"", "\"b\"");
            };
        }
        return json.getBytes(ISO_8859_1);
    }

    Write write(String id) {
        Op op = pick(
                List.of(Op.UPSERT, Op.UPSERT, Op.SET, Op.SET, Op.ADD, Op.SET_NESTED, Op.SET_NESTED, Op.ADD_NESTED));
        if (op == Op.UPSERT) {
            return Write.of(op, "shop", id, source());
        }
        if (!op.isNested()) {
            Write plain = Write.of(op, "shop", id, withStray(object("", 2)));
            return random.nextBoolean() ? plain : new Write(op, "shop", id, plain.doc(), SKIP_NOOP);
        }
        String path = pick(List.of("v", "v", "v", "v", "v", "o.w", "v.w", "up", "o", "new"));
        String known = NAMES.containsKey(path) ? path : "v";
        List<String> members = new ArrayList<>(List.of(
                "\"path\":" + space() + "\"" + path + "\"",
                "\"key\":" + (random.nextInt(5) == 0 ? object(known, 2) : "{\"k\":" + value("k", "k") + "}"),
                "\"values\":" + object(known, 2)));
        Collections.shuffle(members, random);
        return Write.of(op, "shop", id, withStray("{" + String.join("," + space(), members) + "}"));
    }

    private String object(String path, int most) {
        List<String> names = IntStream.rangeClosed(0, random.nextInt(most))
                .mapToObj(n -> isOdd() ? pick(ODD_NAMES) : pick(NAMES.get(path)))
                .toList();
        return (isOdd() ? names.stream() : names.stream().distinct())
                .map(name -> space() + "\"" + name + "\"" + space() + ":" + space()
                        + values(path.isEmpty() ? name : path + "." + name, name) + space())
                .collect(Collectors.joining(",", "{", "}"));
    }

    private String values(String path, String name) {
        return random.nextInt(NAMES.containsKey(path) && !path.isEmpty() ? 2 : 10) > 0
                ? value(path, name)
                : IntStream.range(0, random.nextInt(5))
                        .mapToObj(n -> space() + value(path, name) + space())
                        .collect(Collectors.joining(",", "[", "]"));
    }

    private String value(String path, String name) {
        if (isOdd()) {
            return pick(ODD_VALUES);
        }
        if (NAMES.containsKey(path) && !path.isEmpty()) {
            return object(path, 4);
        }
        return switch (name) {
            case "t", "s", "nine_byte", "a_long_name_2_of_a_field", SIZE -> pick(TEXTS);
            case "k" -> pick(random.nextInt(8) == 0 ? TEXTS : KEYS);
            case "p", "f", "c", "real" -> pick(DECIMALS);
            case "d", "lax" -> pick(DATES);
            case "b" -> pick(List.of("true", "false"));
            default -> pick(NUMBERS);
        };
    }

    private boolean isOdd() {
        return random.nextInt(25) == 0;
    }

    private String space() {
        return random.nextInt(8) == 0 ? pick(List.of(" ", "\n\t", "\r ")) : "";
    }

    /** Some have a stray byte, in the place of another or before it, and some end early. */
    private byte[] withStray(String right) {
        StringBuilder json = new StringBuilder(space() + right + space());
        int at = random.nextInt(json.length());
        switch (random.nextInt(20)) {
            case 0, 1, 2 ->
                json.replace(
                        at, at + random.nextInt(2), String.valueOf(STRAYS.charAt(random.nextInt(STRAYS.length()))));
            case 3 -> json.setLength(at);
            default -> {}
        }
        return json.toString().getBytes(ISO_8859_1);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
