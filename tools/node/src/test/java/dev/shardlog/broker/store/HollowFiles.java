package dev.shardlog.broker.store;

import dev.shardlog.host.FolderDisk;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Writes a broker's regrouped files without their blocks. It lies in this package to use the broker's own formats. */
public final class HollowFiles {
    /** One real frame, of this part of the file's size, gives the scrubber something to pace itself by. */
    private static final int REAL_PART = 16_384;

    private final Path folder;
    private final Disk disk;
    private final PageWriter out = new PageWriter(1 << 20);
    private final SplittableRandom random = new SplittableRandom();

    public HollowFiles(Path folder) throws IOException {
        this.folder = folder;
        this.disk = new FolderDisk(folder);
    }

    /** Adds a sparse file whose summary claims offset {@code offset} of each segment, with so many bytes. */
    public void add(List<SegmentId> segments, long offset, int bytesEach) throws IOException {
        long id = random.nextLong();
        int bytes = segments.size() * bytesEach;
        List<Extent> extents = new ArrayList<>();
        for (SegmentId segment : segments) {
            Extent extent = new Extent(id, id, segment, offset);
            extent.extend(Block.of(segment, offset, 1, new byte[0]), FileFrames.FIRST_AT + extents.size() * bytesEach);
            extent.blockBytes = bytesEach;
            extents.add(extent);
        }
        Block real = Block.of(segments.getFirst(), offset, 1, new byte[bytes / REAL_PART]);
        // Written past the page cache, so that the first start reads the disk.
        try (Disk.File file = disk.openDirect(DataFile.nameOf(id))) {
            int framesEnd = FileFrames.write(out, file, id, FileFrames.FIRST_AT, List.of(Block.join(List.of(real))));
            new FileIndex(id, framesEnd, true, extents).write(out, file);
        }
        try (RandomAccessFile file =
                new RandomAccessFile(folder.resolve(DataFile.nameOf(id)).toFile(), "rw")) {
            file.setLength(bytes);
        }
    }
}
