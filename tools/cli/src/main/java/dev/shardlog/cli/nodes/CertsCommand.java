package dev.shardlog.cli.nodes;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.node.config.Authority;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "certs", description = "Make a node's key and certificate, signed by the cluster's authority.")
@SuppressWarnings("NullAway.Init") // picocli sets what is required.
public final class CertsCommand extends CliCommand {
    @Parameters(paramLabel = "HOST", arity = "1..*", description = "Each name or IP address that reaches the node.")
    private List<String> hosts;

    @Option(names = "--authority", required = true, paramLabel = "DIR", description = "Holds ca.pem and ca.key.")
    private Path authority;

    @Option(names = "--new-authority", description = "Create the authority first.")
    private boolean create;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "The node's tls folder.")
    private Path dir;

    @Option(names = "--days", paramLabel = "N", description = "How long it is valid (default: ${DEFAULT-VALUE}).")
    private int days = (int) Authority.NODE_LIFE.toDays();

    @Override
    protected void run(PrintWriter out) throws IOException {
        if (days < 2 || days > Authority.NODE_LIFE.toDays()) {
            throw Failure.invalid("--days must be from 2 to " + Authority.NODE_LIFE.toDays());
        }
        (create ? Authority.create(authority) : Authority.open(authority)).issue(hosts, Duration.ofDays(days), dir);
        out.printf("%s has a certificate for %s.%n", dir, String.join(", ", hosts));
    }
}
