package dev.shardlog.cluster;

import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.Locale;

/** A change to the nodes of the cluster, or to what each is given. */
public sealed interface MemberCommand extends Command {
    /** A node announces a new run, in place of run {@code replaces} (0 for none). */
    @WireName("Join")
    record Join(Member member, long replaces) implements MemberCommand {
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
            if (ServingNodes.serves(member.role())) {
                ArchiveDoubt.requireNone(draft);
            }
            if (ServingNodes.isAnnounced(member)) {
                ServingNodes.requireSponsorStays(draft.before, member);
            }
            draft.members().put(member.name(), member);
            PlannedHosts.forgetOnceAllHaveJoined(draft);
            if (member.role() == Role.WRITER) {
                Ownership.restart(draft, member.name());
                Ownership.adoptOrphans(draft);
                Ownership.shareUnopened(draft, member.name());
            } else if (member.role() == Role.INDEXER && known != null) {
                CleanupHolds.restart(draft, member.name());
            }
        }
    }

    /** The metadata leader, or an operator, judges a run of a node. A lost run stays lost. */
    @WireName("Judge")
    record Judge(String name, long incarnation, Liveness liveness) implements MemberCommand {
        @Override
        public void applyTo(Draft draft) {
            Member member = draft.before.members().get(name);
            if (member != null && member.incarnation() == incarnation && member.liveness() != Liveness.LOST) {
                if (member.role() == Role.WRITER && liveness == Liveness.UP) {
                    ArchiveDoubt.requireNone(
                            draft); // One that was cut off may be as old as the state, and needs no join.
                }
                Member judged = member.with(incarnation, liveness);
                boolean counts = member.role() == Role.BROKER && liveness == Liveness.DOWN && !draft.replaysOldLog();
                draft.members().put(name, counts ? judged.absentAgain() : judged);
                Roster.retainIfLost(draft, name);
                ArchiveDoubt.noteLoss(draft);
                if (member.role() == Role.BROKER && liveness == Liveness.LOST) {
                    draft.shards().replaceAll(shard -> shard.with(shard.chain().withLostBroker(name)));
                }
                draft.note(0, "declared " + name + " " + liveness.name().toLowerCase(Locale.ROOT));
                if (member.role() == Role.WRITER) {
                    Ownership.adoptOrphans(draft);
                }
            }
        }
    }

    /** An operator removes a node. It gets no new work, and the coordinator lets it go once its old work has moved. */
    @WireName("Dismiss")
    record Dismiss(String name) implements MemberCommand {
        @Override
        public void applyTo(Draft draft) {
            Roster.dismiss(draft, name);
            if (draft.before.settings().expected().containsKey(name)) {
                draft.note(0, "removed " + name);
            }
            Ownership.adoptOrphans(draft);
        }
    }

    /** The metadata leader names the next {@link Seating}, and its {@link Voters}. It is the last command of its group. */
    @WireName("Reseat")
    record Reseat(
            int term,
            List<Address> members,
            List<Long> tickets,
            @Since(value = Voters.LEVEL, hint = true) List<String> names)
            implements MemberCommand {
        @Override
        public void applyTo(Draft draft) {
            new Seating(draft.version(), term, members, tickets).storeIn(draft);
            new Voters(members.size(), names).storeIn(draft);
        }
    }

    /** The coordinator lets a dismissed broker or object-log service go, unless some segment needs it. */
    @WireName("LetGo")
    record LetGo(String name) implements MemberCommand {
        @Override
        public void applyTo(Draft draft) {
            Member member = draft.before.members().get(name);
            if (member != null && draft.before.isLeaving(name) && !isNeeded(member, draft.before)) {
                draft.members().put(name, member.with(member.incarnation(), Liveness.LOST));
            }
        }

        /** Any service of a backend can read what another has stored. */
        private boolean isNeeded(Member member, ClusterState state) {
            return member.role() == Role.OBJECT_LOG
                    ? state.isLastWayToSegments(member)
                            || state.segmentsOn(name).anyMatch(segment -> segment.end() == null)
                    : state.segmentsNeeding(member).findAny().isPresent();
        }
    }

    /** The coordinator of 0.2.0 or earlier changed the replicas of a partition, unless they were no longer {@code from}. */
    @WireName("Replicate")
    record Replicate(int partition, List<String> from, List<String> to) implements MemberCommand {
        @Override
        public void applyTo(Draft draft) {
            if (!draft.replaysOldLog()) {
                throw Failure.invalid("only an old log may hold this command");
            }
            OldLayout.replicate(draft, partition, from, to);
        }
    }

    /** The coordinator gives shards to other writers, which take them over. */
    @WireName("Assign")
    record Assign(List<Move> moves) implements MemberCommand {
        /** Applies only while the shard is still in {@code epoch}. */
        public record Move(int shard, int epoch, String to) {}

        @Override
        public void applyTo(Draft draft) {
            for (Move move : moves) {
                Member writer = draft.before.members().get(move.to());
                if (writer != null && writer.up() && !draft.before.isHandingOver(move.to())) {
                    draft.changeShard(
                            move.shard(),
                            shard -> shard.chain().epoch() == move.epoch() ? shard.ownedBy(move.to()) : shard);
                }
            }
        }
    }

    /** Fences a run of an object-log service, for ever. */
    @WireName("Fence")
    record Fence(long incarnation) implements MemberCommand {
        @Override
        public void applyTo(Draft draft) {
            draft.fences().add(incarnation);
        }
    }
}
