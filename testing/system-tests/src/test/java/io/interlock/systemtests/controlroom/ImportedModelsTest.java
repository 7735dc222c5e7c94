package io.interlock.systemtests.controlroom;

import static io.interlock.systemtests.controlroom.Plans.createPlan;
import static io.interlock.systemtests.controlroom.Plans.restoreLine;
import static io.interlock.systemtests.controlroom.Plans.runPlan;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.client.Session;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.model.ModelDefinition;
import io.interlock.modelimport.ConformityModels;
import io.interlock.modelimport.ImportOptions;
import io.interlock.modelimport.ModelImporter;
import io.interlock.protocol.codec.Json;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.TestCluster;
import io.interlock.workload.SimulatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs ENTSO-E's conformity models as unconnected networks of one cluster. */
@ExtendWith(ClusterLogReporter.class)
class ImportedModelsTest {
    private static final Map<String, String> PATTERNS_BY_MODEL = new TreeMap<>(Map.of(
            "MiniGrid",
            "cgmes3-test-models/MiniGrid/.*",
            "SmallGrid",
            "cgmes3-test-models/SmallGrid/.*",
            "Svedala",
            "cgmes3-test-models/Svedala/.*",
            "ReliCapGrid",
            "relicap-grid/Grid/(IGM_[^/]*/[^/]*|.*Boundary_merged.xml)"));

    private static ModelDefinition model;
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        ObjectNode merged = Json.getMapper().createObjectNode().put("format", ModelDefinition.FORMAT);
        for (String name : listModelNames()) {
            Path exportDirectory = Files.createDirectory(directory.resolve(name));
            ConformityModels.extractFiles(PATTERNS_BY_MODEL.get(name), exportDirectory);
            JsonNode imported = Json.getMapper()
                    .valueToTree(ModelImporter.importModel(exportDirectory, ImportOptions.DEFAULTS, line -> {})
                            .model()
                            .getDefinition());
            imported.forEachEntry((list, elements) -> elements.forEach(
                    element -> merged.withArrayProperty(list).add(prefixIds((ObjectNode) element, name + "/"))));
        }
        model = Json.read(Json.write(merged), ModelDefinition.class);
        // These exports have placeholder limits, which their own operating state exceeds up to six times.
        Path rulesFile = Files.writeString(
                directory.resolve("rules.json"), "{\"modes\": {\"BRANCH_OVERLOAD\": \"DO_NOT_CHECK\"}}");
        cluster = TestCluster.start(directory, model, options -> options.withRules(rulesFile));
        cluster.updateField("/settings", "{'travelTimePercent': 0}");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    static Set<String> listModelNames() {
        return PATTERNS_BY_MODEL.keySet();
    }

    @ParameterizedTest
    @MethodSource("listModelNames")
    void isolatesAndRestoresALineWithoutAnAccident(String name) {
        Session session = cluster.openSession("operator1");
        String line = model.lines().stream()
                .map(ModelDefinition.Branch::id)
                .filter(id -> id.startsWith(name + "/"))
                .filter(id -> !createPlan(session, PlanRequest.Goal.ISOLATE_AND_EARTH, id)
                        .steps()
                        .isEmpty())
                .findFirst()
                .orElseThrow();
        runPlan(session, createPlan(session, PlanRequest.Goal.ISOLATE_AND_EARTH, line));
        restoreLine(session, line);
        try (SimulatorClient simulator = new SimulatorClient(cluster.getClusterFile())) {
            assertThat(simulator.getAccidents().count()).isZero();
        }
    }

    /** The models share ids, because ReliCapGrid contains parts of the others. */
    private static ObjectNode prefixIds(ObjectNode element, String prefix) {
        for (String field : List.of("id", "station", "node", "node1", "node2")) {
            if (element.hasNonNull(field)) {
                element.put(field, prefix + element.get(field).asText());
            }
        }
        if (element.has("nodes")) {
            element.putPOJO(
                    "nodes",
                    element.get("nodes")
                            .valueStream()
                            .map(node -> prefix + node.asText())
                            .toList());
        }
        return element;
    }
}
