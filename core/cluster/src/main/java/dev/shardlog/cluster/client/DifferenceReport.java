package dev.shardlog.cluster.client;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a copy of the metadata that has failed its checksum in the node's health, for long enough to be seen. */
public final class DifferenceReport {
    private static final Logger LOG = LoggerFactory.getLogger(DifferenceReport.class);
    private static final Duration SHOWN_FOR = Duration.ofMinutes(1);

    private final Loop loop;
    private List<String> problems = List.of();
    private long foundNs;

    public DifferenceReport(Loop loop) {
        this.loop = loop;
    }

    public void found(long version) {
        String problem =
                "its copy of the metadata failed its checksum at version " + version + ", so it takes a new one";
        LOG.warn("This node finds that {}", problem);
        problems = List.of(problem);
        foundNs = loop.nowNs();
    }

    public List<String> problems() {
        return problems.isEmpty() || loop.hasElapsed(foundNs, SHOWN_FOR) ? List.of() : problems;
    }
}
