package dev.shardlog.cli.load;

import static dev.shardlog.client.api.HttpApi.await;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.Rejections;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.MappingJson;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.documents.writes.Effects;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads and extends the mapping of the index that a file is loaded into. */
final class IndexMapping {
    /** The {@link Failure#label} for a name that no longer stands for what the load began with. */
    static final String REPLACED = "replaced";

    private static final Duration PAUSE = Duration.ofMillis(200);

    private final HttpApi api;
    private final Duration patience;
    private final String name;
    private final String path;

    /** Differs from {@link #path} once the name is known to be an alias. */
    private String pathToExtend;

    /** The index as {@link #fields} last found it. */
    private ObjectNode whole = Json.object();

    /** Where the load may write, once {@link #fields} has found an index: to that one, or wherever its alias leads. */
    private @Nullable String scope;

    IndexMapping(HttpApi api, String index, Duration patience) {
        this.patience = patience;
        this.api = api;
        this.name = index;
        this.path = "/" + HttpApi.escape(index);
        this.pathToExtend = path;
    }

    /** Those of the index that takes the writes. Empty if there is none. It fails if what an earlier call found is gone. */
    Map<String, Field> fields() {
        Map.Entry<String, JsonNode> index;
        try {
            index = call("GET", "/_log/mappings" + path, "")
                    .properties()
                    .iterator()
                    .next();
        } catch (Failure refused) {
            if (scope != null && refused.kind() == Failure.Kind.NOT_FOUND) {
                throw replaced();
            }
            if (saysNothing(refused)) {
                throw refused;
            }
            return Map.of();
        }
        pathToExtend = "/" + HttpApi.escape(index.getKey());
        whole = (ObjectNode) index.getValue();
        String found = index.getKey().equals(name)
                ? generation().substring(0, generation().indexOf('/'))
                : Conditions.anyIndexBut(name);
        if (scope != null && !scope.equals(found)) {
            throw replaced();
        }
        scope = found;
        return MappingJson.parseWhole(index.getValue());
    }

    private static boolean saysNothing(Failure refused) {
        return refused.isTransient() || refused.label().equals(ApiError.FOREIGN);
    }

    /** The same writes, which neither bring back a deleted index nor change one that has taken its name. */
    List<Write> confine(List<Write> writes) {
        String only = scope;
        return only == null
                ? writes
                : writes.stream().map(write -> Conditions.confine(write, only)).toList();
    }

    Rejections requireNotReplaced(Rejections rejections) {
        String reason = Effects.INDEX_REPLACED.reason();
        if (rejections.rejected().stream().anyMatch(row -> row.reason().equals(reason))) {
            throw replaced();
        }
        return rejections;
    }

    private Failure replaced() {
        return Failure.conflict(
                        name + " was deleted or replaced during the load, and the rest of the file was not loaded")
                .as(REPLACED);
    }

    /** As {@link #fields} last found it. It changes when the name's writes go elsewhere, and is empty if there was no index. */
    String generation() {
        return whole.path("generation").asString("");
    }

    /** That index's settings and mapping, as an export has them. */
    JsonNode definition() {
        return whole.deepCopy().without("generation");
    }

    Mapping mapping() {
        if (whole.isEmpty()) {
            return new Mapping("", 0, Map.of());
        }
        return mappingOf(definition());
    }

    /** Reads the index's mapping, or else the one that its template would give it. */
    Mapping foresee() {
        fields();
        try {
            return whole.isEmpty()
                    ? mappingOf(
                            call("GET", "/_log/mappings" + path + "?as_new", "").path(name))
                    : mapping();
        } catch (Failure refused) {
            if (saysNothing(refused)) {
                throw refused;
            }
            return mapping();
        }
    }

    static Mapping mappingOf(JsonNode definition) {
        Declaration declared = MappingJson.declareWhole(definition);
        return new Mapping("", 0, declared.fields(), declared.definition());
    }

    /** Creates the index just as an export describes it, unless the name is taken. */
    void create(JsonNode definition) {
        try {
            call("PUT", "/_log/mappings" + path, definition.toString());
        } catch (Failure refused) {
            fields();
            if (generation().isEmpty()) {
                throw refused;
            }
        }
    }

    /** The last write of a document that {@link #get} gave. Empty if it is too old to tell. */
    Optional<LogRecord> lastWriteOf(JsonNode document) {
        Write any = Write.delete(
                document.path("_index").asString(), document.path("_id").asString());
        try {
            return persist(patience, () -> {
                int shard = any.shard(await(api.routes()).shards());
                return await(api.read(shard, document.path("_seq_no").asLong(), 1, Duration.ZERO)).records().stream()
                        .findFirst();
            });
        } catch (Failure refused) {
            if (refused.kind() != Failure.Kind.GONE) {
                throw refused;
            }
            return Optional.empty();
        }
    }

    /** Whether a document that {@link #get} gave is just as a row has it. */
    static boolean holds(JsonNode document, Write row) {
        return document.path("_source").equals(ApiJson.MAPPER.readTree(row.doc()));
    }

    /** What {@code _mget} answers for each of these documents of that index. */
    List<JsonNode> get(List<String> ids) {
        ObjectNode body = Json.object();
        ids.forEach(body.putArray("ids")::add);
        return ids.isEmpty()
                ? List.of()
                : call("POST", pathToExtend + "/_mget", body.toString())
                        .path("docs")
                        .valueStream()
                        .toList();
    }

    /** The ids of that index's rejections that are on record. It fails if there are more than {@code most}. */
    Set<String> rejectedIds(int most) {
        Set<String> ids = new HashSet<>();
        String first = "/_log/rejections?limit=1000&index=" + pathToExtend.substring(1);
        for (String target = first; ; ) {
            JsonNode page = call("GET", target, "");
            if (page.path("total").asLong(0) > most) {
                throw Failure.invalid("the index has rejected over " + most + " writes");
            }
            page.path("rejections")
                    .forEach(rejection -> ids.add(rejection.path("id").asString("")));
            if (!page.hasNonNull("next")) {
                return ids;
            }
            target = first + "&from=" + HttpApi.escape(page.path("next").asString());
        }
    }

    /** It may be gone already, after an answer that was lost. */
    void deleteProducer(String producer) {
        try {
            call("DELETE", "/_log/producers/" + producer, "");
        } catch (Failure refused) {
            if (refused.kind() != Failure.Kind.NOT_FOUND) {
                throw refused;
            }
        }
    }

    /** Creates the index by its template. A plain log has none, and any other refusal comes again with the writes. */
    void create() {
        put(path, "{}");
        fields();
    }

    /**
     * A field that the index has already keeps its type. Numbers are left to the index, whose own type for them stays exact
     * whatever a later file holds.
     */
    void declare(Map<String, Field> fields) {
        fields();
        List<String> declared = fields.entrySet().stream()
                .filter(field -> !field.getValue().dynamicNumber())
                .map(Map.Entry::getKey)
                .toList();
        if (extend(declared, fields)) {
            return;
        }
        if (extend(List.of(), fields)) {
            declared.forEach(each -> extend(List.of(each), fields));
        }
        // An alias may lead to another index by now, which gets the rows.
        String tried = generation();
        fields();
        if (!generation().equals(tried)) {
            declare(fields);
        }
    }

    private boolean extend(List<String> paths, Map<String, Field> fields) {
        Map<String, Field> withParents = new HashMap<>();
        for (String each : paths) {
            for (String part = each; !part.isEmpty(); part = Mapping.parentOf(part)) {
                withParents.put(part, fields.getOrDefault(part, Field.of(FieldType.OBJECT)));
            }
        }
        return put(
                pathToExtend + "/_mapping"
                        + (generation().isEmpty() ? "" : "?generation=" + HttpApi.escape(generation())),
                MappingJson.render(new Mapping("", 0, withParents, mapping().definition()))
                        .retain("properties")
                        .toString());
    }

    /** Every request here may be repeated, and a load goes on through a failover. */
    private JsonNode call(String method, String target, String body) {
        return persist(patience, () -> await(api.call(method, target, body)));
    }

    static <T> T persist(Duration patience, Supplier<T> attempt) {
        long beganNs = System.nanoTime();
        while (true) {
            try {
                return attempt.get();
            } catch (Failure failure) {
                if (!failure.isTransient() || System.nanoTime() - beganNs >= patience.toNanos()) {
                    throw failure;
                }
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }

    private boolean put(String target, String body) {
        try {
            call("PUT", target, body);
            return true;
        } catch (Failure refused) {
            if (refused.kind() != Failure.Kind.INVALID && refused.kind() != Failure.Kind.NOT_FOUND) {
                throw refused;
            }
            return false;
        }
    }
}
