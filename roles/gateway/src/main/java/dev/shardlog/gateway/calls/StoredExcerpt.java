package dev.shardlog.gateway.calls;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.client.api.LogPage;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.reader.Page;
import java.util.List;

/** A labelled page of the real log. It is packed without decoding a write, since the packed form holds them as stored. */
record StoredExcerpt(Page page) implements Excerpt {
    @Override
    public LogPage decode(int limit) {
        List<LogRecord> records = page.records(count(limit));
        for (int i = 0; i < records.size(); i++) {
            require(records.get(i).position() == page.from() + i, "a page skips no position");
        }
        return new LogPage(records, page.from() + records.size(), segment(), backend());
    }

    @Override
    public byte[] pack(int limit) {
        int count = count(limit);
        return LogPage.pack(
                page.from() + count,
                segment(),
                backend(),
                page.timestamps(count),
                page.rules(count),
                page.writes(count));
    }

    @Override
    public long bytes() {
        return page.bytes();
    }

    private int count(int limit) {
        return (int) Math.min(limit, page.next() - page.from());
    }

    private String segment() {
        return page.isEmpty() ? "" : page.segment().label();
    }

    private String backend() {
        return page.isEmpty() ? "" : page.segment().backend();
    }
}
