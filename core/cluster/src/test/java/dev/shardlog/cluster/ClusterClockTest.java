package dev.shardlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Processes on one machine share its clock. */
class ClusterClockTest {
    /** Every role on each of these hosts. */
    private static List<String> hostsRead(List<String> hosts, String down) {
        List<Member> members = new ArrayList<>();
        for (String host : hosts) {
            for (Role role : Role.values()) {
                Liveness liveness = host.equals(down) ? Liveness.DOWN : Liveness.UP;
                members.add(new Member(
                        role + host, role, host, "", new Address(host, members.size() + 1), "", 1, liveness));
            }
        }
        return ClusterClock.sources(members).stream()
                .map(member -> member.address().host())
                .toList();
    }

    @Test
    void oneOfThreeMachinesNeverHasAMajorityOfTheSources() {
        assertThat(hostsRead(List.of("a", "b", "c"), "")).containsExactlyInAnyOrder("a", "a", "b", "b", "c");
        assertThat(hostsRead(List.of("a", "b", "c"), "c")).containsExactlyInAnyOrder("a", "a", "b", "b");
    }

    @Test
    void aSingleMachineGivesAllFive() {
        assertThat(hostsRead(List.of("a"), "")).hasSize(5);
    }
}
