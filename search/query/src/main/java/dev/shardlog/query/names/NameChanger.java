package dev.shardlog.query.names;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.Creations;
import dev.shardlog.documents.mapping.Holds;
import dev.shardlog.documents.mapping.NameChange;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Carries out a request that changes indexes or aliases, at most once: it holds the names, commits, and releases them. It lives on a loop. */
final class NameChanger {
    /** @param outcome known by now, and no conflict */
    private record Commit(NameChange change, Command.Put command, CompletableFuture<ClusterState> outcome) {}

    private final Access access;
    private final DocumentClient documents;
    private final DropFinisher finisher;
    private final NameTurns turns;
    private final NameHolder holder;

    NameChanger(DocumentClient documents, IndexClient.Log log) {
        this.access = documents.access;
        this.documents = documents;
        this.finisher = new DropFinisher(access, log);
        this.turns = new NameTurns(access);
        this.holder = new NameHolder(access, log);
        new DeletionSweeper(access).start();
    }

    /** A plan that misses an index, has a pattern, gives an alias a name that seems free, or deletes after a recovery, needs {@link DocumentClient#awaitIndexes every index}. */
    CompletableFuture<Done> change(IndexClient.Committer by, Consumer<NameChange> plan) {
        return change(by, plan, positions -> Done.now());
    }

    CompletableFuture<Done> change(IndexClient.Committer by, Consumer<NameChange> plan, IndexClient.HeldStep step) {
        return access.read(state -> !Creations.areComplete(state) && mayMeetNewIndex(plan, state))
                .thenCompose(wait -> wait ? documents.awaitIndexes() : Done.now())
                .thenCompose(ready -> carryOut(by, plan, step));
    }

    private boolean mayMeetNewIndex(Consumer<NameChange> plan, ClusterState state) {
        try {
            return planned(plan, state).mayMeetNewIndex();
        } catch (Failure refused) {
            return refused.label().equals(Names.noSuchIndex("").label());
        }
    }

    /** It plans again only after a commit is known to have lost. One whose outcome is unknown ends the request. */
    private CompletableFuture<Done> carryOut(
            IndexClient.Committer by, Consumer<NameChange> plan, IndexClient.HeldStep step) {
        Consumer<NameChange> pinned = pinned(plan);
        return access.persist(() -> access.metadata.sync().thenCompose(state -> attempt(by, pinned, step, state)))
                .exceptionallyCompose(NameChanger::refuse)
                .thenCompose(commit -> commit.outcome()
                        .thenCompose(state -> commit.change().namesToHold().isEmpty()
                                ? Done.now()
                                : release(commit.command(), state)));
    }

    /** However often it is made again, it deletes only the indexes that it first found, and none that has taken their name since. */
    private static Consumer<NameChange> pinned(Consumer<NameChange> plan) {
        Map<String, String> scopes = new HashMap<>();
        return plan.andThen(change -> {
            for (String name : change.deleted()) {
                String scope = Names.presentScope(change.before(), name);
                if (!scopes.computeIfAbsent(name, first -> scope).equals(scope)) {
                    throw Failure.conflict("nothing was changed, because another request has deleted [" + name
                                    + "] meanwhile, and it has been made again")
                            .as(Failure.OVERTAKEN);
                }
            }
        });
    }

    private NameChange planned(Consumer<NameChange> plan, ClusterState state) {
        NameChange change = new NameChange(state, access.aliases);
        plan.accept(change);
        return change;
    }

    private CompletableFuture<Commit> attempt(
            IndexClient.Committer by, Consumer<NameChange> plan, IndexClient.HeldStep step, ClusterState state) {
        NameChange first = planned(plan, state);
        Set<String> names = first.namesToHold();
        if (names.isEmpty()) {
            return commitInTurn(by, plan, names);
        }
        // What would be refused anyway holds up no write.
        var _ = first.command(new ProducerId(0, 0));
        return holder.whileHeld(
                names,
                (hold, positions) -> step.run(positions)
                        .thenCompose(done -> access.persist(() -> access.metadata
                                .sync()
                                .thenCompose(settled -> hold.standsIn(settled)
                                                && names.containsAll(
                                                        planned(plan, settled).namesToHold())
                                        ? commitInTurn(by, plan.andThen(using(hold, positions)), names)
                                        : attempt(by, plan, step, settled)))));
    }

    /** A change that a copy has made meanwhile leaves its hold to be aborted. Its command then changes nothing, so it may be overtaken. */
    private static Consumer<NameChange> using(Holds.Hold hold, Map<Integer, Long> positions) {
        return change -> {
            if (!change.namesToHold().isEmpty()) {
                change.use(hold, positions);
            }
        };
    }

    private CompletableFuture<Commit> commitInTurn(
            IndexClient.Committer by, Consumer<NameChange> plan, Set<String> held) {
        return turns.take(latest -> {
            NameChange change = planned(plan, latest);
            if (!held.containsAll(change.namesToHold())) {
                throw Failure.retryable("a name in the change has just come to mean something else");
            }
            return commit(by, change);
        });
    }

    private CompletableFuture<Commit> commit(IndexClient.Committer by, NameChange change) {
        long nowMicros = access.metadata.nowMicros();
        Command.Put command = change.command(ProducerId.issue(access.loop, nowMicros));
        Command noted = change.summary().isEmpty() ? command : new Command.Noted(change.summary(), command);
        // What it throws at once, as when the caller has gone, is an outcome too. Trying again would keep names held.
        CompletableFuture<ClusterState> outcome =
                Done.now().thenCompose(ready -> by.commit(noted, ReplicaSelector.PATIENCE));
        return outcome.handle((after, error) -> {
            if (error != null && Failure.of(error).kind() == Failure.Kind.CONFLICT) {
                throw Failure.retryable(Failure.of(error).getMessage());
            }
            return new Commit(change, command, outcome);
        });
    }

    private static CompletableFuture<Commit> refuse(Throwable error) {
        Failure refusal = Failure.of(error);
        if (refusal.label().equals(Failure.OVERTAKEN)) {
            // It is final here, and transient for the caller.
            return failedFuture(Failure.retryable(refusal.getMessage()).as(Failure.OVERTAKEN));
        }
        return failedFuture(refusal);
    }

    /** The change is in force, since a writer that has not heard of it still holds its names. Only a name's drops have to be awaited. */
    private CompletableFuture<Done> release(Command.Put command, ClusterState state) {
        List<String> ended = command.writes().keySet().stream()
                .filter(key -> key.startsWith(Names.CLEARING))
                .map(key -> key.substring(Names.CLEARING.length()))
                .toList();
        if (ended.isEmpty()) {
            return finisher.release(state.version()).handle((released, late) -> Done.DONE);
        }
        return Futures.all(ended.stream()
                        .map(name -> access.persist(() -> finisher.clear(name)))
                        .toList())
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
