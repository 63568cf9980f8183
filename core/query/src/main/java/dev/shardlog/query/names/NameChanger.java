package dev.shardlog.query.names;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.NameChange;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.mapping.Reservations.Claim;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Carries out a request that changes indexes or aliases, at most once. It lives on a loop. */
final class NameChanger {
    /** @param outcome known by now, and no conflict */
    private record Commit(NameChange change, Command.Put command, CompletableFuture<ClusterState> outcome) {}

    private final Access access;
    private final DocumentClient documents;
    private final DropFinisher finisher;
    private final NameTurns turns;
    private final NameReserver reserver;

    NameChanger(DocumentClient documents, DropFinisher finisher) {
        this.access = documents.access;
        this.documents = documents;
        this.finisher = finisher;
        this.turns = new NameTurns(access);
        this.reserver = new NameReserver(documents, finisher, turns);
    }

    /**
     * An acknowledged write creates its index only when it is applied. So a plan that misses an index, has a pattern, or gives an alias a
     * name that seems free, waits for that, and fails if it waits in vain. No name is reserved yet, so its writes go on meanwhile.
     */
    CompletableFuture<Done> changeOnceApplied(IndexClient.Committer by, Consumer<NameChange> plan) {
        return access.read(state -> mayMeetNewIndex(plan, state))
                .thenCompose(wait -> wait ? documents.awaitApplied() : Done.now())
                .thenCompose(ready -> change(by, plan));
    }

    private static boolean mayMeetNewIndex(Consumer<NameChange> plan, ClusterState state) {
        try {
            return planned(plan, state).mayMeetNewIndex();
        } catch (Failure refused) {
            return refused.label().equals(Names.noSuchIndex("").label());
        }
    }

    /** It plans again only after a commit is known to have lost. One whose outcome is unknown ends the request. */
    CompletableFuture<Done> change(IndexClient.Committer by, Consumer<NameChange> plan) {
        Consumer<NameChange> pinned = pinned(plan);
        return access.persist(() -> access.metadata.sync().thenCompose(state -> attempt(by, pinned, state)))
                .exceptionallyCompose(this::refuse)
                .thenCompose(commit -> commit.outcome()
                        .thenCompose(
                                state -> commit.change().redirects() ? complete(commit.command(), state) : Done.now()));
    }

    /** However often it is made again, it deletes only the indexes that it first found, and none that has taken their name since. */
    private static Consumer<NameChange> pinned(Consumer<NameChange> plan) {
        Map<String, String> scopes = new HashMap<>();
        return plan.andThen(change -> {
            for (String name : change.claim().deleted()) {
                String scope = Names.presentScope(change.before(), name);
                if (!scopes.computeIfAbsent(name, first -> scope).equals(scope)) {
                    throw Failure.conflict("nothing was changed, because another request has deleted [" + name
                                    + "] meanwhile, and it has been made again")
                            .as(Failure.OVERTAKEN);
                }
            }
        });
    }

    private static NameChange planned(Consumer<NameChange> plan, ClusterState state) {
        NameChange change = new NameChange(state);
        plan.accept(change);
        return change;
    }

    private CompletableFuture<Commit> attempt(IndexClient.Committer by, Consumer<NameChange> plan, ClusterState state) {
        NameChange first = planned(plan, state);
        Claim claim = first.claim();
        if (claim.equals(Claim.NONE)) {
            return commitInTurn(by, plan, claim);
        }
        // What would be refused anyway holds up no write.
        var _ = first.command(new ProducerId(0, 0));
        return reserver.whileReserved(
                claim,
                reservation -> access.persist(() -> access.metadata
                        .sync()
                        .thenCompose(settled -> reservation.standsIn(settled)
                                        && claim.covers(planned(plan, settled).claim())
                                ? commitInTurn(by, plan.andThen(change -> change.use(reservation)), claim)
                                : attempt(by, plan, settled))));
    }

    private CompletableFuture<Commit> commitInTurn(
            IndexClient.Committer by, Consumer<NameChange> plan, Claim reserved) {
        return turns.take(latest -> {
            NameChange change = planned(plan, latest);
            if (!reserved.covers(change.claim())) {
                throw Failure.retryable("a name in the change has just come to mean something else");
            }
            return commit(by, change);
        });
    }

    private CompletableFuture<Commit> commit(IndexClient.Committer by, NameChange change) {
        long nowMicros = access.metadata.nowMicros();
        Command.Put command = change.command(ProducerId.issue(access.loop, nowMicros));
        Command noted = change.summary().isEmpty() ? command : new Command.Noted(change.summary(), command);
        // What it throws at once, as when the caller has gone, is an outcome too. Trying again would keep names
        // reserved.
        CompletableFuture<ClusterState> outcome =
                Done.now().thenCompose(ready -> by.commit(noted, ReplicaSelector.PATIENCE));
        return outcome.handle((after, error) -> {
            if (error != null && Failure.of(error).kind() == Failure.Kind.CONFLICT) {
                throw Failure.retryable(Failure.of(error).getMessage());
            }
            return new Commit(change, command, outcome);
        });
    }

    /** Something may be missing because this is the resend of a swap, whose sender will then take it to be complete. */
    private CompletableFuture<Commit> refuse(Throwable error) {
        Failure refusal = Failure.of(error);
        if (refusal.label().equals(Failure.OVERTAKEN)) {
            // It is final here, and transient for the caller.
            return failedFuture(Failure.retryable(refusal.getMessage()).as(Failure.OVERTAKEN));
        }
        return refusal.kind() == Failure.Kind.NOT_FOUND
                ? access.persist(() -> finisher.fence(access.metadata.state()))
                        .thenCompose(fenced -> failedFuture(refusal))
                : failedFuture(refusal);
    }

    /** Waits until every writer knows of a change, and clears the names whose generation it ended. */
    private CompletableFuture<Done> complete(Command.Put command, ClusterState state) {
        return access.persist(() -> finisher.fence(state))
                .thenCompose(fenced -> Futures.all(command.writes().keySet().stream()
                        .filter(key -> key.startsWith(Names.CLEARING))
                        .map(key -> access.persist(() -> finisher.clear(key.substring(Names.CLEARING.length()))))
                        .toList()))
                .handle((cleared, error) -> {
                    if (error != null) {
                        throw Failure.unknown(
                                "the change is stored, and will be complete once every shard takes writes: "
                                        + Failure.of(error).getMessage());
                    }
                    return Done.DONE;
                });
    }
}
