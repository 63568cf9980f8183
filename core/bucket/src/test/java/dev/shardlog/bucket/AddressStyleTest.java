package dev.shardlog.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;

class AddressStyleTest {
    private record Client(String serviceName, boolean lists) implements S3AsyncClient {
        @Override
        public CompletableFuture<ListObjectsV2Response> listObjectsV2(ListObjectsV2Request request) {
            return lists
                    ? CompletableFuture.completedFuture(
                            ListObjectsV2Response.builder().isTruncated(false).build())
                    : denied();
        }

        @Override
        public void close() {}
    }

    private static <T> CompletableFuture<T> denied() {
        return CompletableFuture.failedFuture(
                S3Exception.builder().statusCode(403).build());
    }

    @ParameterizedTest
    @CsvSource({"true, true, DENIED, path", "false, true, RETRYABLE, host", "false, false, DENIED, path"})
    void aRefusalLeadsToVirtualHostsOnlyIfThoseAloneWork(
            boolean pathLists, boolean hostLists, String kind, String next) {
        try (AddressStyle style =
                new AddressStyle(new Client("path", pathLists), new Client("host", hostLists), "logs", "c/")) {
            assertThat(style.<String>call(s3 -> denied(), Runnable::run)
                            .exceptionally(error -> S3Errors.classify("", S3Errors.unwrap(error))
                                    .kind()
                                    .name()))
                    .isCompletedWithValue(kind);
            assertThat(style.call(s3 -> CompletableFuture.completedFuture(s3.serviceName()), Runnable::run))
                    .isCompletedWithValue(next);
        }
    }
}
