package dev.shardlog.metadata;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.PreciousFiles;
import java.io.IOException;
import java.util.Optional;

/** A member's one file. */
public final class PreciousLog implements PreciousFiles {
    @Override
    public boolean includes(Disk.File file) throws IOException {
        return StoreFormat.hasMagic(file);
    }

    @Override
    public Optional<String> nameIn(Disk folder, long nonce) throws IOException {
        try (Disk.File present = folder.open(MemberStore.FILE)) {
            return includes(present) ? Optional.empty() : Optional.of(MemberStore.FILE);
        }
    }
}
