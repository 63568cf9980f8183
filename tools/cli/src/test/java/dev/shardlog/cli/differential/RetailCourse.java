package dev.shardlog.cli.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.bench.load.Catalog;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.scenario.ScenarioFile;
import dev.shardlog.bench.scenario.SearchKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** A {@link Race} with the products, price changes and searches of {@code storefront-peak.json}. Run it from the checkout. */
final class RetailCourse {
    private static final int BULK = 1000;
    private static final int CHANGE_BYTES = 100;
    private static final int COMPARED_SEARCHES = 200;
    private static final Duration PHASE = Duration.ofSeconds(12);

    private final RaceCourse course;
    private final int documents;
    private final Scenario scenario;
    private final Catalog catalog;

    RetailCourse(RaceCourse course, int documents) {
        this.course = course;
        this.documents = documents;
        this.scenario =
                ScenarioFile.read(Path.of("scenarios/storefront-peak.json"), List.of("keys.count=" + documents));
        this.catalog = Catalog.of(scenario);
    }

    void run(String settings, Runnable reportDisk) {
        course.send("PUT", "/catalog", "{\"settings\":%s,\"mappings\":%s}".formatted(settings, catalog.mappings()));
        course.measure(
                "bulk_load",
                () -> course.load(id -> new String(
                        catalog.document(id, requireNonNull(scenario.sizes().get("upsert")), new SplittableRandom(id)),
                        UTF_8)));
        printTotals();
        // Before any update, so that no server has replaced documents to pass over.
        Runnable search = () -> search(ThreadLocalRandom.current());
        RaceCourse.repeat(PHASE.multipliedBy(3), search);
        course.measure("searches", () -> RaceCourse.repeat(PHASE, search));
        reportDisk.run();
        RaceCourse.repeat(PHASE.multipliedBy(2), this::changePrices);
        course.measure("updates", () -> BULK * RaceCourse.repeat(PHASE, this::changePrices));
    }

    /** Both servers have the same products, and must print the same. */
    private void printTotals() {
        RandomGenerator random = new SplittableRandom(1);
        long matches = 0;
        for (int i = 0; i < COMPARED_SEARCHES; i++) {
            matches += search(random).at("/hits/total/value").longValue();
        }
        System.out.println("matches " + matches);
    }

    private JsonNode search(RandomGenerator random) {
        int twelfth = random.nextInt(12);
        SearchKind kind = twelfth < 5
                ? SearchKind.TEXT
                : twelfth < 8 ? SearchKind.FILTER : twelfth < 10 ? SearchKind.SORTED : SearchKind.FACETS;
        JsonNode answer = course.sendUntilTaken("/catalog/_search", catalog.search(kind, random));
        assertThat(answer.at("/_shards/failed").intValue()).isZero();
        return answer;
    }

    private void changePrices() {
        RandomGenerator random = ThreadLocalRandom.current();
        course.bulk(0, BULK, any -> {
            int id = (int) (documents
                    * Math.pow(random.nextDouble(), 1 / (1 - scenario.keys().zipf())));
            return RaceCourse.action("update", id, ",\"retry_on_conflict\":100") + "{\"doc\":"
                    + new String(catalog.priceChange(id, CHANGE_BYTES, random), UTF_8) + "}\n";
        });
    }
}
