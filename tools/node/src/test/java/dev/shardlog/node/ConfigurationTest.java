package dev.shardlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.cluster.Role;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.config.Description;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.node.config.OutsideBucket;
import dev.shardlog.node.config.Secrets;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Timings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class ConfigurationTest {
    private final Blueprint blueprint = Blueprint.onLoopback(ClusterOptions.DEFAULT, null);

    @TempDir
    Path dir;

    @BeforeEach
    void create() throws IOException {
        blueprint.create(dir);
    }

    @Test
    void everyNodesFileReadsBackAndHoldsNoSecret() throws IOException {
        Secrets secrets = Secrets.read(dir.resolve("writer-1/secrets.yaml"));
        for (NodeConfig node : blueprint.nodes()) {
            Path file = Blueprint.configFile(dir, node.name());
            assertThat(NodeConfig.read(file)).isEqualTo(node);
            assertThat(Files.readString(file)).startsWith("# ").doesNotContain(secrets.secret(), secrets.token());
        }
    }

    @Test
    void oneMachineIsOneZoneUnlessMoreAreAskedFor() {
        assertThat(Blueprint.onLoopback(ClusterOptions.DEFAULT, null).nodes())
                .extracting(NodeConfig::zone)
                .containsOnly("zone-1");
    }

    @Test
    void eachRolesNodesTakeTheZonesInTurn() {
        assertThat(Blueprint.onLoopback(ClusterOptions.DEFAULT.with(Map.of("zones", "2")), null)
                        .nodes())
                .filteredOn(node -> node.role() == Role.BROKER)
                .extracting(NodeConfig::zone)
                .containsExactly("zone-1", "zone-2", "zone-1");
        assertThatThrownBy(() -> ClusterOptions.DEFAULT.with(Map.of("zones", 0)))
                .hasMessageContaining("'zones' must be");
    }

    @Test
    void theScaleOfTimingsReachesEveryNode() {
        assertThat(blueprint.nodes()).allMatch(node -> node.timings().equals(Timings.DEFAULT));
        assertThat(Blueprint.onLoopback(ClusterOptions.DEFAULT.with(Map.of("timing_scale", "2.5")), null)
                        .nodes())
                .allMatch(node -> node.timings().heartbeat().toMillis() == 250);
        assertThatThrownBy(() -> ClusterOptions.DEFAULT.with(Map.of("timing_scale", 0.5)))
                .hasMessageContaining("'timing_scale' must be from 1 to 10");
    }

    @Test
    void optionsThatWereStoredWithoutZonesHaveThree() {
        ObjectNode stored = ApiJson.MAPPER.valueToTree(ClusterOptions.DEFAULT);
        assertThat(ApiJson.MAPPER
                        .treeToValue(stored.without("zones"), ClusterOptions.class)
                        .zones())
                .isEqualTo(3);
    }

    @Test
    void portsFollowTheFirstWithoutGapsAndTheFirstIsAWritersApi() {
        List<Integer> ports = blueprint.nodes().stream()
                .flatMap(node -> Stream.concat(Stream.of(node.port()), Stream.ofNullable(node.httpPort())))
                .sorted()
                .toList();
        assertThat(ports)
                .isEqualTo(IntStream.range(9200, 9200 + ports.size()).boxed().toList());
        assertThat(blueprint.nodes().getFirst().apiUrl()).isEqualTo("http://127.0.0.1:9200");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ^port: .*      | port: many       | 'port' cannot be 'many'
            ^port: .*      | port: 70000      | 'port' must be from 1 to 65535
            ^port: .*      | port: [1]        | 'port' has the wrong kind of value
            ^zone: .*      | ``               | 'zone' is missing
            ^allow_faults  | allow_fault      | 'allow_fault' is not a known key
            ^role: .*      | role: boss       | 'role' cannot be 'boss'
            ^http_port: .* | ``               | 'http_port' is needed by the role writer
            metadata-2: .* | metadata-2: here | in 'metadata.metadata-2': 'here' is not HOST:PORT
            ^host: .*      | host: 192.0.2.1  | 'tls' is needed to listen on 192.0.2.1
            ^zone: .*      | name: twice      | name
            """)
    void anErrorNamesTheFileAndTheKey(String line, String replacement, String error) throws IOException {
        Path file = Blueprint.configFile(dir, "writer-1");
        Files.writeString(file, Files.readString(file).replaceFirst("(?m)" + line, replacement));
        assertThatThrownBy(() -> NodeConfig.read(file))
                .isInstanceOf(Failure.class)
                .hasMessageStartingWith(file.toString())
                .hasMessageContaining(error);
    }

    @Test
    void secretsAreRefusedIfOthersCanReadThemAndNeverQuoted() throws IOException {
        Path file = dir.resolve("writer-1/secrets.yaml");
        String token = Secrets.read(file).token();
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
        assertThatThrownBy(() -> Secrets.read(file)).hasMessageContaining("chmod 600");
        Files.writeString(file, "token: \"" + token + "\nsecret: [");
        assertThatThrownBy(() -> Secrets.read(file)).isInstanceOf(Failure.class).hasMessageNotContaining(token);
    }

    /** See security-2545. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{access_key: a, secret_key:hush}",
                "{access_key: a, secret_key hush}",
                "{access_key: a, secret_key: b,hush}",
                "{access_key: a, secret_key: b, hush/1, hush/1}",
                "{access_key: a, secret_key: b}\nsecret_key=hush: x"
            })
    void aSlipBesideABucketsSecretDoesNotQuoteIt(String keys) throws IOException {
        Path file = Files.writeString(
                dir.resolve("bucket.yaml"), "endpoints: ['http://127.0.0.1:1']\nregion: r\nname: b\nkeys: " + keys);
        assertThatThrownBy(() -> OutsideBucket.read(file))
                .isInstanceOf(Failure.class)
                .hasMessageNotContaining("hush");
    }

    @Test
    void aMountedSecretIsALinkToAFileThatOnlyItsGroupCanAlsoRead() throws IOException {
        Path file = dir.resolve("writer-1/secrets.yaml");
        Path mounted = Files.createSymbolicLink(dir.resolve("mounted.yaml"), file);

        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
        assertThat(Secrets.read(mounted).token()).isEqualTo(blueprint.token());
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r--r--"));
        assertThatThrownBy(() -> Secrets.read(mounted)).hasMessageContaining("0440");
    }

    @Test
    void aClusterIsNotCreatedOverAnother() {
        assertThatThrownBy(() -> blueprint.create(dir)).hasMessageContaining("exists already");
    }

    @Test
    void aDataFolderServesOnlyItsOwnNode() {
        assertThatThrownBy(() -> DataFolder.claim(
                        dir.resolve("broker-1/data"), blueprint.nodes().getFirst()))
                .hasMessageContainingAll("broker-1'", "writer-1'");
    }

    @Test
    void optionsAreChecked() {
        assertThat(ClusterOptions.DEFAULT.with(Map.of("retention", "5s")).retentionPeriod())
                .hasSeconds(5);
        assertThatThrownBy(() -> ClusterOptions.DEFAULT.with(Map.of("shard", 4)))
                .hasMessage("'shard' is not a known key");
        assertThatThrownBy(() -> ClusterOptions.DEFAULT.with(Map.of("brokers", 2)))
                .hasMessage("'brokers' must be from 3 to 1000, not 2");
    }

    @Test
    void aDescriptionGivesEachHostItsOwnPortsAndZone() throws IOException {
        Path file = Files.writeString(dir.resolve("hosts.yaml"), """
                options: {shards: 64, port: 7000}
                bucket: {endpoints: ["https://s3.example"], region: north-1, name: catalog}
                hosts:
                  - {host: a.example, zone: east, roles: [metadata, broker, writer, coordinator]}
                  - {host: b.example, roles: [metadata, broker, object-log]}
                  - {host: c.example, roles: [metadata, broker, indexer]}
                """);
        List<NodeConfig> nodes = Description.read(file).blueprint().nodes();
        assertThat(nodes).allMatch(node -> node.bucket().name().equals("catalog"));
        assertThat(nodes.stream()
                        .filter(node -> node.role() == Role.BROKER)
                        .map(node -> node.zone() + " " + node.address()))
                .containsExactly("east a.example:7004", "b.example b.example:7001", "c.example c.example:7003");
        assertThat(nodes.getFirst().apiUrl()).isEqualTo("https://a.example:7000");
        assertThat(nodes)
                .filteredOn(node -> node.host().equals("c.example"))
                .extracting(node -> node.name() + " " + node.heapPercent())
                .containsExactlyInAnyOrder("metadata-3 5", "broker-3 11", "indexer-1 33");
    }
}
