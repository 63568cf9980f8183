package dev.shardlog.node.faults;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultInjectorTest {
    @Test
    void aNodeStopsByItselfWhenItsPowerIsCut(@TempDir Path folder) {
        World world = new World(1);
        SimNode caller = world.start("caller");
        SimNode victim = world.start("victim");
        var _ = new FaultInjector(folder).network(victim, victim.network());
        assertThatThrownBy(() ->
                        world.await(caller.network().call(victim.address(), new PowerLoss(), Duration.ofSeconds(1))))
                .hasStackTraceContaining("its power was cut on request");
    }
}
