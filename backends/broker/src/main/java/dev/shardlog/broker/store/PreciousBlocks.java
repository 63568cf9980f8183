package dev.shardlog.broker.store;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.PreciousFiles;
import java.io.IOException;
import java.util.Optional;

/** A broker's data files. */
public final class PreciousBlocks implements PreciousFiles {
    @Override
    public boolean includes(Disk.File file) throws IOException {
        // The header may be damaged too. No small file of a node fills several pages exactly.
        return (file.size() > FileFrames.FIRST_AT && file.size() % PageWriter.PAGE_BYTES == 0)
                || FileIndex.hasMagic(file);
    }

    @Override
    public Optional<String> nameIn(Disk folder, long nonce) {
        return Optional.of(DataFile.nameOf(nonce));
    }
}
