package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Capacity;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Growth;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The new fields that unapplied writes may make. A write yields to an earlier one that may give one of its fields another type, or may
 * need its room. Writes that agree yield to nothing. The earliest write of all never yields, so no two can wait for each other.
 */
public final class FieldClaims {
    /** The order of writes across shards. */
    public record Place(long orderMicros, int shard, long position) implements Comparable<Place> {
        private static final Comparator<Place> ORDER = Comparator.comparingLong(Place::orderMicros)
                .thenComparingInt(Place::shard)
                .thenComparingLong(Place::position);

        public static Place of(int shard, LogRecord record) {
            return new Place(record.orderMicros(), shard, record.position());
        }

        @Override
        public int compareTo(Place other) {
            return ORDER.compare(this, other);
        }
    }

    /** By path, the earliest writes that may give these fields of a scope one type. */
    public record OfType(String scope, Field field, Map<String, Place> paths) {}

    /**
     * Claims as they are sent to another node.
     *
     * @param unknown by scope, the earliest patch whose fields only its document can show
     * @param horizon the claims from here on are left out, so all later writes yield
     */
    public record Report(
            List<OfType> claims,
            Map<String, Place> unknown,
            @Nullable Place horizon) {
        public boolean isEmpty() {
            return claims.isEmpty() && unknown.isEmpty() && horizon == null;
        }
    }

    private static final int CLAIM_BYTES = 400;

    /** One index's claims. */
    private static final class Index {
        /** By path and type, the earliest. */
        final Map<String, Map<Field, Place>> paths = new HashMap<>();

        /** The earliest patch whose fields only its document can show. */
        @Nullable
        Place unknown;

        /** By place, how many paths are claimed up to there. */
        final NavigableMap<Place, Long> counts = new TreeMap<>();

        Stream<Place> places() {
            return Stream.concat(
                    Stream.ofNullable(unknown), paths.values().stream().flatMap(types -> types.values().stream()));
        }

        void forEachPath(BiConsumer<String, Map.Entry<Field, Place>> earliest) {
            paths.forEach((path, types) -> earliest.accept(
                    path,
                    types.entrySet().stream().min(Map.Entry.comparingByValue()).orElseThrow()));
        }
    }

    private final long mostBytes;
    private final Map<String, Index> indexes = new HashMap<>();

    /** By place, the weight of the fields that all indexes claim up to there. */
    private final NavigableMap<Place, Long> weights = new TreeMap<>();

    private boolean summed;
    private long bytes;

    /** The claims from here on found no room, so all later writes yield. */
    private @Nullable Place horizon;

    public FieldClaims(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** Takes the claims of a write to this index, in any order. False if the write does not fit this mapping, and so claims nothing. */
    public boolean note(Mapping mapping, int shard, LogRecord record) {
        Place place = Place.of(shard, record);
        if (!isBeforeHorizon(place)) {
            return true;
        }
        Index index = indexOf(mapping.index());
        try {
            PossibleFields.of(mapping, record).stream()
                    .filter(field -> !mapping.fields().containsKey(field.getKey()))
                    .forEach(field -> claim(index, field.getKey(), kindOf(field.getValue()), place));
        } catch (Failure | JacksonException misfit) {
            if (record.write().op() == Op.UPSERT) {
                return false;
            }
            index.unknown = earlier(index.unknown, place);
        }
        shrink();
        return true;
    }

    /** Those of the writes up to this time in the order. Equal claims give equal reports. */
    public Report report(long untilMicros) {
        record Claim(String path, Field field, Place place) {}
        List<OfType> claims = new ArrayList<>();
        Map<String, Place> unknown = new TreeMap<>();
        new TreeMap<>(indexes).forEach((scope, index) -> {
            Map<Field, Map<String, Place>> byType = new LinkedHashMap<>();
            index.paths.entrySet().stream()
                    .flatMap(path -> path.getValue().entrySet().stream()
                            .map(type -> new Claim(path.getKey(), type.getKey(), type.getValue())))
                    .filter(claim -> claim.place().orderMicros() <= untilMicros)
                    .sorted(Comparator.comparing(Claim::place).thenComparing(Claim::path))
                    .forEach(claim -> byType.computeIfAbsent(claim.field(), first -> new TreeMap<>())
                            .put(claim.path(), claim.place()));
            byType.forEach((field, paths) -> claims.add(new OfType(scope, field, paths)));
            if (index.unknown != null && index.unknown.orderMicros() <= untilMicros) {
                unknown.put(scope, index.unknown);
            }
        });
        return new Report(claims, unknown, horizonMicros() <= untilMicros ? horizon : null);
    }

    /** Takes a report's claims, where {@code isOpen} says of a scope and a path that it has no type yet. */
    public void add(Report report, BiPredicate<String, String> isOpen) {
        if (report.horizon() != null) {
            horizon = earlier(horizon, report.horizon());
        }
        report.unknown().forEach((scope, place) -> indexOf(scope).unknown = earlier(indexOf(scope).unknown, place));
        for (OfType type : report.claims()) {
            type.paths().forEach((path, place) -> {
                if (isBeforeHorizon(place) && isOpen.test(type.scope(), path)) {
                    claim(indexOf(type.scope()), path, type.field(), place);
                }
            });
        }
        shrink();
    }

    public long bytes() {
        return bytes;
    }

    /** No write that is later in order than this can change what it holds. */
    public long horizonMicros() {
        return horizon == null ? Long.MAX_VALUE : horizon.orderMicros();
    }

    private boolean isBeforeHorizon(Place place) {
        return horizon == null || place.compareTo(horizon) < 0;
    }

    private Index indexOf(String scope) {
        return indexes.computeIfAbsent(scope, first -> new Index());
    }

    private void shrink() {
        while (bytes > mostBytes) {
            dropLaterHalf();
        }
    }

    private void claim(Index index, String path, Field field, Place place) {
        Map<Field, Place> types = index.paths.computeIfAbsent(path, first -> HashMap.newHashMap(1));
        bytes += types.containsKey(field) ? 0 : bytesOf(path);
        types.merge(field, place, FieldClaims::earlier);
        summed = false;
    }

    /** A dynamic number ends up the same whichever value comes first. */
    private static Field kindOf(Field field) {
        return field.equals(Field.DYNAMIC_DOUBLE) ? Field.DYNAMIC_LONG : field;
    }

    private static Place earlier(@Nullable Place one, Place other) {
        return one != null && one.compareTo(other) <= 0 ? one : other;
    }

    private static long bytesOf(String path) {
        return CLAIM_BYTES + 2L * path.length();
    }

    /** Makes room, at the price that the writes of the later claims yield. It must hold some bytes. */
    public void dropLaterHalf() {
        List<Place> places =
                indexes.values().stream().flatMap(Index::places).sorted().toList();
        Place middle = places.get(places.size() / 2);
        horizon = earlier(horizon, middle);
        for (Index index : indexes.values()) {
            index.paths.values().forEach(types -> types.values().removeIf(place -> place.compareTo(middle) >= 0));
            index.paths.values().removeIf(Map::isEmpty);
            index.unknown = ifBefore(index.unknown, middle);
        }
        recount();
    }

    private void recount() {
        summed = false;
        bytes = indexes.values().stream()
                .flatMap(index -> index.paths.entrySet().stream())
                .mapToLong(path -> path.getValue().size() * bytesOf(path.getKey()))
                .sum();
    }

    /**
     * Forgets the claims to fields that this mapping has.
     *
     * @param applied by shard, a position that some replica has reached
     * @return false if the log has to be read again: only the earliest claim of each kind is kept, and one has ended unmet, or there
     *     is now room for those beyond the horizon
     */
    public boolean forgetSettled(Mapping mapping, IntToLongFunction applied) {
        boolean met = indexOf(mapping.index()).paths.keySet().removeIf(mapping.fields()::containsKey);
        if (met) {
            recount();
        }
        return !(met && horizon != null)
                && Stream.concat(
                                Stream.ofNullable(horizon),
                                indexes.values().stream().flatMap(Index::places))
                        .noneMatch(place -> place.position() < applied.applyAsLong(place.shard()));
    }

    public void clear() {
        indexes.clear();
        weights.clear();
        horizon = null;
        recount();
    }

    /** An earlier write to which this one yields, if there is any. The other parameters are those of {@link Precedence#allows}. */
    public @Nullable Place obstacle(Place place, Mapping mapping, Map<String, Field> missing, Capacity taken) {
        sum();
        Index index = indexes.getOrDefault(mapping.index(), new Index());
        Stream<Place> rivals = missing.entrySet().stream()
                .filter(field -> !mapping.fields().containsKey(field.getKey()))
                .flatMap(field -> index.paths.getOrDefault(field.getKey(), Map.of()).entrySet().stream()
                        .filter(claim -> !claim.getKey().equals(kindOf(field.getValue())))
                        .map(Map.Entry::getValue));
        long weight = missing.entrySet().stream()
                .mapToLong(field -> Growth.weightOf(mapping.index(), field.getKey(), field.getValue()))
                .sum();
        Stream<Place> others = Stream.of(
                        horizon,
                        index.unknown,
                        ifOver(
                                index.counts,
                                place,
                                Mapping.MAX_FIELDS - mapping.fields().size() - missing.size()),
                        ifOver(weights, place, taken.mostFields() - 1 - taken.fields() - weight))
                .filter(Objects::nonNull);
        return ifBefore(Stream.concat(rivals, others).min(Place::compareTo).orElse(null), place);
    }

    private static @Nullable Place ifBefore(@Nullable Place claim, Place place) {
        return claim != null && claim.compareTo(place) < 0 ? claim : null;
    }

    /** The first claim, if those before a place need more than this room. */
    private static @Nullable Place ifOver(NavigableMap<Place, Long> totals, Place place, long room) {
        Map.Entry<Place, Long> before = totals.lowerEntry(place);
        return before != null && before.getValue() > room ? totals.firstKey() : null;
    }

    private void sum() {
        if (summed) {
            return;
        }
        summed = true;
        weights.clear();
        indexes.forEach((scope, index) -> {
            index.counts.clear();
            index.forEachPath((path, claim) -> {
                index.counts.merge(claim.getValue(), 1L, Long::sum);
                weights.merge(claim.getValue(), Growth.weightOf(scope, path, claim.getKey()), Long::sum);
            });
            accumulate(index.counts);
        });
        accumulate(weights);
    }

    private static void accumulate(NavigableMap<Place, Long> amounts) {
        long total = 0;
        for (Map.Entry<Place, Long> amount : amounts.entrySet()) {
            total += amount.getValue();
            amount.setValue(total);
        }
    }
}
