package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seating;
import dev.shardlog.cluster.backends.DurableEnds;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.metadata.Seats.Ticket;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Makes the {@link Seating} follow the members that an operator has added and removed, while this member leads. Five vote if there are that
 * many, and otherwise three or one. The rest are spares. A member that is merely down keeps its seat.
 */
final class Reseater {
    private final Loop loop;
    private final Network network;
    private final Consensus consensus;
    private final Feed feed;
    private final List<Address> voters;

    Reseater(Loop loop, Network network, Consensus consensus, Feed feed, List<Address> voters) {
        this.loop = loop;
        this.network = network;
        this.consensus = consensus;
        this.feed = feed;
        this.voters = voters;
        lookLater();
    }

    private void lookLater() {
        loop.schedule(loop.timings().election(), () -> loop.after(look(feed.state()), this::lookLater));
    }

    private CompletableFuture<?> look(ClusterState state) {
        List<Member> rows = state.members().values().stream()
                .filter(row -> row.role() == Role.METADATA)
                .filter(row -> !state.hasLeft(row.name()) || voters.contains(row.address()))
                .toList();
        if (!consensus.leads() || rows.stream().allMatch(row -> voters.contains(row.address()) && stays(row, state))) {
            return Done.now();
        }
        Map<Address, Ticket> tickets = new LinkedHashMap<>();
        return Futures.all(Stream.concat(voters.stream(), rows.stream().map(Member::address))
                        .distinct()
                        .map(address -> network.call(
                                        address,
                                        new Seats.AskTicket(),
                                        loop.timings().dial())
                                .handle((ticket, silence) ->
                                        Optional.ofNullable(ticket).map(given -> tickets.put(address, given))))
                        .toList())
                .thenCompose(asked -> new Choice(state, rows, tickets)
                        .command()
                        .map(command -> handOverNotes(state).thenCompose(noted -> commit(command, state)))
                        .orElseGet(Done::now));
    }

    private static boolean stays(Member row, ClusterState state) {
        return state.settings().expected().containsKey(row.name());
    }

    private CompletableFuture<Done> commit(Command command, ClusterState grounds) {
        return feed.state().settings().equals(grounds.settings())
                ? consensus.commit(command, null).thenApply(refusal -> Done.DONE)
                : Done.now();
    }

    /** Members are {@link Witness}es too. Those that stay get all notes, or replacing them in turn would leave a write with none. */
    private CompletableFuture<?> handOverNotes(ClusterState state) {
        List<Member> witnesses =
                Witness.allIn(state).stream().filter(Member::up).toList();
        DurableEnds all = new DurableEnds();
        return Futures.all(witnesses.stream()
                        .map(node -> network.call(
                                        node.address(),
                                        new Witness.Ask(node.name(), state.shardNumbers()),
                                        loop.timings().metadataCall())
                                .thenApply(noted -> all.raise(noted.ends())))
                        .toList())
                .thenCompose(heard -> Futures.all(witnesses.stream()
                        .filter(node -> node.role() == Role.METADATA && stays(node, state))
                        .map(node -> network.call(
                                node.address(),
                                new Witness.Note(node.name(), all.encode()),
                                loop.timings().metadataCall()))
                        .toList()));
    }

    /** The next step, by who has answered. A member's address on a list need not be the one that its node has announced. */
    private final class Choice {
        private final ClusterState state;
        private final List<Member> rows;
        private final Map<Address, Ticket> tickets;

        Choice(ClusterState state, List<Member> rows, Map<Address, Ticket> tickets) {
            this.state = state;
            this.rows = rows;
            this.tickets = tickets;
        }

        Optional<Command> command() {
            List<Address> staying = seatsOf(true);
            List<Address> spares = staying.stream()
                    .filter(seat -> !voters.contains(seat) && answers(seat))
                    .toList();
            // One that has come back at another address is a spare, and its old seat is nobody's.
            boolean isEveryoneHere = !spares.isEmpty()
                    && staying.size()
                            == state.settings().expected(Role.METADATA).size()
                    && staying.stream().allMatch(this::answers);
            List<Address> kept = voters.stream()
                    .filter(seat -> staying.contains(seat)
                            || !(seatsOf(false).contains(seat) || (isEveryoneHere && !answers(seat))))
                    .toList();
            List<Address> candidates =
                    Stream.concat(kept.stream(), spares.stream()).toList();
            int size = candidates.size() >= 5 ? 5 : candidates.size() >= 3 ? 3 : 1;
            List<Address> wanted = (size < kept.size()
                            ? candidates.stream().sorted(Comparator.comparing(seat -> !answers(seat)))
                            : candidates.stream())
                    .limit(size)
                    .toList();
            if (Set.copyOf(wanted).equals(Set.copyOf(voters))) {
                return rows.stream()
                        .filter(row -> state.isLeaving(row.name()))
                        .findFirst()
                        .map(row -> new MemberCommand.Judge(row.name(), row.incarnation(), Liveness.LOST));
            }
            List<Long> present = tickets.values().stream()
                    .distinct()
                    .filter(ticket -> wanted.contains(ticket.member()))
                    .map(Ticket::number)
                    .toList();
            return size >= Math.min(3, voters.size()) && 2 * present.size() > size
                    ? Optional.of(new MemberCommand.Reseat(consensus.term() + Seats.TERM_MARGIN, wanted, present))
                    : Optional.empty();
        }

        private List<Address> seatsOf(boolean staying) {
            return rows.stream()
                    .filter(row -> stays(row, state) == staying)
                    .map(row -> Optional.ofNullable(tickets.get(row.address()))
                            .map(Ticket::member)
                            .orElse(row.address()))
                    .distinct()
                    .toList();
        }

        private boolean answers(Address seat) {
            return tickets.values().stream().anyMatch(ticket -> ticket.member().equals(seat));
        }
    }
}
