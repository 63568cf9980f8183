package dev.shardlog.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.shardlog.client.Submission.Part;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.UsedNames;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives a producer's calls to its queues, and takes them across a change of aliases. It lives on the loop.
 *
 * <p>When a name that the producer uses has changed, new calls are held until every queue is empty or was refused as stale.
 * What is left in the queues then is not in the log and never will be, so it can be split again. The last call with a
 * logged write was made before the change was stored, because of {@link PendingNames}. So it and those before it stay with their
 * old index, and the later ones go to the new one, which keeps the producer's order.
 *
 * <p>They stay even if that index has been deleted since, because in another shard they could follow later calls. They are then
 * {@linkplain Write#orphaned orphaned}, and go the way of the calls around them. Only writes to a free name that an alias has taken
 * have no old index. They move, unless their new shard has later writes of the producer: then their call is refused.
 *
 * <p>Nothing stays with an index that a reindex has copied, where it would be lost. It moves even behind later calls. Those are to
 * other documents, since later writes to its own have waited behind it.
 */
final class Dispatcher implements Flow.Listener {
    /** @param writes those that are in no queue, by place, each with the index that it was last resolved to */
    private record Held(Submission submission, @Nullable Write[] writes) {}

    final Flow flow;

    private final Loop loop;
    private final Router router;
    private final NavigableMap<Long, Held> held = new TreeMap<>();
    private final Set<String> names = new HashSet<>();
    private long calls;
    private long lastLoggedCall;
    /** The router's aliases are known to be no older than this call. */
    private long confirmedCall;

    private boolean confirming;
    private boolean draining;

    Dispatcher(Loop loop, Router router, ProducerOptions options) {
        this.loop = loop;
        this.router = router;
        this.flow = new Flow(options, true, router.aliases(), this);
    }

    /** @param resolvedBy null unless every write was resolved, by these aliases */
    void add(Submission submission, List<Part> parts, @Nullable Aliases resolvedBy) {
        submission.number = ++calls;
        Set<String> used = submission.names();
        flow.pending.add(used);
        flow.noteCall(submission.size(), submission.result);
        router.noteCall(submission.result);
        var _ = submission.result.whenComplete((acks, error) -> flow.pending.remove(used));
        Failure failure = flow.failure();
        if (failure != null) {
            submission.result.completeExceptionally(failure);
        } else if (resolvedBy != null && resolvedBy.version() == flow.aliases.version() && held.isEmpty()) {
            names.addAll(used);
            dispatch(parts);
        } else {
            parts.forEach(part -> hold(part, part.takeEntry().writes()));
            advance();
        }
    }

    private void dispatch(List<Part> parts) {
        long nowNs = loop.nowNs();
        for (Part part : parts) {
            flow.queue(loop, router, part.shard).add(part, nowNs);
        }
    }

    private void hold(Part part, List<Write> writes) {
        Submission submission = part.submission();
        Held call =
                held.computeIfAbsent(submission.number, absent -> new Held(submission, new Write[submission.size()]));
        for (int i = 0; i < writes.size(); i++) {
            call.writes()[part.placeOf(i)] = writes.get(i);
        }
    }

    @Override
    public void logged(long call) {
        lastLoggedCall = Math.max(lastLoggedCall, call);
        if (draining) {
            advance();
        }
    }

    @Override
    public void refused(PendingEntry entry, Failure cause) {
        flow.fail(cause);
    }

    @Override
    public void stale() {
        advance();
    }

    @Override
    public void failed(Failure cause) {
        List<Held> abandoned = List.copyOf(held.values());
        held.clear();
        abandoned.forEach(call -> call.submission().result.completeExceptionally(cause));
    }

    private void advance() {
        if (flow.failure() != null || !adopt(router.aliases())) {
            return;
        }
        for (Map.Entry<Long, Held> first = held.firstEntry(); first != null; first = held.firstEntry()) {
            Submission submission = first.getValue().submission();
            @Nullable Write[] writes = first.getValue().writes().clone();
            String homeless = resolve(submission, writes);
            if (homeless == null) {
                redispatch(first.getValue(), writes);
            } else if (submission.number > confirmedCall) {
                confirm();
                return;
            } else {
                held.remove(first.getKey());
                refuse(submission, Aliases.noWriteIndex(homeless), Aliases.lostWriteIndex(homeless));
            }
        }
    }

    private void redispatch(Held call, @Nullable Write[] writes) {
        Submission submission = call.submission();
        held.remove(submission.number);
        for (int place = 0; place < writes.length; place++) {
            Write write = writes[place];
            if (write == null) {
                continue;
            }
            names.add(submission.nameOf(place));
            String before = requireNonNull(call.writes()[place]).index();
            if (!write.index().equals(before)
                    && !flow.aliases.wasCopied(submission.nameOf(place), before)
                    && flow.hasLoggedSince(write.shard(router.routes().shards()), submission.number)) {
                String why = "[" + submission.nameOf(place) + "] has become an alias, and its writes would reach ["
                        + write.index() + "] out of order, behind later ones of this producer";
                refuse(submission, Failure.invalid(why + "; nothing of this call is logged"), Failure.conflict(why));
                return;
            }
        }
        List<Part> parts = submission.split(writes, router.routes().shards());
        try {
            Submission.checkSizes(parts);
        } catch (Failure tooLarge) {
            refuse(submission, tooLarge, Submission.restTooLarge(tooLarge));
            return;
        }
        dispatch(parts);
    }

    /** A call that is logged in part cannot be refused by itself, so it ends the producer. */
    private void refuse(Submission submission, Failure ofWholeCall, Failure ofRest) {
        if (submission.hasAcks()) {
            submission.result.completeExceptionally(ofRest);
            flow.fail(ofRest);
        } else {
            submission.result.completeExceptionally(ofWholeCall);
        }
    }

    /** Returns false while some queue may still log an entry by the old aliases. */
    private boolean adopt(Aliases latest) {
        if (latest.version() == flow.aliases.version()) {
            return true;
        }
        draining = draining
                || names.stream()
                        .anyMatch(name -> !Objects.equals(
                                flow.aliases.byName().get(name), latest.byName().get(name)));
        if (draining) {
            if (!flow.queues().stream().allMatch(ShardQueue::isDrained)) {
                return false;
            }
            flow.queues().forEach(queue -> queue.takeBack(this::hold));
            draining = false;
        }
        flow.aliases = latest;
        flow.queues().forEach(ShardQueue::aliasesChanged);
        return true;
    }

    /** Gives each write its index, or returns an alias that has none to give. */
    private @Nullable String resolve(Submission submission, @Nullable Write[] writes) {
        boolean stays = submission.number <= lastLoggedCall;
        for (int place = 0; place < writes.length; place++) {
            Write write = writes[place];
            String name = submission.nameOf(place);
            if (write == null || (stays && flow.aliases.mayStay(name, write.index()))) {
                continue;
            }
            boolean moves = flow.aliases.wasCopied(name, write.index())
                    || (write.index().equals(name) && flow.aliases.wasFree(name));
            if (stays && !moves) {
                writes[place] = write.orphaned();
            } else {
                String index = flow.aliases.indexOf(name);
                if (index == null) {
                    return name;
                }
                writes[place] = write.to(index);
            }
        }
        return null;
    }

    /** An alias may have been given a write index since the router last heard of it. */
    private void confirm() {
        if (confirming) {
            return;
        }
        confirming = true;
        long asked = calls;
        UsedNames homeless = UsedNames.of(held.values().stream()
                .flatMap(call -> call.submission().names().stream())
                .filter(name -> flow.aliases.indexOf(name) == null)
                .collect(toSet()));
        long startNs = loop.nowNs();
        loop.when(
                loop.retry(
                        flow.options.maxBackoff(),
                        () -> flow.failure() == null && !loop.hasElapsed(startNs, flow.options.patience()),
                        () -> router.confirmAliases(homeless)),
                done -> {
                    confirming = false;
                    confirmedCall = asked;
                    advance();
                },
                flow::fail);
    }
}
