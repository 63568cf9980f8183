package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's part of an S3 bucket. Futures complete on the caller's loop, within a bounded time.
 *
 * <p>Each call is one attempt. After a transient {@link Failure}, a put or a delete may have happened, or may still
 * happen much later. A key is only ever put with one content. A get sees every put and delete that completed before it
 * began. <b>A listing may be late:</b> it shows each put and delete after any time and in any order, and may lack a key
 * that an earlier one showed. A listing of several pages is no snapshot.
 */
public interface Bucket {
    /** A stored object. */
    record Item(String key, long size) {}

    /**
     * Items in key order.
     *
     * @param token continues the listing; null if this page is its last
     */
    record Listing(List<Item> items, @Nullable String token) {
        public boolean truncated() {
            return token != null;
        }
    }

    /**
     * One of the ways to the store.
     *
     * @param alone the bucket as this endpoint shows it
     * @param use says whether other calls may take it. While no endpoint may, they take any
     */
    record Endpoint(String name, Bucket alone, Consumer<Boolean> use) {}

    CompletableFuture<Done> put(String key, byte[] contents);

    /** A put that cleanup waits for. A full store takes it if it keeps space back for that, as the bundled one does. */
    default CompletableFuture<Done> putInReserve(String key, byte[] contents) {
        return put(key, contents);
    }

    /** Empty only if the store says that there is no such key. */
    CompletableFuture<Optional<byte[]>> get(String key);

    /** Like {@link #get(String)}, for up to {@code length} bytes from an offset inside the object. */
    CompletableFuture<Optional<byte[]>> get(String key, long offset, int length);

    /**
     * One page of the keys that start with {@code prefix} and sort after {@code startAfter}. Any page may be empty.
     *
     * @param token that of the page before, or null for the first
     */
    CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token);

    /** Deletes up to 1,000 keys. Absent ones are no error. */
    CompletableFuture<Done> delete(List<String> keys);

    /** Whether the store keeps the bytes of deleted objects. Ask after a put. */
    default CompletableFuture<Boolean> isVersioned() {
        return completedFuture(false);
    }

    /** Whether the bucket is known to be missing, out of bounds or not this cluster's, so that every call fails. */
    default boolean isRefused() {
        return false;
    }

    default List<Endpoint> endpoints() {
        return List.of(new Endpoint("the store", this, used -> {}));
    }

    /** The first page of a listing that has a key, or else its last page. */
    default CompletableFuture<Listing> list(String prefix, String startAfter) {
        return skipEmpty(prefix, startAfter, null);
    }

    /** Every page of a listing. */
    default CompletableFuture<List<Item>> listAll(String prefix, String startAfter) {
        return listInto(new ArrayList<>(), prefix, startAfter, null);
    }

    /** Whether listings show a key yet. */
    default CompletableFuture<Boolean> isListed(String key) {
        return list(key, "")
                .thenApply(page ->
                        !page.items().isEmpty() && page.items().getFirst().key().equals(key));
    }

    private CompletableFuture<Listing> skipEmpty(String prefix, String startAfter, @Nullable String token) {
        return page(prefix, startAfter, token)
                .thenCompose(page -> page.items().isEmpty() && page.truncated()
                        ? skipEmpty(prefix, startAfter, page.token())
                        : completedFuture(page));
    }

    private CompletableFuture<List<Item>> listInto(
            List<Item> items, String prefix, String startAfter, @Nullable String token) {
        return page(prefix, startAfter, token).thenCompose(page -> {
            items.addAll(page.items());
            return page.truncated() ? listInto(items, prefix, startAfter, page.token()) : completedFuture(items);
        });
    }
}
