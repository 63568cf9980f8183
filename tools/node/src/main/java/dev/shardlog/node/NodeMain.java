package dev.shardlog.node;

import dev.shardlog.host.NativeLibraries;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.node.roles.JvmHeap;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPlan;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life of a node's process. A local cluster starts it directly, which spares each node the option parser. */
public final class NodeMain {
    /** When this property is true, the node stops as soon as its standard input ends. */
    public static final String ATTACHED = "shardlog.attached";

    /** The file that the process's output is appended to, if the node is to keep it small. */
    public static final String LOG_FILE = "shardlog.log";

    /** A file of this name beside the configuration says that the whole cluster stops, so that nobody could take the node's work. */
    public static final String FULL_STOP_FILE = "full-stop";

    private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);

    private NodeMain() {}

    public static void main(String[] words) {
        if (words.length != 4 || !words[0].equals("run") || !words[2].equals("--config")) {
            halt(Failure.invalid("expected: run ROLE --config FILE"));
        }
        run(words[1], Path.of(words[3]));
    }

    /** Never returns. A role, if one is given, must be that of the file. */
    public static void run(@Nullable String role, Path file) {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> halt(error));
        shortenDnsCache();
        String log = System.getProperty(LOG_FILE);
        if (log != null) {
            new LogLimit(Path.of(log), LogLimit.NODE_BYTES).start();
        }
        try {
            NodeConfig config = NodeConfig.read(file);
            if (role != null && !config.role().label().equals(role)) {
                throw Failure.invalid(file + " has the role " + config.role().label() + ", not " + role);
            }
            if (NodeConfig.servesHttp(config.role())) {
                HeapPlan.requireLeastHeap(JvmHeap.mostBytes());
            }
            Path data = file.resolveSibling(config.data()).toAbsolutePath();
            // The data folder does not exist before the first start.
            if (!NativeLibraries.chooseFolder(List.of(data, data.resolveSibling(""), home()))) {
                NativeLibraries.loadZstd();
            }
            try (Node _ = Node.start(config, file, NodeMain::halt, node -> stopOnSignal(node, file))) {
                LOG.info("{} of cluster {} listens on {}", config.name(), config.cluster(), config.listenAddress());
                if (Boolean.getBoolean(ATTACHED)) {
                    System.in.transferTo(OutputStream.nullOutputStream());
                    halt(Failure.unknown("the command that started it has ended"));
                }
                new CountDownLatch(1).await();
            }
        } catch (IOException | InterruptedException | RuntimeException failed) {
            halt(failed);
        }
    }

    /** For a command that is no node. Most need no native code, so it refuses nothing. */
    public static void chooseFolderOfLibraries() {
        var _ = NativeLibraries.chooseFolder(List.of(home()));
    }

    private static Path home() {
        return Path.of(System.getProperty("user.home"));
    }

    /** A node that comes back at another address keeps its name, and the JVM would remember the old one for 30 s. */
    public static void shortenDnsCache() {
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }

    private static void stopOnSignal(Node node, Path file) {
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> {
                            if (!file.resolveSibling(FULL_STOP_FILE).toFile().delete()) {
                                node.stop();
                            }
                        },
                        "shutdown"));
    }

    /** No hook runs and nothing is flushed: after a broken invariant or a failed fsync, memory cannot be trusted. */
    private static void halt(Throwable cause) {
        try {
            if (cause instanceof Failure expected) {
                LOG.error("the node stops: {}", expected.getMessage());
            } else {
                LOG.error("the node stops: {}", cause.toString(), cause);
            }
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}
