package dev.shardlog.bucket;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lists at least one key of each folder under a prefix, a page at a time. While the store is seen to list in order, that
 * is each folder's first, and the rest of a long folder is skipped. Otherwise it lists every key.
 */
public final class FolderWalk {
    /** So many keys are in order by chance once in 2 × 10^13 times. */
    private static final int KEYS_THAT_SHOW_ORDER = 16;

    private final Bucket bucket;
    private final String prefix;
    private String startAfter = "";
    private @Nullable String token;
    private String lastKey = "";
    private int keysSeen;
    private boolean ordered = true;
    private boolean done;

    public FolderWalk(Bucket bucket, String prefix) {
        this.bucket = bucket;
        this.prefix = prefix;
    }

    public boolean isDone() {
        return done;
    }

    /** The keys of the next page. After a failure, it asks for the same page again. */
    public CompletableFuture<List<String>> next() {
        return bucket.page(prefix, startAfter, token).thenApply(page -> {
            List<String> keys = page.items().stream().map(Bucket.Item::key).toList();
            for (String key : keys) {
                ordered &= key.compareTo(lastKey) > 0;
                lastKey = key;
                keysSeen++;
            }
            advance(page);
            return keys;
        });
    }

    private void advance(Bucket.Listing page) {
        int folderEnd = lastKey.indexOf('/', prefix.length());
        if (!ordered && !startAfter.isEmpty()) {
            restartAfter(""); // A skip may have passed any key.
        } else if (!page.truncated()) {
            done = true;
        } else if (ordered
                && keysSeen >= KEYS_THAT_SHOW_ORDER
                && folderEnd >= 0
                && lastKey.compareTo(past(folderEnd)) < 0) {
            restartAfter(past(folderEnd));
        } else {
            token = page.token();
        }
    }

    /** Sorts after the keys that nodes put in the last key's folder. */
    private String past(int folderEnd) {
        return lastKey.substring(0, folderEnd) + "/~";
    }

    private void restartAfter(String key) {
        startAfter = key;
        lastKey = key;
        token = null;
    }
}
