package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's part of an S3 bucket. Futures complete on the caller's loop, within a bounded time.
 *
 * <p>Each call is one attempt. After a transient {@link Failure}, a put or a delete may have happened, or may still
 * happen much later. A key is only ever put with one content. A get sees every put and delete that completed before it
 * began. <b>A listing may be late:</b> it shows each put and delete after any time and in any order, and may lack a key
 * that an earlier one showed. A listing of several pages is no snapshot. <b>Its keys may come in any order.</b>
 */
public interface Bucket {
    /** A stored object. */
    record Item(String key, long size) {}

    /**
     * One page, in the store's own order.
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
     * @param address tells this bucket at this endpoint from others; empty if nothing does
     * @param alone the bucket as this endpoint shows it
     * @param use says whether other calls may take it. While no endpoint may, they take any
     */
    record Endpoint(String name, String address, Bucket alone, Consumer<Boolean> use) {
        public Endpoint(String name, Bucket alone, Consumer<Boolean> use) {
            this(name, "", alone, use);
        }
    }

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
     * One page of the keys that start with {@code prefix}. Any page may be empty.
     *
     * @param startAfter empty, or a shortcut: a store that lists in order starts after this key. Another may start anywhere,
     *     so a key that such a listing lacks may well exist
     * @param token that of the page before, or null for the first
     */
    CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token);

    /** Deletes up to 1,000 keys. Absent ones are no error. */
    CompletableFuture<Done> delete(List<String> keys);

    /** Words for a lifecycle rule that takes the cluster's objects away, or may, if the store has shown one. */
    default Optional<String> expiry() {
        return Optional.empty();
    }

    /** Why the store's lifecycle rules are not known, unless they are. */
    default Optional<String> unreadRules() {
        return Optional.empty();
    }

    /** Asks the store for its rules, so that {@link #expiry} also names one that no answer about an object shows. It never fails. */
    default CompletableFuture<Done> learnRules() {
        return Done.now();
    }

    /** Why this node's checks of the bucket fail, or that they have yet to pass. */
    default Optional<String> fault() {
        return Optional.empty();
    }

    /** Why the bucket cannot be trusted to keep an object, in words for an operator. */
    default Optional<String> expiryProblem() {
        return expiry().map(rule -> "a lifecycle rule will delete the cluster's objects; remove it: " + rule)
                .or(() -> unreadRules().map(why -> "its lifecycle rules are unknown: " + why));
    }

    /** Why deletes leave something behind. That costs money and slows listings, but endangers nothing. */
    default Optional<String> litter() {
        return Optional.empty();
    }

    /**
     * Whether the store keeps the bytes of deleted objects. Ask after a put.
     *
     * @param unusedKey may be put and deleted to find out
     */
    default CompletableFuture<Boolean> isVersioned(String unusedKey) {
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

    /** Every listed key that starts with {@code prefix} and sorts after {@code after}, once each and in order, on any store. */
    default CompletableFuture<List<Item>> listAll(String prefix, String after) {
        NavigableMap<String, Item> items = new TreeMap<>();
        return listInto(items, prefix, new HashSet<>(), null)
                .thenApply(done -> List.copyOf(items.tailMap(after, false).values()));
    }

    /**
     * Whether a reader that lists the key's folder finds it yet. The whole folder is listed only if a shortcut misses a key
     * that is listed under its own name.
     */
    default CompletableFuture<Boolean> isListed(String key) {
        String folder = key.substring(0, key.lastIndexOf('/') + 1);
        Predicate<List<Item>> shows = items -> items.stream().map(Item::key).anyMatch(key::equals);
        return list(folder, key.substring(0, key.length() - 1))
                .thenCompose(page -> shows.test(page.items())
                        ? completedFuture(page.items())
                        : listAll(key, "")
                                .thenCompose(own -> shows.test(own) ? listAll(folder, "") : completedFuture(own)))
                .thenApply(shows::test);
    }

    private CompletableFuture<Listing> skipEmpty(String prefix, String startAfter, @Nullable String token) {
        return page(prefix, startAfter, token)
                .thenCompose(page -> page.items().isEmpty() && page.truncated()
                        ? skipEmpty(prefix, startAfter, page.token())
                        : completedFuture(page));
    }

    private CompletableFuture<Done> listInto(
            Map<String, Item> items, String prefix, Set<String> tokens, @Nullable String token) {
        return page(prefix, "", token).thenCompose(page -> {
            page.items().forEach(item -> items.put(item.key(), item));
            String next = page.token();
            if (next != null && !tokens.add(next)) {
                throw Failure.unknown("the pages of the store's listing go round in a circle");
            }
            return next == null ? Done.now() : listInto(items, prefix, tokens, next);
        });
    }
}
