package io.interlock.systemtests.controlroom;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.interlock.core.generator.GridGenerator;
import io.interlock.core.model.ModelDefinition;
import io.interlock.protocol.codec.Json;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.Programs;
import io.interlock.systemtests.harness.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Operates the console in a real browser. The nested classes share one cluster. */
@ExtendWith(ClusterLogReporter.class)
class ConsoleTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        Programs.requireProgram("chromium");
        Programs.requireProgram("chromedriver");
        ModelDefinition generated = GridGenerator.generate(20, 1);
        String model =
                Json.format(generated).replace(generated.stations().getFirst().name(), AbstractConsoleCases.MARKUP);
        cluster = TestCluster.start(directory, Json.read(model.getBytes(UTF_8), ModelDefinition.class));
        cluster.updateField("/settings", "{'travelTimePercent': 1}");
    }

    @AfterAll
    static void stopCluster() {
        if (cluster != null) {
            cluster.close();
        }
    }

    static TestCluster getCluster() {
        return cluster;
    }

    @Nested
    class Switching extends SwitchingCases {}
}
