package dev.shardlog.query.messages;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/** How a replica is asked for an index's documents at exact positions, which a search's view does not have. */
public final class ExportMessages {
    /** The first member of a line that has the id of a remembered deletion, and then its {@code _version}. */
    public static final String DELETED = "_deleted";

    private ExportMessages() {}

    /** Captures a partition, once every write below the floors has been applied. A capture that is not read soon ends. */
    @WireName("indexer.open-export")
    public record Open(String key, IndexerMessages.Target target, String scope, boolean withDeletions)
            implements Request<Opened> {}

    /** @param positions for each of the partition's shards, the first that is left out */
    public record Opened(String indexer, long[] positions) {}

    /** Asks for the pages in turn, from 0, and for each as often as it takes. It is {@code NOT_FOUND} once the capture has ended. */
    @WireName("indexer.read-export")
    public record Read(String key, long page) implements Request<Page> {}

    /** @param lines JSON Lines; empty after the last document */
    public record Page(byte[] lines) {}

    public static Failure missing() {
        return new Failure(
                Failure.Kind.NOT_FOUND,
                "that page of the export is gone: it was left unread or has been passed, or its replica has restarted");
    }
}
