package dev.shardlog.indexer.apply;

import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import java.util.ArrayList;
import java.util.List;

/** What the writes of one round have done. */
final class RoundOutcomes {
    final List<RecentOutcomes.Run> runs = new ArrayList<>();
    int writes;
    int failed;
    long detailBytes;

    /** Where the latest failed write lies; empty if none did. Its reason may quote a document, so it is for no node's log. */
    String lastFailure = "";

    void add(int slot, int shard, LogRecord record, Outcome outcome) {
        RecentOutcomes.Run run = runs.isEmpty() ? null : runs.getLast();
        if (run == null || run.slot() != slot || run.from() + run.outcomes().size() != record.position()) {
            run = new RecentOutcomes.Run(slot, record.position(), new ArrayList<>());
            runs.add(run);
        }
        run.outcomes().add(outcome);
        writes++;
        detailBytes += outcome.detail().length;
        // A write that asks something has a sender who hears of its failure, and a claim is not for indexers.
        if (outcome.isRefusal()
                && Conditions.asksNothing(record.write())
                && record.write().op() != Op.CLAIM) {
            failed++;
            lastFailure = "shard " + shard + ", position " + record.position();
        }
    }
}
