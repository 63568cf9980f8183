package dev.shardlog.gateway.operate;

import dev.shardlog.client.api.SettingList;
import dev.shardlog.cluster.ChangeFeed;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Economy;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.cluster.UpgradeDoubts;
import dev.shardlog.gateway.calls.Operators;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.JsonBody;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Periods;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Shows and changes the settings of a running cluster. */
public final class SettingsEndpoints {
    private static final String FORMAT = "format";
    private static final String RETENTION = "retention";
    private static final String REPLICAS = "replicas";
    private static final String PARTITIONS = "partitions";
    private static final String CHANGES = "changes";
    private static final String OBJECT_LOG = "object_log";
    private static final String ZONE_READS = "zone_reads";
    private static final String COMPRESSION = "compression";
    private static final String ARCHIVE = "archive";
    private static final String BROKER_RETENTION = "broker_retention";
    private static final String DOUBTS = "doubts";
    private static final int MOST_REPLICAS = 1000;
    private static final Duration LONGEST_RETENTION = Duration.ofDays(36_500);

    private final Operators operators;
    private final Surveyor surveyor;

    public SettingsEndpoints(Operators operators, Surveyor surveyor) {
        this.operators = operators;
        this.surveyor = surveyor;
    }

    public CompletableFuture<Reply> list(ApiCall call) {
        return surveyor.synced().thenApply(SettingsEndpoints::reply);
    }

    public CompletableFuture<Reply> set(ApiCall call) {
        JsonBody body = JsonBody.parse(
                call.body(),
                FORMAT,
                RETENTION,
                REPLICAS,
                PARTITIONS,
                CHANGES,
                OBJECT_LOG,
                COMPRESSION,
                ARCHIVE,
                BROKER_RETENTION,
                DOUBTS,
                ZONE_READS);
        Long retentionMillis = millis(body, RETENTION);
        Long brokerRetentionMillis = millis(body, BROKER_RETENTION);
        return surveyor.synced()
                .thenCompose(state -> operators.commit(
                        call,
                        new SettingsCommand.Configure(
                                body.has(FORMAT) ? format(body.text(FORMAT), state) : null,
                                retentionMillis,
                                count(body, REPLICAS, MOST_REPLICAS),
                                count(body, PARTITIONS, state.shards().size()),
                                flag(body, CHANGES, "true", "false"),
                                flag(body, OBJECT_LOG, "thrifty", "fast"),
                                isCompression(body, "true"),
                                flag(body, ARCHIVE, "on", "off"),
                                brokerRetentionMillis,
                                flag(body, DOUBTS, "held", "accepted"),
                                isCompression(body, "false"),
                                flag(body, ZONE_READS, "writers", "bucket"))))
                .thenApply(SettingsEndpoints::reply);
    }

    private static @Nullable Integer count(JsonBody body, String key, int most) {
        return body.has(key) ? Settings.parseCount(key, body.text(key), most) : null;
    }

    private static @Nullable Boolean flag(JsonBody body, String key, String yes, String no) {
        if (body.has(key) && !List.of(yes, no).contains(body.text(key))) {
            throw Failure.invalid("'" + key + "' must be " + yes + " or " + no + ", not " + body.text(key));
        }
        return body.has(key) ? body.text(key).equals(yes) : null;
    }

    private static @Nullable Boolean isCompression(JsonBody body, String value) {
        if (body.has(COMPRESSION) && !List.of("true", "false", "objects").contains(body.text(COMPRESSION))) {
            throw Failure.invalid(
                    "'" + COMPRESSION + "' must be objects, true or false, not " + body.text(COMPRESSION));
        }
        return body.has(COMPRESSION) ? body.text(COMPRESSION).equals(value) : null;
    }

    private static int format(String text, ClusterState state) {
        if (text.equals("latest")) {
            return latestFormat(state);
        }
        if (!text.matches("[0-9]{1,9}")) {
            throw Failure.invalid("'" + FORMAT + "' must be 'latest' or a number, not " + text);
        }
        return Integer.parseInt(text);
    }

    private static @Nullable Long millis(JsonBody body, String key) {
        if (!body.has(key)) {
            return null;
        }
        return Periods.parse(body.text(key))
                .filter(period -> period.compareTo(LONGEST_RETENTION) <= 0)
                .orElseThrow(() -> Failure.invalid("'" + key + "' must be " + Periods.EXPECTED + ", up to "
                        + LONGEST_RETENTION.toDays() + "d, not " + body.text(key)))
                .toMillis();
    }

    /** Not this node's own, which may be the one that is left to upgrade. */
    private static int latestFormat(ClusterState state) {
        return state.members().values().stream()
                .filter(member -> member.liveness() != Liveness.LOST)
                .mapToInt(Member::format)
                .reduce(state.format(), Math::max);
    }

    private static Reply reply(ClusterState state) {
        Map<String, String> settings = new TreeMap<>(Map.of(
                ARCHIVE,
                LogArchive.isOn(state) ? "on" : "off",
                BROKER_RETENTION,
                Periods.spell(LogArchive.brokerRetentionMillis(state)),
                COMPRESSION,
                Economy.alwaysCompresses(state) ? "true" : Economy.neverCompresses(state) ? "false" : "objects",
                OBJECT_LOG,
                Economy.isThrifty(state) ? "thrifty" : "fast",
                ZONE_READS,
                Economy.readsFromWriters(state) ? "writers" : "bucket",
                FORMAT,
                String.valueOf(state.format()),
                RETENTION,
                Periods.spell(state.settings().retentionMillis())));
        if (!state.layout().isEmpty()) {
            settings.put(CHANGES, Boolean.toString(ChangeFeed.isOn(state)));
            settings.put(REPLICAS, Settings.spellCount(state.settings().replicas()));
            settings.put(PARTITIONS, Settings.spellCount(state.settings().partitions()));
        }
        if (UpgradeDoubts.areHeld(state)) {
            settings.put(DOUBTS, "held");
        }
        int latest = latestFormat(state);
        return Replies.ok(new SettingList(
                settings, latest, latest > state.format() ? state.nodesBelowFormat(latest) : List.of()));
    }
}
