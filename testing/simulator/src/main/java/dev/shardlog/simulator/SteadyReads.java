package dev.shardlog.simulator;

import dev.shardlog.cluster.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Gets and searches through every writer and indexer, while a counter in some documents rises. Each answer must be quick, and
 * show the count that was acknowledged, with a refresh, before the request.
 */
public final class SteadyReads {
    private static final Duration PERIOD = Duration.ofMillis(200);
    private static final int DOCUMENTS = 6;

    private final SimCluster cluster;
    private final Http http;
    private final long[] counts = new long[DOCUMENTS];
    private final List<String> failures = new ArrayList<>();
    private long longestNs;
    private long answers;
    private boolean running = true;

    /** Loads the documents, and sends nothing more until {@link #start}. */
    public SteadyReads(SimCluster cluster) {
        this.cluster = cluster;
        this.http = new Http(cluster, "shopper");
        for (int id = 0; id < DOCUMENTS; id++) {
            http.await("PUT /shop/_doc/" + id + "?refresh=true", "{\"n\":0}");
        }
    }

    void start() {
        List<String> nodes = cluster.names(Role.WRITER, Role.INDEXER);
        http.node.every(PERIOD, () -> {
            if (running) {
                nodes.forEach(this::read);
            }
        });
        for (int id = 0; id < DOCUMENTS; id++) {
            raise(id);
        }
    }

    /** Only reads, through the nodes that a load balancer would choose at the time. */
    public void startThrough(Predicate<String> inService) {
        http.node.every(
                PERIOD,
                () -> cluster.names(Role.WRITER, Role.INDEXER).stream()
                        .filter(name -> running && inService.test(name))
                        .forEach(this::read));
    }

    private void raise(int id) {
        long next = counts[id] + 1;
        long sentNs = cluster.world().nowNs();
        http.send("PUT /shop/_doc/" + id + "?refresh=true", "{\"n\":" + next + "}", answer -> {
            note(sentNs, answer);
            if (answer.isOk() && running) {
                counts[id] = next;
                http.after(PERIOD.multipliedBy(DOCUMENTS), () -> raise(id));
            }
        });
    }

    private void read(String node) {
        int id = http.node.random().nextInt(DOCUMENTS);
        expect(node, "GET /shop/_doc/" + id, "", "/_source/n", counts[id]);
        expect(
                node,
                "POST /shop/_search",
                "{\"query\":{\"ids\":{\"values\":[\"" + id + "\"]}}}",
                "/hits/hits/0/_source/n",
                counts[id]);
    }

    private void expect(String node, String route, String body, String pointer, long least) {
        long sentNs = cluster.world().nowNs();
        http.sendTo(node, route, body, null, answer -> {
            note(sentNs, answer);
            answer.require(
                    !answer.isOk() || answer.json().at(pointer).asLong(-1) >= least, "a read shows the count " + least);
        });
    }

    private void note(long sentNs, Http.Answer answer) {
        answers++;
        longestNs = Math.max(longestNs, cluster.world().nowNs() - sentNs);
        if (!answer.isOk()) {
            failures.add(answer.toString());
        }
    }

    /** Stops, waits for the last answers, and returns the longest wait. It throws if a request has failed. */
    public Duration finish() {
        running = false;
        cluster.world().runUntil(Duration.ofMinutes(1), http, http::isIdle);
        if (answers == 0 || !failures.isEmpty()) {
            throw new AssertionError(failures.size() + " of " + answers + " requests failed, such as "
                    + failures.subList(0, Math.min(2, failures.size())));
        }
        return Duration.ofNanos(longestNs);
    }
}
