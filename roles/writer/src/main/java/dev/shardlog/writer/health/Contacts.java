package dev.shardlog.writer.health;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.status.LinkProbe;
import dev.shardlog.log.Destination;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Reach;
import dev.shardlog.runtime.Reach.Contact;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Measures whether this writer reaches each backend's servers, even while it has nothing to write. That tells a bad link,
 * which another writer may not have, from a bad backend. It knocks at the few servers that answered last, at those that owe an
 * answer and at one other in turn, and at all of them once the few fall silent.
 */
public final class Contacts {
    private final class Link {
        /** By server, on the clock that stands still in a pause. */
        final Map<String, Long> answeredNs = new HashMap<>();

        /** By server, when the first knock was sent that no answer has followed. */
        final Map<String, Long> awaitedNs = new HashMap<>();

        final Jitter jitter = new Jitter(loop);
        int turn;
        long heardNs = loop.awakeNs();
        long sinceNs = heardNs;
        boolean everHeard;

        void heard(long atNs) {
            if (!everHeard || atNs - heardNs >= loop.timings().linkSilence().toNanos()) {
                sinceNs = atNs;
            }
            heardNs = everHeard ? Math.max(heardNs, atNs) : atNs;
            everHeard = true;
        }

        Contact contact() {
            return new Contact(
                    TimeUnit.NANOSECONDS.toMillis(loop.awakeNs() - heardNs),
                    everHeard ? TimeUnit.NANOSECONDS.toMillis(heardNs - sinceNs) + 1 : 0);
        }
    }

    private final Loop loop;
    private final Network network;
    private final Metadata metadata;
    private final Map<String, Link> links = new HashMap<>();
    /** The writers that a client could not reach, and that have not answered this one since that time either. */
    private final Map<String, Long> doubtedNs = new TreeMap<>();

    public Contacts(Loop loop, Network network, Metadata metadata) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
        loop.every(
                loop.timings().knockGap(),
                () -> metadata.state().backends().values().forEach(this::knock));
    }

    boolean reaches(String backend) {
        return linkTo(backend).contact().isWithin(loop.timings().linkSilence());
    }

    Duration silenceOf(String backend) {
        return Duration.ofNanos(loop.awakeNs() - linkTo(backend).heardNs);
    }

    Jitter jitterOf(String backend) {
        return linkTo(backend).jitter;
    }

    /** The backend has got on with this writer's appends, behind which knocks may be queued. */
    void progressed(String backend) {
        linkTo(backend).heard(loop.awakeNs());
    }

    /** Knocks at a writer that a client cannot reach, and goes on by itself until that one answers or is down. */
    public CompletableFuture<Done> knockFor(Member writer, Duration timeout) {
        CompletableFuture<Done> knock = LinkProbe.at(network, writer.address(), timeout);
        if (doubtedNs.putIfAbsent(writer.name(), loop.awakeNs()) == null) {
            loop.schedule(loop.timings().linkSilence(), () -> knockAgain(writer.name()));
        }
        return knock.thenApply(done -> {
            doubtedNs.remove(writer.name());
            return done;
        });
    }

    private void knockAgain(String name) {
        Member writer = metadata.state().members().get(name);
        if (writer == null || !writer.up()) {
            doubtedNs.remove(name);
        } else if (doubtedNs.containsKey(name)) {
            loop.detach(knockFor(writer, loop.timings().backendSilence()));
            loop.schedule(loop.timings().linkSilence(), () -> knockAgain(name));
        }
    }

    /** The writers and servers that are up, and do not answer. */
    private List<String> missed() {
        Stream<String> writers = doubtedNs.entrySet().stream()
                .filter(doubt ->
                        loop.hasBeenAwake(doubt.getValue(), loop.timings().seclusion()))
                .map(Map.Entry::getKey);
        return Stream.concat(writers, missedServers()).toList();
    }

    private Stream<String> missedServers() {
        return metadata.state().members().values().stream()
                .filter(server -> server.up() && !server.backend().isEmpty())
                .filter(server -> isSilent(linkTo(server.backend()), server.name()))
                .map(Member::name);
    }

    /** Whether so many of these servers do not answer that they confirm nothing. */
    public boolean misses(Destination place) {
        Link link = linkTo(place.backend());
        return place.placement().holders().stream()
                        .filter(holder -> !isSilent(link, holder.name()))
                        .count()
                < metadata.state().backend(place.backend()).quorum();
    }

    private boolean isSilent(Link link, String server) {
        Long sinceNs = link.awaitedNs.get(server);
        return !link.answeredNs.containsKey(server)
                || (sinceNs != null && loop.hasBeenAwake(sinceNs, loop.timings().linkSilence()));
    }

    public Reach report(List<String> distrusted, boolean cannotAppend) {
        Map<String, Contact> contacts = new TreeMap<>();
        links.forEach((backend, link) -> contacts.put(backend, link.contact()));
        return new Reach(contacts, missed(), distrusted, cannotAppend);
    }

    private Link linkTo(String backend) {
        return links.computeIfAbsent(backend, unknown -> new Link());
    }

    private void knock(BackendSpec backend) {
        Link link = linkTo(backend.name());
        List<Member> servers = metadata.state().members().values().stream()
                .filter(member -> member.up() && member.backend().equals(backend.name()))
                .sorted(Comparator.comparing(
                        (Member server) -> link.answeredNs.get(server.name()),
                        Comparator.nullsLast(Comparator.reverseOrder())))
                .toList();
        boolean calm = link.contact()
                .isWithin(loop.timings().knockGap().multipliedBy(3).dividedBy(2));
        int few = backend.quorum() + 1;
        String inTurn = servers.isEmpty()
                ? ""
                : servers.stream().map(Member::name).sorted().toList().get(Math.floorMod(link.turn++, servers.size()));
        for (int rank = 0; rank < servers.size(); rank++) {
            Member server = servers.get(rank);
            if (calm && rank >= few && !server.name().equals(inTurn) && !link.awaitedNs.containsKey(server.name())) {
                continue;
            }
            long sentNs = loop.awakeNs();
            link.awaitedNs.putIfAbsent(server.name(), sentNs);
            loop.when(
                    LinkProbe.at(network, server.address(), loop.timings().backendSilence()),
                    done -> answered(link, server, sentNs, backend.quorum()),
                    silent -> link.jitter.failed(server.name()));
        }
    }

    private void answered(Link link, Member server, long sentNs, int quorum) {
        link.jitter.answered(server.name(), sentNs);
        link.answeredNs.put(server.name(), loop.awakeNs());
        link.awaitedNs.remove(server.name());
        link.answeredNs.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(quorum - 1)
                .findFirst()
                .ifPresent(link::heard);
    }
}
