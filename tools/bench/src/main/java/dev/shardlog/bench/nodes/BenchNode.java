package dev.shardlog.bench.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.scenario.Event;
import dev.shardlog.bucket.Impose;
import dev.shardlog.cluster.Role;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.node.faults.Impair;
import dev.shardlog.node.faults.Impairment;
import dev.shardlog.node.faults.PowerLoss;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node, and what is being done to it. Faults may overlap: it stays frozen or dead until the last one ends, and a
 * node that is frozen or dead when its impairments change is told when it is back. Any thread may call.
 */
public final class BenchNode {
    private static final Duration ASK_LIMIT = Duration.ofSeconds(5);
    /** A stop signal lets a system call that has begun finish. */
    private static final Duration FREEZE_WAIT = Duration.ofMillis(50);

    private static final int LOG_LINES_SHOWN = 12;

    private final LocalCluster cluster;
    private final Control control;
    private final ClusterFile.Entry entry;
    private final NodeConfig config;
    private final Path data;
    private final Path savedDisks;
    private final Impose imposed;
    private final boolean fragile;
    private final Map<String, Impairment> impairments = new HashMap<>();
    private final Map<String, Event.Brownout> brownouts = new HashMap<>();
    private final List<String> deaths = new CopyOnWriteArrayList<>();

    private volatile @Nullable ProcessHandle process;
    private volatile int pauses;
    private volatile boolean dismissed;
    private int kills;
    private long version;

    BenchNode(
            LocalCluster cluster,
            Control control,
            ClusterFile.Entry entry,
            Path configFile,
            Impose imposed,
            boolean fragile) {
        this.fragile = fragile;
        this.cluster = cluster;
        this.control = control;
        this.entry = entry;
        this.config = NodeConfig.read(configFile);
        this.data = Path.of(entry.data());
        this.savedDisks = configFile.resolveSibling("saved-disks");
        this.imposed = imposed;
    }

    public String name() {
        return entry.name();
    }

    public String zone() {
        return config.zone();
    }

    public Role role() {
        return entry.role();
    }

    /** Where other nodes reach it: its binary protocol, and then S3 if it is a store. */
    public List<Address> addresses() {
        return role() == Role.OBJECT_STORE
                ? List.of(config.address(), config.httpListenAddress())
                : List.of(config.address());
    }

    public boolean isAwake() {
        return process != null && pauses == 0;
    }

    public synchronized void pause() throws IOException, InterruptedException {
        pauses++;
        signal("STOP");
    }

    public synchronized void thaw() throws IOException, InterruptedException {
        if (--pauses == 0 && process != null) {
            signal("CONT");
            tell();
        }
    }

    public synchronized void saveDisk(String id) throws IOException, InterruptedException {
        if (process == null) {
            Folders.copy(data, savedDisk(id));
            return;
        }
        try {
            pause();
            Thread.sleep(FREEZE_WAIT);
            Folders.copy(data, savedDisk(id));
        } finally {
            thaw();
        }
    }

    public synchronized void forgetDisksExcept(Collection<String> ids) {
        Set<Path> kept = ids.stream().map(this::savedDisk).collect(Collectors.toSet());
        Arrays.stream(Objects.requireNonNullElse(savedDisks.toFile().listFiles(), new File[0]))
                .map(File::toPath)
                .filter(saved -> !kept.contains(saved))
                .forEach(Folders::delete);
    }

    /** Leaves the data folder as the node will find it: {@code same}, {@code empty}, or as an event saved it. */
    public synchronized void kill(boolean loseUnsynced, String disk) throws IOException, InterruptedException {
        kills++;
        ProcessHandle running = process;
        if (running != null) {
            try {
                if (isRunning() && loseUnsynced) {
                    signal("CONT");
                    Calls.insist(() ->
                            running.isAlive() ? control.ask(entry.address(), new PowerLoss(), ASK_LIMIT) : Done.now());
                }
            } finally {
                process = null;
                running.destroyForcibly();
                running.onExit().join();
            }
        }
        if (!disk.equals(Event.Kill.SAME)) {
            boolean empty = disk.equals(Event.Kill.EMPTY);
            if (!empty && !Files.exists(savedDisk(disk))) {
                throw Failure.invalid("event '" + disk + "' has not saved its disk");
            }
            Folders.delete(data);
            if (!empty) {
                Folders.copy(savedDisk(disk), data);
            }
        }
    }

    public synchronized void restart() throws IOException, InterruptedException {
        if (--kills == 0 && !dismissed) {
            cluster.start(name());
            started();
        }
    }

    public synchronized void impair(String id, Impairment impairment) throws InterruptedException {
        impairments.put(id, impairment);
        tell();
    }

    public synchronized void brownOut(Event.Brownout brownout) throws InterruptedException {
        brownouts.put(brownout.id(), brownout);
        tell();
    }

    /** Ends an impairment or a brownout. */
    public synchronized void lift(String id) throws InterruptedException {
        impairments.remove(id);
        brownouts.remove(id);
        tell();
    }

    synchronized void started() throws IOException, InterruptedException {
        process = cluster.process(name()).orElseThrow(() -> Failure.unknown("it stopped at once: " + endOfLog()));
        tell();
    }

    /** How it died, each time that it did so by itself. */
    synchronized List<String> deaths() {
        boolean _ = isRunning();
        return List.copyOf(deaths);
    }

    Optional<Long> residentBytes() {
        ProcessHandle running = process;
        try (Stream<String> lines =
                running == null ? Stream.of() : Files.lines(Path.of("/proc", running.pid() + "", "status"))) {
            return lines.filter(line -> line.startsWith("VmRSS:"))
                    .map(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
                    .findFirst();
        } catch (IOException | UncheckedIOException goneOrNotLinux) {
            return Optional.empty();
        }
    }

    List<ThreadTime> threadTimes() {
        ProcessHandle running = process;
        return running == null ? List.of() : ThreadTime.of(running.pid(), role().label(), name());
    }

    /** From now on, the end of its process is no death. */
    synchronized void retire() {
        boolean _ = isRunning();
        process = null;
    }

    void dismiss() {
        dismissed = true;
        Optional.ofNullable(process).ifPresent(ProcessHandle::destroyForcibly);
    }

    void deleteData() {
        Folders.delete(data);
        Folders.delete(savedDisks);
    }

    /** Also notes a death that no fault has caused. */
    private boolean isRunning() {
        ProcessHandle running = process;
        if (running != null && hasEnded(running)) {
            deaths.add(name() + " died; its log ends:\n" + endOfLog());
            process = null;
        }
        return process != null;
    }

    /** On Linux, a process also seems dead while this one has no descriptor left with which to look at it. */
    static boolean hasEnded(ProcessHandle process) {
        return !process.isAlive()
                && (Files.notExists(Path.of("/proc", Long.toString(process.pid())))
                        || ProcessHandle.of(process.pid())
                                .filter(now -> !now.equals(process))
                                .isPresent());
    }

    /** Sends the sum of all that afflicts it now, and waits until it has confirmed. */
    private void tell() throws InterruptedException {
        if (!isRunning() || pauses > 0) {
            return;
        }
        if (config.allowFaults()) {
            Impair impair = new Impair(
                    ++version, impairments.values().stream().reduce(Impairment.NONE, Impairment::and), fragile);
            Calls.insist(() -> askAlive(impair));
        }
        if (role() == Role.OBJECT_STORE && config.takesImpose()) {
            Impose now = imposed.with(brownouts.values().stream()
                    .reduce(imposed.trouble(), BenchNode::worsened, (first, second) -> second));
            Calls.insist(() -> askAlive(now));
        }
    }

    private CompletableFuture<Done> askAlive(Request<Done> request) {
        return isRunning() ? control.ask(entry.address(), request, ASK_LIMIT) : Done.now();
    }

    private static Impose.Trouble worsened(Impose.Trouble trouble, Event.Brownout by) {
        return new Impose.Trouble(
                trouble.latencyTimes() * by.latencyTimes(),
                Math.max(trouble.errorFraction(), by.errorFraction()),
                trouble.throttledFraction(),
                Math.max(trouble.lostReplyFraction(), by.lostReplyFraction()),
                Math.max(trouble.lateFraction(), by.lateFraction()),
                Math.max(trouble.lateSeconds(), by.lateS()));
    }

    /** Java cannot send these signals, and every POSIX shell can. */
    private void signal(String name) throws IOException, InterruptedException {
        if (!isRunning()) {
            throw Failure.conflict("it is not running");
        }
        Process kill = new ProcessBuilder(
                        "sh",
                        "-c",
                        "kill -" + name + " " + requireNonNull(process).pid())
                .start();
        if (kill.waitFor() != 0) {
            throw Failure.unknown("kill -" + name + " failed");
        }
    }

    /** An event's id is free text, so it does not go into a path as it is. */
    private Path savedDisk(String id) {
        return savedDisks.resolve(HexFormat.of().formatHex(id.getBytes(UTF_8)));
    }

    private String endOfLog() {
        try {
            List<String> lines = new String(Files.readAllBytes(cluster.log(name())), UTF_8)
                    .lines()
                    .filter(line -> !line.matches("\\s+(at (java|io\\.netty)|\\.\\.\\.).*"))
                    .toList();
            return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
        } catch (IOException unreadable) {
            return unreadable.toString();
        }
    }
}
