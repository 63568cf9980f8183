package dev.shardlog.objectlog.client;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.objectlog.service.ServiceMessages.ReadFollowed;
import dev.shardlog.objectlog.service.ServiceMessages.ReadUploads;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks a service of this node's zone for the newest blocks of another zone's. The reads of one turn of the loop share a message. */
public final class NearbyReads {
    private static final Duration TIMEOUT = Loglet.NEARBY_PATIENCE.plusMillis(50);

    /** Different incarnations' objects come at different times, so their reads do not wait for each other. */
    private record Route(Address follower, long incarnation) {}

    private record Asked(ReadUploads read, CompletableFuture<byte[]> joined) {}

    private final Loop loop;
    private final Network network;
    private final Trigger sending;
    private Map<Route, List<Asked>> unsent = new LinkedHashMap<>();

    public NearbyReads(Loop loop, Network network) {
        this.loop = loop;
        this.network = network;
        this.sending = new Trigger(loop, Duration.ZERO, this::send);
    }

    public CompletableFuture<List<Block>> read(Address follower, ReadUploads read) {
        Asked asked = new Asked(read, new CompletableFuture<>());
        unsent.computeIfAbsent(new Route(follower, read.incarnation()), first -> new ArrayList<>())
                .add(asked);
        sending.request();
        return asked.joined().thenApply(Block::split);
    }

    private void send() {
        Map<Route, List<Asked>> due = unsent;
        unsent = new LinkedHashMap<>();
        due.forEach((route, reads) -> loop.when(
                network.call(
                        route.follower(),
                        new ReadFollowed(reads.stream().map(Asked::read).toList()),
                        TIMEOUT),
                answer -> {
                    for (int place = 0; place < reads.size(); place++) {
                        reads.get(place).joined().complete(answer.joined().get(place));
                    }
                },
                failure -> reads.forEach(asked -> asked.joined().completeExceptionally(failure))));
    }
}
