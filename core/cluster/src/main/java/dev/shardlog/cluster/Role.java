package dev.shardlog.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.shardlog.runtime.Failure;
import java.util.Arrays;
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

    public static Role labelled(String label) {
        return Arrays.stream(values())
                .filter(role -> role.label().equals(label))
                .findAny()
                .orElseThrow(() -> Failure.invalid("'" + label + "' is not a role; the roles are "
                        + Arrays.stream(values()).map(Role::label).toList()));
    }

    /** Whether it keeps users' data on its disk. The others, but for metadata members, may start on a new disk each time. */
    public boolean storesData() {
        return this == BROKER || this == INDEXER || this == OBJECT_STORE;
    }

    /** The name in commands, files and the API. */
    @JsonValue
    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
