package dev.shardlog.client.api;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Printable;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** An error in OpenSearch's shape, and the only place where a {@link Failure} becomes a status or the reverse. */
public record ApiError(Detail error, int status) {
    /** The {@link Failure#label} of an error answer that the cluster did not word. */
    public static final String FOREIGN = "foreign_answer";

    /**
     * As in OpenSearch, some error answers have no error: those about a missing document, scroll or template, a write by query,
     * and health. Each is empty or has one of these members.
     */
    private static final List<String> OTHER_SHAPES =
            List.of("_index", "_id", "found", "num_freed", "took", "failures", "index_templates", "timed_out");

    private static final int KEPT_AT_EACH_END = 1000;

    /** What went wrong. OpenSearch's clients look for {@code root_cause}, so it repeats the type and the reason. */
    public record Detail(List<Cause> rootCause, String type, String reason) {}

    public record Cause(String type, String reason) {}

    public static ApiError of(int status, String type, String reason) {
        String brief = shortened(Printable.withoutSecrets(reason));
        return new ApiError(new Detail(List.of(new Cause(type, brief)), type, brief), status);
    }

    /** A reason may quote megabytes of its request. What explains the quotation stands before or after it. */
    private static String shortened(String reason) {
        if (reason.codePointCount(0, reason.length()) <= 2 * KEPT_AT_EACH_END) {
            return reason;
        }
        return reason.substring(0, reason.offsetByCodePoints(0, KEPT_AT_EACH_END))
                + "..."
                + reason.substring(reason.offsetByCodePoints(reason.length(), -KEPT_AT_EACH_END));
    }

    public static ApiError of(Failure failure) {
        ApiError byKind = byKind(failure);
        return failure.label().isEmpty() ? byKind : of(byKind.status(), failure.label(), failure.getMessage());
    }

    private static ApiError byKind(Failure failure) {
        String reason = failure.getMessage();
        return switch (failure.kind()) {
            case INVALID -> of(400, "illegal_argument_exception", reason);
            case DENIED -> of(401, "security_exception", reason);
            case FORBIDDEN -> of(403, "security_exception", reason);
            case INTERNAL -> of(500, "internal_server_error", reason);
            case NOT_FOUND -> of(404, "resource_not_found_exception", reason);
            case CONFLICT -> of(409, "version_conflict_engine_exception", reason);
            case GONE -> of(410, "gone_exception", reason);
            case TOO_LARGE -> of(413, "content_too_long_exception", reason);
            case OVERLOADED -> of(429, "rejected_execution_exception", reason);
            case RETRYABLE, SEALED -> of(503, "unavailable_exception", reason);
            case UNKNOWN -> of(503, "outcome_unknown_exception", reason);
        };
    }

    /**
     * Reads an error answer. One that the cluster did not word, as from a proxy, says nothing about a document, an index or the
     * request, so it never gets a kind from which a caller would conclude that.
     *
     * @param hasBody false for the answer to a {@code HEAD}, which has to be believed
     */
    static Failure failureOf(int status, byte[] body, boolean hasBody) {
        JsonNode answer = parse(body);
        if (hasBody && !isTheClusters(answer)) {
            Failure.Kind kind = switch (status) {
                case 401, 403, 413, 429 -> kindOf(status, "");
                default -> status < 500 ? Failure.Kind.INTERNAL : Failure.Kind.UNKNOWN;
            };
            return new Failure(
                            kind, "HTTP status " + status + ", from a proxy or another server that is not the cluster")
                    .as(FOREIGN);
        }
        String type = answer.at("/error/type").asString("");
        JsonNode reason = answer.at("/error/reason");
        return new Failure(kindOf(status, type), reason.isString() ? reason.stringValue() : "HTTP status " + status)
                .as(type.equals(Failure.OVERTAKEN) || type.equals("resource_already_exists_exception") ? type : "");
    }

    /** Whether a read was refused because there are too many, as against for its size. Both have one type, as in OpenSearch. */
    public static boolean isForWantOfTime(Failure failure) {
        return failure.kind() == Failure.Kind.OVERLOADED && failure.getMessage().contains(" time for");
    }

    /** Whether a load balancer says by this answer that it reaches no node. */
    static boolean isFromEmptyBalancer(int status, byte[] body) {
        return status >= 502 && status <= 504 && !isTheClusters(parse(body));
    }

    private static JsonNode parse(byte[] body) {
        try {
            return ApiJson.MAPPER.readTree(body);
        } catch (JacksonException notJson) {
            return ApiJson.MAPPER.missingNode();
        }
    }

    private static boolean isTheClusters(JsonNode answer) {
        return answer.isObject()
                && (answer.isEmpty()
                        || answer.at("/error/type").isString()
                        || answer.path("error").asString("").startsWith("alias")
                        || OTHER_SHAPES.stream().anyMatch(answer::has));
    }

    private static Failure.Kind kindOf(int status, String type) {
        return switch (status) {
            case 401, 403 -> Failure.Kind.DENIED;
            case 404 -> Failure.Kind.NOT_FOUND;
            case 409 -> Failure.Kind.CONFLICT;
            case 410 -> Failure.Kind.GONE;
            case 413 -> Failure.Kind.TOO_LARGE;
            case 429 -> Failure.Kind.OVERLOADED;
            default -> {
                if (status < 500) {
                    yield Failure.Kind.INVALID;
                }
                boolean refused = type.equals(Failure.OVERTAKEN) || type.equals("unavailable_exception");
                yield refused ? Failure.Kind.RETRYABLE : Failure.Kind.UNKNOWN;
            }
        };
    }
}
