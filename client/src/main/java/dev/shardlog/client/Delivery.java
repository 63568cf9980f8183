package dev.shardlog.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.shardlog.client.Submission.Part;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.LastEntries.Last;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.UsedNames;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Logs a {@link Numbered} request once, whatever its aliases stood for when other nodes were given copies of it.
 *
 * <p>A request's <em>layout</em> is how it splits into entries by one version of the aliases. If its names have ever meant
 * other indexes, the shards of every layout are first asked whether they hold part of it, which also fences the older
 * layouts. If none does, it takes the present layout. Otherwise it keeps the one whose entries are there. Should an index of
 * that one have been deleted or copied, the rest becomes a request of its own, under a producer that every node derives alike.
 *
 * <p>A named producer's request always asks, and asks every shard. So it cannot follow one that is there only in part, or take the
 * sequence of another, which would leave the name's next holder a wrong {@link ProducerProgress}. Another client's request has a
 * {@link SequenceCheck}, which waits for a broken shard only if that may have the sequence.
 *
 * <p>Each step depends only on the version of the aliases and on entries that are released, so nodes with one version
 * agree. A node that meets a later version starts again.
 */
final class Delivery {
    /** Time for an entry that is sent at the last moment to be logged, on objects too. */
    private static final Duration LEAST_REST = Duration.ofMillis(450);

    private static final ProducerOptions OPTIONS = ProducerOptions.DEFAULT
            .withTimeout(Duration.ofSeconds(2))
            .withBackoff(Duration.ofMillis(10), Duration.ofMillis(100), true);

    private static final String OUTDATED = "outdated";

    /** @param writes by place; null for those that have an ack, or no index */
    private record Layout(@Nullable Write[] writes, List<Part> parts, long version) {}

    private final Loop loop;
    private final Router router;
    private final Numbered request;
    private final int shards;
    private final Set<String> names = new HashSet<>();
    private final @Nullable Ack[] acks;
    private final @Nullable String[] indexes;
    private final BitSet inDoubt = new BitSet();
    private Aliases aliases;
    private long sentAt;
    private boolean hasStartedAgain;

    Delivery(Loop loop, Router router, Numbered request) {
        this.loop = loop;
        this.router = router;
        this.request = request;
        this.shards = router.shards();
        this.acks = new Ack[request.writes().size()];
        this.indexes = new String[acks.length];
        this.aliases = router.aliases();
        this.sentAt = request.staysAt();
        for (Write write : request.writes()) {
            if (write.op().isForDocument()) {
                names.add(write.index());
            }
        }
    }

    /** Any thread may call, and does the first encoding. It completes on the loop. */
    CompletableFuture<Appended> start() {
        Layout present = presentLayout();
        return completedFuture(present)
                .thenComposeAsync(layout -> begin(layout).exceptionallyCompose(this::startAgain), loop)
                .handle((done, error) -> new Appended(
                        request.writes(), acks, indexes, inDoubt, error == null ? null : Failure.of(error), sentAt));
    }

    /** A request that has no other copy has nothing to ask. */
    private CompletableFuture<Done> begin(Layout present) {
        return request.sender() == Numbered.Sender.THIS_NODE && hasIndexes()
                ? send(request.producer(), present, present.parts())
                : deliver(request.producer(), present);
    }

    /** It forgets the acks too, so that it takes the same steps as a node that has none. */
    private CompletableFuture<Done> startAgain(Throwable error) {
        Failure failure = Failure.of(error);
        if (!failure.label().equals(OUTDATED)) {
            throw failure;
        }
        if (request.deadlineNs() - loop.nowNs() <= 0) {
            throw Failure.retryable(failure.getMessage());
        }
        hasStartedAgain = true;
        long tried = aliases.version();
        aliases = router.aliases();
        if (request.sender() != Numbered.Sender.THIS_NODE && mayHaveBeenRefusedSince(tried)) {
            throw Failure.retryable(failure.getMessage());
        }
        for (int place = 0; place < acks.length; place++) {
            if (acks[place] != null) {
                acks[place] = null;
                inDoubt.set(place);
            }
        }
        return deliverRest(request.producer()).exceptionallyCompose(this::startAgain);
    }

    /** Another node may have refused a copy for want of a write index, which tells its sender that none is ever logged. */
    private boolean mayHaveBeenRefusedSince(long version) {
        return names.stream()
                .flatMap(name -> aliases.formerOf(name).stream())
                .anyMatch(former -> former.index() == null && former.until() > version);
    }

    private CompletableFuture<Done> deliverRest(ProducerId producer) {
        return offload(() -> presentLayout()).thenCompose(present -> deliver(producer, present));
    }

    private CompletableFuture<Done> deliver(ProducerId producer, Layout present) {
        if (!isChecked(producer)) {
            return deliver(producer, present, Map.of());
        }
        BitSet own = new BitSet();
        present.parts().forEach(part -> own.set(part.shard));
        return router.sequences.run(request, own, hasStartedAgain, uses -> deliver(producer, present, uses));
    }

    /** Only a client can use a sequence twice. A key's claim covers its whole request already. */
    private boolean mayBeReused() {
        return request.sender() == Numbered.Sender.CLIENT && !request.producer().isKey();
    }

    /** @param uses what other shards than the present layout's have under this sequence or a later one */
    private CompletableFuture<Done> deliver(ProducerId producer, Layout present, Map<Integer, Last> uses) {
        if (!request.isNamed()
                && uses.isEmpty()
                && hasIndexes()
                && names.stream().allMatch(name -> aliases.formerOf(name).isEmpty())) {
            return send(producer, present, present.parts());
        }
        return inquire(producer).thenCompose(inLayouts -> {
            Map<Integer, Last> found = new TreeMap<>(uses);
            found.putAll(inLayouts);
            if (found.values().stream().allMatch(last -> last.sequence() < request.sequence())) {
                return request.isNamed()
                        ? beginNamed(producer, present, found)
                        : send(producer, present, present.parts());
            }
            List<Last> logged = inLayouts.values().stream()
                    .filter(last -> last.sequence() == request.sequence())
                    .toList();
            return offload(() -> layoutOf(logged)).thenCompose(layout -> complete(producer, layout, found));
        });
    }

    /** It sends nothing unless every write has an index, since the request would count as whole without the others. */
    private CompletableFuture<Done> beginNamed(ProducerId producer, Layout present, Map<Integer, Last> found) {
        boolean isRest = !producer.equals(request.producer());
        return (isRest
                        ? completedFuture(new ProducerProgress(0, null))
                        : ProducerProgress.of(producer, found, this::inquire))
                .thenCompose(progress -> {
                    Long pending = progress.pending();
                    if (pending != null) {
                        throw ProducerProgress.unfinished(pending);
                    }
                    for (String name : names) {
                        if (aliases.indexOf(name) == null) {
                            throw isRest ? Aliases.lostWriteIndex(name) : Aliases.noWriteIndex(name);
                        }
                    }
                    return send(producer, present, present.parts());
                });
    }

    /** Gets the acks of the parts that are in the log, and then sends the others. */
    private CompletableFuture<Done> complete(ProducerId producer, Layout layout, Map<Integer, Last> found) {
        List<Part> logged = new ArrayList<>();
        List<Part> missing = new ArrayList<>();
        for (Part part : layout.parts()) {
            (requireNonNull(found.get(part.shard)).sequence() < request.sequence() ? missing : logged).add(part);
        }
        return send(producer, layout, logged).thenCompose(acked -> {
            if (missing.isEmpty()) {
                return Done.now();
            }
            // Its sender has gone on, and the rest could land behind later writes to the same documents.
            if (found.values().stream().anyMatch(last -> last.sequence() > request.sequence())) {
                throw superseded();
            }
            ProducerId successor = producer.continued(
                    request.sequence(),
                    requireNonNull(acks[logged.getFirst().placeOf(0)]).timestamp());
            return !mayStay(layout)
                    ? deliverRest(successor)
                    // The index may have been deleted and made again, and the rest sent on in between.
                    : inquire(successor)
                            .thenCompose(moved ->
                                    moved.values().stream().anyMatch(last -> last.sequence() >= request.sequence())
                                            ? deliverRest(successor)
                                            : sendRest(producer, layout, missing));
        });
    }

    /** They may be of an earlier layout, whose shards this very request's check has barred. */
    private CompletableFuture<Done> sendRest(ProducerId producer, Layout layout, List<Part> missing) {
        if (isChecked(producer)) {
            BitSet rest = new BitSet();
            missing.forEach(part -> rest.set(part.shard));
            router.sequences.admitRest(request, rest);
        }
        return send(producer, layout, missing);
    }

    private boolean isChecked(ProducerId producer) {
        return mayBeReused() && !request.isNamed() && producer.equals(request.producer());
    }

    private CompletableFuture<Map<Integer, Last>> inquire(ProducerId producer) {
        UsedNames homeless = UsedNames.of(
                names.stream().filter(name -> aliases.indexOf(name) == null).collect(toSet()));
        return offload(this::shardsOfEveryLayout)
                .thenCompose(asked -> router.inquire(
                        producer, request.epoch(), asked, aliases.version(), homeless, request.deadlineNs()))
                .thenApply(found -> {
                    if (isOutdated()) {
                        throw outdated();
                    }
                    for (Last last : found.values()) {
                        if (last.forgotten() && last.sequence() >= request.sequence()) {
                            throw ShardQueue.expired(last.shard());
                        }
                    }
                    return found;
                });
    }

    private static Failure outdated() {
        return Failure.retryable("the aliases changed during the request").as(OUTDATED);
    }

    /** The request starts again, with its check. A mere resend of the entry would land whenever the bar is lifted. */
    static Failure barred(int shard) {
        return Failure.retryable("shard " + shard + " has heard of other content under this sequence")
                .as(OUTDATED);
    }

    private boolean isOutdated() {
        return router.aliases().version() != aliases.version();
    }

    /** A refusal for want of a write index has to rest on the latest aliases, so it asks every shard too. */
    private BitSet shardsOfEveryLayout() {
        BitSet all = new BitSet();
        if (request.isNamed() || !hasIndexes() || !names.stream().allMatch(aliases::isComplete)) {
            all.set(0, shards);
        }
        for (long version : versions()) {
            if (all.cardinality() < shards) {
                for (Write write : resolveAt(version)) {
                    if (write != null) {
                        all.set(write.shard(shards));
                    }
                }
            }
        }
        return all;
    }

    /** The newest layout that has these entries. */
    private Layout layoutOf(List<Last> logged) {
        for (long version : logged.isEmpty() ? Set.<Long>of() : versions()) {
            Layout layout = layoutAt(version);
            Map<Integer, Part> parts = layout.parts().stream().collect(toMap(part -> part.shard, part -> part));
            if (logged.stream()
                    .allMatch(last -> parts.containsKey(last.shard())
                            && parts.get(last.shard()).matches(last.checksum()))) {
                return layout;
            }
        }
        throw superseded();
    }

    private Failure superseded() {
        return Failure.conflict("the log has a later sequence than " + request.sequence()
                + " from this producer, or the same one with other content");
    }

    /** One for each layout, newest first. */
    private NavigableSet<Long> versions() {
        NavigableSet<Long> versions = new TreeSet<>(Comparator.reverseOrder());
        versions.add(aliases.version());
        names.forEach(name -> aliases.formerOf(name).forEach(former -> versions.add(former.until() - 1)));
        return versions;
    }

    private Layout presentLayout() {
        if (request.staysAt() < aliases.version()) {
            Layout earlier = layoutAt(request.staysAt());
            if (mayStay(earlier)) {
                return earlier;
            }
        }
        return layoutAt(aliases.version());
    }

    private Layout layoutAt(long version) {
        @Nullable Write[] writes = resolveAt(version);
        Submission submission = new Submission(request.writes(), (place, ack) -> acks[place] = ack);
        return new Layout(
                writes,
                mayBeReused()
                        ? submission.splitAsRequest(writes, shards, request.epoch())
                        : submission.split(writes, shards),
                version);
    }

    private @Nullable Write[] resolveAt(long version) {
        @Nullable Write[] writes = request.writes().toArray(Write[]::new);
        String name = null;
        String index = null;
        for (int place = 0; place < writes.length; place++) {
            Write write = requireNonNull(writes[place]);
            if (!write.index().equals(name)) {
                name = write.index();
                index = write.op().isForDocument() ? aliases.indexAt(name, version) : name;
            }
            writes[place] = index == null || acks[place] != null
                    ? null
                    : request.adapter().adapt(write, aliases, version).to(index);
        }
        return writes;
    }

    private boolean hasIndexes() {
        return names.stream().allMatch(name -> aliases.indexOf(name) != null);
    }

    private boolean mayStay(Layout layout) {
        for (int place = 0; place < acks.length; place++) {
            Write write = layout.writes()[place];
            if (write != null && !aliases.mayStay(request.writes().get(place).index(), write.index())) {
                return false;
            }
        }
        return true;
    }

    private <T> CompletableFuture<T> offload(Supplier<T> task) {
        long bytes = request.writes().stream()
                .mapToLong(write -> write.doc().length + write.id().length())
                .sum();
        return router.offload().run(bytes * versions().size(), task);
    }

    private CompletableFuture<Done> send(ProducerId producer, Layout layout, List<Part> parts) {
        sentAt = layout.version();
        for (int place = 0; place < acks.length; place++) {
            Write write = layout.writes()[place];
            if (write != null) {
                indexes[place] = write.index();
            }
        }
        try {
            Submission.checkSizes(parts);
        } catch (Failure tooLarge) {
            throw producer.equals(request.producer()) ? tooLarge : Submission.restTooLarge(tooLarge);
        }
        return parts.isEmpty() ? Done.now() : new Sending(producer, parts).done;
    }

    /** Some entries of one layout, until all are logged, one is refused, or the deadline has come. */
    private final class Sending implements Flow.Listener {
        final CompletableFuture<Done> done = new CompletableFuture<>();

        private final Flow flow = new Flow(OPTIONS, request.sender() != Numbered.Sender.CLIENT, aliases, this);
        private final List<Part> parts;
        private final List<PendingEntry> entries = new ArrayList<>();
        private final Loop.Timer timer;
        private final long startNs = loop.nowNs();
        private int unlogged;
        private @Nullable Failure refusal;

        Sending(ProducerId producer, List<Part> parts) {
            this.parts = parts;
            this.unlogged = parts.size();
            flow.pending.add(names);
            flow.noteCall(acks.length, done);
            router.noteCall(done);
            this.timer = loop.schedule(
                    Duration.ofNanos(Math.max(0, request.deadlineNs() - loop.nowNs())), () -> flow.fail(lateness()));
            for (Part part : parts) {
                entries.add(flow.queue(loop, router, part.shard).addNumbered(part, producer, request.sequence()));
            }
        }

        private Failure lateness() {
            Failure lateness = Failure.retryable("a shard has not acknowledged the request in time");
            return entries.stream().anyMatch(PendingEntry::mayLand)
                    ? lateness
                    : entries.stream()
                            .filter(entry -> !entry.isAcknowledged())
                            .flatMap(entry -> Stream.ofNullable(entry.setback))
                            .findFirst()
                            .orElse(lateness);
        }

        @Override
        public void logged(long call) {
            settleOne();
        }

        /** The other shards are heard out, since the caller must learn whether one of them has logged its part. */
        @Override
        public void refused(PendingEntry entry, Failure cause) {
            entry.settled = true;
            refusal = cause;
            settleOne();
        }

        private void settleOne() {
            if (--unlogged > 0) {
                return;
            }
            if (refusal != null) {
                flow.fail(refusal);
            } else {
                timer.cancel();
                done.complete(Done.DONE);
            }
        }

        @Override
        public boolean maySend() {
            return request.maySend().getAsBoolean();
        }

        /** Such an entry rests for the last quarter of its time or more, so that it ends in a clear refusal and not in doubt. */
        @Override
        public long roomAwaitedNs() {
            long restNs = Math.max((request.deadlineNs() - startNs) / 4, LEAST_REST.toNanos());
            return request.deadlineNs() - loop.nowNs() - restNs;
        }

        @Override
        public void stale() {
            if (unlogged > 0 && isOutdated()) {
                flow.fail(outdated());
            }
        }

        @Override
        public void failed(Failure cause) {
            timer.cancel();
            for (int i = 0; i < parts.size(); i++) {
                for (int write = 0; entries.get(i).mayLand() && write < parts.get(i).count; write++) {
                    inDoubt.set(parts.get(i).placeOf(write));
                }
            }
            done.completeExceptionally(cause);
        }
    }
}
