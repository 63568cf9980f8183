package dev.shardlog.node;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.bucket.MoveMarks;
import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Economy;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.backends.DiskWitness;
import dev.shardlog.cluster.client.DebtWitness;
import dev.shardlog.cluster.client.KnownMembers;
import dev.shardlog.cluster.client.Membership;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.cluster.client.SeenEnds;
import dev.shardlog.cluster.client.SeenVersion;
import dev.shardlog.cluster.feed.MetadataProtocol.Knock;
import dev.shardlog.gateway.operate.TokenBook;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.SocketNetwork;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.recovery.NodeReport;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Presence;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One of a node's loops, and what protocol classes on it take from outside. Each part is built on first use. */
public final class Host {
    /** An idle object log keeps this many connections open, so that a switch does not wait for them. */
    private static final int WARM_CONNECTIONS = 12;

    private final Node node;
    private final Decorator decorator;
    private final EventLoop eventLoop;
    private final SocketNetwork sockets;
    private final Loop loop;
    private final Network network;
    private final @Nullable MetadataClient sibling;
    private final Set<S3Bucket> opened = Collections.newSetFromMap(new WeakHashMap<>());
    private @Nullable MetadataClient metadata;
    private @Nullable Presence presence;
    private @Nullable S3Bucket bucket;
    private @Nullable DiskWitness witness;
    private List<Shard> shardsSeen = List.of();
    private volatile boolean isOnObjects;

    Host(Node node, EventLoop eventLoop, Decorator decorator, @Nullable MetadataClient sibling) {
        this.sibling = sibling;
        this.node = node;
        this.decorator = decorator;
        this.eventLoop = eventLoop;
        this.sockets = new SocketNetwork(eventLoop, node.credentials());
        this.loop = decorator.loop(eventLoop);
        this.network = decorator.network(loop, sockets);
    }

    /** Builds something on the loop, where the methods below are called, and waits for it. */
    public <T> T build(Callable<T> assembly) {
        return eventLoop.call(assembly);
    }

    /** For opening servers. Protocol classes take {@link #loop}. */
    public EventLoop eventLoop() {
        return eventLoop;
    }

    public Loop loop() {
        return loop;
    }

    public String zone() {
        return node.config().zone();
    }

    public Network network() {
        return network;
    }

    /** Counts what {@link #network} has yet to send. Any thread may call. */
    public void countIn(HeapPool pool) {
        eventLoop.execute(() -> sockets.countIn(pool));
    }

    /** For calls that must not share connections with those of {@link #network}. It does not listen. */
    public Network newNetwork() {
        return decorator.network(loop, new SocketNetwork(eventLoop, node.credentials()));
    }

    public MetadataClient metadata() {
        if (metadata == null) {
            if (sibling != null) {
                metadata = new MetadataClient(loop, network, sibling);
            } else {
                KnownMembers known = new KnownMembers(loop, node.data().top());
                metadata = new MetadataClient(
                        loop,
                        network,
                        known.besides(List.copyOf(node.config().metadata().values())));
                known.follow(metadata);
                String name = node.config().name();
                metadata.onChange(this::followCompression);
                var _ = new DebtWitness(loop, metadata, name);
                SeenEnds.keep(loop, metadata, node.data().top());
                metadata.testifyAs(
                        name, SeenVersion.keep(loop, metadata, node.data().top()));
            }
        }
        return metadata;
    }

    @SuppressWarnings("ReferenceEquality") // States share the list until a shard changes.
    private void followCompression() {
        ClusterState state = metadata().state();
        if (state.shards() != shardsSeen) {
            shardsSeen = state.shards();
            isOnObjects = Economy.isOnObjects(state);
        }
        node.credentials().zone().compress(Economy.compresses(state, isOnObjects), !Economy.neverCompresses(state));
    }

    /** As far as this node has heard. Any thread may call. */
    public boolean isOnObjects() {
        return isOnObjects;
    }

    /** Joins the cluster. Only the main loop does. */
    public Presence presence() {
        if (presence == null) {
            NodeConfig config = node.config();
            Member self = new Member(
                    config.name(),
                    config.role(),
                    config.zone(),
                    requireNonNullElse(config.backend(), ""),
                    config.address(),
                    config.apiUrl(),
                    0,
                    Liveness.UP);
            if (config.role() == Role.OBJECT_LOG || config.role() == Role.OBJECT_STORE) {
                BucketConfig.Keys keys = node.bucket().keys();
                self = self.usingBucketKey(keys == null ? null : keys.accessKey());
            }
            witness().auditWith(loop, metadata());
            presence = ProcessFigures.addTo(
                    new Membership(loop, metadata(), self).whenBarred(loop::fail), loop, metadata(), node);
        }
        return presence;
    }

    /** Only the main host has one. A member's lives on a side loop. */
    public DiskWitness witness() {
        return requireNonNull(witness);
    }

    /** Every round of every writer waits for the members, whose main loops sync the metadata and answer its reads. */
    private DiskWitness startWitness() {
        String name = node.config().name();
        if (node.config().role() != Role.METADATA) {
            return build(() -> new DiskWitness(loop, network, name, node.data().top()));
        }
        EventLoop side = node.newLoop("notes");
        Network notes = sockets.withSideLoop(new SocketNetwork(side, node.credentials()));
        return side.call(() -> new DiskWitness(side, notes, name, node.data().top()));
    }

    /** Joins on behalf of a role that knows nothing of membership. Any thread may call. */
    public void joinReporting(Supplier<Condition> condition) {
        loop.execute(() -> {
            Presence joined = presence();
            loop.every(loop.timings().heartbeat(), () -> joined.report(condition.get()));
        });
    }

    public Bucket bucket() {
        if (bucket == null) {
            NodeConfig config = node.config();
            String prefix = config.bucketFolder(config.role() == Role.OBJECT_LOG ? config.backend() : null);
            S3Bucket s3 = open(node.bucket(), prefix);
            if (config.role() == Role.OBJECT_LOG) {
                s3.keepWarm(WARM_CONNECTIONS);
            }
            bucket = s3;
        }
        return bucket;
    }

    /** Closes the client that {@link #bucket} has given, and opens one of the bucket that the node has taken since. */
    public Bucket reopenBucket() {
        requireNonNull(bucket).closeWhenIdle();
        bucket = null;
        return bucket();
    }

    /** Call it once the loop is closed. */
    void closeBuckets() {
        opened.forEach(S3Bucket::close);
    }

    /** A new client of any bucket's folder, which the caller closes. */
    public S3Bucket open(BucketConfig config, String folder) {
        S3Bucket client = new S3Bucket(loop, config, folder, S3Bucket.TIMEOUT, decorator.route(loop));
        opened.add(client);
        return client;
    }

    /** The marks are in the cluster's folder, and a backend's lies below that. */
    public CompletableFuture<Boolean> hasClusterLeftBucket() {
        S3Bucket folder = open(node.bucket(), node.config().bucketFolder(null));
        return new MoveMarks(loop, folder).wasLeft().whenComplete((left, error) -> folder.close());
    }

    /** Only a writer serves clients on the binary protocol. */
    private Done followTokens() {
        TokenBook tokens = new TokenBook(node.credentials()::isClusterToken, metadata());
        sockets.admitOnly(tokens);
        metadata().onChange(() -> sockets.admitOnly(tokens));
        loop.every(Keyring.PERIOD, () -> sockets.admitOnly(tokens));
        return Done.DONE;
    }

    /** One that comes here has the address of a writer that has moved, which says nothing about its token. */
    private Done turnClientsAway() {
        sockets.admitOnly(token -> {
            throw Failure.retryable(node.config().name() + " is no writer");
        });
        return Done.DONE;
    }

    /** A member counts as running whatever it has, since it could get a majority at any moment. */
    private Done answerRecoveries() {
        NodeConfig config = node.config();
        network.serve(AskReport.class, request -> {
            if (!request.name().equals(config.name())) {
                throw new Failure(Failure.Kind.NOT_FOUND, "this is " + config.name());
            }
            NodeReport.Activity activity =
                    config.role() == Role.METADATA || metadata().state().isCreated()
                            ? NodeReport.Activity.RUNNING
                            : NodeReport.Activity.STOPPED;
            return loop.worker("report")
                    .run(() -> new NodeReport(activity, node.data().stored()));
        });
        return Done.DONE;
    }

    void listen() {
        build(this::answerRecoveries);
        witness = startWitness();
        // A refusal would do, but costs both ends more.
        network.serve(Knock.class, knock -> CompletableFuture.completedFuture(new Knock.Heard()));
        if (node.config().role() == Role.WRITER) {
            build(this::followTokens);
        } else {
            build(this::turnClientsAway);
        }
        sockets.listen(node.config().listenAddress());
    }
}
