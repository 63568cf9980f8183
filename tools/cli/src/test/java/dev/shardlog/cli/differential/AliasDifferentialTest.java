package dev.shardlog.cli.differential;

import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Sends generated alias actions to OpenSearch and to shardlog alike, and expects the same answers and the same names after each. */
@Tag("outside")
@ExtendWith(Servers.Shared.class)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class AliasDifferentialTest {
    private static final List<String> INDEXES = List.of("al-a1", "al-a2", "al-b1", "al-b2");
    /** One fits the indexes' patterns, and one is also an index's name. */
    private static final List<String> ALIASES = List.of("al-shop", "al-sale", "al-a-live", "al-b2");

    private static final List<String> ODD_INDEXES = List.of(
            "al-a*",
            "al-b*",
            "al-*1",
            "al-*",
            "al-s*",
            "al-z*",
            "al-none",
            "al-shop",
            "-al-a1",
            "-al-shop",
            "-al-b*",
            "al-a1,al-a2");
    private static final List<String> ODD_ALIASES =
            List.of("al-s*", "al-*", "al-z*", "*", "_all", "-al-sale", "al-none");

    private final RandomGenerator random = new Random(Long.getLong("differential.seed", 1));

    @Test
    void generatedActionsAgree(Servers servers) {
        Twins twins = servers.twins();
        for (int round = 0; round < 600; round++) {
            if (round % 4 == 0) {
                INDEXES.forEach(index -> twins.send("PUT", "/" + index, ""));
            }
            switch (random.nextInt(6)) {
                case 0 -> twins.sendTyped("PUT", "/" + list(INDEXES, ODD_INDEXES) + "/_alias/" + pick(ALIASES), "");
                case 1 ->
                    twins.sendTyped(
                            "DELETE", "/" + list(INDEXES, ODD_INDEXES) + "/_alias/" + list(ALIASES, ODD_ALIASES), "");
                default ->
                    twins.sendTyped(
                            "POST",
                            "/_aliases",
                            Stream.generate(this::action)
                                    .limit(random.nextInt(1, 4))
                                    .collect(Collectors.joining(",", "{'actions':[", "]}"))
                                    .replace('\'', '"'));
            }
            twins.sendTyped("GET", "/al-*/_alias", "");
        }
        twins.assertAgreed();
    }

    private String action() {
        String indexes = member("index", "indices", INDEXES, ODD_INDEXES);
        return switch (random.nextInt(9)) {
            case 0 -> "{'remove_index':{" + indexes + "}}";
            case 1, 2, 3 ->
                "{'remove':{" + indexes + "," + member("alias", "aliases", ALIASES, ODD_ALIASES) + flag("must_exist")
                        + "}}";
            default ->
                "{'add':{" + indexes + "," + member("alias", "aliases", ALIASES, List.of("al-shop", "al-sale", "al-s*"))
                        + flag("is_write_index") + "}}";
        };
    }

    private String flag(String name) {
        return random.nextInt(3) > 0 ? "" : ",'" + name + "':" + random.nextBoolean();
    }

    private String member(String one, String many, List<String> plain, List<String> odd) {
        return random.nextInt(3) > 0
                ? "'" + one + "':'" + name(plain, odd) + "'"
                : "'" + many + "':['" + name(plain, odd) + "','" + name(plain, odd) + "']";
    }

    private String list(List<String> plain, List<String> odd) {
        return name(plain, odd) + (random.nextInt(3) > 0 ? "" : "," + name(plain, odd));
    }

    private String name(List<String> plain, List<String> odd) {
        return pick(random.nextBoolean() ? plain : odd);
    }

    private String pick(List<String> names) {
        return names.get(random.nextInt(names.size()));
    }
}
