package dev.shardlog.cluster.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.client.MemberSeeker.Served;
import dev.shardlog.cluster.feed.MetadataProtocol.Outcome;
import dev.shardlog.cluster.feed.MetadataProtocol.Stamp;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** The client's half of Raft's client sessions: it numbers commands, so that the leader knows a copy when it sees one. */
final class ClientSession {
    private static final int MAX_AWAITED = 4096;

    /** Sends copies of one command until one is answered, or this long has passed. */
    interface Sender {
        CompletableFuture<Served<Outcome>> send(Stamp stamp, Duration limit);
    }

    private final long id;
    private final NavigableSet<Long> awaited = new TreeSet<>();
    private long sequence;

    ClientSession(Loop loop) {

        this.id = loop.random().nextLong();
    }

    CompletableFuture<Served<Outcome>> issue(Sender sender, long knownVersion, Duration patience) {
        if (awaited.size() >= MAX_AWAITED) {
            return failedFuture(new Failure(Failure.Kind.OVERLOADED, "too many metadata commits are waiting"));
        }

        long number = ++sequence;
        awaited.add(number);
        return sender.send(new Stamp(id, number, awaited.first(), knownVersion), patience)
                .whenComplete((outcome, error) -> awaited.remove(number));
    }
}
