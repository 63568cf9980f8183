package dev.shardlog.objectlog.catalog;

import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps up with the windows of the incarnations that this service would inherit. When one dies, only its
 * last seconds are left to load, however long it has run.
 */
public final class Standby {
    private static final Duration PAUSE = Duration.ofSeconds(2);

    /** A service that takes writes changes its watermark more often than this. */
    private static final Duration IDLE_AFTER = Duration.ofSeconds(30);

    private final ServiceContext context;
    private final BucketScans scans;

    public Standby(ServiceContext context, BucketScans scans) {
        this.context = context;
        this.scans = scans;
    }

    public void start() {
        context.loop().schedule(PAUSE, () -> context.loop().after(round(), this::start));
    }

    private CompletableFuture<?> round() {
        return Futures.all(context.registry().servers().stream()
                .filter(server -> !scans.servesTakeover() && context.standsByFor(server.incarnation()))
                .map(server -> scans.of(server.incarnation()))
                .filter(scan -> scan.watermark().hasChangedWithin(context.loop(), IDLE_AFTER))
                .map(BucketScan::followWindows)
                .toList());
    }
}
