package dev.shardlog.cluster;

import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import java.util.List;

/** The rules by which nodes become part of the cluster, and stop being part of it. */
public final class Roster {
    private static final int LEAST_BROKERS = 3;
    private static final int LEAST_MEMBERS = 3;

    private Roster() {}

    /** A node that has never run is expected from now on. The first server of a backend registers that backend. */
    static void admit(Draft draft, Member member) {
        ClusterState state = draft.before;
        if (state.hasLeft(member.name())) {
            throw removed(member.name());
        }
        if (!draft.replaysOldLog()) {
            requireSameNode(state, member);
            requireNoRival(state, member);
        }
        if (!state.members().containsKey(member.name())
                && !draft.settings.expected().containsKey(member.name())) {
            if (member.role() == Role.INDEXER
                    && draft.settings.expected(Role.INDEXER).isEmpty()) {
                throw Failure.conflict("a cluster that was created without indexers stays a plain log");
            }
            if (state.consumers().containsKey(member.name())) {
                throw Failure.conflict("a consumer is named " + member.name() + " already");
            }
            draft.settings = draft.settings.expecting(expected -> expected.put(member.name(), member.role()));
            if (member.role() == Role.BROKER) {
                AddedBrokers.add(draft, member.name());
            } else if (member.role() == Role.METADATA) {
                Voters.keep(draft);
            }
        }
        if (!member.backend().isEmpty()) {
            BackendSpec spec =
                    state.backends().getOrDefault(member.backend(), new BackendSpec(member.backend(), member.role()));
            if (spec.servedBy() != member.role()) {
                throw Failure.conflict("backend '" + spec.name() + "' is served by the role "
                        + spec.servedBy().label());
            }
            draft.backends().put(spec.name(), spec);
        }
    }

    public static Failure removed(String name) {
        return Failure.conflict(name + Member.REMOVED);
    }

    /** Whether so many of a backend's servers have been removed that it can take no segment. */
    static boolean isDismantled(ClusterState state, BackendSpec backend) {
        List<Member> servers = state.members().values().stream()
                .filter(member -> member.backend().equals(backend.name()))
                .toList();
        long staying = servers.stream()
                .filter(server -> state.settings().expected().containsKey(server.name()))
                .count();
        return staying < servers.size() && staying < leastServers(backend.servedBy());
    }

    private static int leastServers(Role role) {
        return role == Role.BROKER ? LEAST_BROKERS : 1;
    }

    /** Segments and partitions name their holders, and only a node of the same role and backend takes those duties up. */
    private static void requireSameNode(ClusterState state, Member member) {
        Member known = state.members().get(member.name());
        Role role = known == null ? state.settings().expected().get(member.name()) : known.role();
        if (role != null && role != member.role()) {
            throw Failure.conflict(member.name() + " has the role " + role.label() + "; another role needs a new name");
        }
        if (known != null && !known.backend().equals(member.backend())) {
            throw Failure.conflict(member.name() + " belongs to backend '" + known.backend()
                    + "'; a server of another backend needs a new name");
        }
    }

    /** A name or an address changes hands only once its last user is down. */
    private static void requireNoRival(ClusterState state, Member member) {
        for (Member other : state.members().values()) {
            if (other.up()
                    && other.name().equals(member.name()) != other.address().equals(member.address())) {
                throw Failure.conflict(other.name() + " is running at " + other.address()
                        + ", and no two nodes may share a name or an address");
            }
        }
    }

    /**
     * Any other node has left once it is both dismissed and lost. A broker may have the last copy of something, so its
     * name stays open to it until no segment needs it.
     */
    static void retainIfLost(Draft draft, String name) {
        Member member = draft.members().get(name);
        if (member != null
                && member.role() == Role.BROKER
                && member.liveness() == Liveness.LOST
                && !draft.settings.expected().containsKey(name)
                && !draft.replaysOldLog()) {
            draft.members().put(name, member.retain());
        }
    }

    /**
     * Whether blocks were sent to a broker that has left or restarted since. They must not become part of the log: a new run
     * keeps in mind that its disk began empty only for the segments that a chain named when it joined.
     */
    static boolean wroteToFormerBroker(Draft draft, Placement placement) {
        return !draft.replaysOldLog()
                && placement.holders().stream().anyMatch(holder -> {
                    Member member = draft.before.members().get(holder.name());
                    return holder.incarnation() != 0
                            && member != null
                            && member.role() == Role.BROKER
                            && (member.incarnation() != holder.incarnation() || draft.before.hasLeft(holder.name()));
                });
    }

    /** Stops expecting a node, unless the cluster could not do without it. */
    static void dismiss(Draft draft, String name) {
        ClusterState state = draft.before;
        Role role = state.settings().expected().get(name);
        Member member = state.members().get(name);
        if (role == null) {
            if (member == null) {
                throw new Failure(Failure.Kind.NOT_FOUND, "no node '" + name + "'");
            }
            return;
        }
        draft.settings = draft.settings.expecting(expected -> expected.remove(name));
        retainIfLost(draft, name);
        if (member == null && !draft.replaysOldLog()) {
            // Only its row keeps a name from returning.
            draft.members().put(name, new Member(name, role, "", "", new Address(name, 0), "", 0, Liveness.LOST));
            if (role == Role.BROKER) {
                // Recovered metadata may lack its join, and its writes.
                draft.shards().replaceAll(shard -> shard.with(shard.chain().withLostBroker(name)));
            }
        }
        List<String> others = draft.settings.expected(role);
        switch (role) {
            case METADATA -> {
                if (member != null && member.up() && draft.replaysOldLog()) {
                    throw Failure.conflict(name + " is running");
                }
                if (others.size() < LEAST_MEMBERS && !draft.replaysOldLog()) {
                    throw Failure.conflict("the metadata store needs " + LEAST_MEMBERS
                            + " members; add another first, or start " + name + " again with an empty disk");
                }
            }
            case OBJECT_STORE -> {
                if (!BundledStore.wasLeft(state)) {
                    throw Failure.invalid("the number of nodes with the role " + role.label()
                            + " is fixed; replace one by starting it with an empty disk. They can be removed once"
                            + " 'move-bucket' has left them, and one of them has run at format " + BundledStore.LEVEL);
                }
            }
            case BROKER, OBJECT_LOG -> {
                String backend = member == null ? "" : member.backend();
                long left = others.stream()
                        .map(state.members()::get)
                        .filter(other ->
                                other != null && other.up() && other.backend().equals(backend))
                        .count();
                int least = leastServers(role);
                if (left < least && state.isInUse(backend)) {
                    throw Failure.conflict("backend '" + backend + "' needs " + least
                            + " other running servers; add one, or drain it first");
                }
                if (left < least && !state.drainingInto(backend).isEmpty() && !draft.replaysOldLog()) {
                    throw Failure.conflict("backend '" + backend + "' needs " + least + " other running servers, since "
                            + String.join(", ", state.drainingInto(backend))
                            + " is being drained into it; add one, or cancel that drain first");
                }
            }
            case COORDINATOR, WRITER, INDEXER -> {
                if (others.isEmpty()) {
                    throw Failure.conflict(name + " is the last " + role.label() + "; add another first");
                }
                boolean leavesOnlyLost = others.stream()
                        .map(state.members()::get)
                        .allMatch(other -> other != null && other.liveness() == Liveness.LOST);
                if (leavesOnlyLost && !draft.replaysOldLog()) {
                    throw Failure.conflict(
                            name + " is the last " + role.label() + " that is not lost; start or add another first");
                }
            }
        }
    }
}
