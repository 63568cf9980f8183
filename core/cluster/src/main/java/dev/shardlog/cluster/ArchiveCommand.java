package dev.shardlog.cluster;

import dev.shardlog.cluster.ArchiveState.Claim;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;

/** The commands that keep the {@link ArchiveState}. */
public sealed interface ArchiveCommand extends Command {
    /** Takes the next object. The one before it must be stored, or marked in the bucket as one that readers go past. */
    @WireName("ClaimArchiveObject")
    record ClaimObject(int timeline, long number, String node, long run) implements ArchiveCommand {
        @Override
        public void applyTo(Draft draft) {
            ArchiveState old = ArchiveState.of(draft.before);
            if (timeline != old.timeline() || number != old.claim().number() + 1) {
                throw Failure.conflict("object " + number + " is not the archive's next");
            }
            Claim claim = new Claim(number, node, run, old.claim().unfinished() + 1);
            new ArchiveState(old.timeline(), claim, old.image(), old.archivedVersion(), old.coveredVersion())
                    .storeIn(draft);
        }
    }

    /** Reports an object as stored. That counts even if another node has claimed a later one meanwhile. */
    @WireName("Archived")
    record Archived(long number, long image, long version) implements ArchiveCommand {
        @Override
        public void applyTo(Draft draft) {
            ArchiveState old = ArchiveState.of(draft.before);
            if (version > old.archivedVersion()) {
                Claim claim = old.claim();
                new ArchiveState(
                                old.timeline(),
                                claim.number() == number ? new Claim(number, claim.node(), claim.run(), 0) : claim,
                                image,
                                version,
                                version == draft.before.version() ? draft.version() : version)
                        .storeIn(draft);
            }
        }
    }

    /**
     * The metadata leader raises the {@link ArchiveDoubt}.
     *
     * @param isOnCopy always true, since any disk may be a copy. Without it, a node of 0.7.0 gives up on a silent bucket
     */
    @WireName("DoubtState")
    record Doubt(boolean isOnCopy) implements ArchiveCommand {
        @Override
        public void applyTo(Draft draft) {
            ArchiveDoubt.raise(draft, isOnCopy);
        }
    }

    /** Lifts the {@link ArchiveDoubt} of this version. */
    @WireName("ComparedWithArchive")
    record Compared(long doubt) implements ArchiveCommand {
        @Override
        public void applyTo(Draft draft) {
            if (ArchiveDoubt.since(draft.before) == doubt) {
                ArchiveDoubt.lift(draft);
            }
        }
    }

    /** Records a {@linkplain ArchiveState#debt debt}, unless this version has been archived after all. */
    @WireName("OweArchive")
    record Owe(long version) implements ArchiveCommand {
        @Override
        public void applyTo(Draft draft) {
            if (!ArchiveState.of(draft.before).covers(version) && ArchiveState.debt(draft.before) < version) {
                ArchiveState.owe(draft);
            }
        }
    }
}
