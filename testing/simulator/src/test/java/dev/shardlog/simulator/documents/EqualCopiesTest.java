package dev.shardlog.simulator.documents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.ShopWriters;
import dev.shardlog.simulator.jobs.JobScene;
import dev.shardlog.testkit.OddIndex;
import dev.shardlog.testkit.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Generated writes between generated changes of mappings, templates and settings. Every kind of copy has to equal the live index. */
@Tag("slow")
class EqualCopiesTest {
    private static final int INDEXES = 12;
    private static final int STEPS = 40;
    private static final int IDS = 8;

    /** Its hits name the fields that they were indexed with. */
    private static final String SEARCH = Stream.of("a", "b", "type", "a.a", "a.b", "b.a", "b.b")
            .map(path -> "{'exists':{'field':'%s','_name':'%<s'}}".formatted(path))
            .collect(Collectors.joining(",", "{'version':true,'query':{'bool':{'should':[{'match_all':{}},", "]}}}"));

    /** One index, and what its clients were told. */
    private static final class Story {
        private final JobScene scene;
        private final String index;
        private final Random random;
        private final OddIndex odd;
        private final String producer;
        private final StringBuilder told = new StringBuilder();
        private int sequence;
        private int changes;
        private Map<String, String> documents = Map.of();
        private Map<String, String> hits = Map.of();

        Story(JobScene scene, String index, Random random) {
            this.scene = scene;
            this.index = index;
            this.random = random;
            this.odd = new OddIndex(random);
            this.producer =
                    scene.ask("POST /_log/producers", "").get("producer").asString();
            boolean created = false;
            while (!created) {
                created = send("PUT /" + index, odd.creation());
            }
            scene.ask("PUT /%s/_alias/%<s-alias".formatted(index), "");
        }

        private boolean send(String route, String body) {
            Http.Answer answer = scene.tryTo(route, body);
            told.append("\n%s %s: %d".formatted(route, body, answer.status()));
            return answer.isOk();
        }

        /** Values would soon map every name, so the first documents have none. */
        void step(int step) {
            String doc = step < STEPS / 3 ? odd.emptyRow() : odd.document();
            int id = random.nextInt(IDS);
            switch (random.nextInt(12)) {
                case 0, 1, 2 -> changes += send("PUT /" + index + "/_mapping", odd.mappings()) ? 1 : 0;
                case 3 -> changes += send("PUT /" + index + "/_settings", odd.settings()) ? 1 : 0;
                case 4 -> send("DELETE /" + index + "/_doc/" + id, "");
                case 5 -> send("POST /" + index + "/_update/" + id, "{'doc_as_upsert':true,'doc':" + doc + "}");
                case 6 -> append("upsert", id, doc);
                case 7, 8 -> append("set", id, doc);
                case 9 -> append("set_nested", id, odd.nestedPatch());
                default -> send("PUT /" + index + "/_doc/" + id, doc);
            }
        }

        private void append(String op, int id, String doc) {
            String body = ShopWriters.appendBody(producer, sequence + 1, ShopWriters.write(op, "'" + id + "'", doc));
            sequence += send("POST /" + index + "/_append", body) ? 1 : 0;
        }

        void noteLiveIndex() {
            documents = documentsOf(index);
            hits = hitsOf(index);
        }

        private Map<String, String> documentsOf(String name) {
            return scene.exported(scene.ask("POST /" + name + "/_export", "")).stream()
                    .collect(Collectors.toMap(line -> line.get("_id").asString(), Story::contentOf));
        }

        private static String contentOf(JsonNode hit) {
            return hit.get("_version") + " " + hit.get("_source");
        }

        private Map<String, String> hitsOf(String name) {
            scene.ask("POST /" + name + "/_refresh", "");
            return scene.ask("POST /" + name + "/_search", SEARCH)
                    .at("/hits/hits")
                    .valueStream()
                    .collect(Collectors.toMap(
                            hit -> hit.get("_id").asString(), hit -> contentOf(hit) + hit.path("matched_queries")));
        }

        void check(String name) {
            assertThat(documentsOf(name)).as("%s after %s", name, told).isEqualTo(documents);
            assertThat(hitsOf(name)).as("a search of %s after %s", name, told).isEqualTo(hits);
        }

        void checkFeed(List<JsonNode> feed) {
            Map<String, String> copy = new TreeMap<>();
            for (JsonNode change : feed) {
                if (change.get("index").asString().equals(index)) {
                    JsonNode doc = change.get("doc");
                    copy.compute(
                            change.get("id").asString(),
                            (_, _) -> doc.isNull() ? null : change.get("version") + " " + doc);
                }
            }
            assertThat(copy).as("a copy after %s", told).isEqualTo(documents);
        }

        void checkRestore(String at) {
            checkJob(index + "-restored", JobScene.restoring(index, at));
        }

        void checkReindex() {
            createLike(index + "-reindexed");
            checkJob(index + "-reindexed", "{'reindex':'" + index + "-alias'}");
        }

        private void checkJob(String target, String order) {
            scene.ask("PUT /_log/jobs/" + target, order);
            scene.awaitDone(target);
            check(target);
        }

        void checkLoadOfExport() {
            String target = index + "-loaded";
            for (JsonNode line : createLike(target)) {
                scene.ask(
                        "PUT /%s/_doc/%s?version_type=external&version=%s"
                                .formatted(target, line.get("_id").asString(), line.get("_version")),
                        line.get("_source").toString());
            }
            check(target);
        }

        /** Creates an empty index from an export, and returns that export's lines. */
        private List<JsonNode> createLike(String target) {
            JsonNode export = scene.ask("POST /" + index + "/_export", "");
            scene.ask("PUT /_log/mappings/" + target, export.get("definition").toString());
            return scene.exported(export);
        }
    }

    private static List<JsonNode> feedOf(JobScene scene) {
        Stream.Builder<JsonNode> feed = Stream.builder();
        for (int shard = 0; shard < scene.cluster.state().shards().size(); shard++) {
            for (long next = 0, before = -1; next > before; ) {
                JsonNode page = scene.ask("GET /_log/shards/" + shard + "/changes?from=" + next, "");
                page.get("changes").forEach(feed);
                before = next;
                next = page.get("next").longValue();
            }
        }
        return feed.build().toList();
    }

    /** All at once, so that none can copy from another. */
    private static void replaceIndexersDisks(JobScene scene) {
        List<String> indexers = scene.cluster.names(Role.INDEXER);
        indexers.forEach(indexer -> scene.cluster.node(indexer).kill());
        indexers.forEach(indexer -> scene.cluster.start(indexer, new SimDisk(scene.world.random())));
        scene.cluster.awaitGreen();
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyCopyEqualsTheLiveIndex(int seed) {
        JobScene scene = new JobScene(seed, Duration.ofHours(1));
        scene.ask("PUT /_log/settings", "{'changes':'true'}");
        Random random = new Random(seed);
        List<Story> stories = IntStream.range(0, INDEXES)
                .mapToObj(n -> new Story(scene, "odd" + n, random))
                .toList();
        IntStream.range(0, STEPS).forEach(step -> stories.forEach(story -> story.step(step)));
        stories.forEach(Story::noteLiveIndex);
        List<JsonNode> liveFeed = feedOf(scene);
        String at = scene.now();
        assertThat(stories.stream().mapToInt(story -> story.changes).sum()).isGreaterThan(INDEXES);
        assertThat(stories.stream().mapToInt(story -> story.hits.size()).sum()).isGreaterThan(INDEXES);

        replaceIndexersDisks(scene);

        List<JsonNode> replayedFeed = feedOf(scene);
        for (Story story : stories) {
            story.check(story.index);
            story.checkFeed(replayedFeed);
            story.checkRestore(at);
            story.checkLoadOfExport();
            story.checkReindex();
        }
        assertThat(replayedFeed).isEqualTo(liveFeed);
    }
}
