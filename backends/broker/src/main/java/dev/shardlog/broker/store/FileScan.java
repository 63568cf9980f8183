package dev.shardlog.broker.store;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.DamagedBlock;
import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds every sound block in a file, without its index and whatever has happened to the bytes around. A block says what
 * it is and all its copies are equal, so one counts wherever it lies: behind a bad frame header, or in a file that has
 * another's name. Its {@link BlockMask} tells it from a payload. One without a mask counts only where a block is known to
 * start: first in a frame, or after a block whose size is proved. It belongs to one worker.
 */
final class FileScan {
    /** What the frames show, from best to worst. */
    enum Verdict {
        SOUND,
        /** The last frame is incomplete, or blocks lie outside the file's own frames or have another's mask. */
        UNTIDY,
        /** Something that was synced is bad. */
        DAMAGED
    }

    /** How many positions are tried for each read while looking for the start of a block. */
    private static final int WINDOW_BYTES = 128;

    private final PageReader in;
    private final long id;
    private final List<Extent> extents = new ArrayList<>();
    private final ExtentBuilder builder;
    private final Set<Long> idsInFolder;
    private long[] masks;

    /** Once there are many masks, the {@link BlockMask#mark}s of them all. */
    private @Nullable BitSet marks;

    /** Whether the file may be another than its name says. */
    private boolean isUnidentified;

    private boolean mayBeUnmasked;
    private Verdict verdict = Verdict.SOUND;
    private boolean metUnreadable;
    private long idInHeader;
    private int limit;
    private int page;
    private int searchedTo;
    private int provedStart = FileFrames.FIRST_AT + FileFrames.HEADER_BYTES;
    private long idInFrames;
    private int framesEnd = FileFrames.FIRST_AT;
    private int blocksEnd = FileFrames.FIRST_AT;
    private boolean lastFrameIsWhole = true;

    /** The bytes of the sound blocks that were found since the last frame with a sound header. */
    private int strayBytes;

    /** Where a closed file's header says that its frames end, or 0. */
    private int closedAt;

    private boolean hasGap;

    /** @param idsInFolder tried as masks if the file has lost both its header and its first frame, since it may have lost its name too */
    FileScan(PageReader in, long id, Set<Long> idsInFolder) {
        this.idsInFolder = idsInFolder;
        this.in = in;
        this.id = id;
        this.idInHeader = id;
        this.idInFrames = id;
        this.masks = new long[] {id};
        this.builder = new ExtentBuilder(id, extents::add);
    }

    /** Scans about this many more bytes, and says whether any are left. */
    boolean step(Disk.File file, int bytes) throws IOException {
        long unreadableBefore = in.unreadableLoads();
        if (page == 0) {
            readHeader(file);
        }
        for (long until = Math.min(limit, (long) page + bytes); page < until; ) {
            FileFrames.Header frame = FileFrames.headerAt(in, file, page, limit);
            // Only the first frame lies where no payload can.
            if (frame != null && isUnidentified && page == FileFrames.FIRST_AT) {
                idInFrames = frame.fileId();
                accept(idInFrames);
            } else if (mayBeUnmasked && isUnidentified && page == FileFrames.FIRST_AT) {
                accept(idsInFolder.stream().mapToLong(Long::longValue).sorted().toArray());
                marks = LongStream.of(masks).mapToInt(BlockMask::mark).collect(BitSet::new, BitSet::set, BitSet::or);
            }
            if (frame != null && LongStream.of(id, idInHeader, idInFrames).anyMatch(own -> own == frame.fileId())) {
                provedStart = page + FileFrames.HEADER_BYTES;
            }
            if (frame != null && frame.fileId() == id) {
                scanFrame(file, frame.length());
            } else {
                int found = search(file, page, page + PageWriter.PAGE_BYTES, limit);
                strayBytes += found;
                if (found > 0) {
                    worsen(Verdict.UNTIDY);
                }
                page += PageWriter.PAGE_BYTES;
            }
        }
        if (in.unreadableLoads() > unreadableBefore) {
            metUnreadable = true;
            worsen(Verdict.DAMAGED);
        }
        return page < limit;
    }

    FileIndex index() {
        return new FileIndex(id, Math.max(framesEnd, PageWriter.roundUp(blocksEnd)), false, extents);
    }

    Verdict verdict() {
        return verdict;
    }

    /** Whether the damage may have taken a block. It has not if every frame is known to be filled with sound ones. */
    boolean mayHaveLostBlocks() {
        boolean endsWhole = lastFrameIsWhole && strayBytes == 0 && (closedAt == 0 || closedAt == framesEnd);
        return verdict == Verdict.DAMAGED && (hasGap || metUnreadable || !endsWhole);
    }

    /** Whether a sector could not be read. That may pass, so a later scan may find more. */
    boolean metUnreadable() {
        return metUnreadable;
    }

    /** The file that this one says it is. */
    long idInHeader() {
        return idInHeader;
    }

    private void readHeader(Disk.File file) throws IOException {
        limit = (int) Math.min(file.size(), FileIndex.MAX_FILE_BYTES);
        FileIndex.Header header = FileIndex.header(in, file, id);
        isUnidentified = header == null || header.id() != id;
        mayBeUnmasked = header == null || header.mask() == BlockMask.NONE;
        if (header != null) {
            accept(header.mask());
            idInHeader = header.id();
            if (header.id() == id && header.isClosed()) {
                // A closed file is scanned only because some part of it has failed a check.
                worsen(Verdict.DAMAGED);
                closedAt = header.framesEnd();
                limit = Math.min(limit, closedAt);
            }
        }
        page = FileFrames.FIRST_AT;
    }

    private void accept(long... more) {
        masks = LongStream.concat(LongStream.of(masks), LongStream.of(more))
                .filter(each -> each != BlockMask.NONE)
                .distinct()
                .toArray();
    }

    private void scanFrame(Disk.File file, int length) throws IOException {
        if (!lastFrameIsWhole || page != framesEnd) {
            // A frame is begun only when the one before it is synced.
            worsen(Verdict.DAMAGED);
            hasGap |= !lastFrameIsWhole || !isOneWholeFrameBehind(file);
        }
        strayBytes = 0;
        int bodyAt = page + FileFrames.HEADER_BYTES;
        int end = (int) Math.min(limit, (long) bodyAt + length);
        lastFrameIsWhole = search(file, bodyAt, end, end) == length;
        if (!lastFrameIsWhole) {
            worsen(Verdict.UNTIDY);
        }
        framesEnd = PageWriter.roundUp(Math.max(bodyAt, end));
        page = framesEnd;
    }

    /** Whether the pages since the last sound header hold one frame that has lost nothing but its header. */
    private boolean isOneWholeFrameBehind(Disk.File file) throws IOException {
        return blocksEnd == framesEnd + FileFrames.HEADER_BYTES + strayBytes
                && PageWriter.roundUp(blocksEnd) == page
                && FileFrames.hadLength(in, file, id, framesEnd, strayBytes);
    }

    /** Takes the sound blocks that start from {@code from} up to {@code to} and end by {@code end}. Gives their bytes. */
    private int search(Disk.File file, int from, int to, int end) throws IOException {
        int found = 0;
        int at = Math.max(from, searchedTo);
        while (at < to) {
            if (at == provedStart) {
                int size = takeUnmasked(file, at, end - at);
                found += size;
                at += size;
                if (size > 0) {
                    continue;
                }
            }
            int tries = Math.min(WINDOW_BYTES, (provedStart > at ? Math.min(to, provedStart) : to) - at);
            byte[] window = in.read(file, at, tries + Block.HEADER_BYTES, limit);
            int skipped = 0;
            while (skipped < tries && !mayBegin(window, skipped, end - at - skipped)) {
                skipped++;
            }
            at += skipped;
            if (skipped < tries) {
                int size = take(file, at, window, skipped, end - at);
                found += size;
                at += Math.max(1, size);
            }
        }
        searchedTo = at;
        return found;
    }

    private boolean mayBegin(byte[] window, int inWindow, int room) {
        if (marks != null && !marks.get(BlockMask.markAt(window, inWindow))) {
            return false;
        }
        for (long mask : masks) {
            if (BlockMask.claimedSize(window, inWindow, mask, room) > 0) {
                return true;
            }
        }
        return false;
    }

    /** Takes the block at a position, whose header is in the window. Gives its size, or 0 if it is not sound. */
    private int take(Disk.File file, int at, byte[] window, int inWindow, int room) throws IOException {
        for (long mask : masks) {
            int size = BlockMask.claimedSize(window, inWindow, mask, room);
            if (takeIfSound(file, at, size, mask)) {
                return size;
            }
        }
        return 0;
    }

    /** The same, of a block without a mask. It moves {@link #provedStart} past a damaged one too, if it can. */
    private int takeUnmasked(Disk.File file, int at, int room) throws IOException {
        if (!mayBeUnmasked) {
            return 0;
        }
        byte[] header = in.read(file, at, Block.HEADER_BYTES, limit);
        int claimed = BlockMask.claimedSize(header, 0, BlockMask.NONE, room);
        if (takeIfSound(file, at, claimed, BlockMask.NONE)) {
            provedStart += claimed;
            return claimed;
        }
        for (int size : DamagedBlock.possibleSizes(header, 0, room).toArray()) {
            if (Block.claimedSize(in.read(file, at + size, Block.HEADER_BYTES, 0), 0, room - size) > 0
                    && DamagedBlock.has(in.read(file, at, size, limit), 0, size, DamagedBlock.claimedSpan(header, 0))) {
                provedStart += size;
                break;
            }
        }
        return 0;
    }

    private boolean takeIfSound(Disk.File file, int at, int size, long mask) throws IOException {
        Block block = BlockMask.parse(in.read(file, at, size, limit), 0, mask);
        if (block != null) {
            builder.add(block, at, mask);
            blocksEnd = at + size;
            // Only a file whose blocks all bear its name can be closed as it is.
            worsen(mask == id ? Verdict.SOUND : Verdict.UNTIDY);
        }
        return block != null;
    }

    private void worsen(Verdict seen) {
        verdict = seen.compareTo(verdict) > 0 ? seen : verdict;
    }
}
