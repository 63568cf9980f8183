package dev.shardlog.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackgroundCredentialsTest {
    private final CompletableFuture<AwsCredentials> renewed = new CompletableFuture<>();
    private final AtomicInteger asked = new AtomicInteger();

    private static AwsCredentials validFor(int minutes) {
        return AwsSessionCredentials.builder()
                .accessKeyId("key-" + minutes)
                .secretAccessKey("secret")
                .sessionToken("token")
                .expirationTime(Instant.now().plus(Duration.ofMinutes(minutes)))
                .build();
    }

    private BackgroundCredentials startingWith(AwsCredentials first) {
        return new BackgroundCredentials(() -> asked.incrementAndGet() == 1 ? first : renewed.join(), Duration.ZERO);
    }

    @Test
    void validCredentialsServeUntilASlowRenewalEnds() {
        AwsCredentials first = validFor(4);
        try (BackgroundCredentials credentials = startingWith(first)) {
            while (asked.get() < 2) {
                assertThat(credentials.resolveCredentials()).isEqualTo(first);
            }
            assertThat(credentials.resolveCredentials()).isEqualTo(first);
            renewed.complete(validFor(60));
            while (credentials.resolveCredentials().equals(first)) {
                Thread.onSpinWait();
            }
            assertThat(credentials.resolveCredentials()).isEqualTo(renewed.join());
        }
    }

    @Test
    void expiredCredentialsAreNotGivenAgain() {
        renewed.complete(validFor(60));
        try (BackgroundCredentials credentials = startingWith(validFor(-1))) {
            var _ = credentials.resolveCredentials();
            assertThat(credentials.resolveCredentials()).isEqualTo(renewed.join());
        }
    }
}
