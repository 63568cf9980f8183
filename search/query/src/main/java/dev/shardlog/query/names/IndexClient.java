package dev.shardlog.query.names;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Capacity;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Growth;
import dev.shardlog.documents.mapping.IndexDefinition;
import dev.shardlog.documents.mapping.IndexSettings;
import dev.shardlog.documents.mapping.IndexTemplates;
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
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
        /** Gives each shard's next position, once its owner in these epochs, or a later one, has heard it and has sealed every owner before it. */
        CompletableFuture<Map<Integer, Long>> hold(HoldNames hold, int[] epochs, long deadlineNs);

        /** Completes once each shard's owner knows this version of the metadata, and the drops that are due by it are durable. Gives the microseconds by which timestamps are ahead of the date. */
        CompletableFuture<Long> release(long version, long deadlineNs);

        /** One page of a shard, from a position below its tail. */
        CompletableFuture<List<LogRecord>> read(int shard, long from);
    }

    /** Signs and commits the one change that a request makes, and resends for this long to learn the outcome. */
    public interface Committer {
        CompletableFuture<ClusterState> commit(Command command, Duration patience);
    }

    /** What a change of names does after its writers have stopped, and before it is committed. It may be run again. */
    public interface HeldStep {
        /** @param positions by shard; every write to the held names lies below */
        CompletableFuture<?> run(Map<Integer, Long> positions);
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

    /** The same client, for a request that only reads. */
    public IndexClient by(Principal reader) {
        return by(reader, committer);
    }

    /** Any change of names, at most once. The plan is made anew for each state that it is tried on. */
    public CompletableFuture<Done> change(Consumer<NameChange> plan, HeldStep step) {
        return changer.change(committer, plan, step);
    }

    /** {@code PUT /INDEX}. */
    public CompletableFuture<JsonReply> create(String index, byte[] request) {
        return access.begin().thenCompose(ready -> {
            WriteRules.checkIndex(index);
            JsonNode json = Json.read(request);
            JsonNode aliases = json instanceof ObjectNode object && object.has("aliases")
                    ? object.remove("aliases")
                    : Json.object();

            Map<String, Names.Target> targets = AliasJson.parseAll(index, aliases);
            return create(
                    index,
                    state -> {
                        Declaration declared = IndexTemplates.declare(state, index, json);
                        SlowLogSettings.check(json.path("settings"));
                        return declared;
                    },
                    targets);
        });
    }

    /** {@code PUT /_log/mappings/NAME}: an index just as {@link #mappingForWrites} has shown one, whatever the templates say. */
    public CompletableFuture<JsonReply> createWhole(String index, byte[] request) {
        return access.begin().thenCompose(ready -> {
            WriteRules.checkIndex(index);
            Declaration declared = MappingJson.declareWhole(Json.read(request));
            return create(index, state -> declared, Map.of());
        });
    }

    private CompletableFuture<JsonReply> create(
            String index, Function<ClusterState, Declaration> declare, Map<String, Names.Target> targets) {
        targets.keySet().forEach(caller::allowed);
        return access.read(state -> Names.isIndex(state, index) || Names.isAlias(state, index))
                .thenCompose(taken -> taken ? Done.now() : documents.awaitIndexes())
                .thenCompose(applied -> access.read(declare))
                .thenCompose(declared ->
                        awaitScarceFields().thenCompose(applied -> verified(declared, IndexDefinition.NONE)))
                .thenCompose(declared -> changer.change(committer, change -> {
                    change.create(access.mappings, index, declared);
                    targets.forEach((alias, target) -> join(change, alias, target));
                }))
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

    private CompletableFuture<Declaration> verified(Declaration declared, IndexDefinition before) {
        return documents
                .analysis
                .verify(declared.analysesBeyond(before), caller.name())
                .thenApply(done -> declared);
    }

    /** {@code POST /INDEX/_analyze}, or without an index. */
    public CompletableFuture<JsonReply> analyze(@Nullable String name, byte[] request, Principal asker) {
        return access.read(state -> name == null ? new Mapping("", 0, Map.of()) : access.mappings.resolve(state, name))
                .thenCompose(mapping -> documents.analysis.analyze(mapping, request, asker.name()));
    }

    public TemplateClient templates(IndexTemplates kind) {
        return new TemplateClient(documents, kind, caller.name(), committer);
    }

    /** The indexes that an expression stands for, and the state that has them. */
    public CompletableFuture<Map.Entry<ClusterState, List<Mapping>>> find(String expression) {
        return expression.isEmpty() ? access.read(state -> Map.entry(state, List.of())) : read(expression, Map::entry);
    }

    /** An expression without the names that stand for nothing. It may be empty. */
    public CompletableFuture<String> withoutMissing(String expression) {
        return documents
                .awaitIndexes()
                .thenCompose(applied -> access.read(state -> Names.parts(expression).stream()
                        .filter(part -> part.contains("*") || Names.isIndex(state, part) || Names.isAlias(state, part))
                        .collect(Collectors.joining(","))));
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
    public CompletableFuture<JsonReply> describe(String expression, boolean flat) {
        return read(expression, (state, indexes) -> {
            Map<String, ObjectNode> aliases = AliasJson.render(state, List.of("*"));
            aliases.values()
                    .forEach(own -> own.retain(
                            own.propertyNames().stream().filter(caller::mayUse).collect(Collectors.toSet())));
            return byIndex(indexes, (mapping, json) -> {
                json.set("aliases", aliases.getOrDefault(mapping.name(), Json.object()));
                json.set("mappings", MappingJson.render(mapping));
                json.set("settings", settingsOf(state, mapping, List.of("*"), flat));
            });
        });
    }

    /** {@code GET /INDEX/_settings/NAMES}. */
    public CompletableFuture<JsonReply> settings(String expression, String names, boolean flat) {
        return read(
                expression,
                (state, indexes) -> byIndex(
                        indexes,
                        (mapping, json) -> json.set("settings", settingsOf(state, mapping, Names.parts(names), flat))));
    }

    private static ObjectNode settingsOf(ClusterState state, Mapping mapping, List<String> patterns, boolean flat) {
        ObjectNode shown = IndexSettings.shown(state, mapping);
        shown.retain(shown.propertyNames().stream()
                .filter(name -> patterns.stream().anyMatch(pattern -> Names.matches(pattern, name)))
                .collect(Collectors.toSet()));
        return flat ? shown : IndexSettings.nested(shown);
    }

    /** {@code PUT /INDEX/_settings}. It changes all the indexes or none. */
    public CompletableFuture<JsonReply> configure(String expression, byte[] request) {
        Function<ClusterState, List<Mapping>> indexes =
                state -> access.mappings.requireAll(state, Names.indexes(state, expression));
        return find(expression)
                .thenApply(found -> Json.read(request))
                .thenCompose(json -> declare(indexes, mapping -> awaitAnalysedFields(mapping, json), mapping -> {
                    Declaration declared = Declaration.ofSettings(mapping, json);
                    SlowLogSettings.check(json.has("settings") ? json.get("settings") : json);
                    return declared;
                }));
    }

    /** An acknowledged write may be about to make a field that these settings would index in another way. */
    private CompletableFuture<Done> awaitAnalysedFields(Mapping mapping, JsonNode settings) {
        return Declaration.ofSettings(mapping, settings).indexesNewFieldsUnlike(mapping)
                ? earlier.awaitFields(mapping, Set.of(EarlierWrites.ANY_FIELD))
                : Done.now();
    }

    private <T> CompletableFuture<T> read(String expression, BiFunction<ClusterState, List<Mapping>, T> answer) {
        return access.read(expression, caller.name(), answer).exceptionallyCompose(error -> {
            if (Failure.of(error).kind() != Failure.Kind.NOT_FOUND) {
                return failedFuture(error);
            }
            return documents.awaitIndexes().thenCompose(applied -> access.read(expression, caller.name(), answer));
        });
    }

    /** {@code GET /INDEX/_mapping}. */
    public CompletableFuture<JsonReply> mapping(String expression) {
        return read(
                expression,
                (state, indexes) ->
                        byIndex(indexes, (mapping, json) -> json.set("mappings", MappingJson.render(mapping))));
    }

    /** {@code GET /_log/mappings/NAME}: that of the one index which takes the name's writes. Its {@code generation} stays only while they all go there. */
    public CompletableFuture<JsonReply> mappingForWrites(String name) {
        record Taker(String index, long since) {}
        return access.read(state -> {
                    WriteRules.checkIndex(name);
                    String index = Names.writeIndex(name, Names.of(state, name).targets());
                    if (index == null) {
                        throw Aliases.noWriteIndex(name);
                    }
                    return new Taker(index, AliasHistory.lastMove(state, name));
                })
                .thenCompose(taker -> read(
                        taker.index(),
                        (state, indexes) -> byIndex(
                                indexes,
                                (mapping, json) -> json.put("generation", mapping.index() + "/" + taker.since())
                                        .setAll(MappingJson.renderWhole(mapping)))));
    }

    /** The same with {@code as_new}: what an index of this name would be created with. */
    public CompletableFuture<JsonReply> mappingIfCreated(String name) {
        return access.read(state -> {
            WriteRules.checkIndex(name);
            Declaration declared = IndexTemplates.declare(state, name, Json.object());
            return byIndex(
                    List.of(new Mapping(name, 0, declared.fields(), declared.definition())),
                    (mapping, json) -> json.setAll(MappingJson.renderWhole(mapping)));
        });
    }

    private static JsonReply byIndex(List<Mapping> indexes, BiConsumer<Mapping, ObjectNode> render) {
        ObjectNode json = Json.object();
        indexes.forEach(mapping -> render.accept(mapping, json.putObject(mapping.name())));
        return JsonReply.of(200, json);
    }

    /** {@code PUT /INDEX/_mapping}. It adds fields, and refuses to change one. */
    public CompletableFuture<JsonReply> extend(String name, byte[] request) {
        return extend(name, request, null);
    }

    /** @param generation as {@link #mappingForWrites} has shown it. Any other index of that name then counts as missing */
    public CompletableFuture<JsonReply> extend(String name, byte[] request, @Nullable String generation) {
        return access.begin().thenCompose(ready -> {
            JsonNode json = Json.read(request);
            // What earlier writes make of their new fields must not depend on rules that came after them.
            Set<String> paths = new HashSet<>(Declaration.pathsIn(json));
            if (Stream.of("dynamic", "dynamic_templates", "date_detection").anyMatch(json::has)) {
                paths.add(EarlierWrites.ANY_FIELD);
            }
            return access.read(state -> Names.isIndex(state, Names.onlyIndex(state, name)))
                    .thenCompose(exists -> exists ? Done.now() : documents.awaitIndexes())
                    .thenCompose(applied -> declare(
                            state -> List.of(resolve(state, name, generation)),
                            mapping -> awaitFields(mapping, paths),
                            mapping -> Declaration.ofMappings(mapping, json)));
        });
    }

    private Mapping resolve(ClusterState state, String name, @Nullable String generation) {
        Mapping mapping = access.mappings.resolve(state, name);
        if (generation != null && !generation.startsWith(mapping.index() + "/")) {
            throw Names.noSuchIndex(name);
        }
        return mapping;
    }

    /**
     * It waits before it plans, since planning has a deadline. A plan waits again if a swap has brought another index, or if the
     * declaration itself makes fields scarce. Its command conflicts if that wait has changed anything.
     *
     * @param earlierWrites waits for the acknowledged writes to an index that the declaration could affect
     */
    private CompletableFuture<JsonReply> declare(
            Function<ClusterState, List<Mapping>> indexes,
            Function<Mapping, CompletableFuture<Done>> earlierWrites,
            Function<Mapping, Declaration> request) {
        Waits waits = new Waits(earlierWrites);
        return access.read(state -> Map.entry(indexes.apply(state), Capacity.of(state)))
                .thenCompose(found -> waits.cover(found.getKey(), found.getValue()))
                .thenCompose(applied -> new Replanner(access, committer).commit(state -> {
                    Growth growth = new Growth(state);
                    NewlyHidden hidden = new NewlyHidden(state, access.mappings);
                    Set<Analysis> untried = new LinkedHashSet<>();
                    List<Mapping> mappings = indexes.apply(state);
                    for (Mapping mapping : mappings) {
                        Declaration declared = request.apply(mapping);
                        growth.declare(mapping, declared);
                        hidden.check(mapping, growth.extend(mapping).mapping());
                        untried.addAll(declared.analysesBeyond(mapping.definition()));
                    }
                    return waits.cover(mappings, growth.after())
                            .thenCompose(covered -> documents.analysis.verify(List.copyOf(untried), caller.name()))
                            .thenApply(done -> hidden.guarding(growth.command()));
                }));
    }

    /** Does each of one declaration's waits once. */
    private final class Waits {
        private final Function<Mapping, CompletableFuture<Done>> ofIndex;
        private final Set<String> scopes = new HashSet<>();
        private boolean hasAwaitedAll;

        Waits(Function<Mapping, CompletableFuture<Done>> ofIndex) {
            this.ofIndex = ofIndex;
        }

        CompletableFuture<?> cover(List<Mapping> mappings, Capacity taken) {
            CompletableFuture<?> waited = Done.now();
            for (Mapping mapping : mappings) {
                if (!scopes.contains(mapping.index())) {
                    waited = waited.thenCompose(done -> ofIndex.apply(mapping))
                            .thenRun(() -> scopes.add(mapping.index()));
                }
            }
            return hasAwaitedAll || !taken.isScarce()
                    ? waited
                    : waited.thenCompose(done -> documents.awaitApplied()).thenRun(() -> hasAwaitedAll = true);
        }
    }

    /** An acknowledged write to any index may need the last of the cluster's fields. */
    private CompletableFuture<Done> awaitScarceFields() {
        return Capacity.of(access.metadata.state()).isScarce() ? documents.awaitApplied() : Done.now();
    }

    /** An acknowledged write may be about to make or widen one of these fields. */
    private CompletableFuture<Done> awaitFields(Mapping mapping, Set<String> paths) {
        boolean settled = paths.stream()
                .allMatch(
                        path -> mapping.fields().containsKey(path) && !mapping.isWidenedBy(path, Field.DYNAMIC_DOUBLE));
        return settled ? Done.now() : earlier.awaitFields(mapping, paths);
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
                        .run(
                                read.getKey(),
                                list,
                                caller.name(),
                                () -> AliasJson.render(read.getKey(), Names.parts(list)))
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
