package dev.shardlog.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The wordings of several providers, and the ways in which a store can fail to show its rules. */
final class LifecycleRulesTest extends MockStore {
    private static final String EXPIRES = "<Expiration><Days>1</Days></Expiration>";
    private static final String DELETES = "<Action><Delete/></Action>";
    private static final String TO = "<Transition><Days>1</Days><StorageClass>";
    private static final String CLASS = "</StorageClass></Transition>";

    private static String configuration(String rule) {
        return "<?xml version=\"1.0\"?><LifecycleConfiguration><Rule>" + rule + "</Rule></LifecycleConfiguration>";
    }

    private Optional<String> problemOf(Bucket client) {
        return await(any -> client.learnRules().thenApply(done -> client.expiryProblem()));
    }

    private S3Bucket checkedClient() {
        BucketConfig checked =
                new BucketConfig(config.endpoints(), config.region(), config.name(), config.keys(), null, true, null);
        return new S3Bucket(loop, checked, "c");
    }

    private Optional<String> problemAfterManyQuestions(Bucket client) {
        for (int question = 0; question < 20; question++) {
            problemOf(client);
        }
        return problemOf(client);
    }

    private Optional<String> problemOnceChecked() {
        try (S3Bucket client = checkedClient()) {
            return problemOf(client);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                DELETES + "<Condition><Age>1</Age></Condition>",
                DELETES
                        + "<Condition><IsLive>true</IsLive><MatchesPrefix><Prefix>x</Prefix><Prefix>c/log</Prefix></MatchesPrefix></Condition>",
                TO + "ARCHIVE" + CLASS,
                TO + "IA" + CLASS + TO + "ColdArchive" + CLASS,
                "<Expiration><CreatedBeforeDate>2040-01-01T00:00:00.000Z</CreatedBeforeDate></Expiration>",
                "<Expiration><Days>0</Days></Expiration>",
                "<Expiration><Date>2030-01-01</Date></Expiration>",
                "<AllVersionsExpiration><Days>1</Days></AllVersionsExpiration>",
                "<Filter><Tag><Key/><Value/></Tag><And><Prefix/></And></Filter>" + EXPIRES,
                "<Filter><Not><Prefix>c/log/</Prefix></Not></Filter>" + EXPIRES,
                "<Filter><ObjectSizeGreaterThan>131072</ObjectSizeGreaterThan></Filter>" + EXPIRES,
                "<Status>Disabled</Status>" + EXPIRES + "</Rule><Rule><Status>enabled</Status>" + EXPIRES
            })
    void aHarmfulRuleCountsWhateverAnOperatorSays(String rule) {
        answer(Map.of(), configuration(rule));
        assertThat(problemOf(bucket)).isPresent();
        assertThat(problemOnceChecked()).isPresent();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                TO + "TAPE" + CLASS,
                "<Shred><Days>1</Days></Shred>",
                "<Action><Shred/></Action>",
                "<Filter><Or><Prefix>other/</Prefix><Prefix>c/</Prefix></Or></Filter>" + EXPIRES,
                DELETES + "<Condition><MatchesSuffix><Suffix>0</Suffix></MatchesSuffix></Condition>",
                "</Rule><Policy><Delete/></Policy><Rule>"
            })
    void aRuleThatIsNotUnderstoodCountsUntilAnOperatorHasCheckedIt(String rule) {
        answer(Map.of(), configuration(rule));
        assertThat(problemOf(bucket).orElseThrow()).contains("lifecycle_checked");
        assertThat(problemOnceChecked()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<Filter><ObjectSizeGreaterThan>1073741824</ObjectSizeGreaterThan></Filter>" + EXPIRES,
                "<Filter><And><Prefix>c/</Prefix><ObjectSizeGreaterThan>67108864</ObjectSizeGreaterThan></And></Filter>"
                        + EXPIRES,
                "<Filter><Prefix>tmp/</Prefix></Filter><Expiration><Date>2030-01-01</Date></Expiration>",
                "<Expiration><Days/><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>",
                "<Prefix/><Tag><Key>a</Key><Value>b</Value></Tag>" + EXPIRES,
                "<Filter><Not><Prefix>c/</Prefix></Not></Filter>" + EXPIRES,
                "<Filter/><AbortIncompleteMultipartUpload><DaysAfterInitiation>7</DaysAfterInitiation></AbortIncompleteMultipartUpload>",
                "<Expiration><Days>0</Days><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>",
                "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>",
                TO + "ONEZONE_IA" + CLASS,
                DELETES + "<Condition><Age>1</Age><IsLive>false</IsLive></Condition>",
                DELETES + "<Condition><Age>1</Age><MatchesPrefix><Prefix>tmp/</Prefix></MatchesPrefix></Condition>",
                "<Action><SetStorageClass>ARCHIVE</SetStorageClass></Action><Condition><Age>1</Age></Condition>"
            })
    void aHarmlessRuleIsNoObjection(String rule) {
        answer(Map.of(), configuration(rule));
        assertThat(problemOf(bucket)).isEmpty();
    }

    @Test
    void minioReadsFromItsTiers() {
        answer(Map.of("Server", "MinIO"), configuration(TO + "WARM" + CLASS));
        assertThat(problemOf(bucket)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void intelligentTieringHarmsOnlyWithArchiveTiers(boolean archives) {
        String tiers = archives
                ? "<IntelligentTieringConfiguration><Status>Enabled</Status></IntelligentTieringConfiguration>"
                : "";
        answers = request -> new Answer(
                200,
                Map.of(),
                request.query().contains("lifecycle")
                        ? configuration(TO + "INTELLIGENT_TIERING" + CLASS)
                        : "<Output>" + tiers + "</Output>");
        assertThat(problemOf(bucket).isPresent()).isEqualTo(archives);
    }

    @ParameterizedTest
    @CsvSource({
        "403, AccessDenied, true",
        "501, NotImplemented, true",
        "404, NotFound, true",
        "200, InternalError, false",
        "503, SlowDown, false"
    })
    void rulesThatHaveNotBeenReadAreUnknown(int status, String code, boolean mayBeVouchedFor) {
        answers = request -> refusal(status, code);
        assertThat(problemOf(bucket).orElseThrow()).contains("rules are unknown");
        assertThat(problemOnceChecked().isEmpty()).isEqualTo(mayBeVouchedFor);

        answers = request -> refusal(404, "NoSuchLifecycleConfiguration");
        assertThat(problemOf(bucket)).isEmpty();
        answers = request -> refusal(status, code);
        assertThat(problemOf(bucket)).as("soon after an answer").isEmpty();
    }

    @Test
    void anOperatorAnswersForAStoreThatKeepsFailingTheQuestion() {
        answers = request -> refusal(500, "InternalError");
        assertThat(problemAfterManyQuestions(bucket)).isPresent();
        try (S3Bucket client = checkedClient()) {
            assertThat(problemAfterManyQuestions(client)).isEmpty();

            answer(Map.of(), configuration(EXPIRES));
            assertThat(problemOf(client)).isPresent();
            answers = request -> refusal(500, "InternalError");
            assertThat(problemAfterManyQuestions(client)).as("a known rule").isPresent();
        }
    }

    @Test
    void anAnswerThatIsNoConfigurationShowsNoRules() {
        answer(Map.of(), "<ListBucketResult/>");
        assertThat(problemOf(bucket)).isPresent();
    }

    @Test
    void aRefusalDoesNotEndARule() {
        answer(Map.of(), configuration(TO + "GLACIER" + CLASS));
        assertThat(problemOf(bucket)).isPresent();
        answers = request -> refusal(403, "AccessDenied");
        assertThat(problemOf(bucket)).isPresent();
    }

    @Test
    void aDirectoryBucketsHeaderNamesNoRule() {
        answer(Map.of("ETag", "\"1\"", "x-amz-expiration", "NotImplemented"), "");
        await(any -> bucket.put("log/1", new byte[1]));
        assertThat(bucket.expiry()).isEmpty();
    }
}
