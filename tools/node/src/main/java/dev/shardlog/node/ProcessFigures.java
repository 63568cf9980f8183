package dev.shardlog.node;

import com.sun.management.OperatingSystemMXBean;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.host.Credentials;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Adds the process's CPU time, its traffic with other zones, the end of its certificate and the state of its disk to whatever its role reports, and shows that report to the probes. */
final class ProcessFigures {
    private static final Duration PERIOD = Duration.ofMillis(250);

    private final OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private final Presence presence;
    private final Metadata metadata;
    private final Credentials credentials;
    private final Node node;
    private Condition condition = Condition.STARTING;
    private long cpuMicros;
    private long crossedBytes;
    private long plainBytes;
    private long queryBytes;

    private ProcessFigures(Loop loop, Metadata metadata, Presence presence, Node node) {
        this.metadata = metadata;
        this.node = node;
        this.credentials = node.credentials();
        this.presence = presence;
        loop.every(PERIOD, () -> {
            cpuMicros = system.getProcessCpuTime() / 1000;
            crossedBytes = credentials.zone().crossedBytes();
            plainBytes = credentials.zone().plainBytes();
            queryBytes = credentials.zone().queryBytes();
            Condition whole = complete(condition);
            presence.report(whole);
            node.probes()
                    .observe(metadata.state(), metadata.reachable(), presence.name(), presence.incarnation(), whole);
        });
    }

    static Presence addTo(Presence presence, Loop loop, Metadata metadata, Node node) {
        return presence.reportingTo(new ProcessFigures(loop, metadata, presence, node)::report);
    }

    private void report(Condition now) {
        condition = now;
        presence.report(complete(now));
    }

    private Condition complete(Condition ofRole) {
        Map<String, Long> figures = new TreeMap<>(node.figures());
        figures.put(Condition.CPU_MICROS, cpuMicros);
        figures.put(Condition.CROSS_ZONE_BYTES, crossedBytes);
        figures.put(Condition.CROSS_ZONE_PLAIN_BYTES, plainBytes);
        figures.put(Condition.CROSS_ZONE_QUERY_BYTES, queryBytes);
        List<String> problems = new ArrayList<>(node.diskMonitor().problems());
        if (node.diskMonitor().isHung()) {
            figures.put(Condition.DISK_HUNG, 1L);
        }
        problems.addAll(node.keyring().problems());
        credentials
                .tls()
                .ownAuthority()
                .ifPresent(start -> figures.put(Condition.OWN_AUTHORITY, start.getEpochSecond()));
        credentials
                .tls()
                .newestAuthority()
                .ifPresent(start -> figures.put(Condition.NEWEST_AUTHORITY, start.getEpochSecond()));
        credentials.tls().expiry().ifPresent(end -> {
            figures.put("certificate_expires_s", end.getEpochSecond());
            figures.put(
                    Condition.AUTHORITIES,
                    Integer.toUnsignedLong(credentials.tls().authoritiesDigest()));
            if (end.isBefore(Instant.EPOCH.plus(metadata.nowMicros(), ChronoUnit.MICROS))) {
                figures.put(Condition.CERTIFICATE_ENDED, 1L);
                problems.add("its certificate ended at " + end + ", so no new connection to it or from it can be made");
            }
        });
        return ofRole.with(figures, problems);
    }
}
