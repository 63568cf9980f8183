package dev.shardlog.bench.partition;

import dev.shardlog.bench.load.SteadyFeed;
import dev.shardlog.bench.partition.Costs.Used;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.matching.SegmentWorkers;
import dev.shardlog.index.search.Finder;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.protocol.Entry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.regex.Pattern;

/**
 * What each step costs one copy of a partition in steady state, in one process. Arguments are {@code NAME=VALUE}, with the
 * names of {@link #DEFAULTS}. A folder that was saved is opened as it is, so a copy of it by hard links spares the loading.
 */
public final class PartitionBench {
    private static final Map<String, String> DEFAULTS = Map.ofEntries(
            Map.entry("dir", "target/partition"),
            Map.entry("scenario", "scenarios/storefront-peak.json"),
            Map.entry("set", "keys.preload_fraction=1"),
            // Of the scenario's 256. Each brings 78,125 products and 1,562 writes a second.
            Map.entry("shards", "8"),
            // Multiplies those writes.
            Map.entry("speed", "1"),
            // Among how many a search is shared, which decides how many sources each reads. 0 for as many as it takes.
            Map.entry("partitions", "0"),
            Map.entry("searches", "0"),
            Map.entry("mix", "text:5,filter:3,sorted:2,facets:2"),
            Map.entry("gets", "0"),
            Map.entry("changes", "false"),
            Map.entry("threads", "3"),
            Map.entry("warm_s", "10"),
            Map.entry("timed_s", "20"),
            Map.entry("save", "false"));

    private static final int ALL_SHARDS = 256;
    private static final int ALL_PRODUCTS = 20_000_000;
    private static final int ALL_WRITES_PER_S = 400_000;
    private static final int ROUNDS_PER_S = 100;

    private interface Step {
        void run() throws Exception;
    }

    private final Map<String, String> options = new TreeMap<>(DEFAULTS);
    private final Costs costs = new Costs();

    private PartitionBench(String[] arguments) {
        for (String argument : arguments) {
            String[] parts = argument.split("=", 2);
            if (parts.length < 2 || options.put(parts[0], parts[1]) == null) {
                throw new IllegalArgumentException(argument + " is not among " + new TreeMap<>(DEFAULTS));
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        new PartitionBench(arguments).run();
        System.exit(0);
    }

    private int number(String name) {
        return Integer.parseInt(options.get(name));
    }

    private void run() throws Exception {
        int shards = number("shards");
        Path dir = Path.of(options.get("dir"));
        Path states = dir.resolve("states");
        boolean saved = Files.exists(states);
        long heap = Runtime.getRuntime().maxMemory();
        IndexerTuning tuning = IndexerTuning.forMachine(heap, heap * 2 / 3, 8);
        SteadyFeed feed = new SteadyFeed(
                Path.of(options.get("scenario")),
                shards,
                shards * (ALL_PRODUCTS / ALL_SHARDS),
                List.of(options.get("set")),
                saved ? 2 : 1);
        SteadyCopy copy = new SteadyCopy(
                dir.resolve("files"),
                shards,
                feed.catalog().mappings(),
                tuning,
                Boolean.parseBoolean(options.get("changes")),
                costs);
        if (saved) {
            feed.load(states);
            // A copy that has run for a while knows where its keys are.
            for (int product = 0; product < shards * (ALL_PRODUCTS / ALL_SHARDS); product++) {
                var _ = copy.store
                        .documents()
                        .locate(SteadyFeed.INDEX, feed.catalog().id(product));
            }
        } else {
            copy.preload(feed);
        }

        Finder finder = new Finder(new SegmentWorkers(Runnable::run, 1, 200_000), tuning.cacheBytes() / 4 * 3);
        BlockingQueue<String> searches = new ArrayBlockingQueue<>(Math.max(8, number("searches") / ROUNDS_PER_S));
        int partitions = number("partitions") > 0 ? number("partitions") : Math.ceilDiv(ALL_SHARDS, shards);
        for (int thread = 0; thread < number("threads"); thread++) {
            Shopper shopper = new Shopper(copy, feed.catalog(), finder, partitions, costs, thread);
            repeat("search", Long.MAX_VALUE, () -> shopper.ask(searches.take()));
        }

        play(copy, feed, searches);
        report(copy);
        if (Boolean.parseBoolean(options.get("save"))) {
            copy.save();
            feed.save(states);
        }
    }

    private void play(SteadyCopy copy, SteadyFeed feed, BlockingQueue<String> searches) throws Exception {
        int rounds = (number("warm_s") + number("timed_s")) * ROUNDS_PER_S;
        int products = number("shards") * (ALL_PRODUCTS / ALL_SHARDS);
        long writes = (long) number("shards") * number("speed") * ALL_WRITES_PER_S / ALL_SHARDS / ROUNDS_PER_S;
        BlockingQueue<List<Entry>> drawn = new ArrayBlockingQueue<>(ROUNDS_PER_S / 2);
        repeat("feed", rounds, () -> drawn.put(feed.next(writes)));
        List<String> kinds = Pattern.compile(",")
                .splitAsStream(options.get("mix"))
                .map(kind -> kind.split(":", 2))
                .flatMap(kind -> Collections.nCopies(Integer.parseInt(kind[1]), kind[0]).stream())
                .toList();

        SplittableRandom random = new SplittableRandom(9);
        for (int round = 0; round < rounds; round++) {
            if (round == number("warm_s") * ROUNDS_PER_S) {
                costs.clear();
                System.out.println("warm");
            }
            copy.advance(drawn.take(), 1_000_000_000 / ROUNDS_PER_S);
            for (int left = number("gets") / ROUNDS_PER_S; left > 0; left--) {
                String id = feed.catalog().id(random.nextInt(products));
                Used start = Used.soFar();
                copy.store.documents().find(SteadyFeed.INDEX, id);
                costs.add("get", start.untilNow(), 1);
            }
            for (int left = number("searches") / ROUNDS_PER_S; left > 0; left--) {
                searches.put(kinds.get(random.nextInt(kinds.size())));
            }
        }
    }

    private void report(SteadyCopy copy) {
        costs.print(number("timed_s"));
        try (View view = copy.store.acquire()) {
            System.out.printf(
                    "%d MB on disk, %d MB of changes, segments %s%n",
                    copy.store.tally().bytes() >> 20,
                    copy.store.changedBytes() >> 20,
                    view.leaves().stream()
                            .map(leaf -> leaf.liveCount() + "/" + leaf.live().length())
                            .toList());
        }
    }

    private static void repeat(String name, long times, Step step) {
        Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                for (long left = times; left > 0; left--) {
                    step.run();
                }
            } catch (Exception failed) {
                throw new IllegalStateException(failed);
            }
        });
    }
}
