package dev.shardlog.client.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Periods;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjIntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Sends the requests of {@link HttpApi}: it chooses their nodes, repeats and hedges them, and gives each order its version. */
final class Failover {
    static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration LONGEST_WAIT = Duration.ofDays(1);
    private static final long LONGEST_IN_LINE_NS = Duration.ofMillis(100).toNanos();
    private static final int MAX_ANSWERED_ATTEMPTS = 3;
    static final String JSON = "application/json";
    static final String DRY_RUN = "?dry_run";
    static final String DECLARE_LOST = "/_declare_lost";

    /** The paths that take something other than a {@code GET}, and no order. */
    private static final Pattern NO_ORDER = Pattern.compile(
            "/_(doc|create|update|bulk|append|m?search|mget|count|refresh|export|rejections)([/?]|$)|/_log/producers([?]|$)");

    private static final Pattern SEARCHES = Pattern.compile("/_(search|count)([/?]|$)");
    private static final Pattern POLLS = Pattern.compile("[?&]wait(=|_for_(status|no_))");
    private static final Pattern ASKED_TIME =
            Pattern.compile("[?&](?:wait|timeout)=([0-9]{1,9}(?:\\.[0-9]+)?)([a-z]+)");

    /**
     * What the copies of an order share.
     *
     * @param inDoubt whether one of them may have taken effect unheard
     */
    record Copies(long asOf, AtomicBoolean inDoubt) {}

    /**
     * @param hedged whether it only reads, so that two nodes may have it at once
     * @param copies null unless it is an order
     */
    record Call(
            String method,
            String path,
            byte[] body,
            String accept,
            Duration timeout,
            boolean repeatable,
            boolean hedged,
            @Nullable Copies copies) {
        Call(String method, String path, byte[] body, String accept, Duration timeout, boolean repeatable) {
            this(method, path, body, accept, timeout, repeatable, false, null);
        }

        /** One whose path may ask the node to wait. That time is added to its timeout. */
        static Call of(String method, String path, byte[] body, boolean reads) {
            boolean polls = POLLS.matcher(path).find();
            Matcher asked = ASKED_TIME.matcher(path);
            Duration wait = asked.find()
                    ? Periods.parse((long) Math.ceil(Double.parseDouble(asked.group(1))) + asked.group(2))
                            .orElse(Duration.ZERO)
                    : polls ? TIMEOUT : Duration.ZERO;
            Duration timeout = TIMEOUT.plus(wait.compareTo(LONGEST_WAIT) < 0 ? wait : LONGEST_WAIT);
            return new Call(method, path, body, JSON, timeout, reads, reads && !polls, null);
        }

        boolean polls() {
            return method.equals("GET") && !hedged && timeout.compareTo(TIMEOUT) > 0;
        }

        boolean readsLog() {
            return accept.equals(LogPage.MEDIA_TYPE);
        }

        Call as(Copies order) {
            return new Call(method, path, body, accept, timeout, repeatable, hedged, order);
        }
    }

    private final Endpoints endpoints;
    private final Spares spares;
    private final ReadPace pace = new ReadPace();

    /** The indexers may have time for gets while they have none for searches. */
    private final ReadWindow searches = new ReadWindow(System.nanoTime());

    private final ReadWindow gets = new ReadWindow(System.nanoTime());

    Failover(Endpoints endpoints, Spares spares) {
        this.endpoints = endpoints;
        this.spares = spares;
    }

    CompletableFuture<byte[]> send(Call call) {
        String path = call.path();
        ReadWindow window = windowOf(call);
        if (window != null) {
            return within(window, call);
        }
        return call.method().equals("GET")
                        || call.method().equals("HEAD")
                        || path.endsWith(DRY_RUN)
                        || NO_ORDER.matcher(path).find()
                ? spread(call)
                : order(call, System.nanoTime());
    }

    private @Nullable ReadWindow windowOf(Call call) {
        if (!call.hedged()) {
            return null;
        }
        return call.path().contains("/_doc/")
                ? gets
                : SEARCHES.matcher(call.path()).find() ? searches : null;
    }

    /** Whether a read that one node has refused may go to another. Later ones prefer the others in any case. */
    private boolean allowsRetry(Call call, Endpoint refuser) {
        ReadWindow window = windowOf(call);
        endpoints.demote(refuser);
        return (window == null || !window.isFull(System.nanoTime())) && pace.allowsRetry();
    }

    /** Throws if a read has stood in line since before the overload was known. Served, it would make all behind it as late. */
    private boolean isStillDue(Call call, long sinceNs) {
        long nowNs = System.nanoTime();
        ReadWindow window = nowNs - sinceNs > LONGEST_IN_LINE_NS ? windowOf(call) : null;
        if (window != null && window.isFull(nowNs)) {
            throw ReadWindow.refusal();
        }
        return true;
    }

    private CompletableFuture<byte[]> within(ReadWindow window, Call call) {
        if (!window.admit(System.nanoTime())) {
            return failedFuture(ReadWindow.refusal());
        }
        return completedFuture(call)
                .thenCompose(this::spread)
                .whenComplete((body, error) -> window.end(
                        error != null
                                && Failure.cause(error) instanceof Failure failure
                                && ApiError.isForWantOfTime(failure),
                        System.nanoTime()));
    }

    /** An order that is overtaken is given anew, unless it could then take effect twice. */
    private CompletableFuture<byte[]> order(Call call, long startNs) {
        // Declaring a member lost may be what the metadata waits for.
        String path = "/_cluster/version" + (call.path().endsWith(DECLARE_LOST) ? "?local" : "");
        return spread(new Call("GET", path, new byte[0], JSON, TIMEOUT, true)).thenCompose(answer -> {
            MetadataVersion read = ApiJson.decode(answer, MetadataVersion.class);
            Copies copies = new Copies(read.version(), new AtomicBoolean());
            return spread(call.as(copies)).exceptionallyCompose(error -> {
                if (!isOvertaken(Failure.of(error))) {
                    return failedFuture(error);
                }
                if (copies.inDoubt().get()) {
                    throw Failure.unknown("the order got no answer, and another about the same thing has landed since;"
                            + " it may have taken effect before that one, and cannot any more");
                }
                return System.nanoTime() - startNs < TIMEOUT.toNanos() ? order(call, startNs) : failedFuture(error);
            });
        });
    }

    private static boolean isOvertaken(Failure failure) {
        return failure.label().equals(Failure.OVERTAKEN);
    }

    private CompletableFuture<byte[]> spread(Call call) {
        List<Endpoint> order = spares.after(
                call.hedged() ? endpoints.forRead() : call.readsLog() ? endpoints.forLog() : endpoints.inTurn());
        long startNs = System.nanoTime();
        AtomicBoolean ended = new AtomicBoolean();
        CompletableFuture<byte[]> answer =
                attempt(call, order, MAX_ANSWERED_ATTEMPTS, ended).whenComplete((body, error) -> ended.set(true));
        return call.hedged() ? answer.whenComplete((body, error) -> pace.ended(System.nanoTime() - startNs)) : answer;
    }

    /** Tries every node that cannot be reached, but only a few that refuse, so as not to multiply an overload. */
    @SuppressWarnings("FutureReturnValueIgnored") // Each outcome reaches the result.
    private CompletableFuture<byte[]> attempt(Call call, List<Endpoint> order, int refusalsLeft, AtomicBoolean ended) {
        Endpoint endpoint = order.getFirst();
        List<Endpoint> rest = order.subList(1, order.size());
        Map<String, String> headers = new HashMap<>(Map.of("Accept", call.accept(), "Content-Type", JSON));
        Copies copies = call.copies();
        if (copies != null) {
            headers.put(MetadataVersion.HEADER, Long.toString(copies.asOf()));
        }
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        CompletableFuture<Done> ownEnded = new CompletableFuture<>();
        AtomicBoolean movedOn = new AtomicBoolean();
        AtomicBoolean retried = new AtomicBoolean();
        ObjIntConsumer<List<Endpoint>> moveOn = (others, refusals) -> {
            if (!ended.get() && movedOn.compareAndSet(false, true)) {
                endpoints.demote(endpoint);
                attempt(call, others, refusals, ended).whenComplete((body, error) -> {
                    if (retried.get() && (error == null || Failure.of(error).kind() != Failure.Kind.OVERLOADED)) {
                        pace.retryHelped();
                    }
                    if (error == null) {
                        result.complete(body);
                    } else if (Failure.of(error).kind() == Failure.Kind.NOT_FOUND) {
                        // That is an answer too, where other failures may be the other node's own.
                        result.completeExceptionally(error);
                    } else {
                        // A node that had only stalled may still answer.
                        ownEnded.thenRun(() -> result.completeExceptionally(error));
                    }
                });
            }
        };
        long sentNs = System.nanoTime();
        if (call.hedged()) {
            endpoint.reads.begin(sentNs);
        } else if (call.readsLog()) {
            endpoint.pages.incrementAndGet();
        }
        endpoint.send(
                        endpoint.request(call.method(), call.path(), headers, call.body()),
                        call.timeout(),
                        rest.isEmpty(),
                        call.polls(),
                        () -> !ended.get() && isStillDue(call, sentNs))
                .handle((response, error) -> {
                    if (call.hedged()) {
                        endpoint.reads.end();
                    } else if (call.readsLog()) {
                        endpoint.pages.decrementAndGet();
                    }
                    if (error == null && response.status() / 100 == 2) {
                        return result.complete(response.body());
                    }
                    Failure failure = error == null
                            ? ApiError.failureOf(
                                    response.status(),
                                    response.body(),
                                    !call.method().equals("HEAD"))
                            : Failure.of(error);
                    if (copies != null && failure.kind() == Failure.Kind.UNKNOWN) {
                        copies.inDoubt().set(true);
                    }
                    boolean again = !rest.isEmpty()
                            && !isOvertaken(failure)
                            && (error == null
                                    ? failure.isTransient()
                                            && call.repeatable()
                                            && refusalsLeft > 1
                                            && rest.getFirst().usable()
                                    : call.repeatable() || failure.kind() != Failure.Kind.UNKNOWN);
                    retried.set(again && call.hedged() && failure.kind() == Failure.Kind.OVERLOADED);
                    if (!again || (retried.get() && !allowsRetry(call, endpoint))) {
                        throw failure;
                    }
                    // All of the client's own nodes may be cut off together, so the last try goes to another.
                    boolean isLast = error == null && refusalsLeft == 2 && failure.kind() != Failure.Kind.OVERLOADED;
                    moveOn.accept(isLast ? spares.first(rest) : rest, error == null ? refusalsLeft - 1 : refusalsLeft);
                    return false;
                })
                .exceptionally(result::completeExceptionally)
                .thenRun(() -> ownEnded.complete(Done.DONE));
        if (call.hedged() && !rest.isEmpty()) {
            endpoint.watchRead(
                    result,
                    () -> !movedOn.get() && pace.allowsHedge(System.nanoTime() - sentNs),
                    () -> moveOn.accept(rest, refusalsLeft));
        }
        return result;
    }
}
