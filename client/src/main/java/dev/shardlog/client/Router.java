package dev.shardlog.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toMap;

import dev.shardlog.client.AppendCall.Target;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.LastEntries;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.ReleaseNames;
import dev.shardlog.protocol.Routes;
import dev.shardlog.protocol.UsedNames;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Beat;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Offload;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Sends every queue's entries to their shards' writers, one message for each writer at a time. It lives on a loop. */
public final class Router {
    /** Under load, entries gather for this long. A lone one leaves at once. */
    private static final Duration LINGER = Duration.ofMillis(1);

    private static final int MESSAGE_BYTES = 1 << 20;

    /** A message with so many entries costs little more than they do. Waiting for the beat would only make a burst of them. */
    private static final int FULL_MESSAGE_ENTRIES = 32;

    final SequenceCheck sequences;
    final ResendLines resendLines;
    final Detours detours;
    final Trigger flush;
    final Set<AppendCall> calls = new LinkedHashSet<>();
    private final Loop loop;
    private final Beat beat;
    private final ArrayDeque<ShardQueue> scheduled = new ArrayDeque<>();
    private final Set<ShardQueue> paused = new LinkedHashSet<>();
    private final Map<Address, SendWindow> windows = new LinkedHashMap<>();
    private volatile Routes routes;
    private volatile Aliases aliases = Aliases.NONE;
    private CompletableFuture<Done> catchingUp = Done.now();
    private @Nullable Offload offload;
    private long lastPauseNs;

    /** The cluster's time less the monotonic clock's. */
    private OptionalLong timeOffsetMicros = OptionalLong.empty();

    public Router(Loop loop, Network network, Routes routes) {
        this.loop = loop;
        this.routes = routes;
        this.detours = new Detours(loop, network, this::routes, this::resendTo);
        this.sequences = new SequenceCheck(loop, this::routes, this::ask);
        this.resendLines = new ResendLines(loop);
        this.beat = new Beat(loop);
        this.flush = new Trigger(loop, LINGER, this::flush);
        this.lastPauseNs = loop.nowNs() - loop.timings().slowAnswer().toNanos();
        noteTime(routes);
    }

    private void noteTime(Routes told) {
        if (told.nowMicros() != 0) {
            timeOffsetMicros = OptionalLong.of(told.nowMicros() - loop.nowNs() / 1000);
        }
    }

    /** A new id, dated by the cluster's time if that is known, so that this machine's clock need not be right. */
    ProducerId issueProducer() {
        return timeOffsetMicros.isPresent()
                ? ProducerId.issue(loop, timeOffsetMicros.getAsLong() + loop.nowNs() / 1000)
                : ProducerId.issue(loop);
    }

    /** Any thread may call. */
    public Routes routes() {
        return routes;
    }

    /** Takes newer routes, and at once resends what is waiting on shards that have been taken over. */
    public void update(Routes latest) {
        noteTime(latest);
        Routes before = routes;
        if (latest.version() <= before.version()) {
            return;
        }
        routes = latest;
        if (Arrays.equals(before.epochs(), latest.epochs()) || before.shards() == 0) {
            return;
        }
        waitingQueues(shard -> before.epochs()[shard] != latest.epochs()[shard]).forEach(ShardQueue::startOver);
    }

    /** The way to a writer has changed, so what was sent the old way is lost. */
    private void resendTo(Address writer) {
        int place = routes.writers().indexOf(writer);
        List<ShardQueue> queues = waitingQueues(shard -> routes.owners()[shard] == place);
        List.copyOf(calls).stream()
                .filter(call -> call.writer.equals(writer))
                .forEach(call -> call.finish(Failure.unknown(writer + " cannot be reached")));
        queues.forEach(ShardQueue::startOver);
    }

    private List<ShardQueue> waitingQueues(IntPredicate ofShard) {
        Set<ShardQueue> waiting = new LinkedHashSet<>(paused);
        calls.forEach(call -> call.unanswered().forEach(attempt -> waiting.add(attempt.queue())));
        windows.values().forEach(window -> waiting.addAll(window.waiting()));
        return waiting.stream().filter(queue -> ofShard.test(queue.shard)).toList();
    }

    /** Takes the metadata's aliases. Without this, it fetches them from the first writer that refuses its old ones. */
    public void update(Aliases latest) {
        if (latest.version() > aliases.version()) {
            aliases = latest;
        }
    }

    /**
     * Logs a request at most once, and ends by its deadline. Its sender may then send it again, through any node. Any thread
     * may call, and does the encoding.
     */
    public CompletableFuture<Appended> append(Numbered request) {
        return completedFuture(request).thenCompose(taken -> new Delivery(loop, this, taken).start());
    }

    /** Appends for a {@link Numbered.Sender#CLIENT}, and fails unless every write is acknowledged within {@code patience}. */
    public CompletableFuture<List<Ack>> appendNumbered(
            ProducerId producer, long sequence, List<Write> writes, Duration patience) {
        return append(new Numbered(
                        producer, sequence, writes, loop.nowNs() + patience.toNanos(), Numbered.Sender.CLIENT))
                .thenApply(Appended::all);
    }

    /** Gives each shard's next position, once its owner in these epochs, or a later one, has heard it and has sealed every owner before it. */
    public CompletableFuture<Map<Integer, Long>> hold(HoldNames hold, int[] epochs, long deadlineNs) {
        WriterPoll.Question<Long> question = (writer, shards) -> detours.call(
                        writer, hold, loop.timings().writerLookup().multipliedBy(WriterPoll.ROUNDS_FROM_AFAR))
                .thenApply(heard -> heard.shards().entrySet().stream()
                        .filter(owned -> owned.getValue().epoch() >= epochs[owned.getKey()])
                        .collect(toMap(
                                Map.Entry::getKey, owned -> owned.getValue().next())));
        return new WriterPoll<>(loop, this::routes, allShards(), "its writer", question).run(deadlineNs);
    }

    /** Completes once each shard's owner knows this version of the metadata, and the drops that are due by it are durable. Gives the largest {@link ReleaseNames.Released#aheadMicros}. */
    public CompletableFuture<Long> release(long version, long deadlineNs) {
        WriterPoll.Question<Long> question = (writer, shards) -> detours.call(
                        writer,
                        new ReleaseNames(version),
                        loop.timings().writerLookup().multipliedBy(WriterPoll.ROUNDS_FROM_AFAR))
                .thenApply(released ->
                        released.shards().stream().collect(toMap(shard -> shard, shard -> released.aheadMicros())));
        return new WriterPoll<>(loop, this::routes, allShards(), "the change of names", question)
                .run(deadlineNs)
                .thenApply(ahead -> Collections.max(ahead.values()));
    }

    /** A producer's last entry in a shard. */
    public CompletableFuture<LastEntries.Last> lastEntry(ProducerId producer, int shard, long deadlineNs) {
        BitSet asked = new BitSet();
        asked.set(shard);
        return inquire(producer, 0, asked, 0, UsedNames.NONE, deadlineNs)
                .thenApply(found -> requireNonNull(found.get(shard)));
    }

    /** How far a named producer has got. Once this completes, none of its earlier holders can add anything. */
    public CompletableFuture<ProducerProgress> progress(ProducerEpoch holder, long deadlineNs) {
        ProducerProgress.Inquiry inquiry =
                id -> inquire(id, holder.epoch(), allShards(), 0, UsedNames.NONE, deadlineNs);
        return inquiry.ask(holder.producer())
                .thenCompose(found -> ProducerProgress.of(holder.producer(), found, inquiry));
    }

    private BitSet allShards() {
        BitSet all = new BitSet();
        all.set(0, shards());
        return all;
    }

    /** By shard, from writers that know this version of the aliases. If one knew later ones, the router has them by then. */
    CompletableFuture<Map<Integer, LastEntries.Last>> inquire(
            ProducerId producer, long epoch, BitSet asked, long version, UsedNames current, long deadlineNs) {
        WriterPoll.Question<LastEntries.Last> question = lastEntries(producer, epoch, version, current);
        return new WriterPoll<>(loop, this::routes, asked, epoch == 0 ? "the aliases" : "the producer", question)
                .run(deadlineNs)
                .thenApply(found -> {
                    for (LastEntries.Last last : found.values()) {
                        if (epoch != 0 && last.forgotten()) {
                            throw ProducerEpoch.lost(last.shard());
                        }
                    }
                    return found;
                });
    }

    private WriterPoll.Question<LastEntries.Last> lastEntries(
            ProducerId producer, long epoch, long version, UsedNames current) {
        return (writer, shards) -> ask(
                        writer,
                        new LastEntries(
                                producer,
                                shards,
                                current,
                                epoch == 0 ? null : new LastEntries.Holder(epoch, routes.epochs()),
                                null))
                .thenApply(answer -> answer.aliases() < version
                        ? Map.of()
                        : answer.shards().stream().collect(toMap(LastEntries.Last::shard, last -> last)));
    }

    private CompletableFuture<LastEntries.Found> ask(Address writer, LastEntries question) {
        int rounds = question.holder() == null ? 1 : WriterPoll.ROUNDS_FROM_AFAR;
        return detours.call(writer, question, loop.timings().writerLookup().multipliedBy(rounds))
                .thenCompose(answer -> answer.aliases() > aliases.version()
                        ? fetchAliases(writer, UsedNames.NONE).thenApply(fetched -> answer)
                        : completedFuture(answer));
    }

    /** Any thread may call. */
    public Aliases aliases() {
        return aliases;
    }

    CompletableFuture<Done> fetchAliases(Address writer, UsedNames current) {
        return new AliasDownload(detours, writer, current).run().thenApply(fetched -> {
            update(fetched);
            return Done.DONE;
        });
    }

    /** Asks the owner of some shard, since each owner either knows of a change of these names or holds them. */
    CompletableFuture<Done> confirmAliases(UsedNames current) {
        int owner = routes.owners()[loop.random().nextInt(shards())];
        return owner < 0
                ? failedFuture(Failure.retryable("a shard has no writer yet"))
                : fetchAliases(routes.writers().get(owner), current);
    }

    /** All the entries that are refused together share one fetch. */
    CompletableFuture<Done> catchUp(Address writer, long refused) {
        if (aliases.version() > refused) {
            return Done.now();
        }
        if (catchingUp.isDone()) {
            catchingUp = fetchAliases(writer, UsedNames.NONE);
        }
        return catchingUp;
    }

    /** Any thread may call. */
    int shards() {
        int shards = routes.shards();
        if (shards == 0) {
            throw Failure.retryable("the cluster's shards are not known yet");
        }
        return shards;
    }

    /** Made when it is first needed, which in a Java client it never is. */
    Offload offload() {
        if (offload == null) {
            offload = new Offload(loop);
        }
        return offload;
    }

    /** Whether anything suggests that the routes may be stale. */
    boolean isTroubled() {
        return !paused.isEmpty()
                || !loop.hasElapsed(lastPauseNs, loop.timings().slowAnswer())
                || (!calls.isEmpty()
                        && loop.hasElapsed(
                                calls.iterator().next().sentNs, loop.timings().slowAnswer()));
    }

    void schedule(ShardQueue queue) {
        if (!queue.scheduled) {
            queue.scheduled = true;
            scheduled.addLast(queue);
            // With nothing under way, the caller is most likely waiting for this answer before it sends more.
            if (beat.isCrowded() ? scheduled.size() == FULL_MESSAGE_ENTRIES * windows.size() : calls.isEmpty()) {
                flush.hurry();
            }
            flush.requestAfter(scheduled.size() == 1 ? beat.untilJustBeforeNext() : Duration.ZERO);
        }
    }

    /** Takes the result of each call, before its entries are scheduled. */
    void noteCall(CompletableFuture<?> result) {
        var _ = beat.count(1, result);
    }

    void paused(ShardQueue queue) {
        paused.add(queue);
        lastPauseNs = loop.nowNs();
    }

    void resumed(ShardQueue queue) {
        paused.remove(queue);
        schedule(queue);
    }

    private void flush() {
        Map<Target, AppendCall> filling = new LinkedHashMap<>();
        for (SendWindow window : List.copyOf(windows.values())) {
            for (ShardQueue queue = window.letIn(); queue != null; queue = window.letIn()) {
                drain(queue, filling);
            }
        }
        for (int remaining = scheduled.size(); remaining > 0; remaining--) {
            ShardQueue queue = scheduled.removeFirst();
            queue.scheduled = false;
            drain(queue, filling);
        }
        filling.values().forEach(AppendCall::send);
    }

    private void drain(ShardQueue queue, Map<Target, AppendCall> filling) {
        Routes current = routes;
        int owner = current.owners()[queue.shard];
        if (owner < 0) {
            ShardQueue.Attempt attempt = queue.next();
            if (attempt != null) {
                queue.failed(attempt, Failure.retryable("shard " + queue.shard + " has no writer yet"));
            }
            return;
        }
        Address writer = current.writers().get(owner);
        SendWindow window = windows.computeIfAbsent(writer, unseen -> new SendWindow(current.shards()));
        Target target = new Target(
                writer,
                queue.flow.options.timeout(),
                queue.flow.aliases.version(),
                queue.flow.pending.names(),
                queue.flow.isFeed());
        while (window.admits(queue)) {
            ShardQueue.Attempt attempt = queue.next();
            if (attempt == null) {
                return;
            }
            AppendCall call = filling.computeIfAbsent(target, _ -> new AppendCall(loop, this, target, window));
            call.add(attempt);
            if (call.bytes >= MESSAGE_BYTES) {
                filling.remove(target);
                call.send();
            }
        }
        if (queue.hasMore()) {
            window.keepWaiting(queue, queue.oldestNs());
        }
    }
}
