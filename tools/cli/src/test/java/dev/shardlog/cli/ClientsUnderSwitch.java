package dev.shardlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.testkit.Ports;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Starts a cluster, and has some clients each finish a few rounds of their work before, between and after two switches. */
final class ClientsUnderSwitch {
    private static final int ROUNDS_PER_BACKEND = 3;

    /** It releases a permit for each round, and ends once they {@link #haveSwitched}. */
    interface Client {
        void run(URI url, String token, Semaphore rounds) throws Exception;
    }

    private record Running(Future<?> outcome, Semaphore rounds) {}

    private final Path dir;
    private final CountDownLatch switched = new CountDownLatch(1);

    ClientsUnderSwitch(Path dir) {
        this.dir = dir;
    }

    boolean haveSwitched() {
        return switched.getCount() == 0;
    }

    void run(Client... all) throws Exception {
        LocalCluster cluster = LocalCluster.create(
                dir,
                ClusterOptions.DEFAULT.with(Map.of("port", Ports.block(), "shards", 8)),
                LocalCluster.Lifetime.THIS_PROCESS);
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            cluster.up();
            ClusterFile manifest = cluster.manifest();
            List<Running> clients = new ArrayList<>();
            for (Client client : all) {
                URI url = manifest.urls().get(clients.size() % manifest.urls().size());
                Semaphore rounds = new Semaphore(0);
                clients.add(new Running(
                        threads.submit(() -> {
                            client.run(url, manifest.token(), rounds);
                            return rounds;
                        }),
                        rounds));
            }
            try {
                awaitRounds(clients);
                for (String backend : List.of("objects", "brokers")) {
                    assertThat(Shardlog.commandLine().execute("switch", "--to", backend, "--dir", dir.toString()))
                            .isZero();
                    awaitRounds(clients);
                }
            } finally {
                switched.countDown();
            }
            for (Running client : clients) {
                client.outcome().get();
            }
        } finally {
            cluster.down();
        }
    }

    private static void awaitRounds(List<Running> clients) throws InterruptedException, ExecutionException {
        clients.forEach(client -> client.rounds().drainPermits());
        for (Running client : clients) {
            while (!client.rounds().tryAcquire(ROUNDS_PER_BACKEND, 100, TimeUnit.MILLISECONDS)) {
                if (client.outcome().isDone()) {
                    client.outcome().get();
                }
            }
        }
    }

    /** A script prints a line for each round, and stops when its input ends. */
    Client script(String program, String script) {
        return (url, token, rounds) -> runScript(program, script, url, token, rounds);
    }

    private void runScript(String program, String script, URI url, String token, Semaphore rounds)
            throws IOException, InterruptedException {
        Path errors = dir.resolve(script + ".errors");
        ProcessBuilder builder = new ProcessBuilder(program, "src/test/clients/" + script, url.toString())
                .redirectError(errors.toFile());
        builder.environment().put("SHARDLOG_TOKEN", token);
        Process process = builder.start();
        try (BufferedReader lines = process.inputReader()) {
            while (lines.readLine() != null) {
                rounds.release();
                if (haveSwitched()) {
                    process.getOutputStream().close();
                }
            }
            assertThat(process.waitFor())
                    .as("%s: %s", script, Files.readString(errors))
                    .isZero();
        } finally {
            process.destroyForcibly();
        }
    }
}
