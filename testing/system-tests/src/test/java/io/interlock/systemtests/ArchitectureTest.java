package io.interlock.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.interlock.core.api.Permit;
import io.interlock.core.kernel.Authorization;
import io.interlock.core.kernel.Kernel;
import io.interlock.core.telemetry.FieldCommand;
import io.interlock.protocol.http.SampleDecision;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("io.interlock");

    @Test
    void coreDependsOnNoOtherModule() {
        classes()
                .that()
                .resideInAPackage("io.interlock.core..")
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage(
                        "io.interlock.core..",
                        "java..",
                        "org.jspecify..",
                        "com.fasterxml.jackson.annotation",
                        "org.pcollections..",
                        "it.unimi.dsi.fastutil..")
                .check(CLASSES);
    }

    @Test
    void kernelDependsOnlyOnTheModel() {
        noClasses()
                .that()
                .resideInAPackage("io.interlock.core.kernel..")
                .should()
                .dependOnClassesThat(JavaClass.Predicates.resideInAPackage("io.interlock..")
                        .and(JavaClass.Predicates.resideOutsideOfPackages(
                                "io.interlock.core",
                                "io.interlock.core.format",
                                "io.interlock.core.model",
                                "io.interlock.core.kernel..")))
                .check(CLASSES);
    }

    @Test
    void onlyTheKernelAuthorizesAPermitOrAFieldCommand() {
        assertThat(CLASSES.get(Authorization.class).getConstructorCallsToSelf())
                .isNotEmpty()
                .allMatch(call -> call.getOriginOwner().isEquivalentTo(Kernel.class));
        // SampleDecision is a constant that only warms up codecs.
        for (Class<?> type : List.of(Permit.class, FieldCommand.class)) {
            assertThat(CLASSES.get(type).getConstructorCallsToSelf())
                    .filteredOn(call -> !call.getOriginOwner().isEquivalentTo(type)
                            && !call.getOriginOwner().isEquivalentTo(SampleDecision.class))
                    .isNotEmpty()
                    .allMatch(
                            call -> call.getOrigin().getRawParameterTypes().contains(CLASSES.get(Authorization.class)));
        }
    }

    @Test
    void coreHasNoClockThreadSocketOrDisk() {
        noClasses()
                .that()
                .resideInAPackage("io.interlock.core..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
                .orShould()
                .dependOnClassesThat()
                .areAssignableTo(Thread.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .check(CLASSES);
    }

    @Test
    void simulatorSharesNoRuleCodeWithChecker() {
        noClasses()
                .that()
                .resideInAPackage("io.interlock.simulator..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "io.interlock.core.kernel..",
                        "io.interlock.core.rules..",
                        "io.interlock.core.topology..",
                        "io.interlock.core.state..")
                .check(CLASSES);
    }

    @ParameterizedTest
    @CsvSource({
        "io.microraft.., io.interlock.replication.raft",
        "org.rocksdb.., io.interlock.archive.store",
        "com.powsybl.., io.interlock.modelimport..",
        "picocli.., io.interlock.cli.."
    })
    void libraryStaysBehindItsModule(String libraryPackage, String ownerPackage) {
        noClasses()
                .that()
                .resideOutsideOfPackage(ownerPackage)
                .should()
                .dependOnClassesThat()
                .resideInAPackage(libraryPackage)
                .check(CLASSES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"replica", "replication", "simulator", "workload", "archive"})
    void moduleHasNoPackageCycle(String module) {
        slices().matching("io.interlock.(**)")
                .should()
                .beFreeOfCycles()
                .check(CLASSES.that(JavaClass.Predicates.resideInAPackage("io.interlock." + module + "..")));
    }

    @Test
    void decisionCoreAndServiceLoadNothingFromTesting() {
        noClasses()
                .that(isInModuleGroup("decision|service"))
                .should()
                .dependOnClassesThat(isInModuleGroup("testing"))
                .check(CLASSES);
    }

    private static DescribedPredicate<JavaClass> isInModuleGroup(String groupPattern) {
        Predicate<String> isInGroup =
                Pattern.compile("/(" + groupPattern + ")/[^/]+/target/").asPredicate();
        DescribedPredicate<JavaClass> predicate = DescribedPredicate.describe(
                "are in " + groupPattern,
                type -> type.getSource()
                        .filter(source -> isInGroup.test(source.getUri().toString()))
                        .isPresent());
        assertThat(CLASSES).anyMatch(predicate);
        return predicate;
    }
}
