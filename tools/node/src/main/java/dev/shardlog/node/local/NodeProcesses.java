package dev.shardlog.node.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.cluster.Member;
import dev.shardlog.node.NodeMain;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Starts and finds the processes of one local cluster. */
final class NodeProcesses {
    private static final int LOG_TAIL_BYTES = 8 << 10;
    private static final int CONNECT_TIMEOUT_MS = 1000;

    /** Both run the JVM in their own place, so the pid is the JVM's, and out of reach of the terminal's hang-up. */
    private static final String DETACH = System.getProperty("os.name").equals("Linux") ? "setsid" : "nohup";

    /**
     * Twenty JVMs that restart at once would starve their parent, which has a load to send on time. Attached nodes always stay
     * in its session. Linux shares the CPU evenly among sessions, so each thread of a busy node would get the least.
     */
    private static final List<String> YIELD = List.of("nice", "-n", "10");

    private final Path dir;
    private final JvmOptions jvm = JvmOptions.ofThisMachine();

    /** An attached node stops when its input closes, which the collection of its {@link Process} would do. */
    private final List<Process> attached = new CopyOnWriteArrayList<>();

    NodeProcesses(Path dir) {
        this.dir = dir;
    }

    long start(ClusterFile.Entry node, ClusterOptions cluster, LocalCluster.Lifetime lifetime) throws IOException {
        Files.deleteIfExists(fullStopFile(node));
        boolean attach = lifetime == LocalCluster.Lifetime.THIS_PROCESS;
        List<String> words = new ArrayList<>(jvm.of(node.role(), cluster));
        words.add("-D" + NodeMain.ATTACHED + "=" + attach);
        words.add("-D" + NodeMain.LOG_FILE + "=" + log(node.name()));
        words.addAll(List.of(NodeMain.class.getName(), "run", node.role().label(), "--config", config(node)));
        ProcessBuilder builder = java(!attach ? List.of(DETACH) : cluster.allowFaults() ? YIELD : List.of(), words)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(log(node.name()).toFile()));
        if (!attach) {
            return builder.redirectInput(new File("/dev/null")).start().pid();
        }
        Process process = builder.start();
        attached.add(process);
        return process.pid();
    }

    /** This process's Java and class path, run by the wrapper if there is one. */
    static ProcessBuilder java(List<String> wrapper, List<String> words) {
        List<String> command = new ArrayList<>(wrapper);
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(words);
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        // The system shows only the first page of a command line, and that must reach the configuration's path.
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder;
    }

    /** A pid may have been reused, so it counts only if its process runs this node's configuration. */
    Optional<ProcessHandle> find(ClusterFile.Entry node) {
        return Optional.ofNullable(node.pid())
                .flatMap(ProcessHandle::of)
                .filter(process -> process.info()
                        .arguments()
                        .filter(arguments -> List.of(arguments).contains(config(node)))
                        .isPresent());
    }

    /** Lets a node end at once on SIGTERM. If a full disk prevents that, it only takes longer. */
    void skipHandOver(ClusterFile.Entry node) {
        try {
            Files.write(fullStopFile(node), new byte[0]);
        } catch (IOException unwritable) {
            LoggerFactory.getLogger(NodeProcesses.class)
                    .warn("{} may be slow to stop: {}", node.name(), unwritable.toString());
        }
    }

    private Path fullStopFile(ClusterFile.Entry node) {
        return dir.resolve(node.name()).resolve(NodeMain.FULL_STOP_FILE);
    }

    Path log(String node) {
        return dir.resolve(node).resolve("node.log");
    }

    /** Explains a node's end, by the last error in its log. */
    Failure stopped(String node) throws IOException {
        String last = endOfLog(node)
                .lines()
                .filter(line -> !line.isBlank() && !line.startsWith("\t"))
                .reduce("it printed nothing", (earlier, later) -> later);
        return Failure.unknown(node + " has stopped; see " + log(node) + ", which ends: " + last);
    }

    /** Whether a node has stopped because its name has been removed from the cluster. */
    boolean isBarred(ClusterFile.Entry node) throws IOException {
        return find(node).isEmpty()
                && Files.exists(log(node.name()))
                && endOfLog(node.name()).contains(node.name() + Member.REMOVED);
    }

    private String endOfLog(String node) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(log(node).toFile(), "r")) {
            byte[] tail = new byte[(int) Math.min(file.length(), LOG_TAIL_BYTES)];
            file.seek(file.length() - tail.length);
            file.readFully(tail);
            return new String(tail, UTF_8);
        }
    }

    static boolean holdsAPort(ClusterFile.Entry node) {
        return listens(node.address())
                || Stream.of(node.http(), node.probes())
                        .filter(Objects::nonNull)
                        .anyMatch(url -> listens(new Address(url.getHost(), url.getPort())));
    }

    static boolean listens(Address address) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MS);
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }

    static void requireFreePorts(NodeConfig node) {
        requireFree(node.listenAddress(), node.name());
        if (node.httpPort() != null) {
            requireFree(node.httpListenAddress(), node.name());
        }
    }

    private static void requireFree(Address address, String node) {
        try (ServerSocket probe = new ServerSocket()) {
            probe.setReuseAddress(true);
            probe.bind(new InetSocketAddress(address.host(), address.port()));
        } catch (IOException taken) {
            throw Failure.conflict(node + " cannot listen on port " + address.port() + ": " + taken.getMessage());
        }
    }

    private String config(ClusterFile.Entry node) {
        return Blueprint.configFile(dir, node.name()).toString();
    }
}
