package dev.shardlog.writer.intake;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Detour;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.writer.health.Contacts;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Passes on the requests of a client that does not reach their shards' owner. The network bounds what is queued for that one. */
public final class DetourServer {
    /** The owner answers every entry within two seconds of its arrival. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Network network;
    private final Metadata metadata;
    private final Contacts contacts;
    private final String self;

    public DetourServer(Network network, Metadata metadata, Contacts contacts, String self) {
        this.contacts = contacts;
        this.network = network;
        this.metadata = metadata;
        this.self = self;
    }

    public void serve() {
        network.serveInParts(Detour.class, this::pass);
        network.serve(Detour.ForAliases.class, detour -> ask(detour.to(), detour.lookup()));
        network.serve(Detour.ForLastEntries.class, detour -> ask(detour.to(), detour.question()));
        network.serve(Detour.ForHold.class, detour -> ask(detour.to(), detour.hold()));
        network.serve(Detour.ForRelease.class, detour -> ask(detour.to(), detour.release()));
    }

    private <R> CompletableFuture<R> ask(Address writer, Request<R> request) {
        return network.call(writerAt(writer).address(), request, TIMEOUT);
    }

    private Member writerAt(Address address) {
        return metadata.state().members(Role.WRITER).stream()
                .filter(writer -> writer.up() && writer.address().equals(address))
                .findFirst()
                .orElseThrow(() -> Failure.retryable("no running writer has the address " + address));
    }

    private CompletableFuture<Append.Answers> pass(Detour detour, Consumer<Append.Answers> earlyParts) {
        Member owner = writerAt(detour.to());
        Append append = detour.append();
        if (append != null) {
            return network.call(owner.address(), append, TIMEOUT, earlyParts);
        }
        return owner.name().equals(self)
                ? completedFuture(new Append.Answers(new long[0]))
                : contacts.knockFor(owner, TIMEOUT).thenApply(done -> new Append.Answers(new long[0]));
    }
}
