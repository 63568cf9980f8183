package dev.shardlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.Health;
import dev.shardlog.client.api.Health.Color;
import dev.shardlog.client.api.Status;
import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.HistoryEvent;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Destination;
import dev.shardlog.log.Link;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HealthTest {
    @AutoClose
    private final Served served = new Served();

    private void assertHealth(Color color, String... reasons) {
        Health health = served.api.health().join();
        assertThat(health.status()).as("%s", health).isEqualTo(color);
        for (String reason : reasons) {
            assertThat(health.reasons()).anySatisfy(given -> assertThat(given).contains(reason));
        }
    }

    private Served.Answer declareLost(String node) {
        return served.send("POST", "/_cluster/nodes/" + node + "/_declare_lost", "");
    }

    @Test
    void greenWhenEveryNodeIsUpAndCaughtUp() {
        assertThat(served.get("/_cluster/health").text())
                .startsWith("{\"status\":\"green\",\"reasons\":[],")
                .contains("\"active_shards\":8,");
        served.change(cluster -> cluster.conditions.put("broker-2", new Condition("copying 3 segments", Map.of())));
        assertHealth(Color.YELLOW, "broker-2 waits: copying 3 segments");
        assertThat(served.get("/_cluster/health?wait_for_status=yellow").status())
                .isEqualTo(200);
        assertThat(served.get("/_cluster/health?wait_for_status=green&timeout=1ms")
                        .status())
                .isEqualTo(408);
    }

    @Test
    void aRestartedBrokerKeepsItYellowUntilNoOpenSegmentNamesItsOldRun() {
        served.change(cluster -> cluster.down("broker-1"));
        assertHealth(Color.YELLOW, "broker-1 is down");
        served.change(cluster -> cluster.join("broker-1", Role.BROKER));
        assertHealth(Color.YELLOW, "fewer than three copies in shards 0-3");
        served.change(cluster -> {
            for (int shard = 0; shard < FakeCluster.SHARDS; shard++) {
                cluster.cut(shard, "brokers");
            }
        });
        assertHealth(Color.GREEN);
    }

    @Test
    void redWhenAWriterIsSilent() {
        served.change(cluster -> cluster.silent.add("writer-2"));
        assertHealth(Color.RED, "no writes are taken by shards 2-3");
    }

    @Test
    void redWhenAWriterThatAnswersGetsNoWriteConfirmed() {
        served.change(
                cluster -> cluster.conditions.put("writer-2", new Condition("", Map.of(), List.of(), List.of(3))));
        assertHealth(Color.RED, "no writes are taken by shard 3");
    }

    @Test
    void aDeadBackendIsRedOnlyForTheShardsOnIt() {
        served.change(cluster -> cluster.down("object-store-1", "object-store-2"));
        assertHealth(Color.YELLOW, "object-store-1 is down");
        served.change(cluster -> {
            cluster.cut(1, "objects");
            cluster.checkpoint(1);
        });
        assertHealth(Color.RED, "no writes are taken by shard 1", "1 of 3 object stores");
    }

    @Test
    void aBackendWithOnlyAnAnnouncedSegmentIsStillNeeded() {
        served.change(cluster -> {
            cluster.apply(new MemberCommand.Assign(List.of(new MemberCommand.Assign.Move(1, 1, "writer-2"))));
            Destination at = new Destination("objects", new Placement(List.of(new Holder("object-log-1", 1))));
            cluster.apply(new ChainCommand.Announce(List.of(Segment.announcement(1, 2, at))));
            cluster.down("object-store-1", "object-store-2");
        });
        assertHealth(Color.RED, "no writes are taken by shard 1", "1 of 3 object stores");
        assertThat(served.api.backends().join().backends())
                .filteredOn(backend -> backend.name().equals("objects"))
                .singleElement()
                .satisfies(backend -> assertThat(backend.segments()).isOne());
    }

    @Test
    void redOnlyOnceNoReplicaAnswers() {
        served.change(cluster -> cluster.down("indexer-1"));
        assertHealth(Color.YELLOW, "indexer-1 is down");
        served.change(cluster -> cluster.conditions.put("indexer-2", Condition.STARTING));
        assertHealth(Color.RED, "no replica answers queries for shards 0-3");
    }

    @Test
    void withoutTheMetadataItAsksTheWritersThemselvesAndSaysWhatIsAwaited() {
        served.change(cluster -> {
            cluster.metadataDown = true;
            cluster.metadataWaits.put(new Address("metadata-2", 1), "waiting for metadata-3");
        });
        assertHealth(Color.RED, "no search is answered", "metadata store does not answer", "waiting for metadata-3");
        assertThat(served.api.status().join().unwritable()).isEmpty();
        served.change(cluster -> cluster.silent.add("writer-1"));
        Status status = served.api.status().join();
        assertThat(status.confirmed()).isFalse();
        assertThat(status.unwritable()).containsExactly(0, 1);

        served.api.declareLost("metadata-3").join();
        assertThat(served.<Boolean>look(cluster -> cluster.metadataWaits.isEmpty()))
                .isTrue();
    }

    @Test
    void aLostMemberThatOthersWaitedForIsInTheHistory() {
        for (String member : List.of("metadata-3", "metadata-3:1")) {
            served.change(cluster -> cluster.metadataWaits.put(new Address("metadata-2", 1), "waiting for metadata-3"));
            served.api.declareLost(member).join();
        }
        assertThat(served.<List<HistoryEvent>>look(cluster -> cluster.state().history()))
                .extracting(event -> event.by() + " " + event.what())
                .containsExactly("cluster declared metadata-3 lost", "cluster declared metadata-3:1 lost");
    }

    @Test
    void onlyANodeThatIsDownCanBeDeclaredLost() {
        declareLost("nobody").isRefusal(404, "no node 'nobody'");
        declareLost("broker-1").isRefusal(409, "is up");
        served.change(cluster -> {
            cluster.down("broker-1", "broker-2");
            cluster.beforeCommits.add(() -> cluster.join("broker-2", Role.BROKER));
        });
        declareLost("broker-2").isRefusal(409, "started again");
        served.api.declareLost("broker-1").join();
        assertThat(served.api.status().join().nodes().subList(0, 2))
                .extracting(Status.NodeView::liveness)
                .containsExactly("lost", "up");
    }

    @Test
    void declaringBrokersLostNamesWhatWasOnlyOnThem() {
        served.change(cluster -> {
            cluster.fill(0, 7);
            cluster.cut(0, "brokers");
            cluster.down("broker-1", "broker-2", "broker-3");
        });
        assertThat(served.api.declareLost("broker-1").join().gone()).isEmpty();
        assertThat(served.api.declareLost("broker-2").join().gone())
                .contains("any write of shard 0 from position 7 on that had reached only broker-1, broker-2 is gone."
                        + " If its writer is gone too, the shard goes on from where broker-3 ends, after a gap in its"
                        + " positions. It waits instead if broker-3 has restarted, fell behind or has a gap, or if a writer or"
                        + " reader has seen a later position");
        assertThat(served.api.declareLost("broker-3").join().gone())
                .contains(
                        "positions 0-6 of shard 0 are gone: they were only on broker-1, broker-2, broker-3",
                        "every write of shard 0 from position 7 on is gone: it was only on broker-1, broker-2, broker-3");

        served.change(cluster -> {
            List.of("broker-4", "broker-5", "broker-6").forEach(name -> cluster.join(name, Role.BROKER));
            cluster.apply(new MemberCommand.Dismiss("broker-1"));
        });
        assertThat(served.api.health().join().reasons())
                .contains(
                        "broker-1 is lost",
                        "positions 0-6 of shard 0 are gone: they were only on broker-1, broker-2, broker-3");
    }

    @Test
    void metricsShowTheClusterAndThisNodesRequests() {
        served.change(cluster -> {
            cluster.fill(0, 7);
            cluster.conditions.put("broker-1", new Condition("", Map.of("stored_bytes", 1234L)));
        });
        served.api.registerConsumer("audit").join();
        served.get("/_log/shards/9/records");
        assertThat(served.get("/metrics").text().lines())
                .contains(
                        "shardlog_health{status=\"green\"} 1.0",
                        "shardlog_shards{backend=\"brokers\"} 4.0",
                        "shardlog_shards{backend=\"objects\"} 0.0",
                        "shardlog_consumer_lag{consumer=\"audit\"} 7.0",
                        "shardlog_node_stored_bytes{node=\"broker-1\",role=\"broker\"} 1234.0",
                        "shardlog_http_request_seconds_count{route=\"GET /_log/shards/{shard}/records\",status=\"404\"} 1");
        served.api.removeConsumer("audit").join();
        assertThat(served.get("/metrics").text()).doesNotContain("audit");
    }

    @Test
    void theStatusSaysWhichFiguresAreUnknown() {
        served.api.registerConsumer("store").join();
        served.change(cluster -> {
            cluster.down("indexer-1", "indexer-2");
            cluster.silent.add("writer-2");
            Chain chain = cluster.state.shard(0).chain();
            Segment open = chain.open();
            Segment next = Segment.open(new SegmentId(0, chain.epoch(), 1), "brokers", open.placement(), 5);
            cluster.apply(new ChainCommand.Extend(
                    List.of(new Link(open.id(), new Segment.End(open.offsetOf(5), 77, 0), next)), List.of()));
        });
        Status status = served.api.status().join();
        assertThat(status.layout().isPartial()).isTrue();
        assertThat(status.consumers())
                .filteredOn(consumer -> !consumer.indexer())
                .singleElement()
                .matches(consumer -> consumer.lagPartial() && consumer.bytesPartial());
        assertThat(served.get("/metrics").text())
                .contains(
                        "shardlog_rejected_writes_partial 1.0",
                        "shardlog_consumer_lag_partial{consumer=\"store\"} 1.0",
                        "shardlog_consumer_bytes_partial{consumer=\"store\"} 1.0")
                .doesNotContain("shardlog_partition_documents");
    }

    @Test
    void anIndexerThatIsLostDoesNotCountAsTheOneThatStays() {
        served.change(cluster -> cluster.down("indexer-2"));
        served.api.declareLost("indexer-2").join();
        assertThat(served.send("DELETE", "/_cluster/nodes/indexer-1", "").status())
                .isEqualTo(409);
    }

    @Test
    void aBackendOnAnOutsideBucketIsNotJudgedByTheBundledStore() {
        served.change(cluster -> {
            for (Member service : cluster.state.members(Role.OBJECT_LOG)) {
                Member outside = service.with(9, service.liveness()).usingBucketKey("another");
                cluster.apply(new MemberCommand.Join(outside, service.incarnation()));
            }
            cluster.cut(1, "objects");
            cluster.checkpoint(1);
            cluster.down("object-store-1", "object-store-2");
            cluster.conditions.put("object-store-3", new Condition("", Map.of(Condition.FREE_BYTES, 0L)));
        });
        assertHealth(Color.YELLOW, "object-store-1 is down");
    }

    @Test
    void aSecondStoreCannotStopWhileTheLogIsOnBrokers() {
        assertThat(served.api.canStop("object-store-2").join().reasons()).noneMatch(why -> why.contains("store"));
        served.change(cluster -> cluster.down("object-store-1"));
        assertThat(served.api.canStop("object-store-2").join().reasons())
                .anyMatch(why -> why.startsWith("the object store needs 2 of"));
    }
}
