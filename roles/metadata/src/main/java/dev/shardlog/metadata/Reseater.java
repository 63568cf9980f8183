package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SeatSpread;
import dev.shardlog.cluster.Seating;
import dev.shardlog.cluster.Voters;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.metadata.Seats.Ticket;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Makes the {@link Seating} follow the members that an operator has added and removed, while this member leads, and keeps the
 * {@link Voters} true. Five vote if there are that many, and otherwise three or one. The rest are spares. A member that is merely down
 * keeps its seat.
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
        List<String> names = rows.stream().map(Member::name).toList();
        Voters recorded = Voters.of(state);
        boolean isSettled = rows.stream().allMatch(row -> voters.contains(row.address()) && stays(row, state))
                && recorded.names().containsAll(names)
                && recorded.names().size() <= voters.size();
        if (!consensus.leads() || isSettled) {
            return Done.now();
        }
        Map<Address, Ticket> tickets = new LinkedHashMap<>();
        return Futures.all(Stream.concat(voters.stream(), rows.stream().map(Member::address))
                        .distinct()
                        .map(address -> ask(address, new Seats.AskTicket(), address, tickets))
                        .toList())
                .thenCompose(asked -> askThroughOthers(state, rows, tickets))
                .thenCompose(asked -> new Choice(state, rows, tickets)
                        .step()
                        .map(step -> new NoteHandover(loop, network)
                                .to(step.next(), state)
                                .thenCompose(noted -> commit(step.command(), state)))
                        .orElseGet(Done::now));
    }

    /** It never fails. */
    private CompletableFuture<?> ask(
            Address called, Request<Ticket> request, Address giver, Map<Address, Ticket> tickets) {
        return network.call(called, request, loop.timings().dial())
                .handle((ticket, silence) -> Optional.ofNullable(ticket).map(given -> tickets.put(giver, given)));
    }

    /** Only this member's link to a spare may be cut. */
    private CompletableFuture<?> askThroughOthers(ClusterState state, List<Member> rows, Map<Address, Ticket> tickets) {
        List<Address> relays = List.copyOf(tickets.keySet());
        return Futures.all(rows.stream()
                .filter(row -> state.format() >= Voters.LEVEL && row.up())
                .map(Member::address)
                .filter(address -> !relays.contains(address))
                .flatMap(address ->
                        relays.stream().map(relay -> ask(relay, new Seats.RelayTicket(address), address, tickets)))
                .toList());
    }

    private static boolean stays(Member row, ClusterState state) {
        return state.settings().expected().containsKey(row.name());
    }

    private CompletableFuture<Done> commit(Command command, ClusterState grounds) {
        return feed.state().settings().equals(grounds.settings())
                ? consensus.commit(command, null).thenApply(refusal -> Done.DONE)
                : Done.now();
    }

    /** @param next those that vote after the command */
    private record Step(Command command, Voters next) {}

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

        Optional<Step> step() {
            Voters present = holdersOf(voters);
            if (state.format() >= Voters.LEVEL
                    && !present.names().equals(Voters.of(state).names())) {
                return Optional.of(new Step(present.replacing(state), present));
            }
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
            int size = Voters.seatsFor(kept.size() + spares.size());
            List<Address> answering = kept.stream().filter(this::answers).toList();
            List<Address> wanted = SeatSpread.choose(
                    size,
                    Stream.of(answering, kept, spares)
                            .flatMap(List::stream)
                            .distinct()
                            .map(seat -> new SeatSpread.Candidate(
                                    seat, holderOf(seat).map(Member::zone).orElse("")))
                            .toList(),
                    size < kept.size()
                            ? Stream.concat(answering.stream(), spares.stream()).toList()
                            : List.of());
            if (Set.copyOf(wanted).equals(Set.copyOf(voters))) {
                return rows.stream()
                        .filter(row -> state.isLeaving(row.name()))
                        .findFirst()
                        .map(row -> new Step(
                                new MemberCommand.Judge(row.name(), row.incarnation(), Liveness.LOST), present));
            }
            List<Long> given = tickets.values().stream()
                    .distinct()
                    .filter(ticket -> wanted.contains(ticket.member()))
                    .map(Ticket::number)
                    .toList();
            Voters next = holdersOf(wanted);
            return size >= Math.min(3, voters.size()) && 2 * given.size() > size
                    ? Optional.of(new Step(
                            new MemberCommand.Reseat(consensus.term() + Seats.TERM_MARGIN, wanted, given, next.names()),
                            next))
                    : Optional.empty();
        }

        /** A voter that is silent may be listed under another address than it has announced, so it stays named if a seat has no name. */
        private Voters holdersOf(List<Address> seats) {
            List<String> known = seats.stream()
                    .flatMap(seat -> holderOf(seat).stream())
                    .map(Member::name)
                    .toList();
            List<String> unplaced = Voters.of(state).names().stream()
                    .filter(name -> {
                        Member row = state.members().get(name);
                        return row == null
                                || (rows.contains(row)
                                        && !tickets.containsKey(row.address())
                                        && !voters.contains(row.address())
                                        && !known.contains(name));
                    })
                    .toList();
            return new Voters(
                    seats.size(),
                    Stream.concat(known.stream(), unplaced.stream())
                            .limit(known.size() + unplaced.size() <= seats.size() ? seats.size() : known.size())
                            .sorted()
                            .toList());
        }

        /** A node that runs may have taken over the address of one that is down. */
        private Optional<Member> holderOf(Address seat) {
            return rows.stream().filter(row -> seatOf(row).equals(seat)).max(Comparator.comparing(Member::up));
        }

        private Address seatOf(Member row) {
            Ticket ticket = tickets.get(row.address());
            return ticket == null ? row.address() : ticket.member();
        }

        private List<Address> seatsOf(boolean staying) {
            return rows.stream()
                    .filter(row -> stays(row, state) == staying)
                    .map(this::seatOf)
                    .distinct()
                    .toList();
        }

        private boolean answers(Address seat) {
            return tickets.values().stream().anyMatch(ticket -> ticket.member().equals(seat));
        }
    }
}
