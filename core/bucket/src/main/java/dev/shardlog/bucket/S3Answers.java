package dev.shardlog.bucket;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.runtime.Failure;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;

/** Checks that an answer is one to the question asked. The SDK takes any 200 for success. */
final class S3Answers {
    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes[ =](\\d{1,18})-\\d+/(?:(\\d{1,18})|\\*)");

    private S3Answers() {}

    /** A store that has stored an object answers with its tag, and with no body. */
    static void requireStored(PutObjectResponse stored) {
        if (stored.eTag() == null || hasBody(stored.sdkHttpResponse())) {
            throw Failure.unknown("the store answered a put with a body or with no ETag, so it may not have stored it");
        }
    }

    static boolean hasBody(SdkHttpResponse http) {
        return http.statusCode() != 204
                && http.firstMatchingHeader("Content-Length")
                        .map(length -> !length.equals("0"))
                        .orElseGet(() -> http.firstMatchingHeader("Content-Type")
                                .orElse("")
                                .contains("xml"));
    }

    /**
     * Fails unless the bytes received are those from {@code offset}, up to {@code length} or the object's end.
     *
     * @param contentRange null if the store sent the whole object
     */
    static void requireRange(long offset, int length, @Nullable String contentRange, int received) {
        boolean matches = offset == 0 && received <= length;
        if (contentRange != null) {
            Matcher sent = CONTENT_RANGE.matcher(contentRange);
            matches = sent.matches()
                    && Long.parseLong(sent.group(1)) == offset
                    && (sent.group(2) == null
                            ? received <= length
                            : received == Math.min(length, Long.parseLong(sent.group(2)) - offset));
        }
        if (!matches) {
            throw Failure.invalid("the store does not return the range asked for");
        }
    }

    /** Leaves out keys that lack the prefix, since cleanup deletes what a listing gives it. */
    static Bucket.Listing listing(ListObjectsV2Response page, String root, String prefix, @Nullable String token) {
        if (page.isTruncated() == null) {
            throw Failure.unknown("the store answered a listing with something else");
        }
        String next = page.isTruncated() ? page.nextContinuationToken() : null;
        if (page.isTruncated() && (next == null || next.isEmpty() || next.equals(token))) {
            throw Failure.unknown("the store cut a listing short, with no token to go on from");
        }
        return new Bucket.Listing(
                page.contents().stream()
                        .filter(item -> item.key() != null && item.key().startsWith(root + prefix))
                        .map(item -> new Bucket.Item(
                                item.key().substring(root.length()), requireNonNullElse(item.size(), 0L)))
                        .toList(),
                next);
    }
}
