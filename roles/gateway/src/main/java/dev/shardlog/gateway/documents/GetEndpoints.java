package dev.shardlog.gateway.documents;

import static dev.shardlog.gateway.http.Permission.READ;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.documents.mapping.HiddenFields;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.JsonBody;
import dev.shardlog.gateway.http.ReadAdmission;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.gateway.http.StrictJson;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.query.hits.HitDetails;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.model.SourceFiltering;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Offload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** Reads documents by id. */
public final class GetEndpoints {
    private static final int MAX_IDS = 10_000;
    private static final int MAX_SOURCE_BYTES = 64 << 20;
    /** An {@code _mget} goes in rounds, so that one that is too large is stopped early. */
    private static final int IDS_PER_ROUND = 100;

    private static final int ANSWER_BYTES = 200;

    /** A document is held as it arrived, as it is written, and in the reply. */
    private static final long COPIES = 3;

    private record Wanted(String name, String id, @Nullable SourceFilter source, boolean whole) {
        SourceFilter shownOf(DocumentClient.Got got) {
            return whole ? SourceFilter.ALL : got.shown();
        }
    }

    /**
     * One document's part of an answer.
     *
     * @param costly whether its filter is no work for the loop, however small the document
     */
    private record Answer(int bytes, boolean costly, BiConsumer<SourceFiltering, JsonGenerator> members) {}

    private final DocumentClient documents;

    public GetEndpoints(DocumentClient documents) {
        this.documents = documents;
    }

    public void addTo(RouteTable routes, ReadAdmission admission) {
        // Every get is real-time, which also serves a client that would accept less.
        String[] parameters = Stream.concat(
                        SourceOptions.PARAMETERS.stream(), Stream.of("realtime", HitDetails.WHOLE_SOURCE))
                .toArray(String[]::new);
        routes.add(READ, "GET /{index}/_doc/{id}", admission.guarding(this::get), parameters);
        routes.add(READ, "GET /{index}/_source/{id}", admission.guarding(this::source), parameters);
        routes.addWithBody(READ, "GET,POST /_mget", admission.guarding(this::getMany), parameters);
        routes.addWithBody(READ, "GET,POST /{index}/_mget", admission.guarding(this::getMany), parameters);
    }

    private CompletableFuture<Reply> get(ApiCall call) {
        Wanted wanted = new Wanted(
                call.index(),
                call.variable("id"),
                SourceOptions.of(call.query(), SourceFilter.ALL),
                asksForWhole(call));
        return documents.get(wanted.name(), wanted.id()).thenCompose(got -> {
            Answer answer = answer(wanted, got);
            return write(
                    call.offload(),
                    answer.bytes(),
                    answer.costly(),
                    () -> DocumentJson.reply(
                            got.document() == null ? 404 : 200,
                            answer.bytes(),
                            out -> answer.members().accept(new SourceFiltering(), out)));
        });
    }

    private CompletableFuture<Reply> source(ApiCall call) {
        SourceFilter filter = SourceOptions.of(call.query(), SourceFilter.ALL);
        if (filter == null) {
            throw Action.invalid("fetching source can not be disabled");
        }
        String id = call.variable("id");
        Wanted wanted = new Wanted(call.index(), id, filter, asksForWhole(call));
        return documents.get(wanted.name(), id).thenCompose(got -> {
            Document document = got.document();
            if (document == null) {
                throw new Failure(Failure.Kind.NOT_FOUND, "Document not found [" + got.index() + "]/[" + id + "]");
            }
            return write(
                    call.offload(),
                    document.source().length,
                    !filter.costsLittle() || !wanted.shownOf(got).costsLittle(),
                    () -> Replies.json(
                            200, new SourceFiltering().apply(wanted.shownOf(got), filter, document.source())));
        });
    }

    /** A caller that may write could put the document back, and would erase the fields that it was not shown. */
    private static boolean asksForWhole(ApiCall call) {
        boolean open = HiddenFields.areOpenTo(call.caller());
        boolean whole = call.flag(HitDetails.WHOLE_SOURCE, open);
        if (whole && !open) {
            throw HiddenFields.refusal("'" + HitDetails.WHOLE_SOURCE + "'");
        }
        return whole;
    }

    private CompletableFuture<Reply> write(Offload offload, int bytes, boolean costly, Supplier<Reply> reply) {
        return documents.memory().during(memory -> {
            memory.add(COPIES * bytes);
            return render(offload, bytes, costly, reply);
        });
    }

    private static CompletableFuture<Reply> render(Offload offload, int bytes, boolean costly, Supplier<Reply> reply) {
        return costly ? offload.run(reply) : offload.run(bytes, reply);
    }

    private static Answer answer(Wanted wanted, DocumentClient.Got got) {
        int bytes = ANSWER_BYTES + (got.document() == null ? 0 : got.document().source().length);
        return new Answer(
                bytes,
                wanted.source() != null
                        && !(wanted.source().costsLittle()
                                && wanted.shownOf(got).costsLittle()),
                (filtering, out) ->
                        DocumentJson.got(got, wanted.id(), wanted.shownOf(got), wanted.source(), filtering, out));
    }

    private CompletableFuture<Reply> getMany(ApiCall call) {
        return documents
                .memory()
                .during(memory -> call.offload()
                        .run(call.body().length, () -> {
                            memory.add(SearchMemory.parsedBytes(call.body()));
                            return parse(call);
                        })
                        .thenCompose(wanted -> documents.read(reader -> getMany(call.offload(), reader, wanted))));
    }

    /** One attempt. A node that has no room says so, rather than fetch the documents again. */
    private CompletableFuture<Reply> getMany(Offload offload, DocumentClient.Reader reader, List<Wanted> wanted) {
        return documents
                .memory()
                .during(memory -> gather(reader, memory, wanted, new ArrayList<>(), 0)
                        .thenCompose(answers -> writeAll(offload, answers)))
                .exceptionally(error -> {
                    Failure failure = Failure.of(error);
                    if (failure.kind() != Failure.Kind.OVERLOADED) {
                        throw failure;
                    }
                    return Replies.error(failure);
                });
    }

    private static CompletableFuture<Reply> writeAll(Offload offload, List<Answer> answers) {
        int bytes = answers.stream().mapToInt(Answer::bytes).sum();
        SourceFiltering filtering = new SourceFiltering();
        return render(
                offload,
                bytes,
                answers.stream().anyMatch(Answer::costly),
                () -> DocumentJson.reply(200, bytes, out -> {
                    out.writeArrayPropertyStart("docs");
                    answers.forEach(answer -> {
                        answer.members().accept(filtering, out.writeStartObject());
                        out.writeEndObject();
                    });
                    out.writeEndArray();
                }));
    }

    /** A missing index is one document's error. A shard that cannot be read fails the whole request. */
    private CompletableFuture<List<Answer>> gather(
            DocumentClient.Reader reader,
            SearchMemory.Reservation memory,
            List<Wanted> all,
            List<Answer> answers,
            long bytes) {
        if (bytes > MAX_SOURCE_BYTES) {
            throw new Failure(
                    Failure.Kind.TOO_LARGE, "the documents have over " + MAX_SOURCE_BYTES + " bytes, the limit");
        }
        if (answers.size() == all.size()) {
            return completedFuture(answers);
        }
        List<Wanted> round = all.subList(answers.size(), Math.min(all.size(), answers.size() + IDS_PER_ROUND));
        return Futures.all(round.stream()
                        .map(wanted -> reader.get(wanted.name(), wanted.id())
                                .handle((got, error) ->
                                        error == null ? answer(wanted, got) : refusal(wanted, Failure.of(error)))
                                .thenApply(answer -> {
                                    memory.add(COPIES * answer.bytes());
                                    return answer;
                                }))
                        .toList())
                .thenCompose(more -> {
                    answers.addAll(more);
                    return gather(
                            reader,
                            memory,
                            all,
                            answers,
                            bytes + more.stream().mapToLong(Answer::bytes).sum());
                });
    }

    private static Answer refusal(Wanted wanted, Failure failure) {
        if (failure.isTransient()) {
            throw failure;
        }
        return new Answer(
                ANSWER_BYTES,
                false,
                (filtering, out) -> out.writeStringProperty("_index", wanted.name())
                        .writeStringProperty("_id", wanted.id())
                        .writePOJOProperty("error", ApiError.of(failure).error()));
    }

    private static List<Wanted> parse(ApiCall call) {
        SourceFilter source = SourceOptions.of(call.query(), SourceFilter.ALL);
        boolean whole = asksForWhole(call);
        StrictJson.checkUtf8(call.body());
        // An id that is a number keeps its spelling, as in a bulk.
        JsonNode body = Json.read(call.body());
        Json.members("_mget", body);
        JsonBody.allowOnly(body, "docs", "ids");
        List<Wanted> wanted = new ArrayList<>();
        for (Map.Entry<String, JsonNode> list : body.properties()) {
            if (!list.getValue().isArray()) {
                throw Failure.invalid("'" + list.getKey() + "' must be an array");
            }
            for (JsonNode element : list.getValue()) {
                JsonNode doc = list.getKey().equals("docs")
                        ? element
                        : StrictJson.MAPPER.createObjectNode().set("_id", element);
                JsonBody.allowOnly(doc, "_index", "_id", "_source");
                wanted.add(new Wanted(
                        call.caller().allowed(text(doc, "_index", call.optional("index"))),
                        text(doc, "_id", null),
                        doc.has("_source") ? SourceFilter.parse(doc.get("_source")) : source,
                        whole));
            }
        }
        if (wanted.isEmpty() || wanted.size() > MAX_IDS) {
            throw Action.invalid("_mget takes 1 to " + MAX_IDS + " documents, not " + wanted.size());
        }
        return wanted;
    }

    private static String text(JsonNode doc, String field, @Nullable String otherwise) {
        JsonNode value = doc.path(field);
        if (value.isString() || value.isNumber()) {
            return value.asString();
        }
        if (otherwise == null || doc.hasNonNull(field)) {
            throw Action.invalid("each document needs a string for '" + field + "'");
        }
        return otherwise;
    }
}
