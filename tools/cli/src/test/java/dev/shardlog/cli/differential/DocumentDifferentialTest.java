package dev.shardlog.cli.differential;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

/** Writes documents and manages indexes in OpenSearch and in shardlog alike, and expects the same answers. */
@Tag("outside")
@ExtendWith(Servers.Shared.class)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class DocumentDifferentialTest {
    private static final List<String> VALUES = List.of("1", "2", "2.5", "'7'", "'many'", "null", "[1,2]", "{'x':1}");

    @Test
    void scriptedRequestsAgree(Servers servers) throws IOException {
        Twins twins = servers.twins();
        for (String line : Files.readAllLines(Path.of("src/test/resources/document-requests.txt"))) {
            if (!line.isBlank() && !line.startsWith("#")) {
                String[] parts = (line + " ").split(" ", 3);
                twins.sendTyped(
                        parts[0], parts[1], parts[2].strip().replace('\'', '"').replace('|', '\n'));
            }
        }
        twins.assertAgreed();
    }

    @Test
    void generatedBulksOnFewDocumentsAgree(Servers servers) {
        Twins twins = servers.twins();
        twins.sendTyped(
                "PUT",
                "/bulks",
                "{'mappings':{'properties':{'n':{'type':'long'},'o':{'properties':{'n':{'type':'double'}}}}}}"
                        .replace('\'', '"'));
        RandomGenerator random = new Random(Long.getLong("differential.seed", 1));
        for (int round = 0; round < 100; round++) {
            // Fresh ids keep each history well within the minute for which a deletion is remembered.
            String prefix = round + "-";
            String bulk = Stream.generate(() -> action(random, prefix + random.nextInt(4)))
                    .limit(40)
                    .collect(Collectors.joining());
            twins.sendTyped("POST", "/bulks/_bulk", bulk.replace('\'', '"'));
            twins.sendTyped("POST", "/bulks/_mget", "{\"ids\":[\"#0\",\"#1\",\"#2\",\"#3\"]}".replace("#", prefix));
        }
        twins.assertAgreed();
    }

    private static String action(RandomGenerator random, String id) {
        String value = VALUES.get(random.nextInt(VALUES.size()));
        String doc = random.nextBoolean() ? "{'n':" + value + "}" : "{'o':{'n':" + value + "}}";
        String version = random.nextInt(3) > 0
                ? ""
                : ",'version':" + random.nextInt(12) + ",'version_type':'external"
                        + (random.nextBoolean() ? "'" : "_gte'");
        return switch (random.nextInt(5)) {
            case 0 -> "{'index':{'_id':'" + id + "'" + version + "}}\n" + doc + "\n";
            case 1 -> "{'create':{'_id':'" + id + "'}}\n" + doc + "\n";
            case 2 -> "{'delete':{'_id':'" + id + "'" + version + "}}\n";
            default ->
                "{'update':{'_id':'" + id + "'}}\n{'doc':" + doc + ",'doc_as_upsert':" + random.nextBoolean() + "}\n";
        };
    }
}
