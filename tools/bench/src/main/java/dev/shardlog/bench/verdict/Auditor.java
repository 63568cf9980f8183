package dev.shardlog.bench.verdict;

import static java.util.Objects.requireNonNull;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.load.Follower;
import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.Digest;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Feeds the log that the checking consumer reads to the ledgers and the replays, and compares the index at the end. */
public final class Auditor implements Follower.Audit {
    private static final int IDS_PER_REQUEST = 200;
    private static final int SHARDS_AT_ONCE = 16;

    private final Stage stage;
    private final boolean indexed;
    private final boolean shared;
    private final SearchSample sample;

    /** On a {@code shared} cluster, writes to other indexes are someone else's, and not inventions. */
    public Auditor(Stage stage, boolean indexed, boolean shared) {
        this.stage = stage;
        this.indexed = indexed;
        this.shared = shared;
        this.sample = new SearchSample(stage);
    }

    @Override
    public void take(int shard, List<Seen> records, long[] hashes) {
        RunHistory.OfShard history = stage.history().of(shard);
        List<Seen> own = new ArrayList<>(records.size());
        for (int i = 0; i < hashes.length; i++) {
            Seen record = records.get(i);
            if (shared && !record.write().index().equals(stage.index())) {
                history.ledger().readForeign(record.position());
            } else {
                history.ledger().read(record.position(), record.timestamp(), hashes[i]);
                own.add(record);
            }
        }
        if (indexed) {
            history.replay().accept(own, sample::matchesOf);
        }
    }

    /** What the replay says that the index holds. */
    public record Counts(long documents, long inStock) {}

    /** Judges what is left of this part's shards, once their logs have been read. */
    public Counts close() throws InterruptedException {
        int[] own = stage.ownShards();
        IntStream.of(own).forEach(shard -> stage.history().of(shard).ledger().close());
        if (!indexed) {
            return new Counts(0, 0);
        }
        LongAdder documents = new LongAdder();
        LongAdder inStock = new LongAdder();
        stage.workers().forEach(own.length, SHARDS_AT_ONCE, nth -> () -> {
            int shard = own[nth];
            Replay replay = stage.history().of(shard).replay();
            Map<String, Long> expected = replay.close();
            documents.add(expected.size());
            inStock.add(replay.countPositive("stock"));
            judge(Promise.INDEX_EQUALS_REPLAY, () -> compareDocuments(expected));
            judge(Promise.REPLICAS_AGREE, () -> compareReplicas(shard));
        });
        return new Counts(documents.sum(), inStock.sum());
    }

    public boolean hasSearches() {
        return indexed && !sample.isEmpty();
    }

    /** Call after {@link #close}, once no part writes. Returns this part's share of a checksum that must come to 0. */
    public long compareSearches() throws InterruptedException {
        LongAdder surplus = new LongAdder();
        judge(Promise.SEARCHES_EQUAL_REPLAY, () -> surplus.add(sample.compare()));
        return surplus.sum();
    }

    /** Takes the counts of all shards, and the sum of what {@link #compareSearches} returned in all parts. */
    public void compareCounts(Counts expected, long surplus) throws InterruptedException {
        if (surplus != 0) {
            stage.verdict()
                    .broken(Promise.SEARCHES_EQUAL_REPLAY, "a total or a facet is not the sum of the parts' replays");
        }
        judge(Promise.INDEX_EQUALS_REPLAY, () -> {
            Calls.insist(() -> stage.api().refresh(stage.index()));
            // With every expected document present, an equal count leaves no room for one that should be gone.
            compareCount("documents", "", expected.documents());
            compareCount(
                    "documents in stock", "{\"query\": {\"range\": {\"stock\": {\"gt\": 0}}}}", expected.inStock());
        });
    }

    private interface Comparison {
        void run() throws InterruptedException;
    }

    /** An index that cannot be asked has not kept its promise. Once one has failed, asking on would take hours. */
    private void judge(Promise promise, Comparison comparison) throws InterruptedException {
        try {
            if (!stage.verdict().brokenPromises().contains(promise)) {
                comparison.run();
            }
        } catch (Failure failure) {
            stage.verdict().broken(promise, "it could not be checked: " + failure.getMessage());
        }
    }

    private void compareDocuments(Map<String, Long> expected) throws InterruptedException {
        List<String> ids = List.copyOf(expected.keySet());
        for (int from = 0; from < ids.size(); from += IDS_PER_REQUEST) {
            List<String> some = ids.subList(from, Math.min(ids.size(), from + IDS_PER_REQUEST));
            String body = ApiJson.MAPPER.writeValueAsString(Map.of("ids", some));
            JsonNode hits = Calls.insist(() -> stage.api().call("POST", "/" + stage.index() + "/_mget", body))
                    .path("docs");
            for (int i = 0; i < some.size(); i++) {
                String id = some.get(i);
                JsonNode hit = hits.path(i);
                stage.verdict()
                        .check(
                                Promise.INDEX_EQUALS_REPLAY,
                                HashedDocument.fingerprintOfHit(hit) == requireNonNull(expected.get(id)),
                                () -> "document " + id + " differs from the replay: " + brief(hit));
            }
        }
    }

    private void compareReplicas(int shard) throws InterruptedException {
        Digest digest = Calls.insist(() -> stage.api().digest(shard));
        long kinds = digest.replicas().stream()
                .map(replica -> replica.position() + " " + replica.digest())
                .distinct()
                .count();
        stage.verdict().check(Promise.REPLICAS_AGREE, shared ? digest.agree() : kinds == 1, digest::toString);
    }

    private void compareCount(String what, String query, long expected) throws InterruptedException {
        long found = Calls.insist(() -> stage.api().count(stage.index(), query));
        if (found != expected) {
            stage.verdict()
                    .broken(
                            Promise.INDEX_EQUALS_REPLAY,
                            "the index has " + found + " " + what + ", the replay " + expected);
        }
    }

    private static String brief(JsonNode hit) {
        String text = hit.toString();
        return text.substring(0, Math.min(text.length(), 300));
    }
}
