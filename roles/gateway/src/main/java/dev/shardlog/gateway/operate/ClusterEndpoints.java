package dev.shardlog.gateway.operate;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.api.DeclaredLost;
import dev.shardlog.client.api.MetadataVersion;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.backends.LostWrites;
import dev.shardlog.cluster.feed.MetadataProtocol.DeclareWitnessLost;
import dev.shardlog.cluster.status.Losses;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.gateway.calls.Operators;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The cluster's status and its nodes. */
public final class ClusterEndpoints {
    record About(String name, String clusterName, String clusterUuid, Dialect version, String tagline) {}

    /** The API that this one is a subset of. OpenSearch's clients require every one of these fields. */
    record Dialect(
            String distribution,
            String number,
            String buildType,
            String buildHash,
            String buildDate,
            boolean buildSnapshot,
            String luceneVersion,
            String minimumWireCompatibilityVersion,
            String minimumIndexCompatibilityVersion) {}

    static final String CLUSTER_NAME = "shardlog";

    static final Dialect DIALECT =
            new Dialect("opensearch", "3.5.0", "shardlog", "unknown", "unknown", false, "10.6.0", "3.5.0", "3.5.0");

    private static final Duration MEMBERS_GRACE = Duration.ofMillis(200);

    private final String node;
    private final Metadata metadata;
    private final ClusterCalls cluster;
    private final Surveyor surveyor;
    private final Operators operators;

    public ClusterEndpoints(
            String node, Metadata metadata, ClusterCalls cluster, Surveyor surveyor, Operators operators) {
        this.operators = operators;
        this.cluster = cluster;
        this.node = node;
        this.metadata = metadata;
        this.surveyor = surveyor;
    }

    /** It asks nobody, so clients use it to tell a hung node from a slow request. */
    public Reply about() {
        String id = metadata.state().settings().id();
        return Replies.ok(new About(node, CLUSTER_NAME, id, DIALECT, "The search database whose log moves"));
    }

    public CompletableFuture<Reply> version(ApiCall call) {
        return (call.flag("local", false) ? completedFuture(metadata.state()) : surveyor.syncedNodes())
                .thenApply(state -> Replies.ok(new MetadataVersion(state.version())));
    }

    public CompletableFuture<Reply> status(ApiCall call) {
        return surveyor.survey().thenCompose(survey -> call.offload().run(() -> Replies.ok(Diagnosis.of(survey))));
    }

    /**
     * Metadata members that wait for another have no leader, so they are told directly. Their addresses do as well as their names.
     */
    public CompletableFuture<Reply> declareLost(ApiCall call) {
        String name = call.variable("node");
        call.asOrder().actWithoutLeader();
        if (name.contains(":")) {
            return cluster.stopWaitingFor(Address.parse(name)).thenCompose(told -> {
                if (told.isEmpty()) {
                    throw Failure.conflict("no metadata member is waiting for " + name);
                }
                return noteLost(call, name);
            });
        }
        return metadata.locate(name)
                .thenCompose(member -> member.map(cluster::stopWaitingFor).orElseGet(() -> completedFuture(List.of())))
                .thenCompose(told -> told.isEmpty()
                        ? excuse(name).thenCompose(excused -> recordLost(call, name, excused))
                        : noteLost(call, name));
    }

    /** Members may have no leader because they wait for this node's word. Completes with whether any did. */
    private CompletableFuture<Boolean> excuse(String node) {
        return metadata.reachable()
                ? completedFuture(false)
                : metadata.askMembers(new DeclareWitnessLost(node), MEMBERS_GRACE)
                        .thenApply(answers -> answers.contains(true));
    }

    private CompletableFuture<Reply> noteLost(ApiCall call, String member) {
        return operators.note(call, "declared " + member + " lost").thenApply(noted -> declared(List.of()));
    }

    /** Recovery stops waiting for a lost node's copies, so one that still sends heartbeats cannot be declared. */
    private CompletableFuture<Reply> recordLost(ApiCall call, String name, boolean isKnownSilent) {
        return surveyor.syncedNodes().thenCompose(state -> {
            Member member = state.members().get(name);
            if (member == null) {
                throw new Failure(Failure.Kind.NOT_FOUND, "no node '" + name + "' has joined the cluster");
            }
            if (member.up() && !isKnownSilent) {
                throw Failure.conflict(name + " is up; only a node that is down can be declared lost");
            }
            return operators
                    .commit(call, new MemberCommand.Judge(name, member.incarnation(), Liveness.LOST))
                    .thenApply(judged -> {
                        Member now = judged.members().get(name);
                        if (now != null && now.liveness() != Liveness.LOST) {
                            throw Failure.conflict(name + " has started again meanwhile");
                        }
                        return declared(Losses.of(judged));
                    });
        });
    }

    /** Takes the {@link LostWrites} out of health. */
    public CompletableFuture<Reply> acceptLoss(ApiCall call) {
        return surveyor.syncedNodes().thenCompose(state -> {
            List<String> gone = LostWrites.of(state).describe();
            return gone.isEmpty()
                    ? completedFuture(declared(gone))
                    : operators.commit(call, LostWrites.accept(state)).thenApply(accepted -> declared(gone));
        });
    }

    private static Reply declared(List<String> gone) {
        return Replies.ok(new DeclaredLost(true, gone));
    }
}
