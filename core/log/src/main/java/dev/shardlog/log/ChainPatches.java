package dev.shardlog.log;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import dev.shardlog.runtime.Since;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes to several shards' chains. A switch links every shard and every node reads the result, so they are stored
 * and sent as plain rows that share one list of places:
 *
 * <pre>
 * | shard 4 | dropped 4 | epoch 4 | copies 4 | count 4 | that many rows of a {@link PackedChain} | shard 4 | ...
 * </pre>
 */
public record ChainPatches(List<OfShard> patches) {
    private static final int HEADER_BYTES = 20;

    /** The change to one shard's chain. */
    public record OfShard(int shard, ChainPatch patch) {}

    record Packed(
            List<Destination> places,
            byte[] rows,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<Segment> announced,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Map<Integer, RebuildMark> rebuilds,

            @Since(Hole.LEVEL) @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<Hole> holes) {}

    @JsonValue
    Packed pack() {
        Map<Destination, Integer> places = new LinkedHashMap<>();
        ByteBuffer out = ByteBuffer.allocate(patches.stream()
                .mapToInt(
                        each -> HEADER_BYTES + each.patch().changed().segments().size() * PackedChain.ROW_BYTES)
                .sum());
        for (OfShard each : patches) {
            Chain changed = each.patch().changed();
            out.putInt(each.shard()).putInt(each.patch().dropped());
            out.putInt(changed.epoch()).putInt(changed.copies());
            out.putInt(changed.segments().size());
            PackedChain.write(changed.segments(), places, out);
        }
        List<Segment> announced = patches.stream()
                .map(each -> each.patch().changed().announced())
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        Map<Integer, RebuildMark> rebuilds = new TreeMap<>();
        for (OfShard each : patches) {
            Optional.ofNullable(each.patch().changed().rebuild()).ifPresent(mark -> rebuilds.put(each.shard(), mark));
        }
        return new Packed(
                List.copyOf(places.keySet()),
                out.array(),
                announced.isEmpty() ? null : announced,
                rebuilds.isEmpty() ? null : rebuilds,
                patches.stream()
                        .flatMap(each -> Hole.allIn(each.patch().changed().segments()).stream())
                        .toList());
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static ChainPatches unpack(Packed packed) {
        List<OfShard> patches = new ArrayList<>();
        Map<Integer, Segment> announced = new HashMap<>();
        if (packed.announced() != null) {
            packed.announced().forEach(segment -> announced.put(segment.id().shard(), segment));
        }
        for (ByteBuffer in = ByteBuffer.wrap(packed.rows()); in.hasRemaining(); ) {
            int shard = in.getInt();
            int dropped = in.getInt();
            Chain changed = new Chain(
                    in.getInt(),
                    in.getInt(),
                    PackedChain.read(shard, in.getInt(), packed.places(), packed.holes(), in),
                    announced.get(shard),
                    packed.rebuilds() == null ? null : packed.rebuilds().get(shard));
            patches.add(new OfShard(shard, new ChainPatch(dropped, changed)));
        }
        return new ChainPatches(patches);
    }
}
