package dev.shardlog.node.disk;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and reads one page past the page cache, so that there are calls to time. What the page holds means nothing. */
final class DiskProbe {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
    private static final String FILE = "probe";

    private final Loop loop;
    private final Disk disk;
    private final boolean syncs;
    private final Worker worker;
    private final ByteBuffer page =
            ByteBuffer.allocateDirect(2 * Disk.DIRECT_ALIGNMENT).alignedSlice(Disk.DIRECT_ALIGNMENT);
    private boolean running;

    /** A probe {@code syncs} only for a role that does: a sync would wait for all that the role has left unsynced. */
    DiskProbe(Loop loop, Disk disk, boolean syncs) {
        this.loop = loop;
        this.disk = disk;
        this.syncs = syncs;
        this.worker = loop.worker("disk-probe");
    }

    /** Does nothing while the last probe is under way. */
    void request() {
        if (!running) {
            running = true;
            loop.after(worker.run(this::probe), () -> running = false);
        }
    }

    private Done probe() {
        try {
            try (Disk.File file = disk.openDirect(FILE)) {
                file.write(0, page.slice(0, Disk.DIRECT_ALIGNMENT));
                if (syncs) {
                    file.sync();
                }
                file.read(0, page.slice(0, Disk.DIRECT_ALIGNMENT));
            }
            if (syncs) {
                disk.delete(FILE);
            }
        } catch (IOException failed) {
            LOG.debug("the disk's probe failed", failed); // Nothing depends on its file, so this stops no node.
        }
        return Done.DONE;
    }
}
