package dev.shardlog.cluster;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Destination;
import dev.shardlog.log.Link;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A change to the {@link ClusterState}. A command may be applied twice, or long after its sender gave up, so each one
 * carries the condition under which it is still right. One that covers many shards skips those where it is not.
 *
 * <p>Commands are stored, so their names, fields and meanings are a file format.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
public sealed interface Command {
    /** Changes the draft, or throws a {@link Failure}, in which case the draft is dropped. */
    void applyTo(Draft draft);

    /** The first command of a cluster. Indexers hold back cleanup from the start, before they first run. */
    @WireName("Create")
    record Create(
            Settings settings,
            List<BackendSpec> backends,
            String backend,
            @JsonSetter(nulls = Nulls.AS_EMPTY) NavigableMap<String, String> indexerZones)
            implements Command {
        public Create(Settings settings, List<BackendSpec> backends, String backend) {
            this(settings, backends, backend, Collections.emptyNavigableMap());
        }

        @Override
        public void applyTo(Draft draft) {
            draft.settings = settings;
            backends.forEach(spec -> draft.backends().put(spec.name(), spec));
            for (int number = 0; number < settings.shards(); number++) {
                draft.shards().add(new Shard(number, "", backend, 0, backend, Chain.EMPTY, number, List.of()));
            }
            ReplicaAssignment.deal(draft, indexerZones);
        }
    }

    /** A node announces a new run, in place of run {@code replaces} (0 for none). */
    @WireName("Join")
    record Join(Member member, long replaces) implements Command {
        @Override
        public void applyTo(Draft draft) {
            Member known = draft.before.members().get(member.name());
            long current = known == null ? 0 : known.incarnation();
            if (current == member.incarnation()) {
                return;
            }
            if (current != replaces) {
                throw Failure.conflict("another run of " + member.name() + " joined first");
            }
            Roster.admit(draft, member);
            draft.members().put(member.name(), member);
            if (member.role() == Role.WRITER) {
                Ownership.restart(draft, member.name());
                Ownership.adoptOrphans(draft);
            }
        }
    }

    /** The metadata leader, or an operator, judges a run of a node. A lost run stays lost. */
    @WireName("Judge")
    record Judge(String name, long incarnation, Liveness liveness) implements Command {
        @Override
        public void applyTo(Draft draft) {
            Member member = draft.before.members().get(name);
            if (member != null && member.incarnation() == incarnation && member.liveness() != Liveness.LOST) {
                draft.members().put(name, member.with(incarnation, liveness));
                draft.note(0, "declared " + name + " " + liveness.name().toLowerCase(Locale.ROOT));
                if (member.role() == Role.WRITER) {
                    Ownership.adoptOrphans(draft);
                }
            }
        }
    }

    /** An operator removes a node. It gets no new work, and the coordinator lets it go once its old work has moved. */
    @WireName("Dismiss")
    record Dismiss(String name) implements Command {
        @Override
        public void applyTo(Draft draft) {
            Roster.dismiss(draft, name);
            if (draft.before.settings().expected().containsKey(name)) {
                draft.note(0, "removed " + name);
            }
            // Views of the members are refreshed when this map is replaced, and must now show the node as leaving.
            draft.members();
            Ownership.adoptOrphans(draft);
        }
    }

    /** The coordinator changes the replicas of a partition, unless they are no longer {@code from}. */
    @WireName("Replicate")
    record Replicate(int partition, List<String> from, List<String> to) implements Command {
        @Override
        public void applyTo(Draft draft) {
            if (draft.before.shard(partition).replicas().equals(from)) {
                ReplicaAssignment.place(
                        draft,
                        draft.before.shards().stream()
                                .filter(shard -> shard.partition() == partition)
                                .map(Shard::number)
                                .toList(),
                        to);
            }
        }
    }

    /** An operator orders a backend's history moved to another, and keeps shards from falling back to it. */
    @WireName("StartDrain")
    record StartDrain(String backend, String to, long bytesPerSecond) implements Command {
        @Override
        public void applyTo(Draft draft) {
            BackendSpec spec = draft.before.backend(backend);
            if (backend.equals(to) || draft.before.backend(to).drain() != null || bytesPerSecond <= 0) {
                throw Failure.invalid("a drain needs a positive rate, and another backend that is not draining");
            }
            if (draft.before.isDesired(backend)) {
                throw Failure.conflict("shards are still ordered to be on '" + backend + "'; switch them first");
            }
            draft.note(0, "ordered " + backend + " drained to " + to);
            draft.backends().put(backend, spec.with(true, new BackendSpec.Drain(to, bytesPerSecond, draft.version())));
        }
    }

    /** Ends one drain, finished or not. */
    @WireName("EndDrain")
    record EndDrain(String backend, BackendSpec.Drain drain) implements Command {
        @Override
        public void applyTo(Draft draft) {
            BackendSpec spec = draft.before.backend(backend);
            if (drain.equals(spec.drain())) {
                draft.backends().put(backend, spec.with(spec.excluded(), null));
                draft.shards().replaceAll(shard -> shard.with(shard.chain().nextCopy()));
            }
        }
    }

    /** Grants a copy's id to the one sender that hears success. A resend conflicts, and its sender asks for the next. */
    @WireName("BeginCopy")
    record BeginCopy(SegmentId copy) implements Command {
        @Override
        public void applyTo(Draft draft) {
            if (copy.number() != draft.before.shard(copy.shard()).chain().copies() + 1) {
                throw Failure.conflict("another copy has begun");
            }
            draft.changeChain(copy.shard(), Chain::nextCopy);
        }
    }

    /** A durable copy replaces its original, unless a later copy has begun. */
    @WireName("AdoptCopy")
    record AdoptCopy(SegmentId segment, SegmentId copy, Destination at) implements Command {
        @Override
        public void applyTo(Draft draft) {
            draft.changeChain(segment.shard(), chain -> chain.adopt(segment, copy, at));
        }
    }

    /** The coordinator gives shards to other writers, which take them over. */
    @WireName("Assign")
    record Assign(List<Move> moves) implements Command {
        /** Applies only while the shard is still in {@code epoch}. */
        public record Move(int shard, int epoch, String to) {}

        @Override
        public void applyTo(Draft draft) {
            for (Move move : moves) {
                Member writer = draft.before.members().get(move.to());
                if (writer != null && writer.up() && !draft.before.isLeaving(move.to())) {
                    draft.changeShard(
                            move.shard(),
                            shard -> shard.chain().epoch() == move.epoch() ? shard.ownedBy(move.to()) : shard);
                }
            }
        }
    }

    /** An operator orders shards onto a backend, unless another order has come since {@code ifVersion}. */
    @WireName("Switch")
    record Switch(
            long id,
            long ifVersion,
            String to,
            List<Integer> shards,
            @Nullable Pacing pacing) implements Command {
        public Switch(long id, long ifVersion, String to, List<Integer> shards) {
            this(id, ifVersion, to, shards, null);
        }

        @Override
        public void applyTo(Draft draft) {
            String backend = draft.before.backend(to).name();
            if (draft.order.equals(new ClusterState.Order(ifVersion + 1, id))) {
                return;
            }
            if (draft.order.version() != ifVersion) {
                throw Failure.conflict(
                        "the order expects version " + ifVersion + ", but the latest is " + draft.order.version());
            }
            draft.order = new ClusterState.Order(ifVersion + 1, id);
            Plans.begin(draft, backend, shards, requireNonNullElse(pacing, Pacing.AT_ONCE));
        }
    }

    /** An operator or the coordinator changes the {@link Plan} of an order, which must still be at {@code step}. */
    @WireName("Steer")
    record Steer(long order, long step, Turn turn, String reason) implements Command {
        public enum Turn {
            PAUSE,
            RESUME,
            /** The latest wave has soaked. */
            ADVANCE,
            ROLL_BACK
        }

        @Override
        public void applyTo(Draft draft) {
            Plans.steer(draft, this);
        }
    }

    /** A command with who gave it and when, for the history. */
    @WireName("Signed")
    record Signed(String by, long atMicros, Command command) implements Command {
        @Override
        public void applyTo(Draft draft) {
            draft.signature = this;
            command.applyTo(draft);
        }
    }

    /** An operator forbids, or allows again, falling back to a backend. */
    @WireName("Exclude")
    record Exclude(String backend, boolean excluded) implements Command {
        @Override
        public void applyTo(Draft draft) {
            if (draft.before.backend(backend).excluded() != excluded) {
                draft.note(0, (excluded ? "forbade" : "allowed") + " falling back to " + backend);
            }
            BackendSpec spec = draft.before.backend(backend);
            draft.backends().put(backend, spec.with(excluded, spec.drain()));
        }
    }

    /** The coordinator clears shards to move to their desired backends, as of one order, unless a plan holds them. */
    @WireName("Clear")
    record Clear(long orderVersion, List<Integer> shards) implements Command {
        @Override
        public void applyTo(Draft draft) {
            if (draft.order.version() == orderVersion) {
                Set<Integer> held = draft.before.held();
                shards.stream()
                        .filter(number -> !held.contains(number))
                        .forEach(number -> draft.changeShard(number, Shard::cleared));
            }
        }
    }

    /** A writer links segments, and records which open segments have a durable checkpoint. */
    @WireName("Extend")
    record Extend(List<Link> links, List<SegmentId> checkpointed) implements Command {
        @Override
        public void applyTo(Draft draft) {
            links.forEach(link -> draft.changeChain(link.next().id().shard(), chain -> chain.link(link)));
            checkpointed.forEach(id -> draft.changeChain(id.shard(), chain -> chain.checkpointed(id)));
        }
    }

    /** A backend has other holders for an ended segment. */
    @WireName("Relocate")
    record Relocate(SegmentId segment, Placement from, Placement to) implements Command {
        @Override
        public void applyTo(Draft draft) {
            draft.changeChain(segment.shard(), chain -> chain.relocate(segment, from, to));
        }
    }

    /** Drops the segments before each one listed, as far as every consumer registered by now has passed them. */
    @WireName("Trim")
    record Trim(List<SegmentId> keep) implements Command {
        @Override
        public void applyTo(Draft draft) {
            keep.forEach(id -> draft.changeChain(id.shard(), chain -> chain.trim(id, draft.before.needed(id.shard()))));
        }
    }

    /** Registers a consumer at the head of every shard, unless it is registered. */
    @WireName("Subscribe")
    record Subscribe(String name) implements Command {
        @Override
        public void applyTo(Draft draft) {
            NavigableMap<Integer, Long> heads = new TreeMap<>();
            draft.before
                    .shards()
                    .forEach(shard -> heads.put(shard.number(), shard.chain().head()));
            draft.consumers().putIfAbsent(name, new Subscription(draft.version(), false, heads));
        }
    }

    /** A consumer no longer needs anything below these positions. They never move back. */
    @WireName("Pass")
    record Pass(String name, long generation, Map<Integer, Long> positions) implements Command {
        @Override
        public void applyTo(Draft draft) {
            Subscription consumer = draft.before.consumers().get(name);
            if (consumer == null || consumer.generation() != generation) {
                throw new Failure(Failure.Kind.NOT_FOUND, "no consumer '" + name + "'");
            }
            NavigableMap<Integer, Long> passed = new TreeMap<>(consumer.positions());
            passed.replaceAll((shard, position) -> Math.max(position, positions.getOrDefault(shard, 0L)));
            draft.consumers().put(name, new Subscription(generation, consumer.indexer(), passed));
        }
    }

    /** Removes one registration of a consumer. */
    @WireName("Unsubscribe")
    record Unsubscribe(String name, long generation) implements Command {
        @Override
        public void applyTo(Draft draft) {
            Subscription consumer = draft.before.consumers().get(name);
            if (consumer != null && consumer.generation() == generation) {
                draft.consumers().remove(name);
                draft.note(0, "dropped the consumer " + name);
            }
        }
    }

    /** Fences a run of an object-log service, for ever. */
    @WireName("Fence")
    record Fence(long incarnation) implements Command {
        @Override
        public void applyTo(Draft draft) {
            draft.fences().add(incarnation);
        }
    }

    /**
     * Writes and removes {@link Stored} values atomically, or fails with a conflict. A resend of one that was applied
     * also conflicts, so the sender reads the state to learn the outcome.
     *
     * @param expected the version that each of these keys must have; 0 for absent
     */
    @WireName("Put")
    record Put(Map<String, Long> expected, Map<String, byte[]> writes, List<String> removals) implements Command {
        /** Writes one value, unless it has changed since {@code seen}. */
        public static Put replacing(ClusterState seen, String key, byte[] bytes) {
            return new Put(Map.of(key, seen.versionOf(key)), Map.of(key, bytes), List.of());
        }

        @Override
        public void applyTo(Draft draft) {
            new TreeMap<>(expected).forEach((key, version) -> {
                if (draft.before.versionOf(key) != version) {
                    throw Failure.conflict("'" + key + "' has changed");
                }
            });
            removals.forEach(draft.values()::remove);
            writes.forEach((key, bytes) -> draft.values().put(key, new Stored(draft.version(), bytes)));
        }
    }
}
