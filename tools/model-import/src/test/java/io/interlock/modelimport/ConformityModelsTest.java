package io.interlock.modelimport;

import static org.assertj.core.api.Assertions.assertThat;

import com.powsybl.cgmes.conversion.CgmesImport;
import com.powsybl.commons.datasource.DirectoryDataSource;
import com.powsybl.iidm.network.Bus;
import com.powsybl.iidm.network.Injection;
import com.powsybl.iidm.network.Network;
import com.powsybl.iidm.network.impl.NetworkFactoryImpl;
import io.interlock.core.api.Reading;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.core.prover.topology.Coloring;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.modelimport.assembly.EquipmentRole;
import io.interlock.modelimport.assembly.ImportWarning;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
