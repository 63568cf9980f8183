package dev.shardlog.gateway.documents;

import static java.util.Objects.requireNonNull;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.documents.writes.DocumentWalker;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import org.jspecify.annotations.Nullable;

/** One {@link Action} on its way. The loop and the workers take turns with it, and never share it. */
final class Item {
    final Action action;
    private final boolean keyed;

    /** The name that was given, until it is known which index that stands for. */
    String index;

    /** The primary term of that index, once the write is logged. */
    long term;

    @Nullable
    String id;

    /** Why it is not known to be in the log. */
    @Nullable
    Failure failure;

    @Nullable
    Ack ack;

    Outcome outcome = Outcome.FORGOTTEN;

    /** The generation of its index's name in which a plain delete has found nothing; otherwise -1. */
    int generation = -1;

    /** Whether its request asked for a refresh that did not finish. */
    boolean unrefreshed;

    /** Whether it resends a write of 0.6.0 or earlier, whose entry it has to equal. */
    boolean predatesUpgrade;

    Item(Action action, boolean keyed) {
        this.keyed = keyed;
        this.action = action;
        this.index = action.name();
        this.id = action.id();
        this.failure = action.refusal();
    }

    /** As in OpenSearch, only a delete with an external version creates its index. */
    boolean isPlainDelete() {
        return action.verb() == Action.Verb.DELETE && !action.conditions().isExternal();
    }

    Write toWrite() {
        Conditions conditions = action.conditions();
        if (keyed) {
            conditions = conditions.with(Conditions.KEYED);
        }
        if (isPlainDelete() && !predatesUpgrade) {
            conditions = conditions.with(Conditions.KEEP_ABSENT);
        }
        return new Write(action.verb().op, action.name(), requireNonNull(id), action.doc(), conditions.encode());
    }

    /** Takes what a replica says of the write, which has an ack. */
    void settle(Outcome found) {
        generation = found.generation();
        outcome = found.at(requireNonNull(ack).position());
    }

    /** Null if the write did what it could, which includes finding nothing to delete. */
    @Nullable
    ApiError error() {
        if (ack == null) {
            Failure cause = requireNonNull(failure);
            return cause.kind() == Failure.Kind.UNKNOWN ? unknown(cause.getMessage()) : ApiError.of(cause);
        }
        return switch (outcome.kind()) {
            case CREATED, UPDATED, DELETED, NOOP -> whyIncomplete(ack);
            case NOT_FOUND ->
                action.verb() == Action.Verb.DELETE
                        ? null
                        : ApiError.of(404, "document_missing_exception", "[" + id + "]: document missing");
            case CONFLICT -> ApiError.of(Failure.conflict(outcome.reason()));
            case REJECTED ->
                ApiError.of(
                        400,
                        outcome.reason().startsWith(DocumentWalker.STRICT)
                                ? "strict_dynamic_mapping_exception"
                                : "mapper_parsing_exception",
                        outcome.reason());
            case NO_INDEX -> ApiError.of(404, "index_not_found_exception", outcome.reason());
            case ACCEPTED, FORGOTTEN ->
                unknown("the write is durable at position " + ack.position() + " of shard " + ack.shard()
                        + ", but no replica can tell what it did");
        };
    }

    /** Null if a write that was applied got all else that its request asked for. */
    private @Nullable ApiError whyIncomplete(Ack at) {
        String applied = "the write is applied, at position " + at.position() + " of shard " + at.shard();
        return unrefreshed
                ? unknown(applied + ", but its refresh did not finish in time, so a search may miss it")
                : null;
    }

    /** Clients send a request again after a 503, and without a key that would be a second write. They do not after a 500. */
    private ApiError unknown(String reason) {
        ApiError error = ApiError.of(Failure.unknown(reason));
        return keyed ? error : ApiError.of(500, error.error().type(), "the outcome is unknown: " + reason);
    }
}
