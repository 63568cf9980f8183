package dev.shardlog.cluster.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.LostDisk;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.RestartNotice;
import dev.shardlog.cluster.Roster;
import dev.shardlog.cluster.ServingNodes;
import dev.shardlog.cluster.feed.MetadataProtocol.NodeHeartbeat;
import dev.shardlog.cluster.status.AskCondition;
import dev.shardlog.cluster.status.TryLinks;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Levels;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.PauseWatch;
import dev.shardlog.runtime.Presence;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this run of a node in the cluster's list of members, and sends its heartbeats. Construct it on its loop. */
public final class Membership implements Presence {

    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

    private final Loop loop;
    private final MetadataClient metadata;

    /** When each member last answered a heartbeat, by {@link Loop#awakeNs}. */
    private final Map<Address, Long> answeredNs = new HashMap<>();

    private volatile Member self;
    private volatile Condition condition = Condition.STARTING;
    private final PauseWatch pauses;
    private boolean listed;
    private boolean hasJoined;
    private boolean joining;
    private boolean wasReplaced;
    /** The run that has taken this node's name for the second time. It keeps the name while it is up. */
    private long namesakeRun;

    /** The version of the latest notice that a namesake has given this process. */
    private long noticed;

    private String refusal = "";
    private Consumer<Failure> barred = removed -> {};

    /** Starts to join as {@code node}, whose incarnation and liveness are ignored. */
    public Membership(Loop loop, MetadataClient metadata, Member node) {

        this.loop = loop;
        this.pauses = new PauseWatch(loop);
        this.metadata = metadata;
        this.self = newRunOf(node.knowing(metadata.release().format(), Levels.OWN.release()));
        metadata.relayAs(node.name());
        metadata.network().serve(AskCondition.class, asked -> {
            if (asked.incarnation() != incarnation()) {
                throw Failure.retryable("that run of " + name() + " has ended");
            }
            return completedFuture(condition);
        });
        metadata.network().serve(TryLinks.class, asked -> asked.runOn(metadata.network()));

        metadata.clock().start(node.name());
        metadata.onChange(this::reconcile);
        loop.execute(this::reconcile);
        loop.every(loop.timings().heartbeat(), this::beat);
    }

    /** Tells the listener if the node's name was removed before this process had joined, so that it never can. */
    public Membership whenBarred(Consumer<Failure> listener) {
        barred = listener;
        return this;
    }

    @Override
    public String name() {
        return self.name();
    }

    @Override
    public long incarnation() {
        return self.incarnation();
    }

    @Override
    public void renew() {
        self = newRunOf(self);
        listed = false;
        reconcile();
    }

    @Override
    public void report(Condition now) {
        condition = now;
    }

    private Member newRunOf(Member node) {
        return node.with(loop.random().nextLong(1, Long.MAX_VALUE), Liveness.UP);
    }

    private void reconcile() {
        if (metadata.state().hasLeft(name())) {
            if (listed) {
                LOG.warn("{} has been removed from the cluster, and can be stopped", name());
            } else if (!hasJoined) {
                barred.accept(Roster.removed(name()));
            }
            listed = false;
            return;
        }
        Member known = metadata.state().members().get(name());
        boolean mine = known != null && known.incarnation() == incarnation();
        if (known != null && mine && known.liveness() != Liveness.LOST) {
            listed = true;
            hasJoined = true;
            metadata.noteJoined(self);
            refusal = "";
            outlast(RestartNotice.since(metadata.state(), known));
        } else if (mine || listed) {
            // An incarnation that was given up on never returns, because others have acted on its end.
            LOG.warn("{} was {}, and joins as a new run", name(), mine ? "declared lost" : "replaced by a namesake");
            if (!mine && known != null) {
                namesakeRun = wasReplaced ? known.incarnation() : 0;
                wasReplaced = true;
            }
            renew();
        } else if (!joining) {
            joining = true;
            loop.when(metadata.sync().thenCompose(this::join), joined -> joinEnded(), failure -> {
                tell(failure);
                joinEnded();
            });
        }
    }

    private CompletableFuture<ClusterState> join(ClusterState synced) {
        Member known = synced.members().get(name());
        // The roster cannot tell a namesake that claims this node's address from a restart, so one of the two gives
        // way.
        if (known != null && known.up() && known.incarnation() == namesakeRun) {
            throw Failure.conflict("a namesake is running, and no two nodes may share a name");
        }
        long replaces = known == null ? 0 : known.incarnation();
        if (ServingNodes.isStranger(synced, self)) {
            return metadata.commit(new MemberCommand.Join(ServingNodes.announcing(self), replaces))
                    .thenCompose(this::join);
        }
        Member run = self;
        return (known == null ? Done.now() : keepLoss(synced, known).thenCompose(kept -> makeKnown(synced, known)))
                .thenCompose(seen -> metadata.commit(new MemberCommand.Join(run, replaces)));
    }

    private CompletableFuture<ClusterState> keepLoss(ClusterState state, Member known) {
        return LostDisk.record(state, known).map(metadata::commit).orElseGet(() -> completedFuture(state));
    }

    /** Completes once no node that reads without the metadata can overlook the run that replaces {@code known}. */
    private CompletableFuture<Done> makeKnown(ClusterState state, Member known) {
        if (ServingNodes.isAnnounced(known)) {
            return metadata.findSponsor(state);
        }
        if (!ServingNodes.standIn(state) || !ServingNodes.serves(known.role())) {
            return Done.now();
        }
        return (RestartNotice.since(state, known) > 0
                        ? completedFuture(state)
                        : metadata.commit(RestartNotice.of(state, known)))
                .thenCompose(noted -> metadata.findWitnesses(noted, RestartNotice.since(noted, known)));
    }

    /** A namesake that has given notice and never joins would otherwise end reads without the metadata for good. */
    private void outlast(long notice) {
        if (notice > noticed) {
            noticed = notice;
            long run = incarnation();
            loop.schedule(loop.timings().settling(), () -> {
                if (incarnation() == run) {
                    renew();
                }
            });
        }
    }

    private void tell(Failure failure) {
        if (!failure.isTransient() && !refusal.equals(failure.getMessage())) {
            refusal = failure.getMessage();
            LOG.warn("{} cannot join the cluster, and keeps trying: {}", name(), refusal);
        }
    }

    private void joinEnded() {
        loop.schedule(loop.timings().heartbeat(), () -> {
            joining = false;
            reconcile();
        });
    }

    private void beat() {
        pauses.tick();
        Condition said = metadata.withProblems(pauses.passOn(condition));
        answeredNs.keySet().retainAll(metadata.members());

        for (Address member : listed ? metadata.members() : List.<Address>of()) {
            long sinceAnswerNs = loop.awakeNs() - answeredNs.computeIfAbsent(member, unasked -> loop.awakeNs());
            long ageNs = Math.max(
                    0, sinceAnswerNs - loop.timings().overdueHeartbeat().toNanos());
            loop.when(
                    metadata.heartbeat(member, new NodeHeartbeat(name(), incarnation(), said, ageNs, metadata.seen())),
                    done -> answeredNs.put(member, loop.awakeNs()),
                    failure -> {
                        if (failure.kind() == Failure.Kind.RETRYABLE) {
                            answeredNs.put(member, loop.awakeNs());
                        }
                    });
        }
    }
}
