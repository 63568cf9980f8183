package dev.shardlog.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** One OpenSearch node on loopback, run from a copy of the installation whose {@code opensearch} is on the PATH. */
final class OpenSearchServer implements AutoCloseable {
    private static final String NOBODY = "65534";

    private final Process process;
    private final Path log;
    final Api api;

    /** It takes two ports, and lives in {@code home}, which must not exist. */
    OpenSearchServer(Path home, int port) throws IOException, InterruptedException {
        // With concurrent search, even one shard's terms aggregations are estimates.
        this(home, port, "1g", List.of("discovery.type=single-node", "search.concurrent_segment_search.mode=none"));
    }

    OpenSearchServer(Path home, int port, String heap, List<String> settings) throws IOException, InterruptedException {
        run("cp", "-RL", installation().toString(), home.toString());
        Files.createDirectories(home.resolve("plugins"));
        List<String> command = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) {
            // OpenSearch must not run as root.
            Files.setPosixFilePermissions(home.getParent(), PosixFilePermissions.fromString("rwxr-xr-x"));
            run("chown", "-R", NOBODY + ":" + NOBODY, home.toString());
            command.addAll(List.of("setpriv", "--reuid=" + NOBODY, "--regid=" + NOBODY, "--clear-groups"));
        }
        command.addAll(List.of(
                home.resolve("bin/opensearch").toString(),
                "-Enetwork.host=127.0.0.1",
                "-Ehttp.port=" + port,
                "-Etransport.port=" + (port + 1),
                "-Ecluster.routing.allocation.disk.threshold_enabled=false"));
        settings.forEach(setting -> command.add("-E" + setting));
        log = home.resolve("output.log");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(home.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment().put("OPENSEARCH_JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("OPENSEARCH_TMPDIR", home.resolve("logs").toString());
        builder.environment().put("OPENSEARCH_JAVA_OPTS", "-Xms" + heap + " -Xmx" + heap);
        process = builder.start();
        api = new Api(URI.create("http://127.0.0.1:" + port), "");
    }

    /** Goes by its own output, so that another server on the port is never taken for it. */
    void awaitStart() throws IOException, InterruptedException {
        while (!Files.readString(log).contains("] started")) {
            if (process.waitFor(200, TimeUnit.MILLISECONDS)) {
                throw new IOException("OpenSearch stopped: " + Files.readString(log));
            }
        }
        api.succeed("GET", "/_cluster/health?wait_for_status=yellow", "");
    }

    private static Path installation() throws IOException {
        Path launcher = Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(folder -> Path.of(folder, "opensearch"))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow(() -> new IOException("opensearch is not on the PATH; .ci/run installs it"));
        return launcher.toRealPath().getParent().getParent();
    }

    private static void run(String... command) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder(command)
                        .redirectError(ProcessBuilder.Redirect.INHERIT)
                        .start()
                        .waitFor())
                .as(command[0])
                .isZero();
    }

    @Override
    public void close() {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().onExit().join();
    }
}
