package dev.shardlog.cluster.feed;

import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Rows;
import dev.shardlog.cluster.ShardRows;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.Subscription;
import dev.shardlog.cluster.feed.MetadataProtocol.FetchState;
import dev.shardlog.cluster.feed.Transfers.Piece;
import dev.shardlog.log.Chain;
import dev.shardlog.log.ChainPatch;
import dev.shardlog.log.ChainPatches;
import dev.shardlog.log.Segment;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A whole state as a series of small {@link Patch}es that build it from nothing, so that it never has to fit in one
 * message or frame. An instance puts them together again.
 */
public final class StatePieces {
    private static final int SEGMENT_BYTES = 64;
    private static final int ROW_BYTES = 200;
    private static final int NUMBER_BYTES = 16;

    private final Release release;
    private CheckedState built = CheckedState.UNCREATED;
    private long expected;

    public StatePieces(Release release) {
        this.release = release;
    }

    /** Each piece is encoded only when it is asked for. */
    public static List<Supplier<Patch>> of(CheckedState checked) {
        ClusterState state = checked.state();
        Splitter splitter = new Splitter(Rows.between(ClusterState.UNCREATED, state));
        return splitter.split().stream()
                .<Supplier<Patch>>map(
                        rows -> () -> new Patch(state.version(), state.format(), checked.checksum(), Wire.encode(rows)))
                .toList();
    }

    /** Answers a {@link FetchState}. */
    public static Piece offer(Transfers transfers, CheckedState state) {
        return transfers.offer(of(state).stream()
                .<Supplier<byte[]>>map(piece -> () -> Wire.encode(piece.get()))
                .toList());
    }

    /** Fetches the state of a member that has reached a version. */
    public static CompletableFuture<CheckedState> fetch(Transfers.Source member, long atLeast, Release release) {
        StatePieces pieces = new StatePieces(release);
        return member.ask(new FetchState(atLeast))
                .thenCompose(first ->
                        Transfers.fetch(member, first, bytes -> pieces.add(Wire.decode(bytes, Patch.class))))
                .thenApply(done -> pieces.finish());
    }

    public void add(Patch piece) {
        release.requireKnown(piece.format());
        built = piece.applyTo(built);
        expected = piece.checksum();
    }

    /** Fails as {@code UNKNOWN} unless the pieces add up to their checksum. */
    public CheckedState finish() {
        if (built.checksum() != expected) {
            throw Failure.unknown("a copy of version " + built.version() + " of the metadata fails its checksum");
        }
        return built;
    }

    /** Deals rows into pieces of about {@link Transfers#PIECE_BYTES}. */
    private static final class Splitter {
        private final Rows all;
        private final List<Rows> pieces = new ArrayList<>();
        private Map<String, Member> members = new TreeMap<>();
        private Map<String, Subscription> consumers = new TreeMap<>();
        private Map<String, Stored> values = new TreeMap<>();
        private Map<Long, Boolean> fences = new TreeMap<>();
        private List<ShardRows.Group> groups = new ArrayList<>();
        private List<ChainPatches.OfShard> chains = new ArrayList<>();
        private long bytes;

        Splitter(Rows all) {
            this.all = all;
        }

        List<Rows> split() {
            deal(all.members(), () -> members, member -> ROW_BYTES);
            deal(
                    all.consumers(),
                    () -> consumers,
                    consumer -> ROW_BYTES
                            + NUMBER_BYTES * (long) consumer.positions().size());
            deal(all.values(), () -> values, stored -> ROW_BYTES + (long) stored.bytes().length);
            deal(all.fences(), () -> fences, fenced -> NUMBER_BYTES);
            ShardRows shards = all.shards();
            if (shards != null) {
                shards.groups().forEach(this::deal);
                shards.chains()
                        .patches()
                        .forEach(each -> deal(each.shard(), each.patch().changed()));
            }
            endPiece();
            return pieces;
        }

        private <K extends Comparable<K>, V> void deal(
                Rows.@Nullable Table<K, V> table, Supplier<Map<K, V>> piece, ToLongFunction<V> size) {
            if (table != null) {
                table.written().forEach((key, value) -> {
                    makeRoom(size.applyAsLong(value));
                    piece.get().put(key, value);
                });
            }
        }

        private void deal(ShardRows.Group group) {
            makeRoom(ROW_BYTES + (long) NUMBER_BYTES * group.shards().size());
            groups.add(group);
        }

        private void deal(int shard, Chain chain) {
            List<Segment> segments = chain.segments();
            int from = 0;
            do {
                int to = Math.min(segments.size(), from + Transfers.PIECE_BYTES / SEGMENT_BYTES);
                makeRoom(ROW_BYTES + (long) SEGMENT_BYTES * (to - from));
                chains.add(new ChainPatches.OfShard(
                        shard, new ChainPatch(0, ChainPatch.part(chain, segments.subList(from, to)))));
                from = to;
            } while (from < segments.size());
        }

        private void makeRoom(long size) {
            if (bytes > 0 && bytes + size > Transfers.PIECE_BYTES) {
                endPiece();
            }
            bytes += size;
        }

        private void endPiece() {
            boolean first = pieces.isEmpty();
            pieces.add(new Rows(
                    first ? all.settings() : null,
                    first ? all.order() : null,
                    first ? all.layout() : null,
                    first ? all.plans() : null,
                    first ? all.history() : null,
                    first ? all.backends() : null,
                    table(members),
                    table(consumers),
                    table(values),
                    table(fences),
                    ShardRows.of(groups, chains)));
            members = new TreeMap<>();
            consumers = new TreeMap<>();
            values = new TreeMap<>();
            fences = new TreeMap<>();
            groups = new ArrayList<>();
            chains = new ArrayList<>();
            bytes = 0;
        }

        private static <K extends Comparable<K>, V> Rows.@Nullable Table<K, V> table(Map<K, V> written) {
            return written.isEmpty() ? null : new Rows.Table<>(written, List.of());
        }
    }
}
