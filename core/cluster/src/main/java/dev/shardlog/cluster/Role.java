package dev.shardlog.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a process does. */
public enum Role {
    METADATA,
    COORDINATOR,
    WRITER,
    BROKER,
    OBJECT_LOG,
    OBJECT_STORE,
    INDEXER;

    /** The name in commands, files and the API. */
    @JsonValue
    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
