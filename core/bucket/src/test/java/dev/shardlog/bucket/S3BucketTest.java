package dev.shardlog.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpServer;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client against a server that gives whatever answers a test sets. */
class S3BucketTest extends MockStore {
    private <T> void assertUnknown(Function<Bucket, CompletableFuture<T>> call) {
        assertThat(catchThrowableOfType(Failure.class, () -> await(call)))
                .extracting(Failure::kind)
                .isEqualTo(Failure.Kind.UNKNOWN);
    }

    private static Answer page(@Nullable String key, @Nullable String token) {
        return new Answer(
                200,
                Map.of(),
                "<ListBucketResult><IsTruncated>" + (token != null) + "</IsTruncated>"
                        + (token == null ? "" : "<NextContinuationToken>" + token + "</NextContinuationToken>")
                        + (key == null ? "" : "<Contents><Key>c/" + key + "</Key><Size>1</Size></Contents>")
                        + "</ListBucketResult>");
    }

    @Test
    void aStatusOf200ProvesNothingByItself() {
        for (String body : List.of(ERROR, "<html>Please sign in</html>")) {
            answer(Map.of(), body);
            assertUnknown(any -> bucket.put("a", new byte[1]));
            assertUnknown(any -> bucket.list("", ""));
        }
        answer(TAGGED, ERROR);
        assertUnknown(any -> bucket.put("a", new byte[1]));
        assertUnknown(any -> bucket.delete(List.of("a")));
    }

    @Test
    void aDeleteCarriesItsMd5AndAPutDoesNotPayForOne() throws NoSuchAlgorithmException {
        answer(TAGGED, "");
        await(any -> bucket.put("a", new byte[1]));
        answer(Map.of(), "<DeleteResult/>");
        await(any -> bucket.delete(List.of("a")));
        assertThat(asked).filteredOn(request -> request.method().equals("PUT")).allMatch(put -> put.md5() == null);
        Asked delete = asked.stream()
                .filter(request -> request.method().equals("POST"))
                .findFirst()
                .orElseThrow();
        byte[] md5 = MessageDigest.getInstance("MD5").digest(delete.body().getBytes(UTF_8));
        assertThat(delete.md5()).isEqualTo(Base64.getEncoder().encodeToString(md5));
    }

    @Test
    void aListingFollowsTokensThroughEmptyPages() {
        answers = request -> request.query().contains("token=three")
                ? page("b", null)
                : request.query().contains("token=two")
                        ? page(null, "three")
                        : request.query().contains("token=one") ? page("a", "two") : page(null, "one");
        List<Bucket.Item> all = await(any -> bucket.listAll("", ""));
        assertThat(all).extracting(Bucket.Item::key).containsExactly("a", "b");
        assertThat(await(any -> bucket.list("", "")).items())
                .extracting(Bucket.Item::key)
                .containsExactly("a");

        answers = request -> page(null, "same");
        assertUnknown(any -> bucket.listAll("", ""));
    }

    private static Answer lastPage(String... keys) {
        return new Answer(
                200,
                Map.of(),
                Stream.of(keys)
                        .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
                        .collect(joining(
                                "", "<ListBucketResult><IsTruncated>false</IsTruncated>", "</ListBucketResult>")));
    }

    @Test
    void aWholeListingHasTheKeysAskedForOnceEachAndInOrder() {
        answers = request -> lastPage("c/a/3", "c/b/1", "c/a/1", "x", "c/a/2", "c/a/3", "d/a/4");
        assertThat(await(any -> bucket.listAll("a/", "a/1")).stream().map(Bucket.Item::key))
                .containsExactly("a/2", "a/3");
    }

    @Test
    void aStoreThatRefusesToStartAfterAKeyIsListedFromTheStart() {
        answers =
                request -> request.query().contains("start-after") ? refusal(501, "NotImplemented") : lastPage("c/a/1");
        assertThat(await(any -> bucket.list("a/", "a/0")).items()).hasSize(1);
    }

    @Test
    void aKeyIsNotListedWhileItsFolderLacksIt() {
        answers = request -> request.query().contains("prefix=c/a/1") ? lastPage("c/a/1") : lastPage();
        assertThat(this.<Boolean>await(any -> bucket.isListed("a/1"))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "2, bytes 2-4/9, cde, true",
        "2, bytes 2-3/4, cd, true",
        "0, , ab, true",
        "2, , ab, false",
        "0, , abcdef, false",
        "2, bytes 0-2/9, abc, false",
        "2, bytes 2-3/9, cd, false"
    })
    void onlyTheRangeAskedForIsTaken(int offset, @Nullable String range, String body, boolean right) {
        answer(range == null ? Map.of() : Map.of("Content-Range", range), body);
        assertThat(catchThrowableOfType(Failure.class, () -> await(any -> bucket.get("a", offset, 3))) == null)
                .isEqualTo(right);
    }

    @ParameterizedTest
    @CsvSource({"500, InternalError", "501, NotImplemented", "404, NoSuchKey", "200, NoSuchKey"})
    void theKeysOfAFailedBatchAreDeletedOneByOne(int status, String code) {
        Answer toBatch = status == 200
                ? new Answer(
                        200, Map.of(), "<DeleteResult>" + refusal(status, code).body() + "</DeleteResult>")
                : refusal(status, code);
        AtomicInteger deletes = new AtomicInteger();
        answers = request -> !request.method().equals("DELETE")
                ? toBatch
                : deletes.incrementAndGet() == 1 ? refusal(404, "NoSuchKey") : new Answer(204, Map.of(), "");
        await(any -> bucket.delete(List.of("absent", "present")));
        assertThat(deletes).hasValue(2);
    }

    @Test
    void aLifecycleRuleIsKnownUntilItsObjectShowsNone() {
        answer(Map.of("ETag", "\"1\"", "x-amz-expiration", "rule-id=old-logs"), "");
        await(any -> bucket.put("log/1", new byte[1]));
        answers = request ->
                request.method().equals("PUT") ? new Answer(200, TAGGED, "") : new Answer(500, Map.of(), ERROR);
        await(any -> bucket.put("trials/1", new byte[1]));
        assertThat(bucket.expiry()).contains("rule-id=old-logs");
        await(any -> bucket.put("log/2", new byte[1]));
        assertThat(bucket.expiry()).as("after an object that the rule spares").contains("rule-id=old-logs");
        answer(Map.of(), "a");
        await(any -> bucket.get("log/1"));
        assertThat(bucket.expiry()).isEmpty();
    }

    @Test
    void aLifecycleRuleThatOnlyAGetShowsIsKnownUntilThatObjectShowsNone() {
        answer(Map.of("x-amz-expiration", "rule-id=large-objects"), "a");
        await(any -> bucket.get("brokers/1"));
        answers = request ->
                request.method().equals("PUT") ? new Answer(200, TAGGED, "") : new Answer(500, Map.of(), ERROR);
        await(any -> bucket.put("brokers/2", new byte[1]));
        assertThat(bucket.expiry()).contains("rule-id=large-objects");
        answer(Map.of(), "a");
        await(any -> bucket.get("brokers/1"));
        assertThat(bucket.expiry()).isEmpty();
    }

    @Test
    void aLifecycleRuleOutlivesTheObjectThatShowedIt() {
        answer(Map.of("ETag", "\"1\"", "x-amz-expiration", "rule-id=large-objects"), "");
        await(any -> bucket.put("log/1", new byte[100]));
        answers = request -> request.method().equals("PUT") ? new Answer(200, TAGGED, "") : refusal(404, "NoSuchKey");
        await(any -> bucket.get("log/1"));
        await(any -> bucket.put("log/2", new byte[1]));
        assertThat(bucket.expiry()).contains("rule-id=large-objects");
        await(any -> bucket.put("log/3", new byte[100]));
        assertThat(bucket.expiry()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "Enabled, <Filter/>, GLACIER, true",
        "Enabled, <Filter><And><Prefix>c/log/</Prefix></And></Filter>, DEEP_ARCHIVE, true",
        "Enabled, <Filter/>, GLACIER_IR, false",
        "Disabled, <Filter/>, GLACIER, false",
        "Enabled, <Prefix>other/</Prefix>, GLACIER, false",
        "Enabled, <Filter><Prefix>other/</Prefix></Filter>, GLACIER, false",
        "Enabled, <Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>, GLACIER, false"
    })
    void aRuleThatMovesOurObjectsToColdStorageIsKnownUntilItIsRemoved(
            String status, String filter, String to, boolean harms) {
        answer(
                Map.of(),
                "<LifecycleConfiguration><Rule><ID>cold</ID>" + filter + "<Status>" + status
                        + "</Status><Transition><Days>1</Days><StorageClass>" + to
                        + "</StorageClass></Transition></Rule></LifecycleConfiguration>");
        await(any -> bucket.learnRules());
        assertThat(bucket.expiry().isPresent()).isEqualTo(harms);
        answers = request -> refusal(404, "NoSuchLifecycleConfiguration");
        await(any -> bucket.learnRules());
        assertThat(bucket.expiry()).isEmpty();
    }

    /** The SDK reads these as it does the environment and the profile. */
    @ParameterizedTest
    @CsvSource({"aws.useDualstackEndpoint, true", "aws.useFipsEndpoint, true", "http.proxyHost, 127.0.0.1"})
    void settingsThatAreMeantForOtherStoresDoNotApplyToALocalOne(String property, String value) throws IOException {
        answer(TAGGED, "");
        await(any -> bucket.put("a", new byte[1]));
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.start();
        System.setProperty("http.proxyPort", Integer.toString(proxy.getAddress().getPort()));
        System.setProperty(property, value);
        try (S3Bucket local = new S3Bucket(loop, config, "c", Duration.ofSeconds(60))) {
            await(any -> local.put("b", "arrived".getBytes(UTF_8)));
            assertThat(asked).extracting(Asked::body).contains("arrived");
        } finally {
            Stream.of(property, "http.proxyPort").forEach(System::clearProperty);
            proxy.stop(0);
        }
    }

    @Test
    void versioningIsAskedFor() {
        for (String status : List.of("Enabled", "Suspended")) {
            answer(Map.of(), "<VersioningConfiguration><Status>" + status + "</Status></VersioningConfiguration>");
            assertThat(this.<Boolean>await(any -> bucket.isVersioned("b"))).isEqualTo(status.equals("Enabled"));
        }
    }

    @ParameterizedTest
    @CsvSource({"v1, version, true", "v1, marker, true", "v1, nothing, false", "null, marker, false"})
    void aBucketThatDoesNotSayIsVersionedOnlyIfADeleteLeavesSomething(String id, String left, boolean versioned) {
        Answer absent = refusal(404, "NoSuchKey");
        answers = request -> switch (request.method()) {
            case "PUT" -> new Answer(200, Map.of("ETag", "\"1\"", "x-amz-version-id", id), "");
            case "POST" -> new Answer(200, Map.of(), "<DeleteResult/>");
            case String _
            when request.query().contains("versionId") && left.equals("version") -> new Answer(200, Map.of(), "x");
            case String _ when request.query().contains("version") -> refusal(403, "AccessDenied");
            case String _
            when left.equals("marker") -> new Answer(404, Map.of("x-amz-delete-marker", "true"), absent.body());
            default -> absent;
        };
        await(any -> bucket.put("a", new byte[1]));
        assertThat(this.<Boolean>await(any -> bucket.isVersioned("b"))).isEqualTo(versioned);
    }
}
