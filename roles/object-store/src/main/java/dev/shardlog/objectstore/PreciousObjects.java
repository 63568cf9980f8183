package dev.shardlog.objectstore;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.PreciousFiles;
import java.io.IOException;
import java.util.Optional;

/** The files of objects and tombstones. A start gives an unlisted one its proper name. */
public final class PreciousObjects implements PreciousFiles {
    @Override
    public boolean includes(Disk.File file) throws IOException {
        return ObjectFile.hasMagic(file);
    }

    @Override
    public Optional<String> nameIn(Disk folder, long nonce) {
        return Optional.of("found-" + Long.toHexString(nonce) + ObjectFile.SUFFIX);
    }
}
