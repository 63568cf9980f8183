package dev.shardlog.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seating;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A role's file swaps names with one at the top of the folder. */
class DataFolderTest {
    private static final String BLOCKS = "0000000000000001.blocks";
    private static final byte[] PAGES = Arrays.copyOf("no header".getBytes(UTF_8), 16_384);

    private final Blueprint blueprint = Blueprint.onLoopback(ClusterOptions.DEFAULT, null);

    @TempDir
    Path dir;

    private DataFolder claim(Role role) throws IOException {
        return DataFolder.claim(
                dir,
                blueprint.nodes().stream()
                        .filter(node -> node.role() == role)
                        .findFirst()
                        .orElseThrow());
    }

    @Test
    void theMembersThatANodeRemembersAreFoundBesideItsList() throws IOException {
        blueprint.create(dir);
        Path config = Blueprint.configFile(dir, "writer-1");
        List<Address> listed = DataFolder.membersKnownTo(config);
        Address successor = new Address("successor", 9300);
        Files.write(
                config.resolveSibling("data/members"), Wire.encode(new Seating(9, 257, List.of(successor), List.of())));

        assertThat(DataFolder.membersKnownTo(config)).containsAll(listed).contains(successor);
    }

    private void misplace(byte[] contents, String proper, String name) throws IOException {
        Path top = dir.resolve(name);
        if (!Files.exists(top)) {
            Files.write(top, new byte[36]);
        }
        Files.move(top, Files.createDirectories(dir.resolve("state")).resolve(proper));
        Files.write(top, contents);
    }

    private void assertAStartFinds(Role role, String proper, byte[] contents) throws IOException {
        try (DataFolder data = claim(role)) {
            assertThat(data.disk().list()).anySatisfy(name -> {
                assertThat(name).endsWith(proper.substring(proper.indexOf('.')));
                assertThat(data.state().resolve(name)).hasBinaryContent(contents);
            });
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"lock", "owner", "owner.copy", "seen-ends", "seen-ends.draft", "witnessed-1", "probe"})
    void aStartGivesABrokerItsBlocksEvenWithoutTheirHeader(String name) throws IOException {
        claim(Role.BROKER).close();
        misplace(PAGES, BLOCKS, name);
        assertAStartFinds(Role.BROKER, BLOCKS, PAGES);
    }

    @ParameterizedTest
    @CsvSource({"METADATA, metadata.log, SLMD", "OBJECT_STORE, 1.object, SLOB"})
    void aStartGivesOtherRolesTheirSmallFiles(Role role, String proper, String magic) throws IOException {
        claim(role).close();
        misplace(magic.getBytes(UTF_8), proper, "owner");
        assertAStartFinds(role, proper, magic.getBytes(UTF_8));
    }

    @ParameterizedTest
    @ValueSource(strings = {"replace", "delete", "write"})
    void aRunningNodeDestroysNoBlocks(String use) throws IOException {
        try (DataFolder data = claim(Role.BROKER)) {
            misplace(PAGES, BLOCKS, "small");
            switch (use) {
                case "replace" -> data.top().replace("small", new byte[36]);
                case "delete" -> data.top().delete("small");
                default -> {
                    try (var file = data.top().open("small")) {
                        file.write(0, ByteBuffer.allocate(36));
                    }
                }
            }
        }
        assertAStartFinds(Role.BROKER, BLOCKS, PAGES);
    }

    @Test
    void aMembersFileThatWasWrittenSinceIsKept() throws IOException {
        claim(Role.METADATA).close();
        misplace("SLMD old".getBytes(UTF_8), "metadata.log", "owner");
        Files.writeString(dir.resolve("state/metadata.log"), "SLMD new");
        assertAStartFinds(Role.METADATA, "metadata.log", "SLMD new".getBytes(UTF_8));
    }

    @ParameterizedTest
    @CsvSource({"BROKER, none", "METADATA, SLMD", "OBJECT_STORE, SLOB"})
    void aStartLeavesAnOperatorsFilesAndLinks(Role role, String magic) throws IOException {
        claim(role).close();
        byte[] contents = Arrays.copyOf(magic.getBytes(UTF_8), PAGES.length);
        Path file = Files.write(dir.resolve("ballast.bin"), contents);
        Path similar = Files.write(dir.resolve("misplaced-1.bak"), contents);
        Path nested = Files.write(Files.createDirectory(dir.resolve("backup")).resolve("owner"), contents);
        Path link = Files.createSymbolicLink(dir.resolve("link"), nested);
        // With no sound label, the start also searches for one.
        misplace(new byte[36], BLOCKS, "owner");
        Files.delete(dir.resolve("owner.copy"));

        claim(role).close();

        assertThat(new Path[] {file, similar, nested, link})
                .allSatisfy(path -> assertThat(path).hasBinaryContent(contents));
    }

    @Test
    void anEmptiedFolderStaysEmpty() throws IOException {
        claim(Role.BROKER).close();
        misplace(PAGES, BLOCKS, "owner");
        Files.delete(dir.resolve("state").resolve(BLOCKS));
        try (DataFolder data = claim(Role.BROKER)) {
            assertThat(data.disk().list()).isEmpty();
        }
    }
}
