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
    void choose(long[] applied, long[] frontier) {
        // A pass waits for the reading that its new field needs. If it skipped that write, the costly backlog would
        // come first.
        passing = (passes.isOn(frontier) && !proposals.isStalled()) || (passing && proposals.isReading());
        if (isOutdated()) {
            overtakes = !overtakes;
            for (int slot = 0; slot < applied.length; slot++) {
                if (applied[slot] < frontier[slot]) {
                    feeds.read(slot, overtakes ? frontier[slot] : applied[slot]);
                }
            }
        }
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
