package dev.shardlog.runtime;

import java.io.IOException;
import java.util.Optional;

/** Knows a role's files that may be the last copy of something, under whatever name they lie. Calls block. */
public interface PreciousFiles {
    /** Tells such a file from the small ones that every node keeps. */
    boolean includes(Disk.File file) throws IOException;

    /** The name under which the role's next start finds such a file, or none if the folder has its successor. */
    Optional<String> nameIn(Disk folder, long nonce) throws IOException;
}
