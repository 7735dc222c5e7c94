package io.interlock.modelimport;

import static org.assertj.core.api.Assertions.assertThat;

import com.powsybl.cgmes.conversion.CgmesImport;
import com.powsybl.commons.datasource.DirectoryDataSource;
import com.powsybl.iidm.network.Bus;
import com.powsybl.iidm.network.Injection;
import com.powsybl.iidm.network.Network;
import com.powsybl.iidm.network.impl.NetworkFactoryImpl;
import com.powsybl.iidm.serde.NetworkSerDe;
import io.interlock.core.api.Reading;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.BranchEnd;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.core.prover.topology.Coloring;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.modelimport.assembly.EquipmentRole;
import io.interlock.modelimport.assembly.ImportWarning;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports ENTSO-E's conformity models and compares switches and islands with PowSyBl's independent conversion. */
class ConformityModelsTest extends ImportTestBase {
    @ParameterizedTest
    @CsvSource({
        "cgmes3-test-models/MicroGrid/.*, 26, 1",
        "cgmes3-test-models/MiniGrid/.*, 90, 1",
        "cgmes3-test-models/SmallGrid/.*, 1107, 1",
        "cgmes3-test-models/Svedala/.*, 1464, 6",
        "conformity/.*/MiniGrid/NodeBreaker/.*, 90, 1",
        "conformity/.*/SmallGrid/NodeBreaker/.*(BaseCase|Boundary).*, 1107, 1",
        "conformity/.*/SmallGrid/NodeBreaker/.*(HVDC|Boundary).*, 1107, 1",
        "relicap-grid/Grid/(IGM_[^/]*/[^/]*|.*Boundary_merged.xml), 2787, 9"
    })
    void agreesWithPowsybl(String resourcePattern, int expectedSwitchCount, int expectedIslandCount)
            throws IOException {
        ConformityModels.extractFiles(resourcePattern, directory);
        ModelImporter.Result result =
                ModelImporter.importModel(directory, new ImportOptions(true, false, List.of()), line -> {});
        Network reference = convertWithPowsybl();

        assertThat(result.model().getSwitchCount()).isEqualTo(expectedSwitchCount);
        Set<String> displacedIds = Set.copyOf(getWarnedIds(result, ImportWarning.POSITION_NOT_NORMAL));
        TopologyState exportedState = new TopologyState(result.model());
        for (int device = 0; device < result.model().getSwitchCount(); device++) {
            Switch item = result.model().getSwitch(device);
            boolean isOpen = (item.normalPosition() == Position.OPEN) != displacedIds.contains(item.id());
            exportedState.setReading(device, isOpen ? Reading.OPEN : Reading.CLOSED);
        }
        assertThat(reference.getSwitches())
                .filteredOn(device -> !device.isFictitious())
                .allSatisfy(device -> {
                    int index = result.model().getPoints().requireIndex(device.getId());
                    assertThat(exportedState.getReading(index) == Reading.OPEN).isEqualTo(device.isOpen());
                    assertThat(result.model().getSwitch(index).normalPosition() == Position.OPEN)
                            .isEqualTo(Boolean.parseBoolean(device.getProperty("CGMES.normalOpen")));
                });

        Coloring coloring = Coloring.colorGrid(exportedState);
        Map<Integer, Set<String>> islands = new TreeMap<>();
        Map<Integer, Set<String>> referenceIslands = new TreeMap<>();
        Set<Integer> energizedReferenceIslands = new HashSet<>();
        for (ImportReport.Mapping item : result.report().equipment()) {
            Bus bus = findBus(reference, item);
            if (bus == null) {
                continue;
            }
            int referenceIsland = bus.getSynchronousComponent().getNum();
            referenceIslands
                    .computeIfAbsent(referenceIsland, unused -> new TreeSet<>())
                    .add(item.id());
            if (item.role() == EquipmentRole.SOURCE) {
                energizedReferenceIslands.add(referenceIsland);
            }
            int island = coloring.getIsland(getSection(result, item.nodes().getFirst()));
            if (island >= 0) {
                islands.computeIfAbsent(island, unused -> new TreeSet<>()).add(item.id());
            }
        }
        referenceIslands.keySet().retainAll(energizedReferenceIslands);
        assertThat(islands.values())
                .containsExactlyInAnyOrderElementsOf(referenceIslands.values())
                .hasSize(expectedIslandCount);
    }

    /** The reference values pass through PowSyBl's conversion and the IIDM reader, which share no code with the CGMES reader. */
    @ParameterizedTest
    @CsvSource({
        "cgmes3-test-models/MiniGrid/.*, 15",
        "cgmes3-test-models/Svedala/.*, 143",
        "conformity/.*/MiniGrid/NodeBreaker/.*, 15"
    })
    void readsTheLoadingValuesThatPowsyblConverts(String resourcePattern, int expectedBranchCount) throws IOException {
        ConformityModels.extractFiles(resourcePattern, directory);
        ModelDefinition model = importPath(directory).model().getDefinition();
        Path referenceFile = directory.resolve("reference.xiidm");
        NetworkSerDe.write(convertWithPowsybl(), referenceFile);

        Map<String, Double> values = listLoadingValues(model);
        ModelImporter.Result reference = importPath(referenceFile);
        Map<String, Double> expectedValues = listLoadingValues(reference.model().getDefinition());
        // A converted motor counts as a source, and so has no active power.
        getWarnedIds(reference, ImportWarning.INFEED_LOAD).forEach(values::remove);

        Map<String, Double> firstVoltagesKv = listFirstVoltagesKv(model);
        Map<String, Double> expectedFirstVoltagesKv =
                listFirstVoltagesKv(reference.model().getDefinition());

        assertThat(firstVoltagesKv).hasSize(expectedBranchCount);
        assertThat(firstVoltagesKv.keySet())
                .allSatisfy(id -> assertThat(values).containsKeys(id + " reactance 0", id + " rating 0"));
        assertThat(expectedValues.keySet()).containsAll(values.keySet());
        values.forEach((key, value) -> {
            // Per unit values from different ends differ by the square of the rated ratio over the nominal one.
            String id = key.split(" ", -1)[0];
            boolean isFromOtherEnd = key.contains(" reactance ")
                    && !Objects.equals(firstVoltagesKv.get(id), expectedFirstVoltagesKv.get(id));
            assertThat(value)
                    .as(key)
                    .isCloseTo(expectedValues.get(key), Offset.offset(Math.abs(value) * (isFromOtherEnd ? 0.2 : 1e-6)));
        });
    }

    private static Map<String, Double> listFirstVoltagesKv(ModelDefinition model) {
        Map<String, Double> voltagesKvByNode = listVoltagesKv(model);
        return streamBranches(model)
                .collect(Collectors.toMap(
                        Branch::id,
                        branch -> voltagesKvByNode.get(branch.nodes().getFirst())));
    }

    private static Map<String, Double> listVoltagesKv(ModelDefinition model) {
        return model.nodes().stream().collect(Collectors.toMap(Node::id, Node::nominalKv));
    }

    private static Stream<Branch> streamBranches(ModelDefinition model) {
        return Stream.concat(model.lines().stream(), model.transformers().stream());
    }

    /** Reactances are per unit, and ends are numbered by their voltage, because the readers may order a transformer's ends differently. */
    private static Map<String, Double> listLoadingValues(ModelDefinition model) {
        Map<String, Double> values = new TreeMap<>();
        Map<String, Double> voltagesKvByNode = listVoltagesKv(model);
        streamBranches(model).forEach(branch -> {
            List<BranchEnd> ends = Objects.requireNonNullElse(
                    branch.ends(), List.of(new BranchEnd(branch.reactanceOhm(), branch.ratingMw())));
            List<Double> voltagesKv =
                    branch.nodes().stream().map(voltagesKvByNode::get).toList();
            for (int index = 0; index < ends.size(); index++) {
                int rank = ends.size() == 1
                        ? 0
                        : voltagesKv.stream().sorted().toList().indexOf(voltagesKv.get(index));
                Double reactanceOhm = ends.get(index).reactanceOhm();
                values.put(
                        branch.id() + " reactance " + rank,
                        reactanceOhm == null ? null : reactanceOhm / Math.pow(voltagesKv.getFirst(), 2));
                values.put(branch.id() + " rating " + rank, ends.get(index).ratingMw());
            }
        });
        model.loads().forEach(load -> values.put(load.id(), load.activePowerMw()));
        model.sources().forEach(source -> values.put(source.id(), source.maxPowerMw()));
        model.sources().forEach(source -> values.put(source.id() + " output", source.activePowerMw()));
        values.values().removeIf(Objects::isNull);
        return values;
    }

    /** Returns the bus of a busbar, source or load, or null for other or disconnected equipment. */
    private static Bus findBus(Network reference, ImportReport.Mapping item) {
        return item.nodes().size() == 1 && reference.getIdentifiable(item.id()) instanceof Injection<?> injection
                ? injection.getTerminal().getBusView().getBus()
                : null;
    }

    private Network convertWithPowsybl() {
        Properties parameters = new Properties();
        parameters.setProperty("iidm.import.cgmes.cgm-with-subnetworks", "false");
        // By default PowSyBl pairs only two lines at a boundary point, and ReliCapGrid has one with three.
        parameters.setProperty("iidm.import.cgmes.convert-boundary", "true");
        // By default it also separates a line with a disconnected terminal, as in MiniGrid; here both keep it.
        parameters.setProperty("iidm.import.cgmes.create-fictitious-switches-for-disconnected-terminals-mode", "NEVER");
        return new CgmesImport()
                .importData(new DirectoryDataSource(directory, ""), new NetworkFactoryImpl(), parameters);
    }
}
