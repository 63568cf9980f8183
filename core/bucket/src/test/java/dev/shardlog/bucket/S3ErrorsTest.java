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
        Throwable refusal = S3Exception.builder()
                .statusCode(status)
                .awsErrorDetails(AwsErrorDetails.builder().errorCode(code).build())
                .build();
        assertThat(S3Errors.classify("the bucket", refusal).kind()).isEqualTo(Failure.Kind.OVERLOADED);
    }
}
