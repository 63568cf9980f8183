package dev.shardlog.cluster.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.RestartNotice;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.ServingNodes;
import dev.shardlog.cluster.feed.MetadataProtocol.AskNotices;
import dev.shardlog.cluster.feed.MetadataProtocol.AskSeen;
import dev.shardlog.cluster.feed.MetadataProtocol.FetchState;
import dev.shardlog.cluster.feed.MetadataProtocol.Notices;
import dev.shardlog.cluster.feed.MetadataProtocol.SeenBy;
import dev.shardlog.cluster.feed.StatePieces;
import dev.shardlog.cluster.feed.Transfers;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Answers {@link PeerVersions} for all loops of one of the {@link ServingNodes}, or of a broker. It lives on the main loop. */
final class SeenServer {
    private final Loop loop;
    private final Network network;
    private final StateCopy main;
    private final List<StateCopy> copies = new CopyOnWriteArrayList<>();
    private volatile @Nullable Member joined;

    SeenServer(Loop loop, Network network, StateCopy main) {
        this.loop = loop;
        this.network = network;
        this.main = main;
        copies.add(main);
    }

    /** Another loop's copy may be ahead. Any thread may call. */
    void speakFor(StateCopy copy) {
        copies.add(copy);
    }

    /** It answers only from its first join on, since an earlier run may have seen more than this one has until then. */
    void noteJoined(Member run) {
        boolean serves = ServingNodes.serves(run.role());
        if (joined == null && (serves || run.role() == Role.BROKER)) {
            network.serve(
                    AskSeen.class,
                    asked -> answer(asked)
                            .thenApply(seen -> new SeenBy(requireNonNull(joined).incarnation(), seen)));
            network.serve(AskNotices.class, asked -> {
                requireName(asked.name());
                return completedFuture(new Notices(RestartNotice.latest(main.state())));
            });
        }
        if (joined == null && serves) {
            Transfers transfers = new Transfers(loop, network);
            network.serve(FetchState.class, asked -> completedFuture(StatePieces.offer(transfers, newest())));
        }
        joined = run;
    }

    /** Whether those who go by this state ask this process. Any thread may call. */
    boolean isAskedIn(ClusterState state) {
        Member run = joined;
        Member listed = run == null ? null : state.members().get(run.name());
        return run != null && listed != null && listed.incarnation() == run.incarnation() && !state.hasLeft(run.name());
    }

    private void requireName(String asked) {
        String name = requireNonNull(joined).name();
        if (!asked.equals(name)) {
            throw Failure.retryable("this is " + name);
        }
    }

    private CompletableFuture<Seen> answer(AskSeen asked) {
        requireName(asked.name());
        return asked.awaited() <= newest().version()
                ? completedFuture(Eras.seen(newest().state()))
                : loop.within(loop.timings().feedPoll(), "the feed", main.reaching(asked.awaited()))
                        .thenApply(reached -> Eras.seen(newest().state()));
    }

    private CheckedState newest() {
        return copies.stream()
                .map(StateCopy::checked)
                .max(Comparator.comparingLong(CheckedState::version))
                .orElseThrow();
    }
}
