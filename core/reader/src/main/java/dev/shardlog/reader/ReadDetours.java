package dev.shardlog.reader;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.PeerHealth;
import dev.shardlog.runtime.PeerHealth.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Asks a writer through another one while this node's own link to it is cut. The cluster sees no fault then, and moves no
 * shard. The answers are still the owner's, so they are as fresh as direct ones.
 */
final class ReadDetours {
    private static final Duration FIRST_PROBATION = Duration.ofSeconds(1);
    private static final Duration LONGEST_PROBATION = Duration.ofSeconds(8);
    private static final int MOST_CANDIDATES = 8;
    private static final ClaimTails PROBE = new ClaimTails(List.of());

    private final Loop loop;
    private final Network network;
    private final Metadata metadata;
    private final PeerHealth<Address> health;
    private final Map<Address, Address> through = new HashMap<>();
    private final Set<Address> searching = new HashSet<>();

    ReadDetours(Loop loop, Network network, Metadata metadata) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
        Duration silence = loop.timings().linkSilence();
        this.health = new PeerHealth<>(
                loop, new PeerHealth.Policy(silence, 2, silence, FIRST_PROBATION, LONGEST_PROBATION), this::probe);
        health.onChange((writer, standing) -> {
            if (standing == Standing.TRUSTED) {
                through.remove(writer);
            }
            searchIfNeeded(writer);
        });
    }

    <R> CompletableFuture<R> call(Address writer, WriterRead<R> read, Duration timeout) {
        Address helper = through.get(writer);
        if (helper == null) {
            searchIfNeeded(writer);
            return health.watch(writer, network.call(writer, read, timeout));
        }
        return network.call(helper, read.detourTo(writer), timeout).whenComplete((answer, error) -> {
            if (error != null && through.remove(writer, helper)) {
                searchIfNeeded(writer);
            }
        });
    }

    private CompletableFuture<?> probe(Address writer) {
        if (!runningWriters().contains(writer)) {
            through.remove(writer);
            health.forget(writer);
            return CompletableFuture.completedFuture(writer);
        }
        return network.call(writer, PROBE, loop.timings().linkSilence());
    }

    /** Tries several others at once, since a link between zones cuts off many. The first to bring an answer is taken. */
    private void searchIfNeeded(Address writer) {
        if (health.standingOf(writer) != Standing.SUSPECT || through.containsKey(writer) || !searching.add(writer)) {
            return;
        }
        loop.schedule(loop.timings().coldPath(), () -> searching.remove(writer));
        List<Address> others = new ArrayList<>(runningWriters());
        others.remove(writer);
        Collections.shuffle(others, loop.random());
        for (Address helper : others.subList(0, Math.min(others.size(), MOST_CANDIDATES))) {
            loop.when(
                    network.call(helper, PROBE.detourTo(writer), loop.timings().tailSilence()),
                    answer -> {
                        if (health.standingOf(writer) == Standing.SUSPECT) {
                            through.putIfAbsent(writer, helper);
                        }
                    },
                    failure -> {});
        }
    }

    private List<Address> runningWriters() {
        return metadata.state().members(Role.WRITER).stream()
                .filter(Member::up)
                .map(Member::address)
                .toList();
    }
}
