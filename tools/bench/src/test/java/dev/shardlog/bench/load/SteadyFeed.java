package dev.shardlog.bench.load;

import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.scenario.ScenarioFile;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.Op;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The writes of some of a scenario's shards, with no hot keys. For one thread. */
public final class SteadyFeed {
    public static final String INDEX = "products";

    private final Scenario scenario;
    private final Workload workload;
    private final int shards;
    private final Weighted groups;
    private final List<Weighted> mixes;
    private final SplittableRandom random;

    /** @param overrides of the scenario's fields, as {@code bench --set} takes them */
    public SteadyFeed(Path file, int shards, int products, List<String> overrides, long seed) {
        List<String> smaller = List.of("keys.count=" + products, "keys.hot=[]", "keys.shard_zipf=0");
        this.scenario = ScenarioFile.read(
                file, Stream.concat(smaller.stream(), overrides.stream()).toList());
        this.workload = new Workload(scenario, Catalog.of(scenario), INDEX, shards);
        this.shards = shards;
        this.groups = new Weighted(scenario.producers().stream().mapToDouble(Scenario.Producers::share));
        this.mixes = scenario.producers().stream().map(Workload::mix).toList();
        this.random = new SplittableRandom(seed);
    }

    public Catalog catalog() {
        return workload.catalog();
    }

    /** The first version of each shard's products between two ranks. Empty past the last. */
    public List<Entry> first(int from, int to) {
        return byShard(IntStream.range(0, shards)
                .boxed()
                .flatMap(shard -> IntStream.range(from, Math.min(to, workload.preloaded(shard)))
                        .mapToObj(rank -> workload.write(Op.UPSERT, shard, rank, random))));
    }

    public List<Entry> next(long writes) {
        return byShard(Stream.generate(() -> workload.draw(
                        Workload.op(mixes.get(groups.draw(random)), random),
                        workload.aim(scenario.durationS() / 2, random),
                        random))
                .limit(writes));
    }

    private static List<Entry> byShard(Stream<Workload.Drawn> writes) {
        return writes
                .collect(Collectors.groupingBy(
                        Workload.Drawn::shard,
                        TreeMap::new,
                        Collectors.mapping(Workload.Drawn::write, Collectors.toList())))
                .entrySet()
                .stream()
                .map(shard -> Entry.of(shard.getKey(), shard.getValue()))
                .toList();
    }

    /** Saves each product's edition and stock, so that a later run goes on from them. */
    public void save(Path file) throws IOException, ReflectiveOperationException {
        AtomicIntegerArray states = states();
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * states.length());
        IntStream.range(0, states.length()).forEach(product -> bytes.putInt(states.get(product)));
        Files.deleteIfExists(file);
        Files.write(file, bytes.array());
    }

    public void load(Path file) throws IOException, ReflectiveOperationException {
        AtomicIntegerArray states = states();
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        IntStream.range(0, states.length()).forEach(product -> states.set(product, bytes.getInt()));
    }

    private AtomicIntegerArray states() throws ReflectiveOperationException {
        var field = RetailCatalog.class.getDeclaredField("states");
        field.setAccessible(true);
        return (AtomicIntegerArray) field.get(catalog());
    }
}
