package dev.shardlog.cluster;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;

/** The metadata leader's own commands, which keep the {@link Eras}. */
public sealed interface EraCommand extends Command {
    /** Any command, as the leader of an era applies it. */
    @WireName("InEra")
    record InEra(long era, Command command) implements EraCommand {
        @Override
        public void applyTo(Draft draft) {
            Eras.enter(draft, era);
            command.applyTo(draft);
            ArchiveState.noteNames(draft);
        }
    }

    /** Ends a history that lacks what someone has seen. Every shard loses its owner, so that no more writes are acknowledged. */
    @WireName("Dispute")
    record Dispute(Testimony testimony) implements EraCommand {
        @Override
        public void applyTo(Draft draft) {
            if (Eras.includes(draft.before, testimony.seen())) {
                throw Failure.conflict("the metadata has all that " + testimony.name() + " has seen");
            }
            Eras.recordDispute(draft, testimony);
            draft.shards().replaceAll(shard -> shard.ownedBy(""));
        }
    }
}
