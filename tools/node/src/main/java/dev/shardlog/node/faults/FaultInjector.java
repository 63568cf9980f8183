package dev.shardlog.node.faults;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.node.Decorator;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

/** Puts one node's loops, networks, S3 calls and disk under the control of {@link Impair} and {@link PowerLoss}. */
public final class FaultInjector implements Decorator {
    private final Path folder;
    private volatile Impair latest = new Impair(0, Impairment.NONE, true);
    private @Nullable FragileDisk disk;

    /** {@code folder} is the one behind the node's disk. */
    public FaultInjector(Path folder) {
        this.folder = folder;
    }

    @Override
    public Loop loop(Loop real) {
        return new SkewedLoop(real, () -> latest.impairment().skewMillis());
    }

    @Override
    public Network network(Loop loop, Network real) {
        Worker power = loop.worker("power");
        real.serve(Impair.class, impair -> {
            latest = impair.version() > latest.version() ? impair : latest;
            return Done.now();
        });
        real.serve(PowerLoss.class, request -> power.run(() -> losePower(loop)));
        return new ImpairedNetwork(loop, real, () -> latest.impairment());
    }

    @Override
    public synchronized Disk disk(Disk real) throws IOException {
        if (disk == null) {
            disk = new FragileDisk(real, folder, new SplittableRandom(), () -> latest.fragile());
        }
        return disk;
    }

    @Override
    public S3Bucket.Route route(Loop loop) {
        return new S3Bucket.Route() {
            @Override
            public <T> CompletableFuture<T> carry(URI endpoint, Duration timeout, Supplier<CompletableFuture<T>> call) {
                Address store = new Address(endpoint.getHost(), endpoint.getPort());
                Supplier<CompletableFuture<T>> silence = () -> loop.sleep(timeout)
                        .thenCompose(woken -> failedFuture(ApiCallTimeoutException.create(timeout.toMillis())));
                if (latest.impairment().unreachable().contains(store)) {
                    return silence.get();
                }
                CompletableFuture<T> answer = call.get();
                return answer.handleAsync(
                                (value, error) -> latest.impairment().unheard().contains(store), loop)
                        .thenCompose(lost -> lost ? silence.get() : answer);
            }
        };
    }

    /** The node stops rather than answers, because its loop may be the first to wait for the dead disk. */
    private synchronized Done losePower(Loop loop) throws IOException {
        if (disk != null) {
            disk.losePower();
        }
        loop.fail(Failure.unknown("its power was cut on request"));
        return Done.DONE;
    }
}
