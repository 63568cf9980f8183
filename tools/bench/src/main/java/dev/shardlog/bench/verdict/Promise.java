package dev.shardlog.bench.verdict;

import java.util.Locale;

/** What every run must show, whatever its scenario. */
public enum Promise {
    ACKNOWLEDGED_WRITES_ARE_SAVED("every acknowledged write is in the log, at its position, unchanged"),
    NOTHING_IS_DOUBLED_OR_INVENTED("no write is in the log twice, and none that was never sent"),
    POSITIONS_ARE_DENSE("positions have no gaps"),
    TIMESTAMPS_NEVER_FALL("timestamps never go backward"),
    PRODUCER_ORDER_HOLDS("each producer's writes keep their order"),
    REAL_TIME_ORDER_HOLDS("a write follows all that were acknowledged before it was sent"),
    A_POSITION_HAS_ONE_BACKEND("a segment has one backend, and never reappears"),
    CONSUMERS_AGREE("all consumers see the same log"),
    CLEANUP_WAITS_FOR_CONSUMERS("nothing is deleted that a consumer still needs"),
    RESENDS_GET_THE_SAME_ACKS("a resend gets the same acknowledgement"),
    WRITES_FINISH("every write is acknowledged in the end"),
    GETS_ARE_FRESH("each get matches the log at some moment during the call"),
    HITS_MATCH_THEIR_SEARCH("every hit matches its search, once and in order"),
    SEARCHES_EQUAL_REPLAY("a sample of searches finds what a replay of the log does"),
    INDEX_EQUALS_REPLAY("the index equals an independent replay of the log"),
    REPLICAS_AGREE("all replicas of a shard hold the same documents"),
    SWITCHES_CONVERGE("every shard ends on the backend last ordered"),
    THE_CLUSTER_HEALS("the cluster turns green again by itself"),
    NO_PROCESS_DIES("no process died by itself"),
    FAULTS_ARE_APPLIED("every fault was really applied"),
    GENERATOR_KEEPS_TIME("the load was sent on time");

    private final String words;

    Promise(String words) {
        this.words = words;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String words() {
        return words;
    }
}
