package dev.shardlog.client.api;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Printable;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** An error in OpenSearch's shape, and the only place where a {@link Failure} becomes a status or the reverse. */
public record ApiError(Detail error, int status) {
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

    /** Reads an error answer, which may come from a proxy and not be JSON at all. */
    static Failure failureOf(int status, byte[] body) {
        JsonNode error;
        try {
            error = ApiJson.MAPPER.readTree(body).path("error");
        } catch (JacksonException notJson) {
            error = ApiJson.MAPPER.missingNode();
        }
        String type = error.path("type").asString("");
        boolean overtaken = type.equals(Failure.OVERTAKEN);
        Failure.Kind kind = switch (status) {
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
                boolean refused = overtaken || type.equals("unavailable_exception");
                yield refused ? Failure.Kind.RETRYABLE : Failure.Kind.UNKNOWN;
            }
        };
        JsonNode reason = error.path("reason");
        return new Failure(kind, reason.isString() ? reason.stringValue() : "HTTP status " + status)
                .as(overtaken || type.equals("resource_already_exists_exception") ? type : "");
    }
}
