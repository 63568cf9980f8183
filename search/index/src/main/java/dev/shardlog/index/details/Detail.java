package dev.shardlog.index.details;

import dev.shardlog.index.hits.TopHits;
import java.io.IOException;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** One thing to show of hits. */
interface Detail {
    /** @param into an object for each hit, whose members that hit will get */
    void add(List<TopHits.Candidate> hits, List<ObjectNode> into) throws IOException;
}
