package dev.shardlog.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Failure;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.services.s3.model.S3Exception;

class S3ErrorsTest {
    @ParameterizedTest
    @CsvSource({"403,QuotaExceeded", "400,XMinioAdminBucketQuotaExceeded", "507,XMinioStorageFull"})
    void aFullBucketIsOverloadedWhateverItsStatus(int status, String code) {
        assertThat(S3Errors.classify("the bucket", refusal(status, code)).kind())
                .isEqualTo(Failure.Kind.OVERLOADED);
    }

    /** A final refusal also passes for "no lifecycle rule" and "no versioning". */
    @ParameterizedTest
    @CsvSource({
        "400,KMS.ThrottlingException",
        "400,ThrottlingException",
        "400,KMS.KMSInternalException",
        "400,TokenRefreshRequired",
        "400,IncompleteBody",
        "307,TemporaryRedirect",
        "307,''",
        "408,''"
    })
    void aRefusalThatPassesByItselfIsNotFinal(int status, String code) {
        assertThat(S3Errors.isFinal(refusal(status, code))).isFalse();
    }

    private static Throwable refusal(int status, String code) {
        return S3Exception.builder()
                .statusCode(status)
                .awsErrorDetails(AwsErrorDetails.builder().errorCode(code).build())
                .build();
    }
}
