package dev.shardlog.bucket;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;

final class WebIdentityTest {
    /** It has built its client by the time that it reads the token, and without one it calls nobody. */
    @Test
    void theSdkHasWhatItNeedsToAssumeARole(@TempDir Path folder) {
        // Without a region, the SDK would ask the machine for one.
        System.setProperty("aws.region", "us-east-1");
        try (WebIdentityTokenFileCredentialsProvider provider = WebIdentityTokenFileCredentialsProvider.builder()
                .roleArn("arn:aws:iam::123456789012:role/log")
                .webIdentityTokenFile(folder.resolve("absent"))
                .build()) {
            assertThatThrownBy(provider::resolveCredentials).hasRootCauseInstanceOf(NoSuchFileException.class);
        } finally {
            System.clearProperty("aws.region");
        }
    }
}
