package dev.shardlog.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.cluster.Role;
import dev.shardlog.host.Credentials;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.node.config.NodeConfig.BucketPlace;
import dev.shardlog.node.config.Secrets;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's secrets and certificates, as their files last held them whole. Any thread may read it. */
final class Keyring {
    static final Duration PERIOD = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(Keyring.class);

    private final NodeConfig config;
    private final Path file;
    private final Credentials credentials;
    private volatile Secrets secrets;
    private volatile BucketConfig bucket;
    private volatile List<String> problems = List.of();
    private BucketPlace place;
    private List<String> loaded;
    private String lastObstacle = "";

    /** @param file where the configuration was read */
    Keyring(NodeConfig config, Path file) throws IOException {
        this.config = config;
        this.file = file;
        this.place = config.bucket();
        this.loaded = contents();
        this.secrets = readSecrets();
        this.credentials = config.credentials(secrets, file);
        this.bucket = place.with(secrets.bucket(), file);
    }

    Secrets secrets() {
        return secrets;
    }

    /** It follows later changes. */
    Credentials credentials() {
        return credentials;
    }

    /** It follows later changes. */
    BucketConfig bucket() {
        return bucket.renewedBy(() -> bucket);
    }

    List<String> problems() {
        return problems;
    }

    /** Call it on the loop. */
    void watch(Loop loop, Worker worker) {
        loop.after(
                loop.sleep(PERIOD)
                        .thenCompose(woken -> worker.run(() -> {
                            reload();
                            return Done.DONE;
                        })),
                () -> watch(loop, worker));
    }

    /** Takes all of the files or none, since they may be half replaced. This blocks. */
    synchronized void reload() {
        List<String> found = contents();
        try {
            if (!found.equals(loaded)) {
                load();
                loaded = found;
                LOG.info("the node has taken its changed secrets and certificates");
            }
            problems = List.of();
        } catch (IOException | RuntimeException unusable) {
            List<String> now = List.of("it keeps its old secrets and certificates: " + unusable.getMessage());
            if (!now.equals(problems)) {
                LOG.warn("{}", now.getFirst());
            }
            problems = now;
        }
    }

    /** Whether the files name a bucket that needs a new client. If so, {@link #bucket} is that one from now on. This blocks. */
    synchronized boolean takeOtherBucket() {
        try {
            // A move writes the secrets first.
            BucketPlace named = NodeConfig.read(file).bucket();
            Secrets next = readSecrets();
            if (named.equals(place) && !addsOrRemovesKeys(next)) {
                return false;
            }
            take(next, named, named.with(next.bucket(), file));
            LOG.info("the node has taken the bucket {} at {}", named.name(), named.endpoints());
            reload();
            return true;
        } catch (IOException | RuntimeException unusable) {
            if (!String.valueOf(unusable.getMessage()).equals(lastObstacle)) {
                lastObstacle = String.valueOf(unusable.getMessage());
                LOG.warn("the node cannot tell which bucket its files name: {}", lastObstacle);
            }
            return false;
        }
    }

    private void load() throws IOException {
        Secrets next = readSecrets();
        // A coordinator takes its files' bucket whenever it needs one, so it needs no restart.
        if (!needsKeys() || namesOtherBucket() || (config.role() == Role.COORDINATOR && addsOrRemovesKeys(next))) {
            take(next, place, bucket);
        } else if (addsOrRemovesKeys(next)) {
            throw Failure.invalid("adding or removing the bucket's keys needs a restart");
        } else {
            take(next, place, place.with(next.bucket(), file));
        }
    }

    private boolean needsKeys() {
        return EnumSet.of(Role.INDEXER, Role.OBJECT_LOG, Role.OBJECT_STORE, Role.COORDINATOR)
                .contains(config.role());
    }

    /** The keys in the files are then that one's. */
    private boolean namesOtherBucket() {
        try {
            BucketPlace named = NodeConfig.read(file).bucket();
            return !named.name().equals(place.name()) || Collections.disjoint(named.endpoints(), place.endpoints());
        } catch (Failure unreadable) {
            return false;
        }
    }

    private Secrets readSecrets() throws IOException {
        return Secrets.read(file.resolveSibling(config.secrets()));
    }

    private boolean addsOrRemovesKeys(Secrets next) {
        return (next.bucket() == null) != (bucket.keys() == null);
    }

    private void take(Secrets next, BucketPlace named, BucketConfig nextBucket) throws IOException {
        credentials.renew(config.credentials(next, file));
        place = named;
        secrets = next;
        bucket = nextBucket;
    }

    /** A watch on the files would miss a link that is turned to other ones, which is how mounted secrets change. */
    private List<String> contents() {
        return Stream.concat(
                        needsKeys()
                                ? Stream.of(
                                        config.secrets(),
                                        place.ca(),
                                        file.getFileName().toString())
                                : Stream.of(config.secrets()),
                        Stream.ofNullable(config.tls())
                                .flatMap(tls -> Stream.of(tls.ca(), tls.certificate(), tls.key())))
                .filter(Objects::nonNull)
                .map(this::textOf)
                .toList();
    }

    private String textOf(String name) {
        try {
            return new String(Files.readAllBytes(file.resolveSibling(name)), UTF_8);
        } catch (IOException unreadable) {
            return ""; // Loading it says why.
        }
    }
}
