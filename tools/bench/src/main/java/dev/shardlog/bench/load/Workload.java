package dev.shardlog.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws a scenario's writes: a shard, a key in it, an operation and a size. Any thread may call. */
public final class Workload {
    /** A write and its shard. */
    public record Drawn(int shard, Write write) {}

    /** Where a write goes: to one of a shard's first {@code hotKeys} keys, or to any of its keys if that is 0. */
    record Aim(int shard, int hotKeys) {}

    private record HotKeys(Scenario.Hot spec, List<Integer> shards) {}

    private static final List<Op> OPS = List.of(Op.UPSERT, Op.SET, Op.ADD, Op.DELETE);
    private static final Scenario.Size SMALL = new Scenario.Size(100, 0, 100, 100);
    private static final byte[] STOCK = "{\"stock\":".getBytes(UTF_8);

    private final Scenario scenario;
    private final Catalog catalog;
    private final String index;
    /** For each shard, its products from the most written to the least. */
    private final int[][] products;

    private final Map<Op, Scenario.Size> sizes = new EnumMap<>(Op.class);
    private final Weighted keyRanks;
    private final int[] busyShards;
    private final Weighted shardRanks;
    private final List<HotKeys> hot = new ArrayList<>();
    private final List<Integer> quietShards;
    private final double quietWritesPerS;

    public Workload(Scenario scenario, Catalog catalog, String index, int shards) {
        this.scenario = scenario;
        this.catalog = catalog;
        this.index = index;
        Scenario.Keys keys = scenario.keys();
        products = deal(Math.min(keys.count(), catalog.size()), shards);
        keyRanks = Weighted.zipf(
                Arrays.stream(products).mapToInt(own -> own.length).max().orElseThrow(), keys.zipf());
        scenario.sizes().forEach((op, size) -> sizes.put(Op.labelled(op), size));
        keys.hot().forEach(spec -> hot.add(new HotKeys(spec, spec.shards().within(shards))));
        Scenario.Quiet quiet = keys.quiet();
        quietShards = quiet == null ? List.of() : quiet.shards().within(shards);
        quietWritesPerS = quiet == null ? 0 : quiet.writesPerSEach() * quietShards.size();
        List<Integer> busy = IntStream.range(0, shards)
                .filter(shard -> products[shard].length > 0 && !quietShards.contains(shard))
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        if (busy.isEmpty()) {
            throw Failure.invalid("keys.quiet leaves no shard for the rest of the writes");
        }
        Collections.shuffle(busy, new SplittableRandom(scenario.seed()));
        busyShards = busy.stream().mapToInt(shard -> shard).toArray();
        shardRanks = Weighted.zipf(busyShards.length, keys.shardZipf());
    }

    public String index() {
        return index;
    }

    public Catalog catalog() {
        return catalog;
    }

    static Weighted mix(Scenario.Producers group) {
        return new Weighted(OPS.stream().mapToDouble(op -> group.mix().getOrDefault(op.label(), 0.0)));
    }

    static Op op(Weighted mix, RandomGenerator random) {
        return OPS.get(mix.draw(random));
    }

    /** Every part of a run draws the same aims, and makes only the writes of its own shards. */
    Aim aim(double timeS, RandomGenerator random) {
        double point = random.nextDouble();
        if (quietWritesPerS > 0) {
            point -= quietWritesPerS / scenario.rate().at(timeS);
            if (point < 0) {
                return new Aim(quietShards.get(random.nextInt(quietShards.size())), 0);
            }
        }
        for (HotKeys keys : hot) {
            if (timeS >= keys.spec().fromS() && timeS < keys.spec().toS()) {
                point -= keys.spec().share();
                if (point < 0) {
                    int shard = keys.shards().get(random.nextInt(keys.shards().size()));
                    return new Aim(shard, Math.min(keys.spec().keysPerShard(), products[shard].length));
                }
            }
        }
        return new Aim(busyShards[shardRanks.draw(random)], 0);
    }

    Drawn draw(Op op, Aim aim, RandomGenerator random) {
        return aim.hotKeys() == 0
                ? inShard(op, aim.shard(), random)
                : write(op, aim.shard(), random.nextInt(aim.hotKeys()), random);
    }

    /** A write that changes the stock of one of a shard's products. */
    public Drawn touch(int shard, RandomGenerator random) {
        return inShard(Op.ADD, shard, random);
    }

    /** How many of a shard's products are loaded before time 0. */
    int preloaded(int shard) {
        return (int) Math.round(products[shard].length * scenario.keys().preloadFraction());
    }

    Drawn write(Op op, int shard, int rank, RandomGenerator random) {
        int product = products[shard][rank];
        String id = catalog.id(product);
        Write write = switch (op) {
            case UPSERT -> Write.of(op, index, id, catalog.document(product, size(op), random));
            case SET -> Write.of(op, index, id, catalog.priceChange(product, size(op).draw(random), random));
            case ADD -> {
                int change = catalog.stockChange(product, random);
                Fields fields = new Fields(size(op).draw(random)).raw(STOCK).number(change);
                yield Write.of(op, index, id, fields.pad());
            }
            case DELETE -> Write.delete(index, id);
            case DROP, CLAIM, SET_NESTED, ADD_NESTED ->
                throw new IllegalStateException(op + " is no part of a workload");
        };
        String variant = op == Op.SET || op == Op.ADD ? catalog.variantOf(product, random) : null;
        if (variant != null) {
            String values = new String(write.doc(), UTF_8);
            write = op == Op.SET
                    ? Write.setNested(index, id, "variants", variant, values)
                    : Write.addNested(index, id, "variants", variant, values);
        }
        return new Drawn(shard, write);
    }

    /** About how many bytes of documents the load will write. */
    public double expectedBytes() {
        double perWrite = 0;
        for (Scenario.Producers group : scenario.producers()) {
            for (Map.Entry<Op, Scenario.Size> op : sizes.entrySet()) {
                Scenario.Size size = op.getValue();
                double mean = Math.min(size.max(), size.median() * Math.exp(size.sigma() * size.sigma() / 2));
                perWrite += group.share() * group.mix().getOrDefault(op.getKey().label(), 0.0) * mean;
            }
        }
        int steps = 1000;
        double stepS = scenario.durationS() / steps;
        return perWrite
                * IntStream.range(0, steps)
                        .mapToDouble(step -> scenario.rate().at((step + 0.5) * stepS) * stepS)
                        .sum();
    }

    private Drawn inShard(Op op, int shard, RandomGenerator random) {
        return write(op, shard, keyRanks.draw(products[shard].length, random), random);
    }

    private Scenario.Size size(Op op) {
        return sizes.getOrDefault(op, SMALL);
    }

    /** Sorts the first {@code count} products into their shards. A shard left with none takes a later one. */
    private int[][] deal(int count, int shards) {
        int[] shardOf = new int[count];
        Arrays.parallelSetAll(shardOf, product -> Write.shardOf(index, catalog.id(product), shards));
        int[] counts = new int[shards];
        Arrays.stream(shardOf).forEach(shard -> counts[shard]++);
        int[][] dealt = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
        for (int product = count - 1; product >= 0; product--) {
            dealt[shardOf[product]][--counts[shardOf[product]]] = product;
        }
        long empty = Arrays.stream(dealt).filter(own -> own.length == 0).count();
        for (int product = count; empty > 0 && product < catalog.size(); product++) {
            int shard = Write.shardOf(index, catalog.id(product), shards);
            if (dealt[shard].length == 0) {
                dealt[shard] = new int[] {product};
                empty--;
            }
        }
        return dealt;
    }
}
