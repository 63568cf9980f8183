package dev.shardlog.cluster;

import dev.shardlog.runtime.Since;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Every kind of {@linkplain ClusterState#values value} in the metadata. The class that uses a constant says what its bytes are.
 * The texts are pinned like any format, so a new constant needs its {@code @Since}.
 */
public enum ValueKey {
    // Nodes and their disks
    SEATING("seating", Trait.OF_THESE_NODES),
    @Since(Voters.LEVEL)
    VOTERS("voters", Trait.OF_THESE_NODES),
    ERAS("eras", Trait.BOOKKEEPING),
    ERA_DISPUTE("eras/dispute", Trait.BOOKKEEPING),
    RESTARTS("restarts/", Trait.OF_THESE_NODES),
    STOPPING("stopping/", Trait.OF_THESE_NODES),
    ENDED_RUNS("ended-runs", Trait.OF_THESE_NODES),
    LOST_DISKS("lost-disks/", Trait.OF_THESE_NODES),
    INCARNATIONS("incarnations/", Trait.OF_THESE_NODES),
    MAPPING_ROOMS("mapping-rooms", Trait.OF_THESE_NODES),
    SHARD_WEIGHTS("shard-weights", Trait.BOOKKEEPING),
    LAYOUT_WAITS("layout-waits", Trait.OF_THESE_NODES),

    // Time
    ELAPSED("elapsed/millis", Trait.BOOKKEEPING),
    SEGMENT_AGES("elapsed/open/", Trait.BOOKKEEPING),
    IDLE_TIMES("idle-time/", Trait.BOOKKEEPING),
    WRONG_DATES("wrong-dates", Trait.BOOKKEEPING),
    @Since(OrderCeiling.LEVEL)
    ORDER_CEILING("order-ceiling", Trait.BOOKKEEPING),
    @Since(PlannedHosts.LEVEL)
    PLANNED_HOSTS("planned-hosts", Trait.OF_THESE_NODES),

    // How far the log reaches
    STORED_TAILS("tails", Trait.OF_THESE_NODES),
    RECOVERED_ENDS("recovered-ends", Trait.OF_THESE_NODES),
    EPOCH_STARTS("epoch-starts", Trait.OF_THESE_NODES),
    REFUSED_LINKS("refused-links/", Trait.OF_THESE_NODES),
    SHORTFALLS("shortfalls/", Trait.OF_THESE_NODES),
    @Since(6)
    ACCEPTED_RECOVERY("accepted-recovery", Trait.OF_THESE_NODES),
    LOST_WRITES("lost-writes", Trait.BOOKKEEPING),

    // Buckets
    BUCKETS("buckets/", Trait.OF_THESE_NODES),
    BUCKET_LABELS("buckets/backends/", Trait.OF_THESE_NODES),
    FORMER_BUCKETS("former-buckets/", Trait.OF_THESE_NODES),
    FORMER_LABELS("former-labels/", Trait.OF_THESE_NODES),
    @Since(BundledStore.LEVEL)
    BUNDLED_ADDRESSES("bundled-addresses", Trait.OF_THESE_NODES),
    @Since(6)
    BUCKET_ADDRESSES("bucket-addresses/", Trait.OF_THESE_NODES),
    BUCKET_MARKS("marks/", Trait.OF_THESE_NODES),
    EXPIRING_BUCKETS("expiring-buckets/", Trait.OF_THESE_NODES),
    ACCEPTED_LOSSES("accepted-losses/", Trait.OF_THESE_NODES),
    SPARE_RUNS("spare-runs/", Trait.OF_THESE_NODES),

    // The archive, recoveries and the mirror
    ARCHIVE("archive", Trait.BOOKKEEPING),
    ARCHIVE_DEBT("archive/debt", Trait.BOOKKEEPING),
    ARCHIVE_NAMES("archive/names", Trait.BOOKKEEPING),
    ARCHIVE_DOUBT("archive/doubt", Trait.OF_THESE_NODES),
    JOINED_BROKERS("archive/joined/", Trait.OF_THESE_NODES),
    NOTED_BROKERS("archive/noted/", Trait.OF_THESE_NODES),
    RECOVERIES("recoveries", Trait.BOOKKEEPING),
    DELETIONS_IN_DOUBT("deletions-in-doubt", Trait.BOOKKEEPING),
    SERVERS_WITHOUT_DROPS("servers-without-drops", Trait.BOOKKEEPING),
    MIRROR_ORDER("mirror/order"),
    MIRROR_ACCESS("mirror/access"),
    MIRROR_MARK("mirror/mark", Trait.BOOKKEEPING),
    MIRROR_PROGRESS("mirror/progress", Trait.BOOKKEEPING),
    @Since(Mirror.STOP_LEVEL)
    MIRROR_REPLACED("mirror/replaced"),

    // Settings, tokens and producers
    CHANGE_FEED("changes"),
    LOG_ARCHIVE("log-archive"),
    BROKER_RETENTION("log-archive/broker-retention"),
    THRIFTY("thrifty"),
    COMPRESSION("compression"),
    NO_COMPRESSION("no-compression"),
    READS_FROM_WRITERS("reads-from-writers"),
    UPGRADE_DOUBTS("doubts-held"),
    TOKENS("token/"),
    PRODUCERS("producers/", Trait.BOOKKEEPING),

    // Indexes and their mappings
    INDEXES("indexes/"),
    INDEXES_COMPLETE("indexes-complete", Trait.BOOKKEEPING),
    FIELDS("fields/", Trait.BOOKKEEPING),
    FIELDS_TURN("fields-turn", Trait.BOOKKEEPING),
    HIDDEN_FIELDS("hidden/", Trait.BOOKKEEPING),
    SHORTAGES("shortages/"),
    TEMPLATES("templates/"),
    TEMPLATE_BODIES("template-bodies/"),
    COMMON_REFRESH("refreshed", Trait.BOOKKEEPING),
    REFRESHES("refreshed/", Trait.BOOKKEEPING),

    // Names and aliases
    NAMES("names/"),
    NAMES_TURN("names-turn", Trait.BOOKKEEPING),
    HELD_NAMES("reserved/", Trait.OF_THESE_NODES),
    CLEARING("clearing/", Trait.BOOKKEEPING),
    RETIRED("retired/", Trait.BOOKKEEPING),
    ALIASES_VERSION("aliases-version"),
    FORMER_ALIASES("former/", Trait.BOOKKEEPING),
    DELETIONS("deletions/", Trait.BOOKKEEPING),
    @Since(6)
    DROP_BOUNDS("drop-bounds", Trait.BOOKKEEPING),
    ASKED_DELETIONS("asked-deletions/", Trait.BOOKKEEPING),
    TERM_CHANGES("term-changes/", Trait.BOOKKEEPING),

    // Snapshots and jobs
    SNAPSHOTS("snapshots/", Trait.BOOKKEEPING),
    SNAPSHOT_MOVES("snapshot-moves", Trait.BOOKKEEPING),
    BASES("bases/", Trait.BOOKKEEPING),
    LOG_HOLDS("log-holds/", Trait.BOOKKEEPING),
    LOG_HOLDS_TURN("log-holds-turn", Trait.BOOKKEEPING),
    JOBS("jobs/", Trait.BOOKKEEPING);

    enum Trait {
        /** It is about these nodes, their buckets, or segments on them. A {@link Promotion} drops it. */
        OF_THESE_NODES,

        /**
         * No answer waits for its change to be archived. Either a recovery can do without that change, or it comes with one that is
         * awaited, as a new field changes its index's value too.
         */
        BOOKKEEPING
    }

    private final String text;

    @SuppressWarnings("ImmutableEnumChecker") // List.of
    private final List<Trait> traits;

    ValueKey(String text, Trait... traits) {
        this.text = text;
        this.traits = List.of(traits);
    }

    /** The key, or the start of many if it ends in a slash. */
    public String text() {
        return text;
    }

    public boolean covers(String key) {
        return text.endsWith("/") ? key.startsWith(text) : key.equals(text);
    }

    /** Whether a change of it moves {@link ArchiveState#namesVersion}. It does unless a trait says why it need not. */
    boolean decidesAnswers() {
        return !traits.contains(Trait.BOOKKEEPING) && !traits.contains(Trait.OF_THESE_NODES);
    }

    static Stream<ValueKey> with(Trait trait) {
        return Arrays.stream(values()).filter(key -> key.traits.contains(trait));
    }
}
