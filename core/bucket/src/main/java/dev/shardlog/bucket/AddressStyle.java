package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.runtime.Failure;
import io.netty.util.NetUtil;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3AsyncClient;

/**
 * How one endpoint is told the bucket's name: in the path, or else in the host's name. When the store refuses a call,
 * a listing is tried in each way, and the first that works is kept.
 */
final class AddressStyle implements AutoCloseable {
    private final S3AsyncClient pathStyle;
    private final @Nullable S3AsyncClient virtualHosted;
    private final String bucket;
    private final String root;

    /** Null until a listing has decided. */
    private volatile @Nullable S3AsyncClient proved;

    /** @param root a prefix that the credentials may list */
    AddressStyle(S3AsyncClient pathStyle, @Nullable S3AsyncClient virtualHosted, String bucket, String root) {
        this.pathStyle = pathStyle;
        this.virtualHosted = virtualHosted;
        this.bucket = bucket;
        this.root = root;
    }

    /** Whether there can be names below the endpoint's host. */
    static boolean isDomain(URI endpoint) {
        String host = endpoint.getHost();
        return host.contains(".") && !NetUtil.isValidIpV4Address(host) && !NetUtil.isValidIpV6Address(host);
    }

    /** @param caller the thread on which requests are built */
    <T> CompletableFuture<T> call(Function<S3AsyncClient, CompletableFuture<T>> request, Executor caller) {
        S3AsyncClient known = proved;
        S3AsyncClient other = virtualHosted;
        if (known != null || other == null) {
            return request.apply(known == null ? pathStyle : known);
        }
        return request.apply(pathStyle)
                .exceptionallyCompose(error -> S3Errors.mayBlameAddress(S3Errors.unwrap(error))
                        ? choose(other, caller)
                                .thenCompose(changed -> failedFuture(
                                        changed
                                                ? Failure.retryable("the store wants virtual-hosted addresses")
                                                : error))
                        : failedFuture(error));
    }

    /** Gives whether it has chosen {@code other}. */
    private CompletableFuture<Boolean> choose(S3AsyncClient other, Executor caller) {
        return prove(pathStyle, caller)
                .thenCompose(works -> works ? CompletableFuture.completedFuture(false) : prove(other, caller));
    }

    private CompletableFuture<Boolean> prove(S3AsyncClient client, Executor caller) {
        return CompletableFuture.completedFuture(client)
                .thenComposeAsync(
                        s3 -> s3.listObjectsV2(
                                list -> list.bucket(bucket).prefix(root).maxKeys(1)),
                        caller)
                .handle((page, error) -> {
                    boolean works = error == null && page.isTruncated() != null;
                    if (works) {
                        proved = client;
                    }
                    return works;
                });
    }

    @Override
    public void close() {
        pathStyle.close();
        if (virtualHosted != null) {
            virtualHosted.close();
        }
    }
}
