package io.interlock.faultharness;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;

class IndependenceTest {
    @Test
    void onlyTheClusterLauncherUsesCodeOfTheService() {
        classes()
                .that()
                .resideOutsideOfPackage("io.interlock.faultharness.cluster")
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage(
                        "io.interlock.faultharness..",
                        "java..",
                        "javax.net..",
                        "com.fasterxml.jackson..",
                        "org.jspecify..",
                        "picocli..")
                .check(new ClassFileImporter()
                        .importUrl(FaultCheckCommand.class
                                .getProtectionDomain()
                                .getCodeSource()
                                .getLocation()));
    }
}
