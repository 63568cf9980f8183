package dev.shardlog.indexer.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.index.columns.SegmentColumns;
import dev.shardlog.index.columns.View;
import dev.shardlog.loglet.Erasure;
import dev.shardlog.query.messages.PinMessages;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** This indexer's {@linkplain PinMessages pins}, within limits on their number, age, heap and disk. It lives on the loop. */
public final class Pins {
    private static final int MOST = 1000;
    private static final int MOST_FOR_A_TOKEN = 500;
    private static final Duration UNCONFIRMED = Duration.ofSeconds(30);
    private static final Duration LONGEST_LIFE = Duration.ofDays(1);
    private static final Duration SWEEP_PERIOD = Duration.ofSeconds(1);
    private static final long LEAST_DISK_BYTES = 1L << 30;

    private final String indexer;
    private final Loop loop;
    private final SearchMemory memory;
    private final long mostBytes;
    private final Supplier<Duration> retention;

    /** The oldest first. */
    private final SequencedMap<String, Pin> open = new LinkedHashMap<>();

    private boolean sweeping;

    /** @param mostBytes of the memory of searches */
    Pins(String indexer, Loop loop, SearchMemory memory, long mostBytes, Supplier<Duration> retention) {
        this.retention = retention;
        this.indexer = indexer;
        this.loop = loop;
        this.memory = memory;
        this.mostBytes = mostBytes;
    }

    public void serveOn(Network network) {
        network.serve(PinMessages.Keep.class, asked -> completedFuture(keep(asked)));
        network.serve(PinMessages.Advance.class, asked -> completedFuture(advance(asked)));
        network.serve(PinMessages.Find.class, asked -> completedFuture(find(asked)));
    }

    /** An indexer that is in several groups of partitions is asked to open one pin several times. */
    Pin begin(String token, String key) {
        if (!open.containsKey(key)) {
            if (open.size() >= MOST
                    || open.values().stream()
                                    .filter(pin -> pin.token.equals(token))
                                    .count()
                            >= MOST_FOR_A_TOKEN) {
                throw new Failure(
                        PinMessages.FULL,
                        "an indexer keeps at most " + MOST + " scrolls and points in time, and " + MOST_FOR_A_TOKEN
                                + " for one token; close some");
            }
            open.put(key, new Pin(token, memory.reserve(), loop));
            sweepSoon();
        }
        return use(token, new PinMessages.Lease(key, 0));
    }

    /** Takes over the views. A new pin that does not fit is refused, and ends no other. */
    void hold(String key, Pin pin, Map<Integer, Pin.Held> views) {
        boolean wanted = pin.equals(open.get(key));
        views.forEach((partition, held) -> {
            if (!wanted || pin.partitions.putIfAbsent(partition, held) != null) {
                held.view().close();
            }
        });
        if (!wanted || heapBytes() > mostBytes) {
            closeIf(pin::equals);
            throw new Failure(
                    PinMessages.FULL,
                    "scrolls and points in time fill the memory that an indexer has for them; close some");
        }
    }

    /** Finds a pin, and renews it. */
    Pin use(String token, PinMessages.Lease lease) {
        Pin pin = open.get(lease.key());
        if (pin == null || !pin.token.equals(token) || pin.hasLostAPartition()) {
            throw PinMessages.missing();
        }
        pin.usedNs = loop.awakeNs();
        pin.keepMillis = Math.max(pin.keepMillis, lease.keepMillis());
        return pin;
    }

    private PinMessages.Kept keep(PinMessages.Keep asked) {
        Pin pin = use(asked.token(), asked.lease());
        if (asked.memo() != null && pin.memo == null) {
            pin.memory.add(asked.memo().search().length
                    + asked.memo().names().length()
                    + asked.memo().indexes().stream()
                            .mapToLong(index -> 64 + index.length())
                            .sum());
            pin.memo = asked.memo();
        }
        return new PinMessages.Kept(pin.memo, pin.cursor);
    }

    private Done advance(PinMessages.Advance asked) {
        Pin pin = use(asked.token(), new PinMessages.Lease(asked.key(), 0));
        if (asked.cursor().pages() == pin.cursor.pages() + 1) {
            pin.memory.add(bytesOf(asked.cursor()) - bytesOf(pin.cursor));
            pin.cursor = asked.cursor();
        } else if (asked.cursor().attempt() != pin.cursor.attempt()) {
            throw Failure.conflict("the scroll has moved on");
        }
        return Done.DONE;
    }

    private static long bytesOf(PinMessages.Cursor cursor) {
        PinMessages.Given given = cursor.given();
        return Stream.concat(cursor.after().stream(), given == null ? Stream.empty() : given.after().stream())
                .mapToLong(Key::termBytes)
                .sum();
    }

    private PinMessages.Listing find(PinMessages.Find asked) {
        List<PinMessages.Listed> listed = new ArrayList<>();
        Set<Pin> found = new HashSet<>();
        open.forEach((key, pin) -> {
            if (pin.token.equals(asked.token()) && asked.prefixes().stream().anyMatch(key::startsWith)) {
                found.add(pin);
                if (pin.memo != null) {
                    listed.add(new PinMessages.Listed(key, indexer, pin.memo.createdMillis(), pin.keepMillis));
                }
            }
        });
        closeIf(pin -> asked.close() && found.contains(pin));
        return new PinMessages.Listing(listed);
    }

    private void sweepSoon() {
        if (!sweeping && !open.isEmpty()) {
            sweeping = true;
            loop.schedule(SWEEP_PERIOD, this::sweep);
        }
    }

    private void sweep() {
        closeIf(pin ->
                loop.hasBeenAwake(pin.usedNs, pin.keepMillis == 0 ? UNCONFIRMED : Duration.ofMillis(pin.keepMillis))
                        || loop.hasBeenAwake(pin.openedNs, LONGEST_LIFE)
                        || holdsUpErasure(pin)
                        || pin.hasLostAPartition()
                        || !pin.recount());
        // Searches soon end by themselves, so only pins can keep a merge waiting for memory.
        while (heapBytes() > (memory.pool().isOverfilledByRequests() ? mostBytes / 4 : mostBytes)) {
            open.pollFirstEntry().getValue().close();
        }
        limitDisk();
        sweeping = false;
        sweepSoon();
    }

    /** A segment that only pins keep may hold deleted documents, of any index. */
    private boolean holdsUpErasure(Pin pin) {
        return (loop.hasBeenAwake(pin.openedNs, Erasure.viewLife(retention.get()))
                        || loop.hasBeenAwake(pin.usedNs, Erasure.unusedViewLife(retention.get())))
                && pin.leaves().anyMatch(leaf -> leaf.segment().isDropped());
    }

    private long heapBytes() {
        return open.values().stream().mapToLong(pin -> pin.memory.bytes()).sum();
    }

    /** The files that only pins keep may be twice those of the largest pin. The newest pins stay. */
    private void limitDisk() {
        long room = Math.max(
                LEAST_DISK_BYTES,
                2
                        * open.values().stream()
                                .mapToLong(pin -> fileBytes(pin.leaves()))
                                .max()
                                .orElse(0));
        Set<SegmentColumns> counted = new HashSet<>();
        Set<Pin> beyond = new HashSet<>();
        for (Pin pin : open.sequencedValues().reversed()) {
            room -= fileBytes(pin.leaves().filter(leaf -> leaf.segment().isDropped() && counted.add(leaf.segment())));
            if (room < 0) {
                beyond.add(pin);
            }
        }
        closeIf(beyond::contains);
    }

    private static long fileBytes(Stream<View.Leaf> leaves) {
        return leaves.mapToLong(leaf -> leaf.documents().fileBytes()).sum();
    }

    private void closeIf(Predicate<Pin> ended) {
        for (Iterator<Pin> each = open.values().iterator(); each.hasNext(); ) {
            Pin pin = each.next();
            if (ended.test(pin)) {
                each.remove();
                pin.close();
            }
        }
    }
}
