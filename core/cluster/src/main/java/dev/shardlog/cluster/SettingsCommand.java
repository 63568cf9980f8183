package dev.shardlog.cluster;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Periods;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to the settings of a running cluster. */
public sealed interface SettingsCommand extends Command {
    /** An operator changes those that are not null, all or none. */
    @WireName("Configure")
    record Configure(
            @Nullable Integer format,
            @Nullable Long retentionMillis,
            @Nullable Integer replicas,
            @Nullable Integer partitions,
            @Nullable Boolean changes,
            @Nullable Boolean thrifty,
            @Nullable Boolean compression,
            @Nullable Boolean archive,
            @Nullable Long brokerRetentionMillis,
            @Nullable Boolean doubtsHeld,
            @Nullable Boolean noCompression,
            @Nullable Boolean readsFromWriters)
            implements SettingsCommand {
        public Configure(
                @Nullable Integer format,
                @Nullable Long retentionMillis,
                @Nullable Integer replicas,
                @Nullable Integer partitions) {
            this(format, retentionMillis, replicas, partitions, null, null, null, null, null, null, null, null);
        }

        public Configure(@Nullable Integer format, @Nullable Long retentionMillis) {
            this(format, retentionMillis, null, null);
        }

        public static Configure archiving(boolean on) {
            return new Configure(null, null, null, null, null, null, null, on, null, null, null, null);
        }

        public static Configure retainingOnBrokers(long millis) {
            return new Configure(null, null, null, null, null, null, null, null, millis, null, null, null);
        }

        public static Configure holdingDoubts(boolean held) {
            return new Configure(null, null, null, null, null, null, null, null, null, held, null, null);
        }

        @Override
        public void applyTo(Draft draft) {
            if (format != null && format != draft.format) {
                raise(draft, format);
            }
            if (retentionMillis != null && retentionMillis != draft.settings.retentionMillis()) {
                draft.settings = draft.settings.retaining(retentionMillis);
                draft.note(0, "set the retention to " + Periods.spell(retentionMillis));
            }
            if (changes != null) {
                ChangeFeed.set(draft, changes);
            }
            if (thrifty != null) {
                Economy.setThrifty(draft, thrifty);
            }
            if (compression != null) {
                Economy.setCompression(draft, compression);
            }
            if (noCompression != null) {
                Economy.setNoCompression(draft, noCompression);
            }
            if (readsFromWriters != null) {
                Economy.setReadsFromWriters(draft, readsFromWriters);
            }
            if (archive != null) {
                LogArchive.set(draft, archive);
            }
            if (brokerRetentionMillis != null) {
                LogArchive.setBrokerRetention(draft, brokerRetentionMillis);
            }
            if (doubtsHeld != null) {
                UpgradeDoubts.set(draft, doubtsHeld);
            }
            if (replicas != null || partitions != null) {
                arrange(
                        draft,
                        requireNonNullElse(replicas, draft.settings.replicas()),
                        requireNonNullElse(partitions, draft.settings.partitions()));
            }
        }

        private static void arrange(Draft draft, int replicas, int partitions) {
            if (draft.layout.isEmpty()) {
                throw Failure.conflict("a cluster that was created without indexers has no replicas or partitions");
            }
            if (replicas != draft.settings.replicas()) {
                draft.note(0, "set the replicas to " + Settings.spellCount(replicas));
            }
            if (partitions != draft.settings.partitions()) {
                draft.note(0, "set the partitions to " + Settings.spellCount(partitions));
            }
            draft.settings = draft.settings.arranging(replicas, partitions);
            draft.layout = draft.layout.outdated();
        }

        private static void raise(Draft draft, int format) {
            if (format < draft.format) {
                throw Failure.conflict("the cluster is at format " + draft.format + ", which cannot be lowered");
            }
            List<String> behind = draft.before.nodesBelowFormat(format);
            if (!behind.isEmpty()) {
                throw Failure.conflict("format " + format + " is not known to " + String.join(", ", behind)
                        + "; upgrade or remove them first");
            }
            draft.format = format;
            draft.note(0, "raised the format to " + format);
        }
    }
}
