package dev.shardlog.cluster.client;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.ProducerName;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.status.Losses;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Gives named producers to new holders, and deletes them. A change counts only once it is archived, so that a recovery of the
 * metadata brings back no earlier holder, and forgets no name that has written. It lives on the node's loop.
 */
public final class ProducerRegistry {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

    /** Commits a command, as {@link Metadata#commit} does. */
    public interface Committer {
        CompletableFuture<ClusterState> commit(Command command);
    }

    private final Loop loop;
    private final Metadata metadata;
    private final ArchiveWaits archive;
    private final Committer committer;
    private final Principal caller;

    public ProducerRegistry(Loop loop, Metadata metadata) {
        this(loop, metadata, new ArchiveWaits(loop, metadata), metadata::commit, Principal.CLUSTER);
    }

    private ProducerRegistry(
            Loop loop, Metadata metadata, ArchiveWaits archive, Committer committer, Principal caller) {
        this.loop = loop;
        this.metadata = metadata;
        this.archive = archive;
        this.committer = committer;
        this.caller = caller;
    }

    /** The same registry, whose commands are part of a request of that token. */
    public ProducerRegistry through(Committer other, Principal token) {
        return new ProducerRegistry(loop, metadata, archive, other, token);
    }

    public static void checkName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw Failure.invalid("invalid producer name '" + name + "': it must have up to 128 letters, digits, dots,"
                    + " dashes and underscores, and start with a letter or a digit");
        }
    }

    /** Registers a name if need be, and raises its epoch. Earlier holders are fenced once every shard has told its progress. */
    public CompletableFuture<ProducerEpoch> take(String name) {
        checkName(name);
        return metadata.sync().thenCompose(state -> {
            Stored stored = state.values().get(ProducerName.PREFIX + name);
            String owner = ownerAfter(state, stored);
            if (stored != null && !ProducerName.of(stored).retired()) {
                return raise(state, name, ProducerName.holderOf(stored).id(), false, owner);
            }
            if (stored == null && state.values(ProducerName.PREFIX).size() >= ProducerName.LIMIT) {
                throw Failure.invalid("there are " + ProducerName.LIMIT + " named producers, which is the limit;"
                        + " GET /_log/producers lists them");
            }
            // A takeover that leaves a gap ends every name that exists by then.
            if (state.shards().stream()
                    .anyMatch(shard -> shard.chain().acceptsLoss() || Losses.isTailInDoubt(state, shard.number()))) {
                throw Failure.retryable("some shards have yet to be taken over after a loss");
            }
            return raise(state, name, 0, false, owner);
        });
    }

    /** Fences a name for good, and returns an epoch under which its progress can still be asked for. */
    public CompletableFuture<ProducerEpoch> retire(String name) {
        checkName(name);
        return metadata.sync().thenCompose(state -> {
            Stored stored = registered(state, name);
            return raise(state, name, ProducerName.holderOf(stored).id(), true, ownerAfter(state, stored));
        });
    }

    /** Gives a name to another token, whose first holder goes on where the last one stopped. */
    public CompletableFuture<ProducerEpoch> assign(ClusterState state, String name, String token) {
        checkName(name);
        if (state.format() < ProducerName.OWNED_SINCE) {
            throw Failure.conflict("producers have owners only after 'shardlog set format=latest'");
        }
        Stored stored = registered(state, name);
        return raise(
                state,
                name,
                ProducerName.holderOf(stored).id(),
                ProducerName.of(stored).retired(),
                token);
    }

    private static Stored registered(ClusterState state, String name) {
        Stored stored = state.values().get(ProducerName.PREFIX + name);
        if (stored == null) {
            throw new Failure(Failure.Kind.NOT_FOUND, "no producer '" + name + "'");
        }
        return stored;
    }

    /** Refuses another token's name. One without an owner goes to the caller. */
    private @Nullable String ownerAfter(ClusterState state, @Nullable Stored stored) {
        ProducerName known = stored == null ? null : ProducerName.of(stored);
        if (known != null && known.owner() != null) {
            known.checkOwner(caller);
            return known.owner();
        }
        return state.format() < ProducerName.OWNED_SINCE ? null : caller.name();
    }

    /** Removes a name that was retired in this epoch. Shards then forget it. */
    public CompletableFuture<Done> free(String name, ProducerEpoch retired) {
        String key = ProducerName.PREFIX + name;
        return commit(name, new Command.Put(Map.of(key, retired.epoch()), Map.of(), List.of(key)))
                .thenApply(state -> Done.DONE);
    }

    private CompletableFuture<ProducerEpoch> raise(
            ClusterState seen, String name, long id, boolean retired, @Nullable String owner) {
        String key = ProducerName.PREFIX + name;
        ProducerName raised = new ProducerName(id, loop.random().nextLong(), retired, owner);
        return commit(name, Command.Put.replacing(seen, key, Wire.encode(raised, seen.format())))
                .thenCompose(state -> {
                    Stored stored = state.values().get(key);
                    if (stored == null || !ProducerName.of(stored).equals(raised)) {
                        throw contested(name);
                    }
                    return archive.archivedOrOwed(stored.version())
                            .thenApply(archived -> ProducerName.holderOf(stored));
                });
    }

    private CompletableFuture<ClusterState> commit(String name, Command command) {
        return committer.commit(command).exceptionally(error -> {
            Failure failure = Failure.of(error);
            throw failure.kind() == Failure.Kind.CONFLICT ? contested(name) : failure;
        });
    }

    /** The other request may have been a copy of this one, so this is no final answer. */
    public static Failure contested(String name) {
        return Failure.retryable("another request has taken or deleted the producer '" + name + "' meanwhile");
    }
}
