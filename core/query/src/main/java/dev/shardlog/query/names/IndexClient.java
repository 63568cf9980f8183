package dev.shardlog.query.names;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.MappingJson;
import dev.shardlog.documents.mapping.NameChange;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.query.routing.Access;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Indexes, their mappings and their aliases. It lives on a loop, its calls never throw, and each reflects every change
 * completed before it. An {@code expression} is a list of names, aliases and patterns.
 */
public final class IndexClient {
    /** The way to the writers and the log. A call with a deadline fails transiently at it. */
    public interface Log {
        /** Completes once each shard's owner in these epochs, or a later one, has heard it and has sealed every owner before it. */
        CompletableFuture<?> hold(HoldNames hold, int[] epochs, long deadlineNs);

        /** Completes once each shard's owner knows this version of the metadata, and the drops that are due by it are durable. */
        CompletableFuture<?> release(long version, long deadlineNs);

        /** One page of a shard, from a position below its tail. */
        CompletableFuture<List<LogRecord>> read(int shard, long from);
    }

    /** Signs and commits the one change that a request makes, and resends for this long to learn the outcome. */
    public interface Committer {
        CompletableFuture<ClusterState> commit(Command command, Duration patience);
    }

    private final Access access;
    private final DocumentClient documents;
    private final NameChanger changer;
    private final EarlierWrites earlier;
    private final Principal caller;
    private final Committer committer;

    public IndexClient(DocumentClient documents, Log log) {
        this(
                documents,
                new NameChanger(documents, log),
                new EarlierWrites(documents, log),
                Principal.CLUSTER,
                documents.access.metadata::commit);
    }

    private IndexClient(
            DocumentClient documents,
            NameChanger changer,
            EarlierWrites earlier,
            Principal caller,
            Committer committer) {
        this.access = documents.access;
        this.documents = documents;
        this.changer = changer;
        this.earlier = earlier;
        this.caller = caller;
        this.committer = committer;
    }

    /** The same client, for one request: with its caller's rights, and its way to commit. */
    public IndexClient by(Principal caller, Committer committer) {
        return new IndexClient(documents, changer, earlier, caller, committer);
    }

    /** {@code PUT /INDEX}. */
    public CompletableFuture<JsonReply> create(String index, byte[] request) {
        return access.begin()
                .thenCompose(ready -> {
                    WriteRules.checkIndex(index);
                    JsonNode json = Json.read(request);
                    JsonNode aliases = json instanceof ObjectNode object && object.has("aliases")
                            ? object.remove("aliases")
                            : Json.object();
                    Map<String, Field> fields = parseFields(json);
                    Map<String, Names.Target> targets = AliasJson.parseAll(index, aliases);
                    return access.read(state -> Names.isIndex(state, index) || Names.isAlias(state, index))
                            .thenCompose(taken -> taken ? Done.now() : documents.awaitIndexes())
                            .thenCompose(applied -> changer.change(committer, change -> {
                                change.create(access.mappings, index, fields);
                                targets.forEach((alias, target) -> join(change, alias, target));
                            }));
                })
                .thenApply(done -> JsonReply.of(
                        200, acknowledgement().put("shards_acknowledged", true).put("index", index)));
    }

    /** A further index changes what an alias's searches find, and can take its writes or stop them. */
    private void join(NameChange change, String alias, Names.Target target) {
        if (Names.isAlias(change.before(), alias) && !caller.may(Principal.Right.OPERATE)) {
            throw new Failure(
                    Failure.Kind.FORBIDDEN,
                    caller.lacks(Principal.Right.OPERATE) + ", so it cannot change the alias [" + alias + "]");
        }
        change.addAlias(alias, target);
    }

    private static Map<String, Field> parseFields(JsonNode request) {
        try {
            return MappingJson.parse(request);
        } catch (Failure refused) {
            throw request.path("settings").isEmpty() ? refused.as("mapper_parsing_exception") : refused;
        }
    }

    /** {@code DELETE /INDEX}. A write acknowledged before the call is deleted, and one sent after it starts anew. */
    public CompletableFuture<JsonReply> delete(String list, boolean evenIfAbsent) {
        return access.read(state -> plainNames(list).stream().allMatch(index -> Names.isIndex(state, index)))
                .thenCompose(known -> known ? Done.now() : documents.awaitIndexes())
                .thenCompose(ready -> changer.change(
                        committer,
                        change -> plainNames(list).stream()
                                .filter(index -> !evenIfAbsent
                                        || Names.isClearing(change.before(), index)
                                        || Names.isIndex(change.before(), index))
                                .forEach(change::delete)))
                .thenApply(done -> JsonReply.of(200, acknowledgement()));
    }

    private static List<String> plainNames(String list) {
        List<String> names = Names.parts(list);
        if (names.stream().anyMatch(name -> name.contains("*"))) {
            throw Failure.invalid("deleting by a pattern, such as [" + list + "], is not supported; name each index");
        }
        return names;
    }

    /** {@code GET /INDEX}. */
    public CompletableFuture<JsonReply> describe(String expression) {
        return read(expression, (state, indexes) -> {
            Map<String, ObjectNode> aliases = AliasJson.render(state, List.of("*"));
            return byIndex(indexes, (mapping, json) -> {
                json.set("aliases", aliases.getOrDefault(mapping.name(), Json.object()));
                json.set("mappings", MappingJson.render(mapping));
                json.putObject("settings")
                        .putObject("index")
                        .put("number_of_shards", Integer.toString(state.shards().size()))
                        .put(
                                "number_of_replicas",
                                Integer.toString(state.layout().replicasOf(0).size() - 1))
                        .put("provided_name", mapping.name());
            });
        });
    }

    private <T> CompletableFuture<T> read(String expression, BiFunction<ClusterState, List<Mapping>, T> answer) {
        return access.read(expression, answer).exceptionallyCompose(error -> {
            if (Failure.of(error).kind() != Failure.Kind.NOT_FOUND) {
                return failedFuture(error);
            }
            return documents.awaitIndexes().thenCompose(applied -> access.read(expression, answer));
        });
    }

    /** {@code GET /INDEX/_mapping}. */
    public CompletableFuture<JsonReply> mapping(String expression) {
        return read(
                expression,
                (state, indexes) ->
                        byIndex(indexes, (mapping, json) -> json.set("mappings", MappingJson.render(mapping))));
    }

    /** {@code GET /_log/mappings/NAME}: that of the one index which takes the name's writes. */
    public CompletableFuture<JsonReply> mappingForWrites(String name) {
        return access.read(state -> {
                    WriteRules.checkIndex(name);
                    String index = Names.writeIndex(name, Names.of(state, name).targets());
                    if (index == null) {
                        throw Aliases.noWriteIndex(name);
                    }
                    return index;
                })
                .thenCompose(index -> read(
                        index,
                        (state, indexes) ->
                                byIndex(indexes, (mapping, json) -> json.setAll(MappingJson.renderWhole(mapping)))));
    }

    private static JsonReply byIndex(List<Mapping> indexes, BiConsumer<Mapping, ObjectNode> render) {
        ObjectNode json = Json.object();
        indexes.forEach(mapping -> render.accept(mapping, json.putObject(mapping.name())));
        return JsonReply.of(200, json);
    }

    /** {@code PUT /INDEX/_mapping}. It adds fields, and refuses to change one. */
    public CompletableFuture<JsonReply> extend(String name, byte[] request) {
        return access.begin()
                .thenCompose(ready -> {
                    Map<String, Field> fields = parseFields(Json.object().set("mappings", Json.read(request)));
                    return access.read(state -> state)
                            .thenCompose(state -> awaitFields(state, Names.onlyIndex(state, name), fields.keySet()))
                            .thenCompose(applied -> access.persist(() -> access.metadata
                                    .sync()
                                    .thenCompose(state -> extend(state, name, fields))
                                    .handle((state, error) -> onlyOvertaken(error))));
                })
                .thenApply(overtaken -> {
                    if (overtaken.isPresent()) {
                        throw overtaken.get();
                    }
                    return JsonReply.of(200, acknowledgement());
                });
    }

    /** An acknowledged write may be about to make or widen one of these fields. */
    private CompletableFuture<Done> awaitFields(ClusterState state, String index, Set<String> paths) {
        Mapping mapping = access.mappings.find(state, Names.presentScope(state, index));
        if (mapping == null) {
            return documents.awaitIndexes();
        }
        boolean settled = paths.stream()
                .allMatch(
                        path -> mapping.fields().containsKey(path) && !mapping.isWidenedBy(path, Field.DYNAMIC_DOUBLE));
        return settled ? Done.now() : earlier.awaitFields(mapping, paths);
    }

    /** Throws any other error, to be tried again. An order that is overtaken stays so. */
    private static Optional<Failure> onlyOvertaken(@Nullable Throwable error) {
        if (error != null && !Failure.of(error).label().equals(Failure.OVERTAKEN)) {
            throw Failure.of(error);
        }
        return Optional.ofNullable(error).map(Failure::of);
    }

    private CompletableFuture<ClusterState> extend(ClusterState state, String name, Map<String, Field> fields) {
        Mapping mapping = access.mappings.resolve(state, name);
        int added = 0;
        for (Map.Entry<String, Field> field : fields.entrySet()) {
            Field known = mapping.fields().get(field.getKey());
            if (known == null) {
                added++;
            } else if (!known.satisfies(field.getValue())) {
                throw Failure.invalid("mapper [" + field.getKey() + "] cannot be changed"
                        + (known.type() == field.getValue().type()
                                ? ", not even by a new multi-field; add a field, or load a new index and swap an alias"
                                : " from type [" + known.type().label() + "] to ["
                                        + field.getValue().type().label() + "]"));
            }
        }
        if (mapping.fields().size() + added > Mapping.MAX_FIELDS) {
            throw Failure.invalid("the index would have more than " + Mapping.MAX_FIELDS + " fields");
        }
        return added == 0
                ? completedFuture(state)
                : committer
                        .commit(
                                access.mappings.extend(state, mapping.index(), fields),
                                access.loop.timings().metadataCall())
                        .exceptionally(Access::retryConflict);
    }

    /** {@code POST /_aliases}. All of its actions take effect at one moment, or none does. */
    public CompletableFuture<JsonReply> changeAliases(byte[] request) {
        return acknowledged(change -> AliasActions.apply(Json.read(request), change));
    }

    /** {@code PUT /INDEX/_alias/NAME}. */
    public CompletableFuture<JsonReply> addAlias(String expression, String alias, byte[] request) {
        return acknowledged(change -> AliasActions.add(expression, alias, Json.read(request), change));
    }

    /** {@code DELETE /INDEX/_alias/NAME}. */
    public CompletableFuture<JsonReply> removeAliases(String expression, String aliases) {
        return acknowledged(change -> AliasActions.remove(expression, aliases, change));
    }

    /** {@code GET /INDEX/_alias/NAME}. Without names, indexes that have no alias are listed too. */
    public CompletableFuture<JsonReply> aliases(String expression, @Nullable String names) {
        String list = requireNonNullElse(names, "*");
        return read(expression, Map::entry)
                .thenCompose(read -> access.names
                        .run(read.getKey(), list, () -> AliasJson.render(read.getKey(), Names.parts(list)))
                        .thenApply(aliases -> listAliases(read.getValue(), aliases, names)));
    }

    private static JsonReply listAliases(
            List<Mapping> indexes, Map<String, ObjectNode> aliases, @Nullable String names) {
        Set<String> missing = new TreeSet<>(Names.parts(requireNonNullElse(names, "*")));
        missing.removeIf(pattern -> pattern.contains("*"));
        ObjectNode json = Json.object();
        for (Mapping mapping : indexes) {
            ObjectNode found = aliases.getOrDefault(mapping.name(), Json.object());
            if (names == null || !found.isEmpty()) {
                json.putObject(mapping.name()).set("aliases", found);
                missing.removeAll(found.propertyNames());
            }
        }
        if (missing.isEmpty()) {
            return JsonReply.of(200, json);
        }
        String error = (missing.size() == 1 ? "alias [" : "aliases [") + String.join(",", missing) + "] missing";
        return JsonReply.of(404, json.put("error", error).put("status", 404));
    }

    private CompletableFuture<JsonReply> acknowledged(Consumer<NameChange> plan) {
        return changer.change(committer, plan).thenApply(done -> JsonReply.of(200, acknowledgement()));
    }

    private static ObjectNode acknowledgement() {
        return Json.object().put("acknowledged", true);
    }
}
