package dev.shardlog.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a local cluster. */
class ClusterFolder {
    @Option(names = "--dir", paramLabel = "DIR", description = "The local cluster's folder (default: .shardlog).")
    Path dir = Path.of(".shardlog");
}
