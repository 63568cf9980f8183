package dev.shardlog.objectlog.catalog;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.objectlog.service.Stragglers;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The permanent fence against an incarnation, which is kept in two places.
 *
 * <p>A sealer stores both, and only then scans. An uploader stores its object, and only then checks either. If that
 * check finds no fence, the sealer's scan had not begun, so it will find the object.
 */
public final class Fences {
    private static final byte[] CONTENTS = {'S', 'L', 'F', 'N', 0, 0, 0, 1};

    private final Loop loop;
    private final Bucket bucket;
    private final BucketQueue store;
    private final Registry registry;
    private final Stragglers stragglers;
    private boolean registryIsPrompt = true;

    public Fences(Loop loop, Bucket bucket, Registry registry) {
        this.loop = loop;
        this.bucket = bucket;
        this.store = new BucketQueue(loop, bucket, 4);
        this.registry = registry;
        this.stragglers = new Stragglers(loop);
    }

    CompletableFuture<Done> raise(long incarnation) {
        return stragglers
                .twiceIfLast(() -> store.putInReserve(Keys.fence(incarnation), CONTENTS))
                .thenCombine(registry.fence(incarnation), (one, other) -> Done.DONE);
    }

    /**
     * Asks the registry, which is quick and free, and the store as well when the registry is slow or down.
     *
     * @param tails what would be confirmed, which the registry is told meanwhile
     */
    public CompletableFuture<Boolean> check(long incarnation, Map<SegmentId, Long> tails) {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        CompletableFuture<Boolean> fromRegistry = (tails.isEmpty() ? Done.now() : registry.vouch(tails))
                .thenCombine(registry.isFenced(incarnation), (heard, fenced) -> fenced);
        Runnable askStore = () -> loop.when(
                bucket.get(Keys.fence(incarnation)),
                // A sealer that is on a copy of the bucket has stored its fence only there.
                fence -> answer.complete(fence.isPresent() || registry.isKnownFenced(incarnation)),
                failure -> loop.when(
                        loop.within(loop.timings().fenceCheck(), "the fence check", fromRegistry),
                        answer::complete,
                        answer::completeExceptionally));
        boolean asksBoth = !registryIsPrompt;
        if (asksBoth) {
            askStore.run();
        }
        loop.when(fromRegistry, answer::complete, failure -> {});
        loop.when(
                loop.within(loop.timings().fenceCheck(), "the fence check", fromRegistry),
                fenced -> registryIsPrompt = true,
                failure -> {
                    registryIsPrompt = false;
                    if (!asksBoth) {
                        askStore.run();
                    }
                });
        return answer;
    }
}
