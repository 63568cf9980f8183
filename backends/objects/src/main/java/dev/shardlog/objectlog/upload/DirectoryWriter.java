package dev.shardlog.objectlog.upload;

import dev.shardlog.objectlog.catalog.ObjectIndex;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Stores the tables of an incarnation's objects again, many together. That saves a scan most of its requests, and shows
 * it what a lost or unreadable object held. Nothing waits for a directory, and one that fails is not sent again.
 */
final class DirectoryWriter {
    /** A directory leaves before it is full if no object has been stored for this long. */
    private static final Duration QUIET = Duration.ofSeconds(1);

    private static final Duration MAX_WAIT = Duration.ofSeconds(5);

    /** With many shards, this keeps the work of loading one directory to a few milliseconds. */
    private static final int MAX_RUNS = 1 << 16;

    private final ServiceContext context;
    private final Loop loop;
    private final ObjectIndex catalog;
    private final List<Table> tables = new ArrayList<>();
    private int runs;
    private long firstAtNs;
    private long lastAtNs;

    DirectoryWriter(ServiceContext context, ObjectIndex catalog) {
        this.context = context;
        this.loop = context.loop();
        this.catalog = catalog;
    }

    void add(Table stored) {
        lastAtNs = loop.nowNs();
        firstAtNs = tables.isEmpty() ? lastAtNs : firstAtNs;
        tables.add(stored);
        runs += stored.runs().size();
        if (tables.size() >= context.tuning().directoryObjects() || runs >= MAX_RUNS) {
            flush();
        }
    }

    void flushIfDue() {
        if (!tables.isEmpty() && (loop.hasElapsed(lastAtNs, QUIET) || loop.hasElapsed(firstAtNs, MAX_WAIT))) {
            flush();
        }
    }

    private void flush() {
        tables.sort(Comparator.comparingLong(Table::sequence));
        Keys.Directory directory = Keys.directory(
                catalog.incarnation(),
                tables.getFirst().sequence(),
                tables.getLast().sequence());
        loop.when(
                context.bucket().put(directory.key(), Table.joinDirectory(tables)),
                done -> catalog.add(directory),
                failure -> {});
        tables.clear();
        runs = 0;
    }
}
