package dev.shardlog.gateway.operate;

import static java.util.stream.Collectors.joining;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.Map;

/**
 * Tells a producer whose write is refused about full disks, and whose fault they are. It looks only while writes are being
 * refused, at most once a second, and no answer waits for it: so the first refusal may not have the reason, but a resend does.
 */
public final class FullDisks {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
    private static final Duration TRUE_FOR = Duration.ofSeconds(3);

    private final Loop loop;
    private final Trigger look;
    private String complaints = "";
    private long seenNs;

    public FullDisks(Loop loop, Metadata metadata, Surveyor surveyor) {
        this.loop = loop;
        this.look = new Trigger(
                loop,
                LOOK_EVERY,
                () -> loop.detach(surveyor.lowDisks().thenAccept(conditions -> {
                    ClusterState state = metadata.state();
                    seenNs = loop.nowNs();
                    complaints = state.backends().keySet().stream()
                            .flatMap(backend ->
                                    new Room(state, conditions.orElse(Map.of()), backend).complaint().stream())
                            .collect(joining("; "));
                })));
    }

    /** Call it on the loop. */
    public Failure explain(Failure refusal) {
        look.request();
        return complaints.isEmpty() || loop.hasElapsed(seenNs, TRUE_FOR)
                ? refusal
                : new Failure(refusal.kind(), refusal.getMessage() + "; " + complaints);
    }
}
