package dev.shardlog.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import dev.shardlog.log.Chain;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A change to the {@link ClusterState}. The metadata leader applies it, at most once, and the others get the resulting
 * {@link dev.shardlog.cluster.feed.Patch}. It may still arrive after others that its sender had not seen, so each one carries the condition under
 * which it is still right. One that covers many shards skips those where it is not.
 *
 * <p>Releases up to 0.2.0 stored commands, so a rule that changes keeps its old form for {@link Draft#replaysOldLog}. A
 * command that is added after 0.7.0 is marked {@link dev.shardlog.runtime.Since}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
public sealed interface Command
        permits Command.Create,
                Command.Ordered,
                Command.Signed,
                Command.Noted,
                Command.Put,
                ArchiveCommand,
                MemberCommand,
                OrderCommand,
                OrderRestart,
                CopyCommand,
                ChainCommand,
                ConsumerCommand,
                EraCommand,
                LayoutCommand,
                Revocation,
                SettingsCommand {
    /** Changes the draft, or throws a {@link Failure}, in which case the draft is dropped. */
    void applyTo(Draft draft);

    /**
     * The first command of a cluster. Indexers hold back cleanup from the start, before they first run.
     *
     * @param hosts the {@link PlannedHosts}, or 0
     */
    @WireName("Create")
    record Create(
            Settings settings,
            List<BackendSpec> backends,
            String backend,
            @JsonSetter(nulls = Nulls.AS_EMPTY) NavigableMap<String, String> indexerZones,
            @JsonSetter(nulls = Nulls.AS_EMPTY) NavigableMap<String, String> indexerHosts,
            @Since(value = PlannedHosts.LEVEL, hint = true) int hosts)
            implements Command {
        /** With no hosts, as in earlier releases, the first layout is the one that they chose. */
        public Create(
                Settings settings,
                List<BackendSpec> backends,
                String backend,
                NavigableMap<String, String> indexerZones) {
            this(settings, backends, backend, indexerZones, Collections.emptyNavigableMap(), 0);
        }

        public Create(Settings settings, List<BackendSpec> backends, String backend) {
            this(settings, backends, backend, Collections.emptyNavigableMap());
        }

        @Override
        public void applyTo(Draft draft) {
            draft.settings = settings;
            draft.format = draft.replaysOldLog() ? Release.FIRST_FORMAT : Release.CURRENT.format();
            PlannedHosts.store(draft, hosts);
            backends.forEach(spec -> draft.backends().put(spec.name(), spec));
            for (int number = 0; number < settings.shards(); number++) {
                draft.shards().add(new Shard(number, "", backend, 0, backend, Chain.EMPTY));
            }
            if (draft.replaysOldLog()) {
                OldLayout.deal(draft, indexerZones);
            } else if (!settings.expected(Role.INDEXER).isEmpty()) {
                CleanupHolds.adopt(draft, firstLayout());
            }
        }

        private Layout firstLayout() {
            int count = PartitionCount.wanted(settings, zones(), indexerHosts, PartitionCount.Load.NONE);
            List<Partition> empty =
                    Layout.divide(IntStream.range(0, settings.shards()).boxed().toList(), count, 0);
            return new Layout(1, place(empty), List.of(), count, false);
        }

        /** Gives these partitions to the first indexers, whoever has held them. */
        List<Partition> place(List<Partition> partitions) {
            List<Partition> empty = partitions.stream()
                    .map(each -> new Partition(each.id(), each.shards(), List.of()))
                    .toList();
            List<List<String>> holders =
                    MachinePlacement.choose(empty, settings.replicas(), zones(), indexerHosts, Set.of());
            return IntStream.range(0, empty.size())
                    .mapToObj(nth ->
                            new Partition(empty.get(nth).id(), empty.get(nth).shards(), holders.get(nth)))
                    .toList();
        }

        private Map<String, String> zones() {
            Map<String, String> zones = new TreeMap<>();
            settings.expected(Role.INDEXER).forEach(name -> zones.put(name, indexerZones.getOrDefault(name, "")));
            return zones;
        }
    }

    /**
     * A request's command. The leader refuses it if an order that it yields to has landed after the version {@code asOf}, or one about
     * a {@linkplain Subjects#firm firm} subject after {@code sentAt}.
     */
    @WireName("Ordered")
    record Ordered(long sentAt, long asOf, Subjects subjects, Command command) implements Command {
        public Ordered(long asOf, Subjects subjects, Command command) {
            this(asOf, asOf, subjects, command);
        }

        @Override
        public void applyTo(Draft draft) {
            command.applyTo(draft);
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

    /** A command with its line for the history, where it cannot word that itself. It belongs inside a {@link Signed}. */
    @WireName("Noted")
    record Noted(String what, Command command) implements Command {
        @Override
        public void applyTo(Draft draft) {
            command.applyTo(draft);
            draft.note(0, what);
        }
    }

    /**
     * Writes and removes {@link Stored} values atomically, or fails with a conflict.
     *
     * @param expected the version that each of these keys must have; 0 for absent
     */
    @WireName("Put")
    record Put(Map<String, Long> expected, Map<String, byte[]> writes, List<String> removals) implements Command {
        /** It only makes a version. */
        public static final Put NOTHING = new Put(Map.of(), Map.of(), List.of());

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
            writes.forEach((key, bytes) -> SnapshotPointers.requireOutsideGaps(draft.before, key, bytes));
            removals.forEach(draft.values()::remove);
            writes.forEach((key, bytes) -> draft.values().put(key, new Stored(draft.version(), bytes)));
        }
    }
}
