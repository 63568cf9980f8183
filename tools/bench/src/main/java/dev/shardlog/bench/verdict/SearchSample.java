package dev.shardlog.bench.verdict;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.load.Catalog;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.scenario.SearchKind;
import dev.shardlog.client.api.ApiJson;
import dev.shardlog.protocol.Write;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Some searches of each kind in a scenario's mix, whose answers after the load are held against the replay. They are
 * drawn before the first write, so that the replay can keep a bit for each in place of a document's text.
 */
final class SearchSample {
    private static final int MOST_OF_EACH_KIND = 16;
    private static final int HASH_MASK = (1 << 14) - 1;

    private final Stage stage;
    private final List<Question> questions = new ArrayList<>();
    /** For each field and word, a bit for each question that seeks it there. */
    private final Map<String, Map<String, Long>> seekers = new HashMap<>();

    /** The low bits of the {@link String#hashCode} of each of those words. */
    private final BitSet soughtHashes = new BitSet();

    SearchSample(Stage stage) {
        this.stage = stage;
        Scenario.Queries queries = stage.scenario().queries();
        Catalog catalog = stage.workload().catalog();
        RandomGenerator random = stage.random("sample of searches");
        List<SearchKind> kinds = Stream.of(SearchKind.values())
                .filter(kind -> queries != null && queries.mix().share(kind) > 0 && catalog.isGenerated())
                .toList();
        for (SearchKind kind : kinds) {
            for (int i = 0; i < Math.min(MOST_OF_EACH_KIND, Long.SIZE / kinds.size()); i++) {
                ObjectNode request = (ObjectNode) ApiJson.MAPPER.readTree(catalog.search(kind, random));
                Question question =
                        new Question(request.put("track_total_hits", true).toString());
                for (String field : question.textFields()) {
                    Map<String, Long> byWord = seekers.computeIfAbsent(field, absent -> new HashMap<>());
                    question.words().forEach(word -> byWord.merge(word, 1L << questions.size(), (a, b) -> a | b));
                }
                question.words().forEach(word -> soughtHashes.set(word.hashCode() & HASH_MASK));
                questions.add(question);
            }
        }
    }

    boolean isEmpty() {
        return questions.isEmpty();
    }

    /** A bit for each question that finds enough of its words in this field. Any thread may call. */
    long matchesOf(String field, String text) {
        Map<String, Long> byWord = seekers.get(field);
        if (byWord == null) {
            return 0;
        }
        long bits = 0;
        int[] found = new int[questions.size()];
        Set<String> counted = new HashSet<>();
        for (String word : likelyWordsOf(text)) {
            long asking = byWord.getOrDefault(word, 0L);
            if (asking != 0 && counted.add(word)) {
                for (; asking != 0; asking &= asking - 1) {
                    int question = Long.numberOfTrailingZeros(asking);
                    bits |= ++found[question] >= questions.get(question).leastWords() ? 1L << question : 0;
                }
            }
        }
        return bits;
    }

    /** Every word that is sought, and a few others. Only these become strings, since millions pass in a second. */
    private List<String> likelyWordsOf(String text) {
        List<String> words = new ArrayList<>(0);
        int start = 0;
        int hash = 0;
        for (int at = 0; at <= text.length(); at++) {
            char letter = at < text.length() ? text.charAt(at) : ' ';
            if (letter != ' ') {
                hash = 31 * hash + letter;
                continue;
            }
            if (soughtHashes.get(hash & HASH_MASK)) {
                words.add(text.substring(start, at));
            }
            start = at + 1;
            hash = 0;
        }
        return words;
    }

    /**
     * Judges this part's shards, once all parts have stopped writing and the replays are closed. A part cannot judge
     * counts alone, so it returns a checksum of its {@link Recount#surplus}. Those of all parts must add up to 0.
     */
    long compare() throws InterruptedException {
        Calls.insist(() -> stage.api().refresh(stage.index()));
        List<Recount> recounts = new ArrayList<>();
        for (Question question : questions) {
            JsonNode answer = Calls.insist(() -> stage.api().search(stage.index(), question.toString()));
            recounts.add(new Recount(
                    question, answer, id -> stage.part().has(Write.shardOf(stage.index(), id, stage.shards()))));
        }
        for (int shard : stage.ownShards()) {
            stage.history().of(shard).replay().forEach((id, document) -> {
                for (int i = 0; i < questions.size(); i++) {
                    Question question = questions.get(i);
                    if ((question.words().isEmpty() || (document.textBits() >>> i & 1) == 1)
                            && question.passesFilters(document)) {
                        recounts.get(i).take(id, document);
                    }
                }
            });
        }
        long checksum = 0;
        for (int i = 0; i < questions.size(); i++) {
            Question question = questions.get(i);
            Map<String, Long> surplus = recounts.get(i).surplus(stage.part().leads());
            Optional<String> flaw = recounts.get(i).flaw();
            if (stage.part().count() > 1) {
                for (Map.Entry<String, Long> count : surplus.entrySet()) {
                    checksum += count.getValue() * Hashes.mix(i, count.getKey().hashCode());
                }
            } else if (!surplus.isEmpty()) {
                flaw = Optional.of("the replay's counts are greater by " + surplus);
            }
            stage.verdict().check(Promise.SEARCHES_EQUAL_REPLAY, flaw.map(how -> how + ", for " + question));
        }
        return checksum;
    }
}
