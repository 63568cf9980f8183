package dev.shardlog.indexer.apply;

import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One shard's reads. Those that gets have asked for early are kept for their turn, within a page's bytes. It lives on the loop. */
final class ReadAhead {
    private static final int MOST_READS = 32;

    private static final class Read {
        final long from;
        final CompletableFuture<LogSource.Slice> answer;

        @Nullable
        Preview preview;

        Read(long from, CompletableFuture<LogSource.Slice> answer) {
            this.from = from;
            this.answer = answer;
        }
    }

    private final Loop loop;
    private final LogSource log;
    private final int shard;
    private final int pageBytes;
    private final Runnable onAnswer;
    private final Deque<Read> reads = new ArrayDeque<>();

    /** Whether the last read failed, or gave what cannot be kept. */
    private boolean stopped;

    ReadAhead(Loop loop, LogSource log, int shard, int pageBytes, Runnable onAnswer) {
        this.loop = loop;
        this.log = log;
        this.shard = shard;
        this.pageBytes = pageBytes;
        this.onAnswer = onAnswer;
    }

    /** What has been read ahead comes as one slice, since a shard gets only one in a round. */
    CompletableFuture<LogSource.Slice> read(long from) {
        stopped = false;
        if (reads.isEmpty() || reads.element().from != from) {
            reads.clear();
            return log.read(shard, from, pageBytes);
        }
        List<LogSource.Slice> parts = new ArrayList<>();
        for (Read read = reads.peek(); read != null && read.preview != null; read = reads.peek()) {
            LogSource.Slice slice = read.preview.slice();
            if (!parts.isEmpty()
                    && (slice.epoch() != parts.getFirst().epoch() || slice.next() - from > Limits.REQUEST_WRITES)) {
                break;
            }
            parts.add(slice);
            reads.remove();
        }
        return parts.isEmpty() ? reads.remove().answer : CompletableFuture.completedFuture(join(parts));
    }

    private static LogSource.Slice join(List<LogSource.Slice> parts) {
        return new LogSource.Slice(
                parts.getLast().next(),
                () -> parts.stream()
                        .flatMap(part -> part.records().get().stream())
                        .toList(),
                parts.stream().mapToLong(LogSource.Slice::bytes).sum(),
                parts.getLast().epoch());
    }

    /** The slices from the one in hand up to {@code tail}. Null while they are being read, and empty if they cannot be held. */
    @Nullable
    List<Preview> upTo(Preview inHand, long tail) {
        List<Preview> previews = new ArrayList<>(List.of(inHand));
        long next = inHand.slice().next();
        for (Read read : reads) {
            if (next >= tail) {
                break;
            }
            if (read.preview == null) {
                return null;
            }
            previews.add(read.preview);
            next = read.preview.slice().next();
        }
        if (next >= tail) {
            return previews;
        }

        long roomBytes = pageBytes - inHand.slice().bytes() - bytes();
        if (stopped || inHand.slice().isGap() || reads.size() == MOST_READS || roomBytes < pageBytes / 4) {
            return List.of();
        }
        begin(next, (int) roomBytes);
        return null;
    }

    private void begin(long from, int roomBytes) {
        Read read = new Read(from, log.read(shard, from, roomBytes));
        reads.add(read);
        log.hurry(shard);
        loop.when(
                read.answer,
                slice -> {
                    if (slice.next() <= from || slice.isGap() || slice.bytes() > roomBytes) {
                        giveUp(read);
                    } else {
                        read.preview = new Preview(slice);
                        onAnswer.run();
                    }
                },
                failure -> giveUp(read));
    }

    private void giveUp(Read read) {
        stopped |= reads.remove(read);
        onAnswer.run();
    }

    long bytes() {
        long bytes = 0;
        for (Read read : reads) {
            bytes += read.preview == null ? 0 : read.preview.slice().bytes();
        }
        return bytes;
    }
}
