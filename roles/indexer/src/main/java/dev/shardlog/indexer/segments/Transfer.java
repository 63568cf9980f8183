package dev.shardlog.indexer.segments;

import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.indexer.segments.SegmentMessages.Offer;
import dev.shardlog.indexer.segments.SegmentMessages.Piece;
import dev.shardlog.indexer.segments.SegmentMessages.Read;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Copies some files from a peer into a folder, a few pieces at a time, and checks each against the checksum that it was listed with. */
final class Transfer {
    /** The rates are those of the usual pieces. A bound leaves the log and the searches their share of both nodes. */
    enum Pace {
        /** Searches wait for it. */
        FRESH(4, Duration.ZERO),

        /** As fast as one worker writes, since a partition lacks a copy. */
        LOAN(16, Duration.ZERO),

        /** Up to 100 MB a second. */
        MERGED(2, Duration.ofMillis(5));

        private final int window;
        private final Duration gap;

        Pace(int window, Duration gap) {
            this.window = window;
            this.gap = gap;
        }
    }

    private final SegmentExchange node;
    private final int partition;
    private final CheckedFolder folder;
    private final Worker worker;
    private final Offer offer;
    private final Pace pace;
    private final String prefix;
    private final ArrayDeque<CompletableFuture<Piece>> asked = new ArrayDeque<>();
    private final CompletableFuture<Done> result = new CompletableFuture<>();
    private long askedBytes;

    // The worker owns these.
    private List<IndexFiles.Identity> files = List.of();
    private int finished;
    private long writtenBytes;
    private @Nullable IndexOutput out;

    /** @param prefix what every file's name must start with */
    Transfer(
            SegmentExchange node,
            int partition,
            CheckedFolder folder,
            Worker worker,
            Offer offer,
            Pace pace,
            String prefix) {
        this.node = node;
        this.partition = partition;
        this.folder = folder;
        this.worker = worker;
        this.offer = offer;
        this.pace = pace;
        this.prefix = prefix;
    }

    /** The sender's side. */
    static Piece pieceOf(CheckedFolder folder, List<IndexFiles.Identity> files, Read read) throws IOException {
        byte[] bytes = new byte[Math.clamp(sizeOf(files) - read.offset(), 0, read.length())];
        long skip = read.offset();
        int filled = 0;
        for (IndexFiles.Identity file : files) {
            int length = Math.clamp(file.length() - skip, 0, bytes.length - filled);
            if (length > 0) {
                try (IndexInput in = folder.openInput(file.name(), IOContext.READONCE)) {
                    in.seek(skip);
                    in.readBytes(bytes, filled, length);
                }
                filled += length;
            }
            skip = Math.max(0, skip - file.length());
        }
        return new Piece(read.offset() == 0 ? files : List.of(), bytes);
    }

    static long sizeOf(List<IndexFiles.Identity> files) {
        return files.stream().mapToLong(IndexFiles.Identity::length).sum();
    }

    /**
     * Fails with {@code GONE} if the files are not wanted or not there, with {@code CONFLICT} if some are here already, and with
     * {@code UNKNOWN} if the peer is silent or they are damaged. The files that were whole and sound by then stay.
     *
     * @param source whom to ask for the next piece; null once the files are not wanted any more
     */
    CompletableFuture<Done> run(Supplier<@Nullable Address> source) {
        step(source);
        return result;
    }

    CompletableFuture<Done> deleteAll() {
        return worker.run(() -> deleteFrom(0));
    }

    private void step(Supplier<@Nullable Address> source) {
        Address peer = source.get();
        if (asked.isEmpty() && askedBytes >= offer.bytes()) {
            result.complete(Done.DONE);
            return;
        }
        if (peer == null) {
            giveUp(new Failure(Failure.Kind.GONE, offer.id() + " is no longer on offer"));
            return;
        }
        while (asked.size() < pace.window && askedBytes < offer.bytes()) {
            asked.addLast(node.network.call(
                    peer,
                    new Read(partition, offer.id(), askedBytes, node.pieceBytes, offer.fresh()),
                    node.loop.timings().segmentPiece()));
            askedBytes += node.pieceBytes;
        }
        CompletableFuture<Done> paced = pace.gap.isZero() ? Done.now() : node.loop.sleep(pace.gap);
        // On a busy node a turn of the loop takes longer than writing a piece.
        List<CompletableFuture<Piece>> next = new ArrayList<>(List.of(asked.removeFirst()));
        while (pace == Pace.LOAN && next.size() < pace.window / 2 && !asked.isEmpty()) {
            next.add(asked.removeFirst());
        }
        node.loop.when(
                Futures.all(next)
                        .thenCompose(pieces -> worker.run(() -> write(pieces)))
                        .thenCompose(written -> paced),
                written -> step(source),
                this::giveUp);
    }

    private void giveUp(Failure failure) {
        node.loop.after(worker.run(() -> deleteFrom(finished)), () -> {
            // A worker that has refused the task left the file open.
            IOUtils.closeWhileHandlingException(out);
            result.completeExceptionally(failure);
        });
    }

    private Done write(List<Piece> pieces) throws IOException {
        for (Piece piece : pieces) {
            write(piece);
        }
        return Done.DONE;
    }

    private void write(Piece piece) throws IOException {
        if (writtenBytes == 0) {
            begin(piece.files());
        }
        byte[] bytes = piece.bytes();
        if (bytes.length != Math.min(node.pieceBytes, offer.bytes() - writtenBytes)) {
            throw damaged("a piece has the wrong length");
        }
        writtenBytes += bytes.length;
        for (int at = 0; at < bytes.length; ) {
            IndexFiles.Identity file = files.get(finished);
            IndexOutput output = out != null ? out : folder.createOutput(file.name(), IOContext.DEFAULT);
            out = output;
            // The footer's checksum covers all but itself.
            long covered = file.length() - Long.BYTES;
            long stop = output.getFilePointer() < covered ? covered : file.length();
            int length = (int) Math.min(bytes.length - at, stop - output.getFilePointer());
            output.writeBytes(bytes, at, length);
            at += length;
            if (output.getFilePointer() == covered && output.getChecksum() != file.checksum()) {
                throw damaged(file.name() + " fails its checksum");
            }
            if (output.getFilePointer() == file.length()) {
                out = null;
                output.close();
                if (!IndexFiles.endsAs(folder, file)) {
                    throw damaged(file.name() + " has the wrong footer");
                }
                finished++;
            }
        }
    }

    private void begin(List<IndexFiles.Identity> listed) throws IOException {
        if (sizeOf(listed) != offer.bytes()
                || listed.stream().map(IndexFiles.Identity::name).distinct().count() != listed.size()
                || !listed.stream()
                        .allMatch(file -> file.length() > Long.BYTES
                                && file.name().startsWith(prefix)
                                && file.name().matches("\\w[\\w.-]*"))) {
            throw damaged("its list of files is wrong");
        }
        Set<String> here = Set.of(folder.listAll());
        if (listed.stream().anyMatch(file -> here.contains(file.name()))) {
            throw new Failure(Failure.Kind.CONFLICT, "a view or a checkpoint still holds files of " + offer.id());
        }
        files = listed;
    }

    private Done deleteFrom(int first) {
        IOUtils.closeWhileHandlingException(out);
        out = null;
        IOUtils.deleteFilesIgnoringExceptions(
                folder,
                files.stream().skip(first).map(IndexFiles.Identity::name).toList());
        return Done.DONE;
    }

    private Failure damaged(String why) {
        return Failure.unknown(offer.id() + " was damaged on the way: " + why);
    }
}
