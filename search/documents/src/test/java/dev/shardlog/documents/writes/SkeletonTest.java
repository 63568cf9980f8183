package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write to a skeleton ends as it would on the whole document. Each character of these strings is one byte. */
class SkeletonTest {
    private static final String MAPPING = """
            {"mappings": {"properties": {
              "t": {"type": "text"}, "k": {"type": "keyword"}, "n": {"type": "long"}, "s": {"type": "text", "index": false},
              "o": {"properties": {"t": {"type": "text"}, "n": {"type": "long"}, "o": {"properties": {"n": {"type": "long"}}}}}}}}""";
    private static final List<String> NAMES = List.of(
            "t", "k", "n", "s", "o", "o.t", "o.n", "o.o", "o.o.n", "o\\u002en", "\\u006e", "\\u007f", "o.\\u007F", "");
    private static final List<String> SCALARS = List.of(
            "null",
            "null",
            "1",
            "2.0",
            "\"3\"",
            "\"4\"",
            "[]",
            "[5, null,\"6\"]",
            "\"\\u007f\"",
            "\"\u007f\"",
            "\"" + "x".repeat(1100) + "\"");

    private final OneShard cutting = shard(true);
    private final OneShard whole = shard(false);

    private static OneShard shard(boolean cuts) {
        OneShard shard = new OneShard();
        shard.cuts = cuts;
        shard.state = shard.state.apply(shard.mappings.extend(
                shard.state, "shop", Declaration.ofNewIndex(Json.read(MAPPING.getBytes(ISO_8859_1)))));
        return shard;
    }

    /** A name is written anew when it is added by its path, with its escapes undone. */
    @ParameterizedTest
    @ValueSource(strings = {"\\u007f", "a\\u007Fb"})
    void aNameNeverTakesThePlaceOfText(String name) throws IOException {
        write(Op.UPSERT, "{\"t\":\"oak lamp\"}", 0, LogRecord.LATEST_RULES);
        write(Op.SET, "{\"t\":null,\"o." + name + "\":null}", 0, LogRecord.LATEST_RULES);

        assertThat(cutting.source("lamp")).doesNotContain("oak lamp");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void randomWritesEndAlike(long seed) throws IOException {
        Random random = new Random(seed);
        for (int n = 0; n < 20_000; n++) {
            Op op = List.of(Op.UPSERT, Op.SET, Op.SET, Op.SET, Op.ADD).get(random.nextInt(5));
            write(
                    op,
                    object(random, 2),
                    op == Op.SET && random.nextInt(4) == 0 ? Conditions.SKIP_NOOP : 0,
                    random.nextInt(8) == 0 ? LogRecord.FIRST_RULES : LogRecord.LATEST_RULES);
        }
        assertThat(cutting.amended).isGreaterThan(500);
    }

    private static String object(Random random, int depth) {
        return IntStream.range(0, 1 + random.nextInt(3))
                .mapToObj(n -> NAMES.get(random.nextInt(NAMES.size())))
                .map(name -> "\"" + name + "\": " + value(random, name.endsWith("o") ? depth : 0))
                .collect(Collectors.joining(" ,", " {", "} "));
    }

    private static String value(Random random, int depth) {
        if (depth == 0 || random.nextInt(6) == 0) {
            return SCALARS.get(random.nextInt(SCALARS.size()));
        }
        return random.nextInt(6) == 0 ? "[" + object(random, depth - 1) + "]" : object(random, depth - 1);
    }

    private void write(Op op, String json, int flags, int rules) throws IOException {
        byte[] conditions = flags == 0 ? new byte[0] : new Conditions(Conditions.Check.NONE, 0, 0, flags).encode();
        List<Write> write = List.of(new Write(op, "shop", "lamp", json.getBytes(ISO_8859_1), conditions));
        String before = whole.source("lamp");

        assertThat(Outcome.encode(cutting.apply(rules, write))).isEqualTo(Outcome.encode(whole.apply(rules, write)));
        assertThat(cutting.source("lamp")).as("%s %s on %s", op, json, before).isEqualTo(whole.source("lamp"));
    }
}
