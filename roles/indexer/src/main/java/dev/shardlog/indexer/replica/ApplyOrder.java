package dev.shardlog.indexer.replica;

import dev.shardlog.indexer.apply.Feeds;

/** Whether a replica applies writes in the log's order, or lets some overtake, with the feeds to match. It lives on the loop. */
final class ApplyOrder {
    private final Feeds feeds;
    private final MappingProposals proposals;
    private final Passes passes;
    private boolean overtakes;
    private boolean passing;

    ApplyOrder(Feeds feeds, MappingProposals proposals, Passes passes) {
        this.feeds = feeds;
        this.proposals = proposals;
        this.passes = passes;
    }

    /** Overtakes while the metadata does not answer, and in a pass, and then goes back for what was skipped. Call between rounds. */
    void choose(long[] applied, long[] passFrom, long[] frontier) {
        long[] before = unread(applied, passFrom, frontier);
        // A pass waits for the reading that its new field needs. If it skipped that write, the costly backlog would
        // come first.
        passing = (passes.isOn(passFrom) && !proposals.isStalled()) || (passing && proposals.isReading());
        overtakes = passing || proposals.isStalled();
        long[] next = unread(applied, passFrom, frontier);
        for (int slot = 0; slot < next.length; slot++) {
            if (next[slot] != before[slot]) {
                feeds.read(slot, next[slot]);
            }
        }
    }

    /** Where the next round goes on. */
    long[] unread(long[] applied, long[] passFrom, long[] frontier) {
        return passing ? passFrom : overtakes ? frontier : applied;
    }

    boolean isOutdated() {
        return overtakes != (passing || proposals.isStalled());
    }

    boolean overtakes() {
        return overtakes;
    }

    boolean isPassing() {
        return passing;
    }
}
