package dev.shardlog.gateway.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.runtime.Failure;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One write of OpenSearch's document API, checked.
 *
 * @param name an index or an alias
 * @param id null if one is to be generated
 * @param source what of the document its answer includes, if anything
 * @param refusal set if this write is wrong in a way that leaves the rest of its request standing
 */
record Action(
        Verb verb,
        String name,
        @Nullable String id,
        byte[] doc,
        Conditions conditions,
        @Nullable SourceFilter source,
        @Nullable Failure refusal) {

    enum Verb {
        INDEX("index", Op.UPSERT),
        CREATE("create", Op.UPSERT),
        UPDATE("update", Op.SET),
        DELETE("delete", Op.DELETE);

        final String label;
        final Op op;

        Verb(String label, Op op) {
            this.label = label;
            this.op = op;
        }
    }

    /** @param options those of a request's query, or of a line of {@code _bulk} */
    static Action of(Verb asked, String name, @Nullable String id, Map<String, String> options, byte[] body) {
        Verb verb = asked == Verb.INDEX ? verbOf(options.getOrDefault("op_type", "index")) : asked;
        if ((id == null || id.isEmpty()) && (verb == Verb.UPDATE || verb == Verb.DELETE)) {
            throw invalid("id is missing");
        }
        if (id != null && verb != Verb.DELETE && id.getBytes(UTF_8).length > Limits.ID_BYTES) {
            throw invalid("an id must have at most " + Limits.ID_BYTES + " bytes");
        }
        if (verb == Verb.UPDATE) {
            UpdateBody update = UpdateBody.parse(body, SourceOptions.of(options, null));
            if (update.has(Conditions.OR_CREATE) && options.containsKey("if_seq_no")) {
                throw invalid("compare and write operations can not be used with upsert");
            }
            Conditions conditions = conditions(verb, id, options, update.flags());
            if (update.upsert() != null && update.upsert().length > Conditions.MAX_UPSERT_BYTES) {
                return new Action(
                        verb,
                        name,
                        id,
                        update.doc(),
                        conditions,
                        null,
                        new Failure(
                                Failure.Kind.TOO_LARGE,
                                "an [upsert] that differs from [doc] may have " + Conditions.MAX_UPSERT_BYTES
                                        + " bytes"));
            }
            conditions = update.upsert() == null ? conditions : conditions.orCreating(update.upsert());
            return new Action(
                    verb, name, id, update.doc(), conditions, update.source(), refusal(verb, id, update.doc()));
        }
        return new Action(verb, name, id, body, conditions(verb, id, options, 0), null, refusal(verb, id, body));
    }

    private static Verb verbOf(String opType) {
        return switch (opType) {
            case "index" -> Verb.INDEX;
            case "create" -> Verb.CREATE;
            default -> throw Failure.invalid("op_type must be 'create' or 'index', not [" + opType + "]");
        };
    }

    /** The same write, which does nothing if its name has come to stand for another scope. */
    Action onlyIn(String scope) {
        return new Action(verb, name, id, doc, conditions.onlyIn(scope), source, refusal);
    }

    /** The same write, marked as one whose document the cluster has read. */
    Action derived() {
        return new Action(verb, name, id, doc, conditions.with(Conditions.DERIVED), source, refusal);
    }

    /** The same write, failed on its own. */
    Action refusedFor(Failure cause) {
        return new Action(verb, name, id, doc, conditions, source, cause);
    }

    private static Conditions conditions(Verb verb, @Nullable String id, Map<String, String> options, int flags) {
        Conditions.Check versioned = switch (options.getOrDefault("version_type", "internal")) {
            case "internal" -> Conditions.Check.NONE;
            case "external", "external_gt" -> Conditions.Check.EXTERNAL;
            case "external_gte" -> Conditions.Check.EXTERNAL_GTE;
            default -> throw Failure.invalid("no version type match [" + options.get("version_type") + "]");
        };
        boolean external = versioned != Conditions.Check.NONE;
        boolean compares = options.containsKey("if_seq_no") || options.containsKey("if_primary_term");
        boolean creates = verb == Verb.CREATE || id == null;
        if (options.containsKey("version") && !external) {
            throw invalid(
                    "internal versioning can not be used for optimistic concurrency control; use if_seq_no and if_primary_term");
        }
        if (creates && (external || compares)) {
            throw invalid("a write that creates a document takes no version and no if_seq_no; use index, with an id");
        }
        if (external) {
            if (compares || verb == Verb.UPDATE) {
                throw invalid("an external version cannot be used with " + (compares ? "if_seq_no" : "an update"));
            }
            return new Conditions(versioned, number(options, "version", 0), 0, flags);
        }

        return compares
                ? new Conditions(
                        Conditions.Check.SEQ_NO,
                        number(options, "if_seq_no", 0),
                        number(options, "if_primary_term", 1),
                        flags)
                : new Conditions(creates ? Conditions.Check.ABSENT : Conditions.Check.NONE, 0, 0, flags);
    }

    private static long number(Map<String, String> options, String name, long least) {
        String text = options.get(name);
        if (text == null) {
            throw invalid("[" + name + "] is missing");
        }
        long number = text.matches("[0-9]{1,19}") ? Long.parseUnsignedLong(text) : -1;
        if (number < least) {
            throw invalid("[" + name + "] must be a whole number from " + least + " to " + Long.MAX_VALUE + ", not ["
                    + text + "]");
        }
        return number;
    }

    /** An update's doc was parsed with the body around it, so only its size is left to check. */
    private static @Nullable Failure refusal(Verb verb, @Nullable String id, byte[] doc) {
        try {
            if (id != null) {
                WriteRules.checkId(id);
            }
        } catch (Failure refused) {
            return refused;
        }
        try {
            if (verb != Verb.UPDATE || doc.length > Limits.DOCUMENT_BYTES) {
                WriteRules.checkDocument(Write.of(verb.op, "", requireNonNullElse(id, ""), doc));
            }
            return null;
        } catch (Failure refused) {
            return refused.kind() == Failure.Kind.INVALID ? refused.as("mapper_parsing_exception") : refused;
        }
    }

    static Failure invalid(String reason) {
        return Failure.invalid(reason).as("action_request_validation_exception");
    }
}
