package dev.shardlog.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.shardlog.runtime.Codecs;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A rule of the architecture that is held here because only this module sees all the others. */
class OneCodecTest {
    private static final Set<String> ROOTS =
            Set.of("ObjectMapper", "JsonMapper", "CBORMapper", "JsonFactory", "CBORFactory");
    private static final Set<String> MAKERS = Set.of("<init>", "builder", "builderWithJackson2Defaults", "shared");

    @Test
    void jsonAndCborAreConfiguredInOnePlace() {
        noClasses()
                .that()
                .doNotBelongToAnyOf(Codecs.class)
                .should()
                .callCodeUnitWhere(describe(
                        "a mapper or a factory is made",
                        call -> ROOTS.contains(call.getTargetOwner().getSimpleName())
                                && MAKERS.contains(call.getName())))
                .check(new ClassFileImporter()
                        .withImportOption(location -> !location.contains("/test-classes/"))
                        .importPackages("dev.shardlog"));
    }
}
