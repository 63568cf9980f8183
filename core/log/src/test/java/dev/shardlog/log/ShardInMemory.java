package dev.shardlog.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One shard's owners in turn, on a backend in memory that a test can tamper with. */
abstract class ShardInMemory implements LogOwner, Backend {
    record Answer(Verdict verdict, long position, long timestamp) {}

    static final Destination HERE = new Destination("memory", new Placement(List.of()));

    final World world = new World(1);
    final SimNode node = world.start("writer");
    final ChainReader reader = new ChainReader(name -> this);
    final Map<SegmentId, Memory> segments = new HashMap<>();
    LogTuning tuning = new LogTuning(1000, Duration.ofDays(1), 1000, 10, 1024, 256);
    Chain chain = Chain.EMPTY;
    final Map<SegmentId, Placement> surveyed = new HashMap<>();
    long aheadMicros;
    int format = Origin.ROLL_LEVEL;
    ShardLog log = takeOver();

    ShardLog takeOver() {
        chain = chain.nextEpoch();
        return resume(world.await(takeover().run()));
    }

    Takeover takeover() {
        return new Takeover(node, chain, reader, tuning, this, bytes -> {});
    }

    ShardLog resume(Inheritance found) {
        log = new ShardLog(node, reader, tuning, this, 0, chain.epoch(), found, HERE, null);
        link();
        return log;
    }

    void link() {
        chain = chain.link(requireNonNull(log.proposal())).pack().unpack();
        log.observe(chain);
    }

    Memory open() {
        return segments.get(log.segment().id());
    }

    Answer append(ProducerId producer) {
        return append(producer, 1, 0);
    }

    Answer append(ProducerId producer, long sequence, int window) {
        return append(producer, sequence, window, null);
    }

    Answer append(ProducerId producer, long sequence, int window, @Nullable Verdict refusal) {
        List<Answer> answers = send(producer, sequence, window, refusal);
        open().confirm();
        log.tidy();
        return answers.getFirst();
    }

    /** The backend stores it, and does not confirm it yet. */
    void send(ProducerId producer) {
        send(producer, 1, 0, null);
    }

    private List<Answer> send(ProducerId producer, long sequence, int window, @Nullable Verdict refusal) {
        Entry entry = Entry.of(0, List.of(Write.delete("p", "a")));
        entry.number(producer, sequence, window);
        List<Answer> answers = new ArrayList<>();
        log.offer(entry, (place, verdict, position, at) -> answers.add(new Answer(verdict, position, at)), 0, refusal);
        log.flush();
        return answers;
    }

    List<ProducerId> appendFromMany() {
        List<ProducerId> producers = new ArrayList<>();
        for (int made = 0; made < 900; made++) {
            producers.add(ProducerId.issue(node));
            append(producers.getLast());
        }
        return producers;
    }

    void assertRemembers(List<ProducerId> producers) {
        for (int position = 0; position < producers.size(); position++) {
            assertThat(append(producers.get(position)).position()).isEqualTo(position);
        }
        assertThat(log.tail()).isEqualTo(producers.size());
    }

    @Override
    public void needsWitness(ShardLog durable, long position) {
        durable.witnessed(position);
    }

    @Override
    public boolean mayRemember(Entry entry, boolean isProducerKnown) {
        return true;
    }

    @Override
    public boolean mayCheckpoint(int bytes) {
        return true;
    }

    @Override
    public long nowMicros() {
        return node.wallMicros() + aheadMicros;
    }

    @Override
    public int rules() {
        return LogRecord.LATEST_RULES;
    }

    @Override
    public int format() {
        return format;
    }

    @Override
    public void staged(ShardLog from) {}

    @Override
    public void released(ShardLog from, Batch batch) {}

    @Override
    public void opened(ShardLog opened) {}

    @Override
    public void needsAttention(ShardLog from) {}

    @Override
    public Optional<Placement> place(int shard) {
        return Optional.of(HERE.placement());
    }

    @Override
    public Loglet loglet(SegmentId id, Placement placement) {
        return segments.computeIfAbsent(id, unseen -> new Memory());
    }

    @Override
    public CompletableFuture<Survey> survey(int shard, int belowEpoch) {
        List<Survey.Item> items = segments.entrySet().stream()
                .filter(stored -> stored.getKey().epoch() < belowEpoch)
                .map(stored -> new Survey.Item(
                        stored.getKey(),
                        surveyed.getOrDefault(stored.getKey(), HERE.placement()),
                        stored.getValue().findTail().join(),
                        null))
                .toList();
        return completedFuture(new Survey(items, List.of()));
    }

    static final class Memory implements Loglet, Loglet.Appender {
        final List<Block> blocks = new ArrayList<>();
        Listener listener;
        boolean isBuggy;

        void confirm() {
            listener.durable(blocks.getLast().nextOffset());
        }

        @Override
        public Appender open(Listener hearer) {
            listener = hearer;
            return this;
        }

        @Override
        public void append(Block block) {
            blocks.add(block);
        }

        @Override
        public void close() {}

        @Override
        public CompletableFuture<Long> findTail() {
            if (isBuggy) {
                return CompletableFuture.failedFuture(new IllegalStateException("a broken invariant"));
            }
            return completedFuture(blocks.isEmpty() ? 0 : blocks.getLast().nextOffset());
        }

        @Override
        public CompletableFuture<List<Block>> read(long offset, long limit, int maxBytes) {
            return completedFuture(blocks.stream()
                    .filter(block -> block.nextOffset() > offset && block.offset() < limit)
                    .limit(maxBytes)
                    .toList());
        }
    }
}
