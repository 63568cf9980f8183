package dev.shardlog.query;

import dev.shardlog.query.messages.JsonReply;

/** A second search, which completes the reply to the first. */
interface FollowUp {
    /** Its body. */
    byte[] search();

    /** The first reply, with what the second has added. */
    JsonReply join(JsonReply second);
}
