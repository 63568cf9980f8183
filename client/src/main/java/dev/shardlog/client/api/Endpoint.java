package dev.shardlog.client.api;

import static java.util.Objects.requireNonNull;

import dev.shardlog.host.HttpConnections;
import dev.shardlog.host.HttpConnections.Request;
import dev.shardlog.host.HttpConnections.Response;
import dev.shardlog.host.Tls;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Printable;
import java.net.ConnectException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * One node's base URL, and whether it answers.
 *
 * <p>A slow request proves nothing about its node, so it only prompts a cheap probe. If the probe goes unanswered too,
 * the node is hung: its requests fail at once, and it is suspected until a later probe succeeds. A read need
 * not wait that long: it goes to another node as well once the probe is late.
 */
final class Endpoint {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final long PROBE_GAP_NS = Duration.ofMillis(250).toNanos();
    private static final Duration WATCH_PERIOD = Duration.ofMillis(250);

    private static final Duration READ_WATCH_PERIOD = Duration.ofMillis(10);
    private static final long SLOW_READ_NS = Duration.ofMillis(25).toNanos();
    private static final long LEAST_LATE_PROBE_NS = Duration.ofMillis(55).toNanos();

    private record Read(long sinceNs, CompletableFuture<?> answer, BooleanSupplier tooSlow, Runnable stalled) {}

    private record Sent(CompletableFuture<?> answer, long deadlineNs, boolean lastResort) {}

    /** One timer for all of a node's requests. A timer for each would wake two threads, and cost more than the request. */
    private static final class Watch {
        private final AtomicBoolean started = new AtomicBoolean();
        private final Executor later;
        private final Runnable check;

        Watch(Duration delay, Runnable check) {
            this.later = CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS);
            this.check = check;
        }

        void start() {
            if (started.compareAndSet(false, true)) {
                later.execute(() -> {
                    started.set(false);
                    check.run();
                });
            }
        }
    }

    final ReadShare reads = new ReadShare(System.nanoTime());

    /** The reads of the log that it has yet to answer. */
    final AtomicInteger pages = new AtomicInteger();

    private final HttpConnections http;
    private final Address address;
    private final String basePath;
    private final String base;

    private final String authorization;
    private final Turns turns = new Turns();
    private final Set<CompletableFuture<?>> unsent = ConcurrentHashMap.newKeySet();
    private final Set<Sent> unanswered = ConcurrentHashMap.newKeySet();
    private final Set<Read> watchedReads = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean probing = new AtomicBoolean();
    private final Watch watch = new Watch(WATCH_PERIOD, this::checkRequests);
    private final Watch readWatch = new Watch(READ_WATCH_PERIOD, this::checkReads);
    private volatile long heardNs = System.nanoTime();
    /** When it last answered anything, a probe included. */
    private volatile long aliveNs = heardNs;

    private volatile long probedNs = heardNs - PROBE_GAP_NS;
    private volatile long lateProbeNs = LEAST_LATE_PROBE_NS;
    private volatile boolean suspects;

    Endpoint(HttpConnections http, URI url, String token) {
        String shown = url.toString().replaceFirst("//[^/]*@", "//");
        if (url.getHost() == null || !List.of("http", "https").contains(String.valueOf(url.getScheme()))) {
            throw Failure.invalid(
                    "'" + Printable.withoutSecrets(shown) + "' is not a URL such as http://127.0.0.1:9200");
        }
        this.http = http;
        int usualPort = url.getScheme().equals("https") ? 443 : 80;
        this.address =
                new Address(url.getHost().replaceAll("[\\[\\]]", ""), url.getPort() < 0 ? usualPort : url.getPort());
        this.basePath = url.getRawPath().replaceAll("/+$", "");
        this.base = shown.replaceAll("/+$", "");
        this.authorization = "Bearer " + token;
    }

    /** Whether the node is worth a request. Asking about a suspected node also checks whether it is back. */
    boolean usable() {
        if (suspects) {
            probe(PROBE_GAP_NS);
        }
        return !suspects && !isStalled();
    }

    /** Runs {@code stalled} if, while this answer is awaited, the node stops answering anything or it is {@code tooSlow}. */
    void watchRead(CompletableFuture<?> answer, BooleanSupplier tooSlow, Runnable stalled) {
        watchedReads.add(new Read(System.nanoTime(), answer, tooSlow, stalled));
        readWatch.start();
    }

    private void checkReads() {
        long nowNs = System.nanoTime();
        for (Read read : List.copyOf(watchedReads)) {
            if (read.answer().isDone()) {
                watchedReads.remove(read);
            } else if (nowNs - read.sinceNs() > SLOW_READ_NS) {
                if (isStalled() || read.tooSlow().getAsBoolean()) {
                    watchedReads.remove(read);
                    read.stalled().run();
                } else if (nowNs - heardNs > SLOW_READ_NS) {
                    probe(lateProbeNs);
                }
            }
        }
        if (!watchedReads.isEmpty()) {
            readWatch.start();
        }
    }

    private boolean isStalled() {
        return probing.get() && System.nanoTime() - probedNs > lateProbeNs && heardNs - probedNs < 0;
    }

    Request request(String method, String path, Map<String, String> headers, byte[] body) {
        Map<String, String> all = new HashMap<>(headers);
        all.put("Authorization", authorization);
        return new Request(method, URI.create(basePath + path).toASCIIString(), all, body);
    }

    /**
     * Fails with {@code RETRYABLE} if the request cannot have arrived, and otherwise with {@code UNKNOWN}. A request with
     * no other node left to try is a {@code lastResort}, and waits out its timeout even if this one seems hung.
     *
     * @param polls whether it waits at the node for news. It then needs no turn
     * @param wanted false once it need not be sent. It may throw the failure to end with
     */
    @SuppressWarnings("UndefinedEquals") // Futures are kept by identity.
    CompletableFuture<Response> send(
            Request request, Duration timeout, boolean lastResort, boolean polls, BooleanSupplier wanted) {
        long startNs = System.nanoTime();
        CompletableFuture<Done> turn = new CompletableFuture<>();
        if (polls) {
            turn.complete(Done.DONE);
        } else {
            turns.await(turn);
        }
        if (!turn.isDone()) {
            var _ = turn.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
            if (!lastResort) {
                unsent.add(turn);
            }
            watch.start();
        }
        return turn.handle((given, late) -> {
                    unsent.remove(turn);
                    if (late != null || !wanted.getAsBoolean()) {
                        throw Failure.retryable(base + " has not answered the requests before this one");
                    }
                    return timeout.minusNanos(System.nanoTime() - startNs);
                })
                .thenCompose(left -> exchange(request, left, lastResort))
                .whenComplete((response, error) -> turns.end(turn));
    }

    private CompletableFuture<Response> exchange(Request request, Duration timeout, boolean lastResort) {
        CompletableFuture<Response> exchange = http.send(address, request);
        CompletableFuture<Response> answer = exchange.copy();
        Sent sent = new Sent(answer, System.nanoTime() + timeout.toNanos(), lastResort);
        unanswered.add(sent);
        watch.start();
        return answer.handle((response, error) -> {
            unanswered.remove(sent);
            if (error == null && !request.method().name().equals("HEAD") && reachesNoNode(response)) {
                suspects = true;
                throw Failure.unknown(base + " answers with HTTP status " + response.status()
                        + ", as a load balancer does that reaches no node");
            }
            if (error == null) {
                heardNs = System.nanoTime();
                aliveNs = heardNs;
                suspects = false;
                turns.answered();
                reads.hear(response.headers().get(HttpApi.AVOID_HEADER, ""), heardNs);
                return response;
            }
            exchange.cancel(true);
            suspects = true;
            throw failure(error instanceof CompletionException ? requireNonNull(error.getCause()) : error);
        });
    }

    private static boolean reachesNoNode(Response response) {
        return ApiError.isFromEmptyBalancer(response.status(), response.body());
    }

    private Failure failure(Throwable cause) {
        return Tls.distrust(cause)
                .map(why -> new Failure(why.kind(), base + ": " + why.getMessage()))
                .orElseGet(() -> switch (cause) {
                    case ConnectException _ -> Failure.retryable("cannot connect to " + base);
                    case TimeoutException _ -> Failure.unknown(base + " does not answer");
                    default -> Failure.unknown("the connection to " + base + " broke: " + cause.getMessage());
                });
    }

    private void checkRequests() {
        long nowNs = System.nanoTime();
        timeOut(sent -> nowNs - sent.deadlineNs() > 0);
        turns.excuse(aliveNs - WATCH_PERIOD.toNanos());
        boolean mayMoveOn = turns.isWaitedFor() || unanswered.stream().anyMatch(sent -> !sent.lastResort());
        if (mayMoveOn && nowNs - heardNs > WATCH_PERIOD.toNanos()) {
            probe(PROBE_GAP_NS);
        }
        if (mayMoveOn || !unanswered.isEmpty()) {
            watch.start();
        }
    }

    private void timeOut(Predicate<Sent> which) {
        unanswered.stream().filter(which).forEach(sent -> sent.answer().completeExceptionally(new TimeoutException()));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback takes every outcome.
    private void probe(long gapNs) {
        if (System.nanoTime() - probedNs < gapNs || !probing.compareAndSet(false, true)) {
            return;
        }
        long startedNs = System.nanoTime();
        probedNs = startedNs;
        CompletableFuture<Response> exchange = http.send(address, request("GET", "/", Map.of(), new byte[0]));
        exchange.orTimeout(PROBE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS).whenComplete((response, error) -> {
            boolean answered = error == null && !reachesNoNode(response);
            if (answered) {
                aliveNs = System.nanoTime();
                // A distant node is late only by its own measure.
                lateProbeNs = Math.clamp(3 * (System.nanoTime() - startedNs), LEAST_LATE_PROBE_NS, PROBE_GAP_NS);
            }
            suspects = !answered && heardNs - startedNs < 0;
            probing.set(false);
            if (suspects) {
                // These go first, or they would get the turns that the others give up.
                unsent.forEach(turn -> turn.completeExceptionally(new TimeoutException()));
                timeOut(sent -> !sent.lastResort());
            }
        });
    }
}
