package dev.shardlog.bucket;

import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.GetBucketLifecycleConfigurationResponse;
import software.amazon.awssdk.services.s3.model.LifecycleExpiration;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.LifecycleRuleAndOperator;
import software.amazon.awssdk.services.s3.model.LifecycleRuleFilter;
import software.amazon.awssdk.services.s3.model.Transition;
import software.amazon.awssdk.services.s3.model.TransitionStorageClass;

/** Asks a bucket for its lifecycle rules. No answer about an object names one that will move it to cold storage. */
final class S3Lifecycle {
    /** A get of such an object fails until someone has restored it. */
    private static final Set<TransitionStorageClass> COLD =
            EnumSet.of(TransitionStorageClass.GLACIER, TransitionStorageClass.DEEP_ARCHIVE);

    private S3Lifecycle() {}

    /** Names a rule that takes away objects under {@code root}. Empty too without the right to ask, or in a store that cannot say. */
    static CompletableFuture<Optional<String>> harmfulRule(S3Calls store, String bucket, String root) {
        return store.call(s3 -> S3Errors.orElse(
                        s3.getBucketLifecycleConfiguration(request -> request.bucket(bucket))
                                .thenApply(GetBucketLifecycleConfigurationResponse::rules),
                        S3Errors::isFinal,
                        List.<LifecycleRule>of()))
                .thenApply(rules -> rules.stream()
                        .filter(rule -> rule.status() == ExpirationStatus.ENABLED && covers(rule, root))
                        .flatMap(rule -> harmOf(rule).map(harm -> "rule '" + rule.id() + "' " + harm).stream())
                        .findFirst());
    }

    /** The cluster's objects have no tags. */
    @SuppressWarnings("deprecation") // Rules of the older form have their prefix outside a filter.
    private static boolean covers(LifecycleRule rule, String root) {
        LifecycleRuleFilter filter = Objects.requireNonNullElse(
                rule.filter(), LifecycleRuleFilter.builder().build());
        LifecycleRuleAndOperator all = Objects.requireNonNullElse(
                filter.and(), LifecycleRuleAndOperator.builder().build());
        return filter.tag() == null
                && all.tags().isEmpty()
                && Stream.of(rule.prefix(), filter.prefix(), all.prefix())
                        .filter(Objects::nonNull)
                        .allMatch(prefix -> prefix.startsWith(root) || root.startsWith(prefix));
    }

    private static Optional<String> harmOf(LifecycleRule rule) {
        LifecycleExpiration expiration = rule.expiration();
        return expiration != null && (expiration.date() != null || Objects.requireNonNullElse(expiration.days(), 0) > 0)
                ? Optional.of("expires them")
                : rule.transitions().stream()
                        .map(Transition::storageClass)
                        .filter(COLD::contains)
                        .findFirst()
                        .map(cold -> "moves them to " + cold + ", where they cannot be read");
    }
}
