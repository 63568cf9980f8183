package dev.shardlog.bucket;

import dev.shardlog.runtime.Failure;
import java.net.URI;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Where a bucket is, and how to get in.
 *
 * @param endpoints equivalent base URLs, such as one for each process of the bundled store
 * @param keys null to find credentials the usual AWS ways
 * @param trust who vouches for an {@code https} endpoint; null for the authorities that the JDK trusts
 * @param isLifecycleChecked whether an operator answers for the lifecycle rules that nodes cannot read or understand
 * @param renewals gives the same bucket with its latest keys and trust; null if they never change
 */
public record BucketConfig(
        List<URI> endpoints,
        String region,
        String name,
        @Nullable Keys keys,
        @Nullable TrustManagerFactory trust,
        boolean isLifecycleChecked,
        @Nullable Supplier<BucketConfig> renewals) {
    /** The name of the bundled store's bucket, and of its access key. */
    public static final String BUNDLED = "shardlog";

    /** An access key and its secret. */
    public record Keys(String accessKey, String secretKey) {
        @Override
        public String toString() {
            return "access key " + accessKey;
        }
    }

    public BucketConfig(List<URI> endpoints, String region, String name, @Nullable Keys keys) {
        this(endpoints, region, name, keys, null, false, null);
    }

    public BucketConfig renewedBy(Supplier<BucketConfig> source) {
        return new BucketConfig(endpoints, region, name, keys, trust, isLifecycleChecked, source);
    }

    BucketConfig latest() {
        return renewals == null ? this : renewals.get();
    }

    boolean isBundled() {
        return name.equals(BUNDLED) && keys != null && keys.accessKey().equals(BUNDLED);
    }

    /** Whether the store is the bundled one, or is on this machine. A proxy is no way to either. */
    boolean isInternal() {
        return isBundled()
                || endpoints.stream()
                        .allMatch(endpoint -> endpoint.getHost().matches("localhost|127(\\.\\d+){3}|\\[::1]"));
    }

    public BucketConfig {
        if (endpoints.isEmpty() || region.isBlank() || name.isBlank()) {
            throw Failure.invalid("a bucket needs a name, a region and at least one endpoint");
        }
        for (URI endpoint : endpoints) {
            if (endpoint.getHost() == null
                    || !("http".equals(endpoint.getScheme()) || "https".equals(endpoint.getScheme()))) {
                throw Failure.invalid("the bucket's endpoint '" + endpoint + "' is not an http or https URL");
            }
        }
    }

    /** One for each endpoint. */
    public List<String> addresses() {
        return endpoints.stream()
                .map(endpoint -> endpoint.getHost() + ":" + endpoint.getPort() + "/" + name)
                .toList();
    }
}
