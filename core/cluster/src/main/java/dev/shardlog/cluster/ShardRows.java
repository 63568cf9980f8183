package dev.shardlog.cluster;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.shardlog.log.Chain;
import dev.shardlog.log.ChainPatch;
import dev.shardlog.log.ChainPatches;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The shards' part of {@link Rows}. A switch or a takeover changes thousands of shards alike, so it holds only the fields
 * that change, and names each such change once.
 */
public record ShardRows(List<Group> groups, ChainPatches chains) {
    /** The fields of a {@link Shard} beside its chain. A null one has not changed. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Fields(
            @Nullable String owner,
            @Nullable String desired,
            @Nullable Long order,
            @Nullable String target) {
        private static final Fields NONE = new Fields(null, null, null, null);

        static Fields between(Shard before, Shard after) {
            return new Fields(
                    Rows.ifChanged(before.owner(), after.owner()),
                    Rows.ifChanged(before.desired(), after.desired()),
                    Rows.ifChanged(before.order(), after.order()),
                    Rows.ifChanged(before.target(), after.target()));
        }

        Shard applyTo(Shard before) {
            return new Shard(
                    before.number(),
                    requireNonNullElse(owner, before.owner()),
                    requireNonNullElse(desired, before.desired()),
                    requireNonNullElse(order, before.order()),
                    requireNonNullElse(target, before.target()),
                    before.chain());
        }
    }

    /** Shards that change alike. */
    public record Group(Fields fields, List<Integer> shards) {}

    @SuppressWarnings("ReferenceEquality") // States share what has not changed.
    static @Nullable ShardRows between(List<Shard> before, List<Shard> after) {
        if (before == after) {
            return null;
        }
        Map<Fields, List<Integer>> alike = new LinkedHashMap<>();
        List<ChainPatches.OfShard> chains = new ArrayList<>();
        for (Shard shard : after) {
            int number = shard.number();
            Shard old = number < before.size() ? before.get(number) : blank(number);
            if (old != shard) {
                Fields fields = Fields.between(old, shard);
                if (number >= before.size() || !fields.equals(Fields.NONE)) {
                    alike.computeIfAbsent(fields, unseen -> new ArrayList<>()).add(number);
                }
                ChainPatch chain = ChainPatch.between(old.chain(), shard.chain());
                if (!chain.keepsSegments() || !chain.keepsCountersOf(old.chain())) {
                    chains.add(new ChainPatches.OfShard(number, chain));
                }
            }
        }
        List<Group> groups = new ArrayList<>();
        alike.forEach((fields, shards) -> groups.add(new Group(fields, shards)));
        return of(groups, chains);
    }

    public static @Nullable ShardRows of(List<Group> groups, List<ChainPatches.OfShard> chains) {
        return groups.isEmpty() && chains.isEmpty() ? null : new ShardRows(groups, new ChainPatches(chains));
    }

    /** {@code count} is the cluster's number of shards, which a state that is being put together has yet to reach. */
    List<Shard> applyTo(List<Shard> before, int count, Checksum sum) {
        List<Shard> after = new ArrayList<>(before);
        for (Group group : groups) {
            for (int number : group.shards()) {
                Shard old = find(after, number, count, sum);
                after.set(number, group.fields().applyTo(old));
                sum.replace("shards", number, bare(old), bare(after.get(number)));
            }
        }
        for (ChainPatches.OfShard each : chains.patches()) {
            int number = each.shard();
            ChainPatch patch = each.patch();
            Shard old = find(after, number, count, sum);
            patch.changed().segments().forEach(segment -> sum.replace("segments", number, null, segment));
            after.set(
                    number, old.with(patch.applyTo(old.chain(), gone -> sum.replace("segments", number, gone, null))));
            if (!patch.keepsCountersOf(old.chain())) {
                sum.replace("shards", number, bare(old), bare(after.get(number)));
            }
        }
        return Collections.unmodifiableList(after);
    }

    private static Shard find(List<Shard> shards, int number, int count, Checksum sum) {
        if (number < 0 || number >= count) {
            throw Failure.invalid("a change to shard " + number + " of " + count);
        }
        while (shards.size() <= number) {
            Shard added = blank(shards.size());
            sum.replace("shards", added.number(), null, added);
            shards.add(added);
        }
        return shards.get(number);
    }

    private static Shard blank(int number) {
        return new Shard(number, "", "", 0, "", Chain.EMPTY);
    }

    /** A shard without its segments, which are rows of their own. */
    private static Shard bare(Shard shard) {
        return shard.with(ChainPatch.part(shard.chain(), List.of()));
    }
}
