package dev.shardlog.query.reads;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.documents.mapping.Analyses;
import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Has an indexer build analysers, since no other node can. It lives on a loop. */
public final class AnalysisClient {
    private static final int MOST_BODY_BYTES = 256 << 10;
    private static final int POSITION_GAP = 100;

    private final Access access;
    private final ReplicaSelector indexers;

    AnalysisClient(Access access, Network network) {
        this.access = access;
        this.indexers = new ReplicaSelector(access, network);
    }

    /** Fails unless each can be built. One that cannot must never reach the metadata, where it would stop its index's indexing. */
    public CompletableFuture<Done> verify(List<Analysis> analyses, String token) {
        CompletableFuture<Done> verified = Done.now();
        for (Analysis analysis : analyses) {
            verified = verified.thenCompose(before -> ask(new IndexerMessages.Analyze(analysis, List.of(), 0, token)))
                    .thenApply(reply -> Done.DONE);
        }
        return verified;
    }

    private CompletableFuture<JsonReply> ask(IndexerMessages.Analyze question) {
        return indexers.any(access.metadata.state().layout().replicasOf(0), again -> question)
                .thenApply(found -> new JsonReply(200, found.json()));
    }

    /** Answers the body of an {@code _analyze}. */
    public CompletableFuture<JsonReply> analyze(Mapping mapping, byte[] request, String token) {
        if (request.length > MOST_BODY_BYTES) {
            throw new Failure(Failure.Kind.TOO_LARGE, "the body of [_analyze] may have " + MOST_BODY_BYTES + " bytes");
        }
        JsonNode json = Json.read(request);
        Json.allow(
                "_analyze",
                json,
                "text",
                "analyzer",
                "normalizer",
                "field",
                "tokenizer",
                "filter",
                "char_filter",
                "explain");
        Unsupported.unlessDefault(json, "explain", "false");
        List<String> texts = Json.scalars("text", json.path("text"));
        if (texts.isEmpty()) {
            throw Failure.invalid("[text] is missing").as("action_request_validation_exception");
        }
        Analysis analysis = chosen(mapping, (ObjectNode) json);
        boolean apart = !mapping.index().isEmpty() || json.has("tokenizer");
        return ask(new IndexerMessages.Analyze(analysis, texts, apart ? POSITION_GAP : 0, token));
    }

    private static Analysis chosen(Mapping mapping, ObjectNode json) {
        Analyses analyses = mapping.analyses();
        for (String whole : List.of("analyzer", "normalizer", "field")) {
            if (json.has(whole)
                    && Stream.of("tokenizer", "filter", "char_filter")
                            .anyMatch(part -> !Json.elements(json.path(part)).isEmpty())) {
                throw Failure.invalid("[" + whole + "] cannot be used with [tokenizer], [filter] or [char_filter]");
            }
        }
        if (json.has("tokenizer")) {
            return analyses.define(json);
        }
        if (json.has("filter") || json.has("char_filter")) {
            return analyses.defineNormalizer(json.without(List.of("text", "explain")));
        }
        if (json.has("analyzer")) {
            return analyses.named(Json.scalar("analyzer", json.get("analyzer")));
        }
        if (json.has("normalizer")) {
            return analyses.normalizer(Json.scalar("normalizer", json.get("normalizer")));
        }
        Field field = json.has("field") ? mapping.searchable(Json.scalar("field", json.get("field"))) : null;
        if (field == null || field.type() == FieldType.TEXT) {
            return mapping.analysisOf(requireNonNullElse(field, Field.DYNAMIC_TEXT));
        }
        if (field.type() != FieldType.KEYWORD) {
            throw Failure.invalid("[_analyze] needs a text or keyword field");
        }
        return requireNonNullElse(mapping.normalizerOf(field), analyses.named("keyword"));
    }
}
