package dev.shardlog.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Failure;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.reactivestreams.Publisher;
import software.amazon.awssdk.core.SdkServiceClientConfiguration;
import software.amazon.awssdk.core.async.SdkPublisher;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.IntelligentTieringStatus;
import software.amazon.awssdk.utils.BinaryUtils;

/** Asks a bucket for its lifecycle rules. No answer about an object names one that will move it to cold storage. */
record S3Lifecycle(S3Calls store, String bucket, String root) {
    /** It fails if the store may answer the next time. A whole configuration counts even if the SDK cannot parse a value in it. */
    CompletableFuture<RuleVerdict> ask() {
        Verbatim answer = new Verbatim();
        return store.call(s3 -> s3.getBucketLifecycleConfiguration(request ->
                                request.bucket(bucket).overrideConfiguration(sdk -> sdk.addPlugin(answer::attach)))
                        .thenApply(rules -> Optional.<RuleVerdict>empty())
                        .exceptionallyCompose(error -> answer.configuration().isPresent()
                                ? completedFuture(Optional.empty())
                                : judgeRefusal(S3Errors.unwrap(error))))
                .thenCompose(refusal ->
                        refusal.map(CompletableFuture::completedFuture).orElseGet(() -> judge(answer)));
    }

    private static CompletableFuture<Optional<RuleVerdict>> judgeRefusal(Throwable error) {
        if (S3Errors.isAbsentLifecycle(error)) {
            return completedFuture(Optional.of(RuleVerdict.HARMLESS));
        }
        Failure failure = S3Errors.classify("the store", error);
        return failure.isTransient()
                ? CompletableFuture.failedFuture(error)
                : completedFuture(Optional.of(new RuleVerdict.Withheld(failure.getMessage())));
    }

    private CompletableFuture<RuleVerdict> judge(Verbatim answer) {
        Optional<XmlElement> configuration = answer.configuration();
        if (configuration.isEmpty()) {
            return completedFuture(new RuleVerdict.Withheld("the store answered with something else"));
        }
        // MinIO's classes are tiers with any names, and it fetches from them by itself.
        boolean readsEveryClass = answer.server.startsWith("MinIO");
        return (answer.body.toString(UTF_8).contains(RuleReader.TIERING) ? mayArchive() : completedFuture(false))
                .thenApply(archives -> new RuleReader(root, readsEveryClass, archives).judge(configuration.get()));
    }

    /** Intelligent tiering has archive tiers only where a bucket has been given them. */
    private CompletableFuture<Boolean> mayArchive() {
        return store.call(s3 -> S3Errors.orElse(
                s3.listBucketIntelligentTieringConfigurations(request -> request.bucket(bucket))
                        .thenApply(page -> Boolean.TRUE.equals(page.isTruncated())
                                || page.intelligentTieringConfigurationList().stream()
                                        .anyMatch(tiers -> tiers.status() != IntelligentTieringStatus.DISABLED)),
                S3Errors::isFinal,
                true));
    }

    /** Keeps the answer to one request as the store sent it. */
    private static final class Verbatim implements ExecutionInterceptor {
        private final ByteArrayOutputStream body = new ByteArrayOutputStream();
        private volatile String server = "";

        Optional<XmlElement> configuration() {
            return XmlElement.parse(body.toByteArray())
                    .filter(document -> document.name().endsWith("LifecycleConfiguration"));
        }

        void attach(SdkServiceClientConfiguration.Builder client) {
            client.overrideConfiguration(client.overrideConfiguration().toBuilder()
                    .addExecutionInterceptor(this)
                    .build());
        }

        @Override
        public Optional<Publisher<ByteBuffer>> modifyAsyncHttpResponseContent(
                Context.ModifyHttpResponse response, ExecutionAttributes attributes) {
            server = response.httpResponse().firstMatchingHeader("Server").orElse("");
            return response.responsePublisher()
                    .map(pieces -> SdkPublisher.adapt(pieces).map(piece -> {
                        body.writeBytes(BinaryUtils.copyBytesFrom(piece));
                        return piece;
                    }));
        }
    }
}
