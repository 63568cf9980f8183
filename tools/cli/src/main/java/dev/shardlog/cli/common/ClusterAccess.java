package dev.shardlog.cli.common;

import dev.shardlog.client.api.HttpApi;
import dev.shardlog.host.Trust;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that say which cluster to talk to. The token is never an argument, since other users can see those. */
public final class ClusterAccess extends ClusterFolder {
    private static final String TOKEN_VARIABLE = "SHARDLOG_TOKEN";
    private static final String URL_VARIABLE = "SHARDLOG_URL";
    private static final String CA_VARIABLE = "SHARDLOG_CA";

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            description = "Writers or indexers of a cluster, in place of --dir (with neither: the variable "
                    + URL_VARIABLE + ").")
    private List<URI> urls = new ArrayList<>();

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Holds the token for --url (default: the variable " + TOKEN_VARIABLE + ").")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:" + CA_VARIABLE + "}",
            description = "The cluster's ca.pem, for an https --url (default: the variable " + CA_VARIABLE + ").")
    private @Nullable Path ca;

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init") // picocli sets it.
    private CommandSpec command;

    /** Whether the command line itself names URLs. A command that could do harm heeds nothing less. */
    public boolean hasUrlOption() {
        return !urls.isEmpty();
    }

    /** Whether the cluster was named by its URLs. */
    public boolean isRemote() {
        return hasUrlOption()
                || (System.getenv(URL_VARIABLE) != null
                        && !command.commandLine().getParseResult().hasMatchedOption("--dir"));
    }

    public List<URI> urls() throws IOException {
        if (isRemote()) {
            try {
                return hasUrlOption()
                        ? urls
                        : Arrays.stream(System.getenv(URL_VARIABLE).split(",", -1))
                                .map(URI::create)
                                .toList();
            } catch (IllegalArgumentException malformed) {
                throw Failure.invalid(URL_VARIABLE + " is not a list of URLs with commas between them");
            }
        }
        LocalCluster local = LocalCluster.open(dir, LocalCluster.Lifetime.UNTIL_DOWN);
        if (!local.isRunning()) {
            throw Failure.retryable("the cluster in " + dir + " is not running; 'shardlog up' starts it");
        }
        return local.manifest().urls();
    }

    public String token() throws IOException {
        if (tokenFile != null) {
            return Files.readString(tokenFile).strip();
        }
        String token = isRemote()
                ? System.getenv(TOKEN_VARIABLE)
                : ClusterFile.read(dir).token();
        if (token == null) {
            throw Failure.invalid("--url needs a token: set " + TOKEN_VARIABLE + ", or give --token-file");
        }
        return token;
    }

    public Trust trust() throws IOException {
        if (!isRemote()) {
            return ClusterFile.read(dir).trust();
        }
        return ca == null ? Trust.SYSTEM : Trust.of(ca);
    }

    /** Makes one call. */
    public <T> T ask(Function<HttpApi, CompletableFuture<T>> call) throws IOException {
        try (HttpApi api = connect()) {
            return HttpApi.await(call.apply(api));
        }
    }

    public HttpApi connect() throws IOException {
        return new HttpApi(urls(), token(), trust());
    }
}
