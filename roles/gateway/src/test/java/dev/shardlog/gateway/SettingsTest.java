package dev.shardlog.gateway;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.SettingList;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Release;
import dev.shardlog.loglet.Registry.Liveness;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class SettingsTest {
    private static final int NOW = Release.CURRENT.format();

    private final Served served = new Served(0, Gateway.LIMITS);

    @AfterEach
    void close() {
        served.close();
    }

    private Served.Answer set(String body) {
        return served.send("PUT", "/_log/settings", body);
    }

    /** Every node but these joins again, with a release that knows the next format. */
    private void upgradeAllBut(String... names) {
        served.change(cluster -> {
            cluster.state.settings().expected().forEach((name, role) -> {
                if (!cluster.state.members().containsKey(name)) {
                    cluster.join(name, role);
                }
                Member old = requireNonNull(cluster.state.members().get(name));
                int format = List.of(names).contains(name) ? NOW : NOW + 1;
                cluster.apply(new MemberCommand.Join(
                        new Member(
                                name,
                                role,
                                old.zone(),
                                old.backend(),
                                old.address(),
                                "",
                                old.incarnation() + 1,
                                Liveness.UP,
                                format,
                                "",
                                false,
                                0,
                                0),
                        old.incarnation()));
            });
        });
    }

    @Test
    void theSettingsOfTheBillAreStoredAndTakenBack() {
        assertThat(served.api
                        .set(Map.of("object_log", "thrifty", "compression", "true"))
                        .join()
                        .settings())
                .containsEntry("object_log", "thrifty")
                .containsEntry("compression", "true");
        set("{'object_log': 'cheap'}").isRefusal(400, "thrifty or fast");
        assertThat(served.api
                        .set(Map.of("object_log", "fast", "compression", "false"))
                        .join()
                        .settings())
                .containsEntry("object_log", "fast")
                .containsEntry("compression", "false");
        assertThat(served.api.set(Map.of("zone_reads", "writers")).join().settings())
                .containsEntry("zone_reads", "writers");
        set("{'compression': 'some'}").isRefusal(400, "objects, true or false");
        assertThat(served.api.set(Map.of("compression", "objects")).join().settings())
                .containsEntry("compression", "objects");
    }

    @Test
    void settingsChangeAllOrNone() {
        assertThat(served.api.settings().join())
                .isEqualTo(new SettingList(
                        Map.of(
                                "archive",
                                "on",
                                "broker_retention",
                                "45m",
                                "compression",
                                "objects",
                                "zone_reads",
                                "bucket",
                                "format",
                                String.valueOf(NOW),
                                "object_log",
                                "fast",
                                "retention",
                                "1s"),
                        NOW,
                        List.of()));
        assertThat(served.api
                        .set(Map.of("format", "latest", "retention", "168h"))
                        .join()
                        .settings())
                .isEqualTo(Map.of(
                        "archive",
                        "on",
                        "broker_retention",
                        "45m",
                        "compression",
                        "objects",
                        "zone_reads",
                        "bucket",
                        "format",
                        String.valueOf(NOW),
                        "object_log",
                        "fast",
                        "retention",
                        "7d"));
        set("{'retention': 'long'}").isRefusal(400, "a period such as");
        set("{'retention': '999999999d'}").isRefusal(400, "up to 36500d");
        set("{'colour': 'red'}").isRefusal(400, "colour");
        set("{'format': 'newest'}").isRefusal(400, "'latest' or a number");
        set("{'archive': 'false'}").isRefusal(400, "must be on or off");
        set("{'retention': '5s', 'format': '0'}").isRefusal(409, "cannot be lowered");
        assertThat(served.<Long>look(cluster -> cluster.state.settings().retentionMillis()))
                .isEqualTo(Duration.ofDays(7).toMillis());
        assertThat(served.<String>look(
                        cluster -> cluster.state.history().getLast().what()))
                .isEqualTo("set the retention to 7d");
        set("{'broker_retention': 'never'}").isRefusal(400, "'broker_retention' must be a period");
        Map<String, String> changed = Map.of("archive", "off", "broker_retention", "3h");
        assertThat(served.api.set(changed).join().settings()).containsAllEntriesOf(changed);
    }

    @Test
    void theLatestFormatWaitsForEveryNode() {
        upgradeAllBut("writer-1");
        assertThat(served.api.settings().join().behind()).containsExactly("writer-1");
        set("{'format': 'latest'}").isRefusal(409, "format " + (NOW + 1) + " is not known to writer-1");
        upgradeAllBut();
        assertThat(served.api.set(Map.of("format", "latest")).join().settings())
                .containsEntry("format", String.valueOf(NOW + 1));
    }
}
