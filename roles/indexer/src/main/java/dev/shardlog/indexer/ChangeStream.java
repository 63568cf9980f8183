package dev.shardlog.indexer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.runtime.WireName;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;

/**
 * A trial: followers take their leader's decided changes in place of the log. The stream has one entry for each position, so a
 * follower can go back to the log anywhere. A change of live fields is the document's new skeleton, new text is a source that
 * needs no check, and all else is the record itself.
 */
final class ChangeStream implements LogSource {
    static final boolean ENABLED = Boolean.getBoolean("shardlog.trial.stream");

    /** As {@link LogRecord#rules}, these mark a decided write, whose conditions are its version. */
    static final int AMEND = 100;

    static final int PUT = 101;

    private static final int CACHE_BYTES = 16 << 20;
    private static final List<Op> OPS = List.of(Op.values());

    record Chunk(int shard, long from, long next, int checksum, byte[] bytes) {}

    record Cursor(int shard, long from) {}

    @Compact
    @WireName("trial.changes")
    record Poll(List<Cursor> cursors) implements Request<News> {}

    @Compact
    record News(List<Chunk> chunks, List<Integer> unanswered) {}

    private record Read(Cursor cursor, int maxBytes, Address leader, CompletableFuture<Slice> slice) {}

    private record Parked(Poll poll, CompletableFuture<News> answer) {}

    private final Loop loop;
    private final Network network;
    private final LogSource log;
    private final Trigger poll;
    private final Map<Integer, Address> leaders = new HashMap<>();
    private final Map<Integer, TreeMap<Long, Chunk>> cache = new HashMap<>();
    private final ArrayDeque<Chunk> oldestFirst = new ArrayDeque<>();
    private final List<Read> waiting = new ArrayList<>();
    private final List<Parked> parked = new ArrayList<>();
    private long cachedBytes;
    private long receivedBytes;

    ChangeStream(Loop loop, Network network, LogSource log) {
        this.loop = loop;
        this.network = network;
        this.log = log;
        this.poll = new Trigger(loop, Duration.ofMillis(4), this::poll);
        network.serve(Poll.class, this::answer);
    }

    static void write(DataOutput out, LogRecord record) throws IOException {
        Write write = record.write();
        out.writeByte((byte) record.rules());
        out.writeByte((byte) write.op().ordinal());
        out.writeLong(record.timestamp());
        for (byte[] field :
                List.of(write.index().getBytes(UTF_8), write.id().getBytes(UTF_8), write.doc(), write.conditions())) {
            out.writeVInt(field.length);
            out.writeBytes(field, field.length);
        }
    }

    private static List<LogRecord> decode(List<Chunk> chunks) {
        List<LogRecord> records = new ArrayList<>();
        for (Chunk chunk : chunks) {
            if (Bytes.crc32c(chunk.bytes(), 0, chunk.bytes().length) != chunk.checksum()) {
                throw Failure.unknown("a chunk of changes fails its checksum");
            }
            ByteArrayDataInput in = new ByteArrayDataInput(chunk.bytes());
            for (long position = chunk.from(); position < chunk.next(); position++) {
                int rules = in.readByte();
                Op op = OPS.get(in.readByte());
                long timestamp = in.readLong();
                Write write =
                        new Write(op, new String(field(in), UTF_8), new String(field(in), UTF_8), field(in), field(in));
                records.add(new LogRecord(position, timestamp, write, rules));
            }
        }
        return records;
    }

    private static byte[] field(ByteArrayDataInput in) {
        byte[] bytes = new byte[in.readVInt()];
        in.readBytes(bytes, 0, bytes.length);
        return bytes;
    }

    void follow(List<Integer> shards, @Nullable Address leader) {
        shards.forEach(shard -> leaders.compute(shard, (same, before) -> leader));
    }

    void publish(List<Chunk> chunks) {
        for (Chunk chunk : chunks) {
            cache.computeIfAbsent(chunk.shard(), first -> new TreeMap<>()).put(chunk.from(), chunk);
            oldestFirst.addLast(chunk);
            cachedBytes += chunk.bytes().length;
        }
        while (cachedBytes > CACHE_BYTES) {
            Chunk oldest = oldestFirst.removeFirst();
            cachedBytes -= oldest.bytes().length;
            cache.getOrDefault(oldest.shard(), new TreeMap<>()).remove(oldest.from());
        }
        parked.removeIf(one -> {
            if (!one.answer().isDone()) {
                News news = newsFor(one.poll());
                if (!news.chunks().isEmpty()) {
                    one.answer().complete(news);
                }
            }
            return one.answer().isDone();
        });
    }

    private CompletableFuture<News> answer(Poll asked) {
        News news = newsFor(asked);
        if (!news.chunks().isEmpty() || !news.unanswered().isEmpty()) {
            return completedFuture(news);
        }
        CompletableFuture<News> answer = new CompletableFuture<>();
        parked.add(new Parked(asked, answer));
        loop.schedule(loop.timings().relayPoll(), () -> answer.complete(news));
        return answer;
    }

    private News newsFor(Poll asked) {
        List<Chunk> chunks = new ArrayList<>();
        List<Integer> unanswered = new ArrayList<>();
        for (Cursor cursor : asked.cursors()) {
            TreeMap<Long, Chunk> kept = cache.get(cursor.shard());
            Map.Entry<Long, Chunk> floor = kept == null ? null : kept.floorEntry(cursor.from());
            if (kept == null || floor == null) {
                unanswered.add(cursor.shard());
                continue;
            }
            int room = 1 << 20;
            for (Chunk chunk = floor.getValue();
                    chunk != null && chunk.next() > cursor.from() && room > 0;
                    chunk = kept.get(chunk.next())) {
                chunks.add(chunk);
                room -= chunk.bytes().length;
            }
        }
        return new News(chunks, unanswered);
    }

    @Override
    public CompletableFuture<Slice> read(int shard, long from, int maxBytes) {
        Address leader = leaders.get(shard);
        if (leader == null) {
            return log.read(shard, from, maxBytes);
        }
        Read read = new Read(new Cursor(shard, from), maxBytes, leader, new CompletableFuture<>());
        waiting.add(read);
        poll.request();
        return read.slice();
    }

    private void poll() {
        Map<Address, List<Read>> byLeader = new LinkedHashMap<>();
        waiting.forEach(read -> byLeader.computeIfAbsent(read.leader(), first -> new ArrayList<>())
                .add(read));
        waiting.clear();
        byLeader.forEach((leader, reads) -> loop.when(
                network.call(
                        leader,
                        new Poll(reads.stream().map(Read::cursor).toList()),
                        loop.timings().relaySilence()),
                news -> hear(reads, news),
                failure -> reads.forEach(this::fromLog)));
    }

    private void hear(List<Read> reads, News news) {
        Set<Integer> unanswered = new HashSet<>(news.unanswered());
        Map<Integer, List<Chunk>> byShard = new HashMap<>();
        for (Chunk chunk : news.chunks()) {
            byShard.computeIfAbsent(chunk.shard(), first -> new ArrayList<>()).add(chunk);
            receivedBytes += chunk.bytes().length;
        }
        for (Read read : reads) {
            List<Chunk> chunks = byShard.getOrDefault(read.cursor().shard(), List.of());
            if (unanswered.contains(read.cursor().shard())) {
                fromLog(read);
            } else {
                read.slice()
                        .complete(new Slice(
                                chunks.isEmpty() ? read.cursor().from() : chunks.getLast().next(), () -> decode(chunks)));
            }
        }
    }

    private void fromLog(Read read) {
        loop.when(
                log.read(read.cursor().shard(), read.cursor().from(), read.maxBytes()),
                read.slice()::complete,
                read.slice()::completeExceptionally);
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards) {
        return log.tails(shards);
    }

    @Override
    public void hurry(int shard) {
        log.hurry(shard);
    }

    @Override
    public Map<String, Long> figures() {
        return Map.of("log_bytes_from_peers", receivedBytes);
    }
}
