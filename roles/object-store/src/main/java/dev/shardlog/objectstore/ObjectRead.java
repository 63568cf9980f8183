package dev.shardlog.objectstore;

import dev.shardlog.objectstore.StoreMessages.Fetched;
import dev.shardlog.objectstore.StoreMessages.Remains;
import dev.shardlog.objectstore.StoreMessages.StoreFetch;
import dev.shardlog.objectstore.StoreMessages.StoreSalvage;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One read of part of an object. It asks the holders in turn, this node first, and passes over one that fails or is
 * slow. When no copy is sound, it asks them all for what is left of theirs, and pieces that together.
 */
final class ObjectRead {
    private static final Duration PATIENCE = Duration.ofMillis(200);
    private static final String LOST = "lost";

    private final Loop loop;
    private final StorePeers peers;
    private final StoreFetch request;
    private final KeyVersion entry;
    private final List<Integer> holders;
    private final CompletableFuture<Fetched> result = new CompletableFuture<>();
    private final List<Remains> remains = new ArrayList<>();
    private int asked;
    private int failed;
    private boolean salvaging;
    private int salvagesEnded;
    private String reason = "";

    /** One holder's word that it has a newer entry. That may be on its disk alone, so the others are asked too. */
    private @Nullable Fetched replaced;

    private ObjectRead(Loop loop, StorePeers peers, StoreFetch request) {
        this.loop = loop;
        this.peers = peers;
        this.request = request;
        this.entry = request.entry();
        this.holders = peers.holders(List.of(entry.key()));
    }

    static CompletableFuture<Fetched> start(Loop loop, StorePeers peers, StoreFetch request) {
        ObjectRead fetch = new ObjectRead(loop, peers, request);
        fetch.askNext();
        return fetch.result;
    }

    /** Whether every holder answered, one knows the object, and all that they have of it is not enough. */
    static boolean isLoss(Failure failure) {
        return failure.label().equals(LOST);
    }

    private void askNext() {
        if (result.isDone()) {
            return;
        }
        if (asked == holders.size() && replaced != null) {
            result.complete(replaced);
            return;
        }
        if (asked == holders.size()) {
            if (!salvaging && failed >= peers.quorum()) {
                salvage();
            }
            failIfExhausted();
            return;
        }
        Loop.Timer impatience = loop.schedule(PATIENCE, this::askNext);
        loop.when(
                peers.call(holders.get(asked++), request),
                fetched -> {
                    impatience.cancel();
                    if (fetched.newer() == null || replaced != null || asked == holders.size()) {
                        result.complete(fetched);
                    } else {
                        replaced = fetched;
                        askNext();
                    }
                },
                failure -> {
                    impatience.cancel();
                    failed++;
                    reason = failure.getMessage();
                    askNext();
                });
    }

    private void salvage() {
        salvaging = true;
        Quorums.Range chunks = ObjectFile.chunksAround(entry, request.offset(), request.length());
        for (int holder : holders) {
            loop.after(
                    peers.call(holder, new StoreSalvage(entry, chunks.offset(), chunks.length()))
                            .thenAccept(found -> piece(found, chunks)),
                    () -> {
                        salvagesEnded++;
                        failIfExhausted();
                    });
        }
    }

    private void piece(Remains found, Quorums.Range chunks) {
        KeyVersion held = found.held();
        if (held != null && held.newerThan(entry)) {
            result.complete(new Fetched(new byte[0], held));
        }
        if (result.isDone()) {
            return;
        }
        remains.add(found);
        // An earlier put of what seems the same is the last resort, since equal checksums are no proof.
        byte[] bytes = Piecing.assemble(
                entry,
                chunks,
                remains.stream()
                        .filter(each -> remains.size() == holders.size() || !each.ofAnotherPut())
                        .sorted(Comparator.comparing(Remains::ofAnotherPut))
                        .toList());
        if (bytes != null) {
            int from = request.offset() - chunks.offset();
            result.complete(new Fetched(Arrays.copyOfRange(bytes, from, from + request.length()), null));
        }
    }

    private void failIfExhausted() {
        if (failed == holders.size() && salvagesEnded == holders.size()) {
            Failure failure = Failure.unknown("no node has a sound copy of '" + entry.key() + "' now: " + reason);
            boolean lost =
                    remains.size() == holders.size() && remains.stream().anyMatch(each -> entry.equals(each.held()));
            result.completeExceptionally(lost ? failure.as(LOST) : failure);
        }
    }
}
