package dev.shardlog.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Seating;
import dev.shardlog.cluster.Voters;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Wire;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownMembersTest {
    private static final Seating SEATING =
            new Seating(40, 257, List.of(new Address("10.0.0.1", 19301), new Address("m2", 19302)), List.of(7L));

    private final SimDisk disk = new SimDisk(new World(1).random());

    private List<Address> read(byte[] file) throws IOException {
        disk.replace("members", file);
        return KnownMembers.on(disk);
    }

    private List<Address> readWithEachBitFlipped(byte[] file) throws IOException {
        assertThat(read(file)).isEqualTo(SEATING.members());
        List<Address> given = new ArrayList<>();
        for (int bit = 0; bit < file.length * Byte.SIZE; bit++) {
            byte[] damaged = file.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            given.addAll(read(damaged));
        }
        return given;
    }

    @Test
    void aDamagedFileNamesNobody() throws IOException {
        assertThat(readWithEachBitFlipped(KnownMembers.encode(SEATING, Voters.LEVEL)))
                .isEmpty();
    }

    @Test
    void damageToAFileOfTheLevelBeforeGivesNoAddressThatCannotBeDialled() throws IOException {
        byte[] file = KnownMembers.encode(SEATING, Voters.LEVEL - 1);
        assertThat(file).isEqualTo(Wire.encode(SEATING));
        assertThat(readWithEachBitFlipped(file)).allMatch(address -> address.port() <= 65_535);
    }
}
