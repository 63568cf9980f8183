package dev.shardlog.objectlog.follow;

import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Registry;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.read.Selection;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.service.ServiceMessages.Announced;
import dev.shardlog.objectlog.service.ServiceMessages.AwaitStored;
import dev.shardlog.objectlog.service.ServiceMessages.FollowedBlocks;
import dev.shardlog.objectlog.service.ServiceMessages.ReadFollowed;
import dev.shardlog.objectlog.service.ServiceMessages.ReadUploads;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Gets each new shared object of the incarnations that its readers ask about, once for all of them. Bytes from the bucket are free,
 * where those from another zone are not. Objects also hold blocks that are never released, so only a writer's mark says how far to read.
 * Whatever is late, lost or damaged is left out of the answer, and the reader asks the writer.
 */
public final class Follower {
    /** About one get in six takes longer, and is made again. */
    private static final Duration SECOND_GET_AFTER = Duration.ofMillis(50);

    private static final Duration IDLE = Duration.ofSeconds(10);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final int MOST_GETS = 24;
    private static final int MOST_WAITING = 4096;
    private static final int ANSWER_BYTES = 8 << 20;

    private final ServiceContext context;
    private final Loop loop;
    private final Network network;
    private final FollowedRuns runs;
    private final BooleanSupplier standsAside;

    /** By incarnation that it follows, when a reader last asked about it. */
    private final Map<Long, Long> askedAtNs = new HashMap<>();

    private final Set<Waiting> waiting = new LinkedHashSet<>();
    private int gets;
    private long gettingBytes;

    /** While it {@code standsAside} it gets nothing, and keeps no reader waiting. */
    public Follower(ServiceContext context, Network network, BooleanSupplier standsAside) {
        this.standsAside = standsAside;
        this.context = context;
        this.loop = context.loop();
        this.network = network;
        this.runs = new FollowedRuns(context.tuning().shareBytes());
    }

    /** Answers once it has the first block of every read, or after {@link Loglet#NEARBY_PATIENCE}. */
    public CompletableFuture<FollowedBlocks> read(ReadFollowed request) {
        for (ReadUploads read : request.reads()) {
            if (askedAtNs.put(read.incarnation(), loop.nowNs()) == null) {
                follow(read.incarnation(), 0);
            }
        }
        Waiting reader = new Waiting(request.reads());
        if (reader.isDue() || waiting.size() >= MOST_WAITING || standsAside.getAsBoolean()) {
            reader.answer();
        } else {
            waiting.add(reader);
            Loop.Timer timer = loop.schedule(Loglet.NEARBY_PATIENCE, reader::answer);
            loop.after(reader.result, timer::cancel);
        }
        return reader.result;
    }

    private void follow(long incarnation, long heard) {
        Optional<Registry.Server> uploader = context.registry().servers().stream()
                .filter(server -> server.incarnation() == incarnation)
                .findFirst();
        if (uploader.isEmpty() || loop.hasElapsed(askedAtNs.getOrDefault(incarnation, 0L), IDLE)) {
            askedAtNs.remove(incarnation);
            if (askedAtNs.isEmpty()) {
                runs.clear();
            }
            return;
        }
        loop.when(
                network.call(
                        uploader.get().address(),
                        new AwaitStored(incarnation, heard),
                        Announcer.LONGEST_WAIT.multipliedBy(2)),
                news -> {
                    for (Announced object : news.objects()) {
                        load(Keys.shared(incarnation, object.sequence()), object.bytes());
                    }
                    follow(incarnation, news.announced());
                },
                failure -> loop.schedule(RETRY_PAUSE, () -> follow(incarnation, heard)));
    }

    private void load(String key, int bytes) {
        CompletableFuture<byte[]> first = new CompletableFuture<>();
        get(key, bytes, first);
        Loop.Timer second = loop.schedule(SECOND_GET_AFTER, () -> get(key, bytes, first));
        loop.when(
                first.thenAccept(runs::add),
                done -> {
                    second.cancel();
                    waiting.stream().filter(Waiting::isDue).toList().forEach(Waiting::answer);
                },
                damage -> {});
    }

    /** Other zones upload at their own pace, however slow this one's gets are. So what does not fit is left out. */
    private void get(String key, int bytes, CompletableFuture<byte[]> first) {
        if (gets < MOST_GETS && gettingBytes + bytes <= context.tuning().shareBytes() && !standsAside.getAsBoolean()) {
            gets++;
            gettingBytes += bytes;
            loop.when(
                    context.bucket().get(key).whenComplete((found, error) -> {
                        gets--;
                        gettingBytes -= bytes;
                    }),
                    found -> found.ifPresent(first::complete),
                    failure -> {});
        }
    }

    private final class Waiting {
        final CompletableFuture<FollowedBlocks> result = new CompletableFuture<>();
        private final List<ReadUploads> reads;

        Waiting(List<ReadUploads> reads) {
            this.reads = reads;
        }

        boolean isDue() {
            return reads.stream().allMatch(read -> runs.hasHad(read.segment(), read.offset()));
        }

        void answer() {
            waiting.remove(this);
            List<byte[]> joined = new ArrayList<>();
            int room = ANSWER_BYTES;
            for (ReadUploads read : reads) {
                joined.add(blocksFor(read.withMaxBytes(Math.min(room, read.maxBytes()))));
                room -= joined.getLast().length;
            }
            result.complete(new FollowedBlocks(joined));
        }

        private byte[] blocksFor(ReadUploads read) {
            try {
                return Selection.of(read, runs.from(read.segment(), read.offset(), read.limit(), read.maxBytes()))
                        .joined();
            } catch (Failure damage) {
                return new byte[0];
            }
        }
    }
}
