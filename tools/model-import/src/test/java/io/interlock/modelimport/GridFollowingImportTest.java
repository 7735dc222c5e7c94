package io.interlock.modelimport;

import static io.interlock.modelimport.CimDocumentBuilder.formatReference;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.modelimport.assembly.ImportWarning;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Station A has the conventional generator G, and one source of each test at a2. */
class GridFollowingImportTest extends ImportTestBase {
    private final CimDocumentBuilder document = CimDocumentBuilder.createTwoStations(CimDocumentBuilder.CGMES_3_0);

    @ParameterizedTest
    @CsvSource({
        "SynchronousMachine, WindGeneratingUnit, true",
        "AsynchronousMachine, WindGeneratingUnit, true",
        "SynchronousMachine, SolarGeneratingUnit, true",
        "SynchronousMachine, HydroGeneratingUnit, false",
        "SynchronousMachine, GeneratingUnit, false"
    })
    void marksAMachineByItsGeneratingUnit(String machineClass, String unitClass, boolean isFollowing) {
        addMachine(machineClass, unitClass);

        var result = importXml(document.buildXml());

        assertThat(listFollowingIds(result))
                .isEqualTo(isFollowing ? List.of("F") : List.of())
                .isEqualTo(getWarnedIds(result, ImportWarning.GRID_FOLLOWING_ASSUMED));
    }

    @ParameterizedTest
    @CsvSource({
        "PhotoVoltaicUnit, true, true",
        "PowerElectronicsWindUnit, false, true",
        "BatteryUnit, true, false",
        "PhotoVoltaicUnit BatteryUnit, true, false",
        "PhotoVoltaicUnit BatteryUnit, false, false",
        "PowerElectronicsUnit, false, false"
    })
    void marksAnInverterOnlyWithoutStorage(String unitClasses, boolean isReferenceAtUnit, boolean isFollowing) {
        document.addEquipment("PowerElectronicsConnection", "F", "a2");
        for (String unit : unitClasses.split(" ", -1)) {
            if (isReferenceAtUnit) {
                document.addObject(unit, unit, formatReference("PowerElectronicsUnit.PowerElectronicsConnection", "F"));
            } else {
                document.addObject(unit, unit)
                        .updateObject(
                                "PowerElectronicsConnection",
                                "F",
                                formatReference("PowerElectronicsConnection.PowerElectronicsUnit", unit));
            }
        }

        assertThat(listFollowingIds(importXml(document.buildXml()))).isEqualTo(isFollowing ? List.of("F") : List.of());
    }

    @ParameterizedTest
    @CsvSource({"WIND, true", "SOLAR, true", "HYDRO, false", "OTHER, false"})
    void marksAnIidmGeneratorByItsEnergySource(String energySource, boolean isFollowing) {
        var result = importXml(
                readTappedLine().replaceFirst("energySource=\"\\w+\"", "energySource=\"" + energySource + "\""));

        assertThat(listFollowingIds(result)).hasSize(isFollowing ? 1 : 0);
    }

    @Test
    void prefersTheOverlayToTheExport() {
        addMachine("SynchronousMachine", "WindGeneratingUnit");

        var result =
                importWithOverlay(document.buildXml(), "grid_following,,wind_or_solar,no", "grid_following,G,,yes");

        assertThat(listFollowingIds(result)).containsExactly("G");
        assertThat(getWarnedIds(result, ImportWarning.GRID_FOLLOWING_ASSUMED)).isEmpty();
    }

    @Test
    void appliesARowForAClassOnlyToWindAndSolarGenerators() {
        addMachine("SynchronousMachine", "WindGeneratingUnit");

        var result =
                importWithOverlay(document.buildXml(), "grid_following,,source,yes", "external_network,,source,north");

        assertThat(result.model().getDefinition().sources())
                .extracting(Source::id, Source::gridFollowing, Source::externalNetwork)
                .containsExactlyInAnyOrder(tuple("G", false, "north"), tuple("F", true, null));
    }

    @Test
    void rejectsAnExternalNetworkForAGridFollowingSource() {
        addMachine("SynchronousMachine", "WindGeneratingUnit");

        assertThatThrownBy(() -> importWithOverlay(document.buildXml(), "external_network,F,,north"))
                .hasMessageContainingAll("line 2", "grid_following");
    }

    private void addMachine(String machineClass, String unitClass) {
        document.addObject(unitClass, "unit")
                .addEquipment(machineClass, "F", "a2")
                .updateObject(machineClass, "F", formatReference("RotatingMachine.GeneratingUnit", "unit"));
    }

    private static List<String> listFollowingIds(ModelImporter.Result result) {
        return result.model().getDefinition().sources().stream()
                .filter(Source::gridFollowing)
                .map(Source::id)
                .toList();
    }
}
