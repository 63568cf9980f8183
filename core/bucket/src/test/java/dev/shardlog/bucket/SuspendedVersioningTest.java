package dev.shardlog.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One key of a bucket whose versioning is suspended, where a delete that names no version leaves a marker. */
final class SuspendedVersioningTest extends MockStore {
    private static final String MARKER = "marker";

    /** The newest is first. A marker's id is "null" too. */
    private final Deque<String> versions = new ConcurrentLinkedDeque<>();

    private volatile boolean maySeeStatus = true;
    private volatile boolean mayDeleteVersions = true;

    SuspendedVersioningTest() {
        answers = request -> switch (request.method()) {
            case "POST" -> delete(request.body().contains("<VersionId>null<") ? "null" : "", 200, "<DeleteResult/>");
            case "DELETE" -> delete(request.query().replace("versionId=", ""), 204, "");
            case String _
            when request.query().contains("versioning") ->
                maySeeStatus
                        ? new Answer(
                                200,
                                Map.of(),
                                "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")
                        : refusal(403, "AccessDenied");
            default ->
                get(
                        request.method().equals("HEAD")
                                ? ""
                                : refusal(404, "NoSuchKey").body());
        };
    }

    private Answer get(String absence) {
        String newest = versions.peekFirst();
        if (newest == null) {
            return new Answer(404, Map.of(), absence);
        }
        return newest.equals(MARKER)
                ? new Answer(404, Map.of("x-amz-delete-marker", "true", "x-amz-version-id", "null"), absence)
                : new Answer(200, Map.of("x-amz-version-id", newest), "");
    }

    private Answer delete(String version, int status, String body) {
        if (!version.isEmpty() && !mayDeleteVersions) {
            return refusal(403, "AccessDenied");
        }
        versions.removeAll(version.matches("|null") ? List.of("null", MARKER) : List.of(version));
        if (version.isEmpty()) {
            versions.addFirst(MARKER);
        }
        return new Answer(status, Map.of(), body);
    }

    private void delete() {
        await(any -> bucket.delete(List.of("a")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "v1", "null v2 v1", "marker v1"})
    void aDeleteLeavesNothing(String stored) {
        versions.addAll(List.of(stored.split(" ")));
        delete();
        assertThat(versions).isEmpty();
        assertThat(bucket.litter()).isEmpty();
    }

    @Test
    void aMarkerShowsWhatTheKeysMayNotAsk() {
        maySeeStatus = false;
        delete();
        await(any -> bucket.get("a"));
        delete();
        assertThat(versions).isEmpty();
    }

    @Test
    void keysThatMayDeleteNoVersionStillDeleteAndSayWhatIsLeft() {
        mayDeleteVersions = false;
        versions.add("null");
        delete();
        assertThat(versions).containsExactly(MARKER);
        assertThat(bucket.litter().orElseThrow()).contains("s3:DeleteObjectVersion");

        mayDeleteVersions = true;
        delete();
        assertThat(bucket.litter()).isEmpty();
    }
}
