package dev.shardlog.client;

import static java.util.Objects.requireNonNull;

import dev.shardlog.client.Submission.Part;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives a producer's calls to its lanes, and takes them across a change of aliases. It lives on the loop.
 *
 * <p>When a name that the producer uses has changed, new calls are held until every lane is empty or was refused as stale.
 * What is left in the lanes then is not in the log and never will be, so it can be split again. The last call with a
 * logged write was made before the change was complete. So it and those before it stay with their old index, and the later
 * ones go to the new one, which keeps the producer's order.
 *
 * <p>They stay even if that index has been deleted since, because in another shard they could follow later calls. They are then
 * {@linkplain Write#orphaned orphaned}, and go the way of the calls around them. Only writes to a free name that an alias has taken
 * have no old index. They move, unless the producer may have got ahead of itself in the alias's index: then it fails.
 */
final class Dispatcher implements Flow.Listener {
    /** @param writes those that are in no lane, by place, each with the index that it was last resolved to */
    private record Held(Submission submission, @Nullable Write[] writes) {}

    final Flow flow;

    private final Loop loop;
    private final Router router;
    private final NavigableMap<Long, Held> held = new TreeMap<>();
    private final Destinations destinations = new Destinations();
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
        Failure failure = flow.failure();
        if (failure != null) {
            submission.result.completeExceptionally(failure);
        } else if (resolvedBy != null && resolvedBy.version() == flow.aliases.version() && held.isEmpty()) {
            for (int place = 0; place < submission.size(); place++) {
                destinations.note(submission.nameOf(place), resolvedBy, submission.number);
            }
            dispatch(parts);
        } else {
            parts.forEach(part -> hold(part, part.takeEntry().writes()));
            advance();
        }
    }

    private void dispatch(List<Part> parts) {
        long nowNs = loop.nowNs();
        for (Part part : parts) {
            flow.lane(loop, router, part.shard).add(part, nowNs);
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
            } else if (submission.hasAcks()) {
                flow.fail(Aliases.lostWriteIndex(homeless));
            } else {
                held.remove(first.getKey());
                submission.result.completeExceptionally(Aliases.noWriteIndex(homeless));
            }
        }
    }

    private void redispatch(Held call, @Nullable Write[] writes) {
        Submission submission = call.submission();
        for (int place = 0; place < writes.length; place++) {
            Write write = writes[place];
            if (write != null
                    && !write.index()
                            .equals(requireNonNull(call.writes()[place]).index())
                    && destinations.wroteSince(write.index(), submission.number)) {
                flow.fail(Failure.conflict("[" + submission.nameOf(place)
                        + "] has become an alias, and its writes would reach [" + write.index()
                        + "] out of order, since this producer writes there too"));
                return;
            }
        }
        for (int place = 0; place < writes.length; place++) {
            Write write = writes[place];
            if (write != null) {
                destinations.note(submission.nameOf(place), write.index(), submission.number);
            }
        }
        held.remove(submission.number);
        List<Part> parts = submission.split(writes, router.routes().shards());
        try {
            Submission.checkSizes(parts);
        } catch (Failure tooLarge) {
            Failure cause = submission.hasAcks() ? Submission.restTooLarge(tooLarge) : tooLarge;
            submission.result.completeExceptionally(cause);
            if (submission.hasAcks()) {
                flow.fail(cause);
            }
            return;
        }
        dispatch(parts);
    }

    /** Returns false while some lane may still log an entry by the old aliases. */
    private boolean adopt(Aliases latest) {
        if (latest.version() == flow.aliases.version()) {
            return true;
        }
        draining = draining || destinations.differ(flow.aliases, latest);
        if (draining) {
            if (!flow.lanes().stream().allMatch(ShardQueue::isDrained)) {
                return false;
            }
            flow.lanes().forEach(lane -> lane.takeBack(this::hold));
            destinations.forgetAfter(lastLoggedCall);
            draining = false;
        }
        destinations.aliasesChanged();
        flow.aliases = latest;
        flow.lanes().forEach(ShardQueue::aliasesChanged);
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
            if (stays && !(write.index().equals(name) && flow.aliases.wasFree(name))) {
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
        long startNs = loop.nowNs();
        loop.when(
                loop.retry(
                        flow.options.maxBackoff(),
                        () -> flow.failure() == null && !loop.hasElapsed(startNs, flow.options.patience()),
                        router::confirmAliases),
                done -> {
                    confirming = false;
                    confirmedCall = asked;
                    advance();
                },
                flow::fail);
    }
}
