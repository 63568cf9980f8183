package dev.shardlog.indexer.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.indexer.Model;
import dev.shardlog.indexer.Rig;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six copies of one partition, in three zones. */
class UploadersTest {
    private static void write(Rig rig, int writes, int keys) {
        for (int i = 0; i < writes; i++) {
            rig.append(Model.randomWrite("shop", rig.world.random(), keys));
        }
    }

    private static String uploader(Rig rig) {
        return Snapshot.of(rig.state, rig.state.layout().partitions().getFirst())
                .uploader();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void oneCopyOfTheSameZoneSucceedsAnUploaderThatIsDown(long seed) {
        Rig rig = new Rig(seed, 2, 6, 6, 1);
        for (int number = 1; number <= 6; number++) {
            rig.zones.put("indexer-" + number, "zone-" + number % 3);
        }
        rig.startAll().create("shop", Model.PROPERTIES);
        rig.bucket.setSpeed(SimBucket.Speed.S3);
        write(rig, 600, 400);
        rig.awaitCleanup();
        String first = uploader(rig);
        rig.nodes.get(first).kill();
        rig.commit(new MemberCommand.Judge(first, 1, Liveness.DOWN));
        Set<String> uploading = new TreeSet<>();
        var _ = rig.bucket.hold(call -> {
            if (call.verb() == SimBucket.Verb.PUT) {
                uploading.add(call.node());
            }
            return false;
        });

        write(rig, 5, 400);
        rig.world.runUntil(
                Duration.ofMinutes(1), "another snapshot", () -> !uploader(rig).equals(first));

        assertThat(uploading).containsExactly(uploader(rig));
        assertThat(rig.zones.get(uploader(rig))).isEqualTo(rig.zones.get(first));
    }
}
