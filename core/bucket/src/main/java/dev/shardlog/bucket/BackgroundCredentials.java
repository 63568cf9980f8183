package dev.shardlog.bucket;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/**
 * Gives the last credentials for as long as they are valid, and asks their source on a thread of its own. The SDK's
 * providers renew on their caller's thread, minutes early, and every call to the store would queue behind that.
 */
final class BackgroundCredentials implements AwsCredentialsProvider, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundCredentials.class);

    private final AwsCredentialsProvider source;
    private final Duration period;

    /** It drops a task while it is busy with one. */
    private final ExecutorService renewer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("s3-credentials").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    private volatile @Nullable AwsCredentials last;
    private volatile long askedAtNs;

    /** @param period the least time between two questions to the source, which has a cache of its own */
    BackgroundCredentials(AwsCredentialsProvider source, Duration period) {
        this.source = source;
        this.period = period;
    }

    @Override
    public AwsCredentials resolveCredentials() {
        AwsCredentials known = last;
        if (known == null
                || known.expirationTime().filter(Instant.now()::isAfter).isPresent()) {
            return ask();
        }
        if (System.nanoTime() - askedAtNs >= period.toNanos()) {
            renewer.execute(this::renew);
        }
        return known;
    }

    private AwsCredentials ask() {
        askedAtNs = System.nanoTime();
        AwsCredentials fresh = source.resolveCredentials();
        last = fresh;
        return fresh;
    }

    private void renew() {
        try {
            var _ = ask();
        } catch (RuntimeException error) {
            LOG.warn("cannot renew the bucket's credentials yet: {}", error.getMessage());
        }
    }

    @Override
    public void close() {
        renewer.shutdownNow();
        if (source instanceof SdkAutoCloseable closeable) {
            closeable.close();
        }
    }
}
