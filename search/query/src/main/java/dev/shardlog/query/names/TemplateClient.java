package dev.shardlog.query.names;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.IndexDefinition;
import dev.shardlog.documents.mapping.IndexTemplates;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.runtime.Failure;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** One request's way to the index templates of one kind. It lives on a loop, and its calls never throw. */
public record TemplateClient(
        DocumentClient documents, IndexTemplates kind, String token, IndexClient.Committer committer) {
    public CompletableFuture<JsonReply> put(String name, byte[] request, boolean onlyIfAbsent) {
        return documents.access.begin().thenCompose(ready -> {
            JsonNode body = Json.read(request);
            Declaration declared = kind.check(body);
            SlowLogSettings.check((kind == IndexTemplates.LEGACY ? body : body.path("template")).path("settings"));
            return documents
                    .analysis
                    .verify(declared.analysesBeyond(IndexDefinition.NONE), token)
                    .thenCompose(verified -> commit(state -> kind.put(state, name, body, onlyIfAbsent)));
        });
    }

    public CompletableFuture<JsonReply> remove(String name) {
        return documents.access.begin().thenCompose(ready -> commit(state -> kind.remove(state, name)));
    }

    private CompletableFuture<JsonReply> commit(Function<ClusterState, Command.Put> plan) {
        return new Replanner(documents.access, committer).commit(state -> completedFuture(plan.apply(state)));
    }

    /** @param pattern null for all */
    public CompletableFuture<JsonReply> list(@Nullable String pattern) {
        return documents.access.read(state -> {
            Map<String, JsonNode> found = kind.find(state, requireNonNullElse(pattern, "*"));
            ObjectNode json = Json.object();
            if (kind == IndexTemplates.LEGACY) {
                json.setAll(found);
            } else if (found.isEmpty() && pattern != null && !pattern.contains("*")) {
                throw new Failure(Failure.Kind.NOT_FOUND, "index template [" + pattern + "] is missing")
                        .as("resource_not_found_exception");
            } else {
                ArrayNode list = json.putArray("index_templates");
                found.forEach((name, body) -> list.addObject().put("name", name).set("index_template", body));
            }
            return JsonReply.of(found.isEmpty() && pattern != null ? 404 : 200, json);
        });
    }
}
