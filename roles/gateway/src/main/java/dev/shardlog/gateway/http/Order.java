package dev.shardlog.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.client.api.MetadataVersion;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Subjects;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.host.Tokens;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A request that changes the metadata. It acts as of when it was sent, so a copy that comes late undoes nothing.
 *
 * <p>A caller may state the version that it read before it sent its first copy. Any other request is dated by its {@link Arrival},
 * and acts only while its connection is open. An order is answered once the running gateways date requests after it, so the caller's
 * next order follows it through any of them.
 *
 * <p>While a request with no version is {@linkplain Arrival#isPrompt prompt}, it may still follow some orders that land after its date:
 * those that it merely shares a subject with, and those about the same thing if it only adds or was given together with them. It never
 * follows a copy of itself, whose caller may have gone on. Its {@link ConnectionDate} can show that of a copy from before its arrival too.
 */
public final class Order {
    /** What a late copy could do. */
    public enum Effect {
        /** Many callers send these about one thing at once, and a busy node's short stalls should not refuse them. */
        ONLY_ADDS,
        MAY_UNDO
    }

    /** Notes in the metadata of the orders that were refused as possible late copies, so that any node knows their resends. */
    public interface Refusals {
        Command noting(ClusterState state, String subject);

        /** The version that the last such refusal made; 0 unless its resend may still come. */
        long recentVersion(ClusterState state, String subject);
    }

    /** Takes one node's orders. */
    public static final class Intake {
        private final Loop loop;
        private final Metadata metadata;
        private final Tokens tokens;
        private final Refusals refusals;

        public Intake(Loop loop, Metadata metadata, Tokens tokens, Refusals refusals) {
            this.refusals = refusals;
            this.loop = loop;
            this.metadata = metadata;
            this.tokens = tokens;
        }

        /** An endpoint that may {@link Order#commit}. It may be asked twice, if it commits nothing the first time. */
        public RouteTable.Endpoint taking(
                Effect effect, Function<ApiCall, Subjects> subjects, RouteTable.Endpoint endpoint) {
            return call -> new Order(this, effect, subjects.apply(call), call).carryOut(endpoint);
        }
    }

    /** A version that nothing overtakes. */
    private static final long REGARDLESS = Long.MAX_VALUE;

    private final Loop loop;
    private final Metadata metadata;
    private final Tokens tokens;
    private final Refusals refusals;
    private final Effect effect;
    private final Subjects subjects;
    private final ApiCall call;
    private final boolean stated;
    private final long sentAt;

    /** The subject that only its copies have. */
    private final String copies;

    /** The subject that only requests of the same bytes have. */
    private final String repeats;

    private long asOf;
    private CompletableFuture<?> spread = Done.now();
    private boolean needsFence = true;

    private Order(Intake intake, Effect effect, Subjects subjects, ApiCall call) {
        String version = call.header(MetadataVersion.HEADER);
        this.loop = intake.loop;
        this.metadata = intake.metadata;
        this.tokens = intake.tokens;
        this.refusals = intake.refusals;
        this.effect = effect;
        this.copies = Subjects.named("copies", subjects.yieldsTo() + new String(call.body(), UTF_8));
        ConnectionDate connection = call.arrival().connection();
        this.repeats = connection == null ? copies : Subjects.named("repeats", connection.target() + copies);
        this.subjects = subjects.firm().isEmpty()
                ? subjects
                : connection == null || version != null
                        ? subjects.and(copies)
                        : subjects.and(copies).and(repeats);
        this.call = call.with(this);
        this.stated = version != null;
        this.sentAt =
                version == null ? call.arrival().version() : ApiCall.wholeNumber(MetadataVersion.HEADER, version, 0);
        this.asOf = sentAt;
    }

    /** Signs and commits the request's one change. It fails retryably if a later order has overtaken it. */
    public CompletableFuture<ClusterState> commit(Command command, Duration patience) {
        ConnectionDate connection = call.arrival().connection();
        if (stated || connection == null || connection.version() >= sentAt || !connection.mayBeLate(effect)) {
            return commitAsOfArrival(command, patience);
        }
        // Only the leader knows when an equal order was last answered. One with no firm subject only adds, so its
        // copies do no harm.
        List<String> rivals = subjects.firm().isEmpty()
                ? subjects.yieldsTo().stream()
                        .filter(subject -> !subjects.overtakes().contains(subject))
                        .toList()
                : List.of(repeats);
        // A resend may take any of its client's idle connections, but it was sent after the refusal.
        boolean isPooled = connection.kind() == ConnectionDate.Kind.REUSED;
        long refusedAt = isPooled ? refusals.recentVersion(metadata.state(), repeats) : 0;
        long since = refusedAt <= sentAt ? Math.max(refusedAt, connection.version()) : connection.version();
        Command question = new Command.Ordered(since, new Subjects(List.of(), rivals), Command.Put.NOTHING);
        return metadata.commit(question, patience)
                .handle((state, error) -> Optional.ofNullable(error))
                .thenCompose(refusal -> refusal.map(error -> unlessDone(command, error)
                                .exceptionallyCompose(failure -> isPooled && isOvertaken(failure)
                                        ? awaitResend(failure)
                                        : failedFuture(failure)))
                        .orElseGet(() -> commitAsOfArrival(command, patience)));
    }

    /** Refuses it as a possible late copy. The note is its one change, so it overtakes the copies that arrive along with it. */
    public CompletableFuture<ClusterState> refuseUntilResent(Command note, Failure refusal) {
        return commitAsOfArrival(note, loop.timings().metadataCall()).thenCompose(noted -> awaitResend(refusal));
    }

    /** It fails with the refusal, of which the running gateways know by the time that it is answered. */
    private CompletableFuture<ClusterState> awaitResend(Throwable refusal) {
        return metadata.commit(refusals.noting(metadata.state(), repeats))
                .thenApply(this::startSpreading)
                .thenCompose(noted -> failedFuture(refusal));
    }

    /** What overtook it may be a copy of its own, whose answer was lost. */
    private CompletableFuture<ClusterState> unlessDone(Command command, Throwable error) {
        ClusterState state = metadata.state();
        return isOvertaken(error) && state.isUnchangedBy(command) ? completedFuture(state) : failedFuture(error);
    }

    private CompletableFuture<ClusterState> commitAsOfArrival(Command command, Duration patience) {
        // This node may have heard of a revocation only when the endpoint read the metadata.
        tokens.identify(Authorization.token(call.headers()));
        // A caller that states a version may have closed only its own half, and still wait.
        if (!stated || (call.arrival().followsStall() && !call.arrival().isPrompt(loop))) {
            call.arrival().requireCaller();
        }
        catchUp();

        long triedAsOf = asOf;
        return metadata.commit(new Command.Ordered(sentAt, triedAsOf, binding(), signed(command)), patience)
                .thenApply(state -> {
                    needsFence = false;
                    return startSpreading(state);
                })
                .exceptionallyCompose(error -> {
                    boolean goesAgain = isOvertaken(error)
                            && mayBeDatedAnew()
                            && metadata.state().version() > triedAsOf;
                    return goesAgain ? commitAsOfArrival(command, patience) : unlessDone(command, error);
                });
    }

    /** Records an order that has taken effect {@linkplain #actWithoutLeader without a leader}, once there is one. */
    public CompletableFuture<ClusterState> record(String what, Duration patience) {
        needsFence = false;
        Command line = signed(new Command.Noted(what, Command.Put.NOTHING));
        return metadata.commit(new Command.Ordered(REGARDLESS, subjects, line), patience);
    }

    private Command signed(Command command) {
        return new Command.Signed(call.caller().name(), metadata.nowMicros(), command);
    }

    /** For an order that acts while the metadata has no leader, so that nothing can overtake it. */
    public void actWithoutLeader() {
        call.arrival().requireCaller();
        ConnectionDate connection = call.arrival().connection();
        if (!call.arrival().isPrompt(loop) || (connection != null && connection.isHeldUp())) {
            throw Failure.retryable("nothing was changed, because the request may have waited too long");
        }
        needsFence = metadata.reachable();
    }

    private boolean mayBeDatedAnew() {
        return !stated && call.arrival().isPrompt(loop);
    }

    /** Its subjects, of which those are firm that must keep its first date. */
    private Subjects binding() {
        boolean mayFollow = effect == Effect.ONLY_ADDS || call.arrival().isUndelayed(loop);
        return mayFollow && !subjects.firm().isEmpty() ? subjects.withFirm(List.of(copies)) : subjects;
    }

    private ClusterState startSpreading(ClusterState landed) {
        if (!subjects.firm().isEmpty()) {
            spread = CompletableFuture.allOf(
                    metadata.spread(landed.version()), call.arrival().awaitDating(loop, landed.version()));
        }
        return landed;
    }

    private void catchUp() {
        if (mayBeDatedAnew()) {
            asOf = metadata.state().version();
        }
    }

    private CompletableFuture<Reply> carryOut(RouteTable.Endpoint endpoint) {
        // An endpoint may work for longer before it commits.
        Loop.Timer caughtUp = loop.schedule(Arrival.PROMPT.dividedBy(2), this::catchUp);
        CompletableFuture<Reply> outcome = Arrival.afterNextRead(loop)
                .thenCompose(read -> {
                    long judgedAt = metadata.state().version();
                    // What an endpoint throws at once depends on no state, so every copy is refused alike.
                    CompletableFuture<Reply> answer = endpoint.answer(call);
                    return answer.handle((reply, error) -> needsFence
                                    && (error == null || !Failure.of(error).isTransient()))
                            .thenCompose(idle -> idle ? confirm(answer, judgedAt, endpoint) : answer);
                })
                .whenComplete((reply, error) -> caughtUp.cancel());
        return outcome.handle((reply, error) -> Done.DONE)
                .thenCompose(ended -> spread)
                .thenCompose(known -> outcome);
    }

    /**
     * An order that was refused, or found nothing to do, must still overtake those that are on their way. If one has
     * landed since it was judged, it is judged again once no more can.
     */
    private CompletableFuture<Reply> confirm(
            CompletableFuture<Reply> answer, long judgedAt, RouteTable.Endpoint endpoint) {
        return fence(judgedAt)
                .handle((state, error) -> {
                    if (error != null && !isOvertaken(error)) {
                        throw Failure.of(error);
                    }
                    return error == null;
                })
                .thenCompose(
                        stands -> stands ? answer : fence(REGARDLESS).thenCompose(fenced -> endpoint.answer(call)));
    }

    private CompletableFuture<ClusterState> fence(long version) {
        return metadata.commit(new Command.Ordered(version, subjects.idle(), Command.Put.NOTHING))
                .thenApply(this::startSpreading);
    }

    private static boolean isOvertaken(Throwable error) {
        return Failure.of(error).label().equals(Failure.OVERTAKEN);
    }
}
