package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One cluster's part of an S3 bucket. Futures complete on the caller's loop, within a bounded time.
 *
 * <p>Each call is one attempt. After a transient {@link Failure}, a put or a delete may have happened, or may still
 * happen much later. A key is only ever put with one content. Reads and listings see every put and delete that
 * completed before they began, but a listing of several pages is no snapshot.
 */
public interface Bucket {
    /** A stored object. */
    record Item(String key, long size) {}

    /** Items in key order, and whether more follow. */
    record Listing(List<Item> items, boolean truncated) {}

    CompletableFuture<Done> put(String key, byte[] contents);

    /** Empty only if the store says that there is no such key. */
    CompletableFuture<Optional<byte[]>> get(String key);

    /** Like {@link #get(String)}, for up to {@code length} bytes from an offset inside the object. */
    CompletableFuture<Optional<byte[]>> get(String key, long offset, int length);

    /** One page of the keys that start with {@code prefix} and sort after {@code startAfter}. */
    CompletableFuture<Listing> list(String prefix, String startAfter);

    /** Deletes up to 1,000 keys. Absent ones are no error. */
    CompletableFuture<Done> delete(List<String> keys);

    /** Every page of a listing. */
    default CompletableFuture<List<Item>> listAll(String prefix, String startAfter) {
        return listInto(new ArrayList<>(), prefix, startAfter);
    }

    private CompletableFuture<List<Item>> listInto(List<Item> items, String prefix, String startAfter) {
        return list(prefix, startAfter).thenCompose(page -> {
            items.addAll(page.items());
            return page.truncated() ? listInto(items, prefix, items.getLast().key()) : completedFuture(items);
        });
    }
}
