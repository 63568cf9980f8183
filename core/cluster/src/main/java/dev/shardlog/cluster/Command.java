package dev.shardlog.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import dev.shardlog.log.Chain;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A change to the {@link ClusterState}. A command may be applied twice, or long after its sender gave up, so each one
 * carries the condition under which it is still right. One that covers many shards skips those where it is not.
 *
 * <p>Commands are stored, so their names, fields and meanings are a file format.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
public sealed interface Command
        permits Command.Create,
                Command.Signed,
                Command.Put,
                MemberCommand,
                OrderCommand,
                CopyCommand,
                ChainCommand,
                ConsumerCommand {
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

    /** A command with who gave it and when, for the history. */
    @WireName("Signed")
    record Signed(String by, long atMicros, Command command) implements Command {
        @Override
        public void applyTo(Draft draft) {
            draft.signature = this;
            command.applyTo(draft);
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
