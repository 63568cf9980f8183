package dev.shardlog.node.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.shardlog.cluster.Role;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A build's folder of the JVM's ahead-of-time caches, one for each role. A cache says which methods were hot under load and how they
 * branched, on both backends. A JVM that has it compiles them early and once. See journal/trained-profiles.md.
 */
public record Profiles(Path folder) {
    /** The nodes of a cluster that has this folder write into it what they have learned, as they end. */
    private static final String RECORDINGS = "recordings";

    /** Empty if the launcher has nowhere to keep them, or did not start this process. */
    public static Optional<Profiles> ofThisBuild() {
        return Optional.ofNullable(System.getProperty("shardlog.profiles"))
                .map(folder -> new Profiles(Path.of(folder)));
    }

    /** Call it before the cluster in that folder starts. */
    public static void recordIn(Path cluster) throws IOException {
        Files.createDirectories(cluster.resolve(RECORDINGS));
    }

    static boolean areRecordedIn(Path cluster) {
        return Files.isDirectory(cluster.resolve(RECORDINGS));
    }

    static Path recording(Path cluster, String node) {
        return cluster.resolve(RECORDINGS).resolve(node);
    }

    Optional<Path> cacheOf(Role role) {
        return Optional.of(file(role)).filter(Files::exists);
    }

    /** Makes the caches of a cluster that has recorded and ended. Of each role it takes the node that learned most. */
    public void makeFrom(Path cluster, ClusterFile manifest) throws IOException, InterruptedException {
        if (manifest.nodes().stream().noneMatch(node -> Files.exists(recording(cluster, node.name())))) {
            throw Failure.invalid(
                    "no node recorded anything; leave the heap, the collector and the compilers out of their options");
        }
        for (Role role : Role.values()) {
            Optional<Path> fullest = manifest.nodes().stream()
                    .filter(node -> node.role() == role)
                    .map(node -> recording(cluster, node.name()))
                    .filter(Files::exists)
                    .max(Comparator.comparingLong(file -> file.toFile().length()));
            if (fullest.isPresent()) {
                Files.move(assemble(fullest.get()), file(role), ATOMIC_MOVE);
            }
        }
    }

    private static Path assemble(Path recording) throws IOException, InterruptedException {
        Path cache = Path.of(recording + ".aot");
        Path log = Path.of(recording + ".log");
        List<String> options = new ArrayList<>(JvmOptions.COMMON);
        options.addAll(List.of(
                "-Xmx2g",
                "-XX:+UseG1GC",
                "-XX:AOTMode=create",
                "-XX:AOTConfiguration=" + recording,
                "-XX:AOTCache=" + cache));
        Process process = NodeProcesses.java(List.of(), options)
                .redirectOutput(log.toFile())
                .start();
        if (process.waitFor() != 0) {
            throw Failure.unknown("the JVM made no cache for " + recording.getFileName() + ": "
                    + Files.readString(log).strip());
        }
        return cache;
    }

    /** The launcher knows this name too. */
    private Path file(Role role) {
        return folder.resolve(role.label() + ".aot");
    }
}
