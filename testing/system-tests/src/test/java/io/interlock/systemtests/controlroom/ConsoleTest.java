package io.interlock.systemtests.controlroom;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.core.model.ModelDefinition;
import io.interlock.generator.GridGenerator;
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
        // Only the first station uses IEC 60870-5-104.
        ObjectNode tree = Json.read(model.getBytes(UTF_8), ObjectNode.class);
        ArrayNode stations = tree.withArrayProperty("stations");
        stations.insert(
                0, stations.remove(stations.findValuesAsText("id").indexOf(AbstractConsoleCases.PROXIED_STATION)));
        cluster = TestCluster.start(
                directory,
                Json.read(Json.write(tree), ModelDefinition.class),
                options -> options.withHttps(true).withIec104Stations(1).withScadaProxy(true));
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

    @Nested
    class Commands extends CommandCases {}

    @Nested
    class Connection extends ConnectionCases {}

    @Nested
    class Administration extends AdministrationCases {}

    @Nested
    class Orders extends OrderCases {}

    @Nested
    class OutdatedOrders extends OutdatedOrderCases {}

    @Nested
    class RequestOutcomes extends RequestOutcomeCases {}

    @Nested
    class DisplayedTexts extends DisplayedTextCases {}

    @Nested
    class StalePanels extends StalePanelCases {}

    @Nested
    class InputAndLayout extends InputAndLayoutCases {}

    @Nested
    class Replay extends ReplayCases {}

    @Nested
    class Restoration extends RestorationCases {}
}
