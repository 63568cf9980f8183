package dev.shardlog.simulator;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The model of the indexes: what a complete log means, worked out on plain maps. */
final class IndexModel {
    /** @param n null while the document is absent */
    private record Version(long position, @Nullable Long n, double price) {}

    private final Map<String, Map<String, List<Version>>> indexes = new TreeMap<>();
    private final Map<Integer, NavigableMap<Long, String>> changes = new HashMap<>();
    private final Set<String> rejections = new TreeSet<>();
    private final Set<String> drops = new TreeSet<>();

    IndexModel(History history) {
        for (int shard = 0; shard < history.shards(); shard++) {
            for (LogRecord record : history.records(shard)) {
                if (covers(record.write().index())) {
                    apply(record, shard, history.shards());
                }
            }
        }
    }

    /** Of odd documents the model knows nothing, keys are no documents, and {@link NameUsers} judge their own. */
    static boolean covers(String index) {
        return !index.equals(ApiClients.ODD) && !index.startsWith("_") && !index.startsWith(NameUsers.PREFIX);
    }

    static JsonNode read(Write write) {
        return ApiJson.MAPPER.readTree(write.doc());
    }

    private void apply(LogRecord record, int shard, int shards) {
        Write write = record.write();
        Map<String, List<Version>> index = indexes.computeIfAbsent(write.index(), created -> new TreeMap<>());
        Version absent = new Version(record.position(), null, 0);
        NavigableMap<Long, String> changed = changes.computeIfAbsent(shard, first -> new TreeMap<>());
        if (write.op() == Op.DROP) {
            // As the manual tells consumers, a second drop with the same doc changes nothing.
            if (!drops.add(shard + "/" + write.index() + "/" + read(write))) {
                return;
            }
            changed.put(record.position(), describe(record.position(), write.index(), null, null));
            index.forEach((id, versions) -> {
                if (Write.shardOf(write.index(), id, shards) == shard) {
                    versions.add(absent);
                }
            });
            return;
        }
        List<Version> versions =
                index.computeIfAbsent(write.id(), unseen -> new ArrayList<>(List.of(new Version(-1, null, 0))));
        Version old = versions.getLast();
        Long before = old.n();
        JsonNode doc = read(write);
        if (write.op() == Op.DELETE) {
            versions.add(absent);
        } else if (write.op() == Op.UPSERT && !doc.path("price").isString()) {
            versions.add(new Version(
                    record.position(),
                    doc.path("n").longValue(),
                    doc.path("price").asDouble(0)));
        } else if (write.op() == Op.ADD && before != null) {
            versions.add(new Version(record.position(), before + doc.path("n").longValue(), old.price()));
        } else {
            rejections.add(shard + ":" + record.position());
        }
        Version now = versions.getLast();
        if (now.position() == record.position() && (before != null || now.n() != null)) {
            changed.put(record.position(), describe(record.position(), write.index(), write.id(), now.n()));
        }
    }

    static String describe(long position, String index, @Nullable String id, @Nullable Long n) {
        return position + " " + index + "/" + id + "=" + n;
    }

    /** What a shard's writes did, from one position up to another. */
    List<String> changes(int shard, long from, long to) {
        return List.copyOf(
                changes.getOrDefault(shard, new TreeMap<>()).subMap(from, to).values());
    }

    /** The {@code n} of each document, after the writes below a position that depends on its id. */
    Map<String, Long> documentsBelow(String index, ToLongFunction<String> position) {
        Map<String, Long> documents = new TreeMap<>();
        indexes.getOrDefault(index, Map.of())
                .forEach((id, versions) -> versions.reversed().stream()
                        .filter(version -> version.position() < position.applyAsLong(id))
                        .findFirst()
                        .map(Version::n)
                        .ifPresent(n -> documents.put(id, n)));
        return documents;
    }

    Set<String> indexes() {
        return indexes.keySet();
    }

    Set<String> everIn(String index) {
        return indexes.getOrDefault(index, Map.of()).keySet();
    }

    /** Whether the document had this {@code n}, or none, at any time after all below {@code floor} was applied. */
    boolean heldSince(long floor, String index, String id, @Nullable Long n) {
        for (Version version : indexes.getOrDefault(index, Map.of())
                .getOrDefault(id, List.of(new Version(-1, null, 0)))
                .reversed()) {
            if (Objects.equals(version.n(), n)) {
                return true;
            }
            if (version.position() < floor) {
                break;
            }
        }
        return false;
    }

    /** The {@code n} of each document that is there in the end, and costs at least this. */
    Map<String, Long> documents(String index, double leastPrice) {
        Map<String, Long> documents = new TreeMap<>();
        indexes.getOrDefault(index, Map.of()).forEach((id, versions) -> {
            Long n = versions.getLast().n();
            if (n != null && versions.getLast().price() >= leastPrice) {
                documents.put(id, n);
            }
        });
        return documents;
    }

    /** Each as {@code SHARD:POSITION}. */
    Set<String> rejections() {
        return rejections;
    }
}
