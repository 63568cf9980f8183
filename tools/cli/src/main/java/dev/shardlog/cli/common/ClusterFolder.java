package dev.shardlog.cli.common;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a local cluster. */
public class ClusterFolder {
    @Option(names = "--dir", paramLabel = "DIR", description = "The local cluster's folder (default: .shardlog).")
    public Path dir = Path.of(".shardlog");
}
