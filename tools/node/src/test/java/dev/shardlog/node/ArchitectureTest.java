package dev.shardlog.node;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.shardlog.cluster.client.ClusterClock;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Beat;
import dev.shardlog.runtime.Loop;
import java.io.File;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Instant;
import java.util.Arrays;
import java.util.Timer;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the direction in which modules depend on each other. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(location -> !location.contains("/test-classes/"))
            .importPackages("dev.shardlog");

    private static String[] packages(String modules) {
        return Arrays.stream(modules.split(" "))
                .map(module -> "dev.shardlog." + module + "..")
                .toArray(String[]::new);
    }

    /** So the log knows no backend, a backend knows neither the chain nor the other one, and no role knows another. */
    @ParameterizedTest(name = "{0} uses only {1}")
    @CsvSource(delimiter = '|', textBlock = """
            runtime     | runtime
            host        | runtime
            protocol    | runtime
            loglet      | runtime
            bucket      | runtime
            log         | runtime protocol loglet
            cluster     | runtime protocol loglet log
            archive     | runtime protocol loglet log cluster bucket
            reader      | runtime protocol loglet log cluster
            documents   | runtime protocol loglet log cluster
            query       | runtime protocol loglet log cluster documents
            index       | runtime protocol loglet log cluster documents query
            client      | runtime protocol host
            broker      | runtime loglet
            objectlog   | runtime loglet bucket
            objectstore | runtime host bucket
            metadata    | runtime protocol loglet log cluster bucket
            coordinator | runtime protocol loglet log cluster
            writer      | runtime protocol loglet log cluster reader documents
            indexer     | runtime protocol loglet log cluster reader documents query index bucket
            recovery    | runtime protocol loglet log cluster documents bucket archive metadata
            gateway     | runtime protocol loglet log cluster reader documents query host client
            """)
    void aModuleUsesOnlyThoseBelowIt(String module, String allowed) {
        noClasses()
                .that()
                .resideInAnyPackage(packages(module))
                .should()
                .dependOnClassesThat(resideInAnyPackage("dev.shardlog..")
                        .and(resideInAnyPackage(packages(module + " " + allowed))
                                .negate()))
                .check(CLASSES);
    }

    @Test
    void modulesFormNoCycle() {
        slices().matching("dev.shardlog.(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cluster", "objectlog", "documents", "query", "index", "indexer", "gateway"})
    void aModulesPackagesFormNoCycle(String module) {
        slices().matching("dev.shardlog.(**)")
                .should()
                .beFreeOfCycles()
                .check(CLASSES.that(resideInAnyPackage(packages(module))));
    }

    @Test
    void onlyTheIndexerKnowsLucene() {
        noClasses()
                .that()
                .resideOutsideOfPackages(packages("index indexer"))
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.lucene..")
                .check(CLASSES);
    }

    /** The object store only labels objects with it, the beat dates nothing, and a client may not know the cluster's time. */
    @Test
    void nodesGoByTheClustersTime() {
        noClasses()
                .that()
                .resideOutsideOfPackages(packages("objectstore simulator testkit"))
                .and()
                .areNotAssignableTo(Loop.class)
                .and()
                .doNotBelongToAnyOf(ClusterClock.class, ProducerId.class, Beat.class)
                .should()
                .callMethod(Loop.class, "wallMicros")
                .check(CLASSES);
    }

    @Test
    void protocolCodeOwnsNoThreadsSocketsFilesOrClocks() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        packages(
                                "runtime protocol loglet log cluster archive reader documents query broker objectlog metadata coordinator writer recovery"))
                .should()
                .dependOnClassesThat(resideInAnyPackage("java.net..", "java.nio.file..", "io.netty..")
                        .or(belongToAnyOf(
                                Thread.class,
                                Timer.class,
                                Executors.class,
                                ExecutorService.class,
                                ForkJoinPool.class,
                                File.class,
                                SecureRandom.class,
                                ThreadLocalRandom.class)))
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(Clock.class, "systemUTC")
                .orShould()
                .callMethod(Math.class, "random")
                .orShould()
                .callMethod(UUID.class, "randomUUID")
                .check(CLASSES);
    }
}
