package dev.shardlog.bucket;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Failure.Kind;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Says what an error of the SDK lets a caller conclude. */
final class S3Errors {
    private S3Errors() {}

    static Throwable unwrap(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }

    /** Only this code means "absent". A bare 404 may come from a proxy, or stand for a missing bucket. */
    static boolean isAbsentKey(Throwable error) {
        return error instanceof S3Exception refusal && code(refusal).equals("NoSuchKey");
    }

    static boolean isAbsentKeyOrVersion(Throwable error) {
        return isAbsentKey(error)
                || (error instanceof S3Exception refusal && code(refusal).equals("NoSuchVersion"));
    }

    /** Only these codes mean that a bucket has no lifecycle rules. The second is Alibaba's. */
    static boolean isAbsentLifecycle(Throwable error) {
        return error instanceof S3Exception refusal
                && (code(refusal).equals("NoSuchLifecycleConfiguration")
                        || code(refusal).equals("NoSuchLifecycle"));
    }

    /** Whether a key is absent because a marker has taken its place in a bucket whose versioning is suspended. */
    static boolean isNullMarker(Throwable error) {
        return markerVersion(error).filter("null"::equals).isPresent();
    }

    /** Whether a key is absent because a new version says that it is deleted. */
    static boolean isDeleteMarker(Throwable error) {
        return markerVersion(error).filter(S3Versioning::namesVersion).isPresent();
    }

    private static Optional<String> markerVersion(Throwable error) {
        if (!(error instanceof S3Exception refusal) || !isAbsentKey(error)) {
            return Optional.empty();
        }
        SdkHttpResponse http = refusal.awsErrorDetails().sdkHttpResponse();
        return http.firstMatchingHeader("x-amz-delete-marker")
                .filter("true"::equals)
                .map(marker -> http.firstMatchingHeader("x-amz-version-id").orElse("unnamed"));
    }

    /** Whether the same request would be refused again. */
    static boolean isFinal(Throwable error) {
        return !classify("", error).isTransient();
    }

    /** Whether the store may want the bucket named in another way. */
    static boolean mayBlameAddress(Throwable error) {
        return isFinal(error) || (error instanceof S3Exception refusal && refusal.statusCode() == 307);
    }

    /** Whether the store is there, lets the caller in and is not busy, so that a request of another form may do better. */
    static boolean blamesRequest(Throwable error) {
        return error instanceof S3Exception refusal
                && (refusal.statusCode() == 500 || classify("", error).kind() == Kind.INVALID);
    }

    /** Gives {@code value} in place of an error of the SDK that is {@code expected}. */
    static <T> CompletableFuture<T> orElse(CompletableFuture<T> call, Predicate<Throwable> expected, T value) {
        return call.exceptionallyCompose(error -> expected.test(unwrap(error))
                ? CompletableFuture.completedFuture(value)
                : CompletableFuture.failedFuture(error));
    }

    /** Whether another endpoint may do better. Throttling and internal errors belong to the whole store. */
    static boolean blamesEndpoint(Throwable error) {
        return error instanceof S3Exception refusal
                ? refusal.statusCode() > 501 && !code(refusal).equals("SlowDown")
                : !(error instanceof Failure);
    }

    static Failure classify(String where, Throwable error) {
        if (error instanceof Failure failure) {
            return failure;
        }
        if (!(error instanceof S3Exception refusal)) {
            return Failure.unknown(where + " did not answer: " + error.getMessage());
        }
        int status = refusal.statusCode();
        String code = code(refusal);
        Kind kind = switch (code) {
            // Ceph refuses a put over its quota with 403, and MinIO with 400. Cleanup may end either.
            case "SlowDown", "QuotaExceeded", "XMinioAdminBucketQuotaExceeded" -> Kind.OVERLOADED;
            case "KMS.ThrottlingException", "ThrottlingException", "Throttling", "RequestLimitExceeded" ->
                Kind.OVERLOADED;
            case "KMS.KMSInternalException", "KMS.DependencyTimeoutException", "KMS.KeyUnavailableException" ->
                Kind.RETRYABLE;
            case "EntityTooLarge" -> Kind.TOO_LARGE;
            case "RequestTimeout",
                    "RequestTimeTooSkewed",
                    "ExpiredToken",
                    "TokenRefreshRequired",
                    "IncompleteBody",
                    "BadDigest",
                    "OperationAborted" -> Kind.RETRYABLE;
            default ->
                switch (status) {
                    case 307 -> Kind.RETRYABLE;
                    case 408 -> Kind.UNKNOWN;
                    case 401, 403 -> Kind.DENIED;
                    case 413 -> Kind.TOO_LARGE;
                    case 429, 507 -> Kind.OVERLOADED;
                    default -> status < 300 || (status >= 500 && status != 501) ? Kind.UNKNOWN : Kind.INVALID;
                };
        };
        String said = refusal.awsErrorDetails() == null
                ? null
                : refusal.awsErrorDetails().errorMessage();
        return new Failure(kind, where + " answered " + status + " " + code + (said == null ? "" : ": " + said));
    }

    private static String code(S3Exception refusal) {
        String code = refusal.awsErrorDetails() == null
                ? null
                : refusal.awsErrorDetails().errorCode();
        return code == null ? "" : code;
    }
}
