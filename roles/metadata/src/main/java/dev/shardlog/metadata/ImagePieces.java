package dev.shardlog.metadata;

import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.feed.StatePieces;
import dev.shardlog.cluster.feed.Transfers;
import dev.shardlog.cluster.feed.Transfers.Piece;
import dev.shardlog.runtime.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** An {@link Image} as small groups of {@link Change}s, which are the frames of a file and the pieces of a transfer. */
final class ImagePieces {
    private record Body(List<Change> changes) {}

    private ImagePieces() {}

    /** Each piece is encoded only when it is asked for. */
    static List<Supplier<byte[]>> of(Image image) {
        List<Supplier<List<Change>>> pieces = new ArrayList<>();
        Image.Seat seat = image.seat();
        Change term = new Change.Term(image.term());
        pieces.add(() -> seat == null ? List.of(term) : List.of(term, new Change.Sit(seat)));
        Image.Snapshot snapshot = image.snapshot();
        StatePieces.of(snapshot.ledger().checked())
                .forEach(part -> pieces.add(() -> List.of(new Change.Part(part.get()))));
        pieces.add(() -> List.of(new Change.Install(
                snapshot.index(), snapshot.term(), snapshot.ledger().sessions())));
        List<Image.Entry> entries = image.entries();
        int from = 0;
        long bytes = 0;
        for (int to = 1; to <= entries.size(); to++) {
            bytes += entries.get(to - 1).decision().bytes();
            if (bytes >= Transfers.PIECE_BYTES || to == entries.size()) {
                Change batch = new Change.Append(entries.subList(from, to));
                pieces.add(() -> List.of(batch));
                from = to;
                bytes = 0;
            }
        }
        return pieces.stream()
                .<Supplier<byte[]>>map(piece -> () -> encode(piece.get()))
                .toList();
    }

    static CompletableFuture<Image> fetch(Transfers.Source member, Piece first, Release release) {
        ImageBuilder image = new ImageBuilder(Image.EMPTY, release);
        return Transfers.fetch(member, first, piece -> decode(piece).forEach(image::apply))
                .thenApply(done -> image.image());
    }

    static byte[] encode(List<Change> changes) {
        return Wire.encode(new Body(changes));
    }

    static List<Change> decode(byte[] piece) {
        return Wire.decode(piece, Body.class).changes();
    }
}
