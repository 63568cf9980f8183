package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Release;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DamagedFileTest {
    private final Rig rig = Rig.running(1, 3, MetadataTuning.DEFAULT);

    DamagedFileTest() {
        rig.write(rig.client(), 0, 40);
        rig.settle();
    }

    private void flipMiddle(int member) {
        SimDisk disk = rig.nodes[member].disk();
        disk.flipBit(MemberStore.FILE, disk.peek(MemberStore.FILE).length / 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"flip", "unreadable", "missing"})
    void aRunningMemberMendsItsFileBeforeAnotherDiskIsLost(String fault) throws IOException {
        SimDisk disk = rig.nodes[0].disk();
        switch (fault) {
            case "flip" -> flipMiddle(0);
            case "unreadable" -> disk.makeUnreadable(MemberStore.FILE, 0);
            default -> disk.loseFile(MemberStore.FILE);
        }
        rig.runMillis(6000);
        assertThat(rig.members[0].condition().figures()).containsEntry("mended_files", 1L);
        rig.write(rig.client(), 40, 45);
        rig.all().forEach(rig::losePower);
        assertThat(MemberStore.read(disk, Release.CURRENT).damaged()).isFalse();
        rig.all().forEach(member -> rig.start(member, member == 1 ? rig.emptyDisk() : rig.nodes[member].disk()));
        assertThat(rig.written()).isEqualTo(45);
    }

    @Test
    void oneSoundFileIsEnoughIfItHoldsAllThatTheDamagedOnesDid() {
        rig.runMillis(6000);
        rig.all().forEach(rig::losePower);
        flipMiddle(0);
        flipMiddle(1);
        rig.all().forEach(rig::restart);
        assertThat(rig.written()).isEqualTo(40);
    }

    /** A power loss has cut a rewrite short before its header, and its draft then swaps names with the file. Gives the file. */
    private byte[] swapWithDraft(int member, String draft) {
        SimDisk disk = rig.nodes[member].disk();
        byte[] sound = disk.peek(MemberStore.FILE);
        try {
            disk.replace(draft, new byte[StoreFormat.FIRST_FRAME_AT]);
        } catch (IOException unexpected) {
            throw new UncheckedIOException(unexpected);
        }
        disk.swapFiles(MemberStore.FILE, draft);
        return sound;
    }

    @ParameterizedTest
    @ValueSource(strings = {"metadata.log.draft", "metadata.log.next"})
    void theLastCopiesAreNotOverwrittenUnderADraftsName(String draft) {
        rig.all().forEach(rig::losePower);
        List<byte[]> sound =
                rig.all().mapToObj(member -> swapWithDraft(member, draft)).toList();
        rig.all().forEach(rig::restart);
        rig.runMillis(20_000);
        rig.all().forEach(member -> {
            rig.losePower(member);
            assertThat(rig.nodes[member].disk().peek(draft)).isEqualTo(sound.get(member));
            rig.nodes[member].disk().swapFiles(MemberStore.FILE, draft);
        });
        rig.all().forEach(rig::restart);
        assertThat(rig.written()).isEqualTo(40);
    }

    @Test
    @KnownBug(id = "hang-852", failsWith = "what a member waits for")
    void filesAreFoundUnderADraftsName() {
        rig.all().forEach(rig::losePower);
        rig.all().forEach(member -> swapWithDraft(member, "metadata.log.next"));
        rig.all().forEach(rig::restart);
        rig.runMillis(20_000);
        assertThat(rig.waitingFor(0)).as("what a member waits for").isEmpty();
        assertThat(rig.written()).isEqualTo(40);
    }

    @Test
    void damageToTheLastWriteOfTwoMembersIsNotTakenForAShorterLog() {
        int behind = rig.follower(1);
        Wires.Rule cutOff = rig.world.wires().isolate("m" + behind);
        rig.write(rig.client(), 40, 41);
        rig.all().forEach(member -> rig.nodes[member].kill());
        cutOff.lift();
        rig.all().filter(member -> member != behind).forEach(member -> {
            SimDisk disk = rig.nodes[member].disk();
            disk.flipBit(MemberStore.FILE, disk.peek(MemberStore.FILE).length - 1);
        });
        rig.all().forEach(rig::restart);
        rig.runMillis(20_000);
        assertThat(rig.waitingFor(behind)).contains("empty or damaged");
    }
}
