package dev.shardlog.query.reads;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Role;
import dev.shardlog.documents.mapping.HiddenFields;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.MappingJson;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.messages.ExportMessages;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Principal;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ObjectNode;

/** Opens one view of an index on a replica of each partition, and reads its pages. It keeps nothing, so any node can go on. */
public final class ExportClient {
    /** Starts the key of a view that has {@link HiddenFields}, so that knowing the key is not enough to read it. */
    private static final String HIDING = "h";

    private static final Pattern PART = Pattern.compile("(" + HIDING + "?[0-9a-f]{32})\\.(.+)");

    private final Access access;
    private final ReplicaSelector replicas;

    private record Part(Partition partition, String key, ExportMessages.Opened opened) {}

    public ExportClient(Access access, ReplicaSelector replicas) {
        this.access = access;
        this.replicas = replicas;
    }

    /** {@code POST /INDEX/_export}. The view has every write acknowledged before the call. */
    public CompletableFuture<JsonReply> open(String name, boolean withDeletions, Principal caller) {
        return access.read(state -> access.mappings.resolve(state, name)).thenCompose(index -> {
            requireOpen(index, caller);
            ClusterState state = access.metadata.state();
            return access.tailsOf(state.shardNumbers())
                    .thenCompose(tails -> Futures.all(state.layout().partitions().stream()
                            .map(partition -> open(partition, tails, index, withDeletions))
                            .toList()))
                    // Only a later mapping is sure to have the fields of all those documents.
                    .thenCompose(parts -> access.read(later -> access.mappings.find(later, index.index()))
                            .thenApply(mapping -> {
                                if (mapping == null) {
                                    throw Names.noSuchIndex(name);
                                }
                                requireOpen(mapping, caller);
                                return render(mapping, parts);
                            }));
        });
    }

    private static void requireOpen(Mapping index, Principal caller) {
        if (index.hidesFields() && !HiddenFields.areOpenTo(caller)) {
            throw HiddenFields.refusal("an export of [" + index.name() + "]");
        }
    }

    private CompletableFuture<Part> open(
            Partition partition, Map<Integer, Long> tails, Mapping index, boolean withDeletions) {
        long[] floors = partition.shards().stream()
                .mapToLong(shard -> Access.tailIn(tails, shard))
                .toArray();
        RandomGenerator random = access.loop.random();
        String key = (index.hidesFields() ? HIDING : "") + "%016x%016x".formatted(random.nextLong(), random.nextLong());
        ExportMessages.Open request = new ExportMessages.Open(
                key, new IndexerMessages.Target(partition.id(), floors), index.index(), withDeletions);
        return replicas.any(partition.replicas(), again -> request)
                .thenApply(opened -> new Part(partition, key, opened));
    }

    private static JsonReply render(Mapping mapping, List<Part> parts) {
        ObjectNode json = Json.object()
                .put("index", mapping.name())
                .put("generation", Names.generationOf(mapping.index()))
                .set("definition", MappingJson.renderWhole(mapping));
        NavigableMap<Integer, Long> positions = new TreeMap<>();
        for (Part part : parts) {
            json.withArrayProperty("parts").add(part.key() + "." + part.opened().indexer());
            for (int slot = 0; slot < part.opened().positions().length; slot++) {
                positions.put(part.partition().shards().get(slot), part.opened().positions()[slot]);
            }
        }
        positions.forEach(
                (shard, position) -> json.withObjectProperty("positions").put(shard.toString(), position));
        return JsonReply.of(200, json);
    }

    /** {@code GET /_log/exports/PART}. */
    public CompletableFuture<byte[]> read(String part, long page, Principal caller) {
        Matcher words = PART.matcher(part);
        if (!words.matches()) {
            throw Failure.invalid("[" + part + "] is not a part of an export");
        }
        if (part.startsWith(HIDING) && !HiddenFields.areOpenTo(caller)) {
            throw HiddenFields.refusal("this export");
        }
        return access.begin().thenCompose(state -> {
            Member holder = state.members().get(words.group(2));
            if (holder == null || holder.role() != Role.INDEXER) {
                throw ExportMessages.missing();
            }
            if (!holder.up()) {
                throw Failure.retryable(holder.name() + ", which has that part of the export, does not answer");
            }
            return replicas.call(holder.name(), new ExportMessages.Read(words.group(1), page))
                    .thenApply(ExportMessages.Page::lines);
        });
    }
}
