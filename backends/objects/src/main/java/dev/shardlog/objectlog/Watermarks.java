package dev.shardlog.objectlog;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Where a search for one incarnation's unlisted objects starts. Three rules let gets find every object that was
 * confirmed, however late listings are:
 *
 * <ol>
 *   <li>An upload starts only within {@link #STRIDE} of an object that is stored, so no gap is wider than that, unless
 *       cleanup made it.
 *   <li>Cleanup deletes objects only below a watermark that a listing has shown. So its gaps all lie below the highest
 *       watermark listed.
 *   <li>A watermark is stored only once listings show every object that lies more than {@link #STRAGGLERS} below it.
 *       That can be known, since an upload that so many others have overtaken confirms nothing.
 * </ol>
 */
final class Watermarks {
    static final int STRIDE = 32;
    static final int STRAGGLERS = 128;

    private static final byte[] CONTENTS = {'S', 'L', 'W', 'M', 0, 0, 0, 1};
    private static final int KEYS_PER_DELETE = 1000;

    private final Loop loop;
    private final Bucket store;
    private final long incarnation;
    private long highestListed;

    Watermarks(Loop loop, Bucket store, long incarnation) {
        this.loop = loop;
        this.store = store;
        this.incarnation = incarnation;
    }

    /** The highest that any listing has shown to this service; 0 if there is none. */
    long highestListed() {
        return highestListed;
    }

    /** Lists the watermarks, and gives the highest. The others are of no more use. */
    CompletableFuture<Long> list() {
        return store.listAll(Keys.watermarks(incarnation), "").thenApply(items -> {
            List<String> keys = items.stream()
                    .map(Bucket.Item::key)
                    .filter(key -> Keys.parseWatermark(key).isPresent())
                    .toList();
            if (keys.size() > 1) {
                loop.detach(store.delete(keys.subList(0, Math.min(KEYS_PER_DELETE, keys.size() - 1))));
            }
            if (!keys.isEmpty()) {
                highestListed = Math.max(
                        highestListed, Keys.parseWatermark(keys.getLast()).orElseThrow());
            }
            return highestListed;
        });
    }

    /**
     * Stores as high a watermark as a scan allows.
     *
     * @param stored a sequence that was stored before the scan began
     * @param firstUnlisted the lowest sequence that the scan found only by a get
     */
    CompletableFuture<Done> raise(long stored, long firstUnlisted) {
        long watermark = Math.min(stored + 1 - STRAGGLERS, firstUnlisted) + STRAGGLERS;
        return watermark <= highestListed
                ? Done.now()
                : store.put(Keys.watermark(incarnation, watermark), CONTENTS)
                        .thenCompose(done -> list())
                        .thenApply(highest -> Done.DONE);
    }
}
