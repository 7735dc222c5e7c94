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
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.kernel.Authorization;
import io.interlock.core.kernel.Kernel;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.http.SampleDecision;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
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
                        "org.ejml..",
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
                                "io.interlock.core.api",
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

    /** A replay of stored history needs no version of each entry. */
    @Test
    void onlyTheStateWriterAndReplaysApplyEntries() {
        assertThat(CLASSES.get(InterlockState.class)
                        .getMethod("applyEntry", LogEntry.class, long.class)
                        .getCallsOfSelf())
                .extracting(call -> call.getOriginOwner().getSimpleName())
                .containsOnly("StateWriter", "HistoryReplayer");
        assertThat(CLASSES.get(StateWriter.class)
                        .getMethod("applyEntry", LogEntry.class, long.class)
                        .getCallsOfSelf())
                .extracting(call -> call.getOriginOwner().getSimpleName())
                .containsOnly("Decider", "CommittedState");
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
                        "io.interlock.core.explain..",
                        "io.interlock.core.prover..",
                        "io.interlock.core.state..",
                        "io.interlock.core.decider..",
                        "io.interlock.core.analysis..")
                .check(CLASSES);
    }

    @ParameterizedTest
    @CsvSource({
        "io.microraft.., io.interlock.replication.raft",
        "org.rocksdb.., io.interlock.archive.store",
        "com.powsybl.., io.interlock.modelimport..",
        "org.ejml.., io.interlock.core.loading",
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

    @Test
    void gatewayUsesOnlyTheFilesOfReplication() {
        noClasses()
                .that()
                .resideInAPackage("io.interlock.gateway..")
                .should()
                .dependOnClassesThat(JavaClass.Predicates.resideInAPackage("io.interlock.replication..")
                        .and(JavaClass.Predicates.resideOutsideOfPackage("io.interlock.replication.storage")))
                .orShould()
                .transitivelyDependOnClassesThat()
                .resideInAPackage("io.microraft..")
                .check(CLASSES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"owner", "command", "relay"})
    void fieldLogicKnowsNoProtocol(String logicPackage) {
        noClasses()
                .that()
                .resideInAPackage("io.interlock.gateway." + logicPackage)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "io.interlock.iec104..",
                        "io.interlock.gateway.iec104",
                        "io.interlock.gateway.proxy",
                        "io.interlock.dnp3..",
                        "io.interlock.gateway.dnp3",
                        "io.interlock.gateway.dnp3proxy")
                .check(CLASSES);
    }

    @Test
    void packagesFormNoCycle() {
        slices().matching("io.interlock.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void topLevelClassesHaveDistinctNames() {
        assertThat(CLASSES.stream()
                        .filter(JavaClass::isTopLevelClass)
                        // The published Protobuf schema fixes the names of its generated classes.
                        .filter(type -> type.getAllRawSuperclasses().stream()
                                .noneMatch(base -> base.getPackageName().equals("com.google.protobuf")))
                        .map(JavaClass::getSimpleName)
                        .filter(name -> !name.equals("package-info")))
                .doesNotHaveDuplicates();
    }

    /** The modules of decision/ share the prefix {@code core}, whose own classes and format levels are in the model. */
    @Test
    void packagesFollowTheModules() {
        Pattern modulePattern = Pattern.compile("/([a-z]+)/([^/]+)/target/");
        for (JavaClass type : CLASSES) {
            Matcher module = modulePattern.matcher(
                    type.getSource().orElseThrow().getUri().toString());
            assertThat(module.find()).isTrue();
            String prefix = module.group(1).equals("decision") ? "io.interlock.core." : "io.interlock.";
            assertThat(type.getPackageName().replaceFirst("core([.]format)?$", "core.model") + ".")
                    .startsWith(prefix + module.group(2).replace("-", "") + ".");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"client", "gateway"})
    void moduleLoadsNoKernelProverOrPlanner(String module) {
        noClasses()
                .that()
                .resideInAPackage("io.interlock." + module + "..")
                .should()
                .transitivelyDependOnClassesThat()
                .resideInAnyPackage(
                        "io.interlock.core.kernel..", "io.interlock.core.prover..", "io.interlock.core.planning..")
                .check(CLASSES);
    }

    @Test
    void decisionCoreAndServiceLoadNothingFromToolsOrTesting() {
        noClasses()
                .that(isInModuleGroup("decision|service"))
                .should()
                .dependOnClassesThat(isInModuleGroup("tools|testing"))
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
