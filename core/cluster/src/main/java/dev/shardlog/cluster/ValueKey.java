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
    ERAS("eras"),
    ERA_DISPUTE("eras/dispute"),
    RESTARTS("restarts/", Trait.OF_THESE_NODES),
    STOPPING("stopping/", Trait.OF_THESE_NODES),
    ENDED_RUNS("ended-runs", Trait.OF_THESE_NODES),
    LOST_DISKS("lost-disks/", Trait.OF_THESE_NODES),
    INCARNATIONS("incarnations/", Trait.OF_THESE_NODES),
    MAPPING_ROOMS("mapping-rooms", Trait.OF_THESE_NODES),
    SHARD_WEIGHTS("shard-weights"),
    LAYOUT_WAITS("layout-waits", Trait.OF_THESE_NODES),

    // Time
    ELAPSED("elapsed/millis"),
    SEGMENT_AGES("elapsed/open/"),
    IDLE_TIMES("idle-time/"),
    WRONG_DATES("wrong-dates"),
    @Since(OrderCeiling.LEVEL)
    ORDER_CEILING("order-ceiling"),
    @Since(PlannedHosts.LEVEL)
    PLANNED_HOSTS("planned-hosts", Trait.OF_THESE_NODES),

    // How far the log reaches
    STORED_TAILS("tails", Trait.OF_THESE_NODES),
    RECOVERED_ENDS("recovered-ends", Trait.OF_THESE_NODES),
    EPOCH_STARTS("epoch-starts", Trait.OF_THESE_NODES),
    REFUSED_LINKS("refused-links/", Trait.OF_THESE_NODES),
    SHORTFALLS("shortfalls/", Trait.OF_THESE_NODES),
    LOST_WRITES("lost-writes"),

    // Buckets
    BUCKETS("buckets/", Trait.OF_THESE_NODES),
    BUCKET_LABELS("buckets/backends/", Trait.OF_THESE_NODES),
    FORMER_BUCKETS("former-buckets/", Trait.OF_THESE_NODES),
    FORMER_LABELS("former-labels/", Trait.OF_THESE_NODES),
    BUCKET_MARKS("marks/", Trait.OF_THESE_NODES),
    EXPIRING_BUCKETS("expiring-buckets/", Trait.OF_THESE_NODES),
    ACCEPTED_LOSSES("accepted-losses/", Trait.OF_THESE_NODES),
    SPARE_RUNS("spare-runs/", Trait.OF_THESE_NODES),

    // The archive, recoveries and the mirror
    ARCHIVE("archive"),
    ARCHIVE_DEBT("archive/debt"),
    ARCHIVE_NAMES("archive/names"),
    ARCHIVE_DOUBT("archive/doubt", Trait.OF_THESE_NODES),
    JOINED_BROKERS("archive/joined/", Trait.OF_THESE_NODES),
    NOTED_BROKERS("archive/noted/", Trait.OF_THESE_NODES),
    RECOVERIES("recoveries"),
    DELETIONS_IN_DOUBT("deletions-in-doubt"),
    SERVERS_WITHOUT_DROPS("servers-without-drops"),
    MIRROR_ORDER("mirror/order", Trait.DECIDES_ANSWERS),
    MIRROR_ACCESS("mirror/access"),
    MIRROR_MARK("mirror/mark"),
    MIRROR_PROGRESS("mirror/progress"),
    @Since(Mirror.STOP_LEVEL)
    MIRROR_REPLACED("mirror/replaced"),

    // Settings, tokens and producers
    CHANGE_FEED("changes", Trait.DECIDES_ANSWERS),
    LOG_ARCHIVE("log-archive", Trait.DECIDES_ANSWERS),
    BROKER_RETENTION("log-archive/broker-retention", Trait.DECIDES_ANSWERS),
    THRIFTY("thrifty"),
    COMPRESSION("compression"),
    NO_COMPRESSION("no-compression"),
    READS_FROM_WRITERS("reads-from-writers"),
    UPGRADE_DOUBTS("doubts-held"),
    TOKENS("token/", Trait.DECIDES_ANSWERS),
    PRODUCERS("producers/"),

    // Indexes and their mappings
    INDEXES("indexes/", Trait.DECIDES_ANSWERS),
    INDEXES_COMPLETE("indexes-complete"),
    FIELDS("fields/"),
    FIELDS_TURN("fields-turn"),
    HIDDEN_FIELDS("hidden/"),
    SHORTAGES("shortages/", Trait.DECIDES_ANSWERS),
    TEMPLATES("templates/"),
    TEMPLATE_BODIES("template-bodies/"),
    COMMON_REFRESH("refreshed"),
    REFRESHES("refreshed/"),

    // Names and aliases
    NAMES("names/", Trait.DECIDES_ANSWERS),
    NAMES_TURN("names-turn"),
    HELD_NAMES("reserved/", Trait.OF_THESE_NODES),
    CLEARING("clearing/"),
    RETIRED("retired/"),
    ALIASES_VERSION("aliases-version", Trait.DECIDES_ANSWERS),
    FORMER_ALIASES("former/"),
    DELETIONS("deletions/"),
    ASKED_DELETIONS("asked-deletions/"),
    TERM_CHANGES("term-changes/"),

    // Snapshots and jobs
    SNAPSHOTS("snapshots/"),
    SNAPSHOT_MOVES("snapshot-moves"),
    BASES("bases/"),
    LOG_HOLDS("log-holds/"),
    LOG_HOLDS_TURN("log-holds-turn"),
    JOBS("jobs/");

    enum Trait {
        /** It is about these nodes, their buckets, or segments on them. A {@link Promotion} drops it. */
        OF_THESE_NODES,

        /** A change of it moves {@link ArchiveState#namesVersion}. A new field needs no such mark, since it changes its index's value too. */
        DECIDES_ANSWERS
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

    static Stream<ValueKey> with(Trait trait) {
        return Arrays.stream(values()).filter(key -> key.traits.contains(trait));
    }
}
