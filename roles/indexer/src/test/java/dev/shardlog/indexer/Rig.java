package dev.shardlog.indexer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Drops;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.names.IndexClient;
import dev.shardlog.query.routing.Tails;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Presence;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Real indexers and a real search client in a simulated world, over a log in lists that cleanup trims eagerly. */
public final class Rig {
    public static final JsonMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    public final World world;
    public final SimBucket bucket;
    public final List<List<LogRecord>> log = new ArrayList<>();
    public final Set<String> cutFromMetadata = new HashSet<>();

    /** These nodes' states stand still, as if their requests had been confirmed before the latest changes. */
    public final Set<String> confirmedEarlier = new HashSet<>();

    public final Set<String> cutFromLog = new HashSet<>();
    public final Map<String, Condition> conditions = new TreeMap<>();
    public final SimNode gateway;
    public final Map<String, SimNode> nodes = new TreeMap<>();
    public final Map<String, MemoryFolders> disks = new TreeMap<>();
    public final Map<String, Indexer> indexers = new TreeMap<>();
    public final Map<Integer, Long> cleanedUp = new TreeMap<>();
    public final Model model = new Model();
    public final SearchClient client;
    public final IndexClient indexes;
    public final Set<Integer> unwritable = new HashSet<>();
    public ClusterState state;
    public IndexerTuning tuning = new IndexerTuning(Duration.ofMillis(500), 1 << 20, 20_000, 2, 4096);
    public long nowMicros;
    public long skippedMicros;
    public int conflicts;
    public int goneReads;
    public long recordsRead;
    public boolean keepsWholeLog;
    public long unreadablePosition = -1;

    /** How many of each shard's last writes its claimed tail lacks, as if from a writer that was deposed unawares. */
    public int unclaimedWrites;

    /** By indexer, how the names of its workers start whose every task takes {@link #slowTask}. */
    public final Map<String, String> slowWorkers = new TreeMap<>();

    public Duration slowTask = Duration.ofMillis(1200);

    /** Sees each answer that an indexer gets, with its sender's name, and may damage it. */
    public BiConsumer<String, Object> tamper = (from, answer) -> {};

    /** Which requests to indexers never arrive. */
    public Predicate<Object> losesRequest = request -> false;

    /** Which of them arrive, but are never answered. */
    public Predicate<Object> losesAnswerTo = request -> false;

    /** Sees each read of the log by a replay, and may replace it. */
    public UnaryOperator<CompletableFuture<LogSource.Slice>> replayed = read -> read;

    /** Every indexer is in one zone, unless this names another before it starts. */
    public final Map<String, String> zones = new TreeMap<>();

    public Rig(long seed, int shards, int indexers) {
        this(seed, shards, indexers, 2, Math.min(shards, 4 * (indexers % 2 == 0 ? indexers / 2 : indexers)));
    }

    public Rig(long seed, int shards, int indexers, int replicas, int partitions) {
        world = new World(seed);
        bucket = new SimBucket(world);
        NavigableMap<String, Role> expected = new TreeMap<>();
        IntStream.rangeClosed(1, indexers).forEach(n -> expected.put("indexer-" + n, Role.INDEXER));
        state = ClusterState.UNCREATED.apply(new Command.Create(
                new Settings("test", shards, replicas, partitions, 1000, expected), List.of(), "brokers"));
        IntStream.range(0, shards).forEach(shard -> log.add(new ArrayList<>()));
        gateway = world.start("gateway");
        client = new SearchClient(gateway, gateway.network(), new FakeMetadata(this, gateway), tailsFor(gateway));
        indexes = new IndexClient(client.documents(), new IndexClient.Log() {

            @Override
            public CompletableFuture<List<LogRecord>> read(int shard, long from) {
                return gateway.sleep(Duration.ofMillis(1))
                        .thenApply(woken -> log.get(shard).stream().skip(from).toList());
            }

            @Override
            public CompletableFuture<Map<Integer, Long>> hold(HoldNames hold, int[] epochs, long deadlineNs) {
                return CompletableFuture.completedFuture(state.shardNumbers().stream()
                        .collect(Collectors.toMap(
                                shard -> shard, shard -> (long) log.get(shard).size())));
            }

            @Override
            public CompletableFuture<Long> release(long version, long deadlineNs) {
                return gateway.sleep(Duration.ofMillis(5))
                        .thenApply(woken -> appendAll(dueDrops()))
                        .thenApply(dropped -> 0L);
            }
        });
    }

    /** Another client, whose answers pass through {@link #tamper}. */
    public SearchClient watchedClient() {
        return new SearchClient(gateway, new Faulty(this, gateway), new FakeMetadata(this, gateway), tailsFor(gateway));
    }

    private List<Write> dueDrops() {
        return state.values(Names.CLEARING).keySet().stream()
                .map(key -> key.substring(Names.CLEARING.length()))
                .flatMap(name -> Drops.of(name, Names.of(state, name).generation() - 1, log.size()).stream())
                .toList();
    }

    /** Gives each indexer a zone of its own, so that it builds its own segments and cannot start from a peer's. */
    public Rig apart() {
        state.settings().expected(Role.INDEXER).forEach(name -> zones.put(name, name));
        return this;
    }

    public Rig startAll() {
        state.settings().expected(Role.INDEXER).forEach(name -> restart(name, new MemoryFolders()));
        awaitReady();
        return this;
    }

    /** Kills the indexer if it runs, and starts it on this disk. */
    public void restart(String name, MemoryFolders disk) {
        if (nodes.containsKey(name)) {
            nodes.get(name).kill();
        }
        SimNode node = world.start(name);
        nodes.put(name, node);
        disks.put(name, disk);
        conditions.put(name, Condition.STARTING);
        Member before = state.members().get(name);
        long replaces = before == null ? 0 : before.incarnation();
        commit(new MemberCommand.Join(
                new Member(
                        name,
                        Role.INDEXER,
                        zones.getOrDefault(name, ""),
                        "",
                        node.address(),
                        "",
                        replaces + 1,
                        Liveness.UP),
                replaces));
        Presence presence = new Presence() {
            @Override
            public String name() {
                return name;
            }

            @Override
            public long incarnation() {
                return replaces + 1;
            }

            @Override
            public void renew() {
                throw new UnsupportedOperationException("an indexer never renews");
            }

            @Override
            public void report(Condition condition) {
                conditions.put(name, condition);
            }
        };
        Indexer indexer = new Indexer(
                new Faulty(this, node),
                new Faulty(this, node),
                new FakeMetadata(this, node),
                presence,
                logOf(node),
                bucket.view(node),
                disk,
                tuning);
        indexers.put(name, indexer);
    }

    public ClusterState commit(Command command) {
        try {
            for (int shard = 0; shard < log.size(); shard++) {
                cleanedUp.merge(shard, state.needed(shard), Math::max);
            }
            state = state.apply(command);
            return state;
        } catch (Failure refused) {
            conflicts++;
            throw refused;
        }
    }

    public void awaitReady() {
        world.runUntil(
                Duration.ofMinutes(2),
                "ready indexers: " + conditions,
                () -> conditions.values().stream().allMatch(Condition::ready));
    }

    public void awaitCleanup() {
        world.runUntil(
                Duration.ofMinutes(3),
                "cleanup to pass every write",
                () -> IntStream.range(0, log.size())
                        .allMatch(shard -> state.needed(shard) == log.get(shard).size()));
    }

    public void append(Write write) {
        List<LogRecord> records = log.get(write.shard(log.size()));
        model.apply(write, records.size());
        records.add(new LogRecord(records.size(), nowMicros, write));
    }

    /** Bypasses the model, and logs what it can even if some shard is unwritable. */
    public List<Ack> appendAll(List<Write> writes) {
        List<Ack> acks = new ArrayList<>();
        for (Write write : writes) {
            int shard = write.shard(log.size());
            if (!unwritable.contains(shard)) {
                Ack ack = new Ack(shard, log.get(shard).size(), nowMicros);
                log.get(shard)
                        .add(new LogRecord(ack.position(), nowMicros, write, LogRecord.LATEST_RULES, skippedMicros));
                acks.add(ack);
            }
        }
        if (acks.size() < writes.size()) {
            throw Failure.retryable("a shard is unwritable");
        }
        return acks;
    }

    public JsonNode await(CompletableFuture<JsonReply> reply) {
        return JSON.readTree(world.await(reply).json());
    }

    public JsonNode get(String index, String id) {
        Document document = document(index, id);
        ObjectNode json = JSON.createObjectNode().put("found", document != null);
        return document == null
                ? json
                : json.put("_version", document.version())
                        .put("_seq_no", document.seqNo())
                        .set("_source", JSON.readTree(document.source()));
    }

    public Document document(String index, String id) {
        return world.await(client.documents().get(index, id)).document();
    }

    public JsonNode search(String index, String request) {
        return await(client.searching().search(index, SearchParameters.NONE, request.getBytes(UTF_8)));
    }

    public long count(String index, String query) {
        return await(client.searching()
                        .count(index, SearchParameters.NONE, ("{\"query\":" + query + "}").getBytes(UTF_8)))
                .get("count")
                .longValue();
    }

    public void refresh(String index) {
        await(client.refresh(index, ""));
    }

    public void create(String index, String properties) {
        await(indexes.create(index, ("{\"mappings\":{\"properties\":" + properties + "}}").getBytes(UTF_8)));
    }

    /** Checks gets and a search against the model, and the replicas against each other. */
    public void assertAgreesWithModel(String index) {
        for (String id : model.everWritten) {
            model.assertHolds(id, get(index, id));
        }
        refresh(index);
        Map<String, JsonNode> found = new TreeMap<>();
        search(index, "{\"size\":10000}")
                .at("/hits/hits")
                .forEach(hit -> assertThat(found.put(hit.get("_id").asString(), hit.get("_source")))
                        .isNull());
        assertThat(found.keySet()).isEqualTo(model.documents.keySet());
        found.forEach(model::assertSource);
        long documents = 0;
        for (int shard = 0; shard < log.size(); shard++) {
            JsonNode digest = await(client.digest(shard));
            assertThat(digest.get("agree").booleanValue()).as("%s", digest).isTrue();
            documents += digest.at("/replicas/0/documents").longValue();
        }
        assertThat(documents).isEqualTo(found.size());
    }

    public Tails tailsFor(SimNode node) {
        LogSource source = logOf(node);
        return (shards, ids, claimed) -> {
            Map<Integer, Long> claims = new TreeMap<>();
            shards.forEach(shard ->
                    claims.put(shard, Math.max(0L, log.get(shard).size() - unclaimedWrites)));
            node.schedule(Duration.ofMillis(1), () -> claimed.accept(claims));
            return source.tails(shards);
        };
    }

    private LogSource logOf(SimNode node) {
        return new LogSource() {
            @Override
            public CompletableFuture<Slice> readPast(int shard, long from, int maxBytes) {
                return replayed.apply(read(shard, from, maxBytes));
            }

            @Override
            public CompletableFuture<Slice> read(int shard, long from, int maxBytes) {
                return reach().thenApply(woken -> {
                    if (from < Math.max(state.needed(shard), cleanedUp.getOrDefault(shard, 0L)) && !keepsWholeLog) {
                        goneReads++;
                        throw new Failure(Failure.Kind.GONE, "cleaned up");
                    }
                    int next = (int) Math.min(
                            log.get(shard).size(), from + 1 + node.random().nextInt(40));
                    if (from <= unreadablePosition && unreadablePosition < next) {
                        throw Failure.retryable("no copy of a block is sound");
                    }
                    List<LogRecord> records = List.copyOf(log.get(shard).subList((int) from, next));
                    recordsRead += records.size();
                    return new Slice(next, () -> records);
                });
            }

            @Override
            public CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards) {
                Map<Integer, Long> tails = new TreeMap<>();
                shards.forEach(shard -> tails.put(shard, (long) log.get(shard).size()));
                return reach().thenApply(woken -> tails);
            }

            private CompletableFuture<Done> reach() {
                return node.sleep(Duration.ofMillis(5 + node.random().nextInt(40)))
                        .thenApply(woken -> {
                            if (cutFromLog.contains(node.name())) {
                                throw Failure.unknown("no writer answers");
                            }
                            return woken;
                        });
            }
        };
    }
}
