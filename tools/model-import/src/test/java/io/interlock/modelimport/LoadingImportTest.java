package io.interlock.modelimport;

import static io.interlock.modelimport.CimDocumentBuilder.formatReference;
import static io.interlock.modelimport.CimDocumentBuilder.formatValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.BranchEnd;
import io.interlock.modelimport.assembly.ImportWarning;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The line L of 12 ohms joins a2 and b1, at 132 kV. {@link ConformityModelsTest} compares whole models with PowSyBl. */
class LoadingImportTest extends ImportTestBase {
    private final CimDocumentBuilder document = CimDocumentBuilder.createTwoStations(CimDocumentBuilder.CGMES_3_0)
            .addSwitch("Breaker", "Q1", false, "b1", "b2")
            .addEquipment("ACLineSegment", "L", "a2", "b1")
            .updateObject("ACLineSegment", "L", formatValue("ACLineSegment.x", 12))
            .addObject("OperationalLimitType", "permanent", formatValue("OperationalLimitType.kind", "LimitKind.patl"))
            .addObject("OperationalLimitType", "temporary", formatValue("OperationalLimitType.kind", "LimitKind.tatl"));

    @Test
    void takesTheLowestPermanentLimitOfBothEnds() {
        addLimit("first", "L.t1", "permanent", "CurrentLimit", 1000);
        addLimit("second", "L.t2", "permanent", "CurrentLimit", 500);
        addLimit("unset", "L.t2", "permanent", "ActivePowerLimit", 0);
        addLimit("short", "L.t1", "temporary", "CurrentLimit", 100);

        assertThat(importLine().reactanceOhm()).isEqualTo(12);
        assertThat(importLine().ratingMw()).isCloseTo(114.3, within(0.1));
    }

    @Test
    void dividesALineAtItsClamp() {
        document.addEquipment("Clamp", "C", "a3")
                .updateObject("Clamp", "C", formatReference("Clamp.ACLineSegment", "L"))
                .updateObject("Clamp", "C", formatValue("Clamp.lengthFromTerminal1", 10))
                .updateObject("ACLineSegment", "L", formatValue("Conductor.length", 40));
        addLimit("tap", "C.t1", "permanent", "ApparentPowerLimit", 30);

        assertThat(importLine().ends())
                .containsExactly(new BranchEnd(3.0, null), new BranchEnd(9.0, null), new BranchEnd(0.0, 30.0));
    }

    @Test
    void warnsOfContradictingValuesAndImportsTheTopology() {
        document.updateObject("ACLineSegment", "L", formatValue("ACLineSegment.x", 13));

        var result = importXml(document.buildXml());

        assertThat(result.model().getDefinition().lines()).containsExactly(new Branch("L", null, List.of("a2", "b1")));
        assertThat(getWarnedIds(result, ImportWarning.LOADING_VALUE_INVALID))
                .containsExactly("ACLineSegment 'L': ACLineSegment.x '12' and '13' is not a number");
    }

    @Test
    void sharesTheMaximumPowerOfAUnitBetweenItsMachines() {
        document.addObject("GeneratingUnit", "U", formatValue("GeneratingUnit.maxOperatingP", 90))
                .addEquipment("SynchronousMachine", "G2", "a1")
                .updateObject("SynchronousMachine", "G", formatReference("RotatingMachine.GeneratingUnit", "U"))
                .updateObject("SynchronousMachine", "G2", formatReference("RotatingMachine.GeneratingUnit", "U"));

        assertThat(importModel().sources())
                .extracting(ModelDefinition.Source::maxPowerMw)
                .containsExactly(45.0, 45.0);
    }

    @Test
    void omitsPowersFromAnExportInVolts() {
        document.updateObject("EnergyConsumer", "D", formatValue("EnergyConsumer.p", 5000));
        assertThat(importModel().loads().getFirst().activePowerMw()).isEqualTo(5000);

        ModelDefinition model = importXml(document.buildXml().replace(">132<", ">132000<"))
                .model()
                .getDefinition();

        assertThat(model.loads().getFirst().activePowerMw()).isNull();
        assertThat(model.lines().getFirst().reactanceOhm()).isEqualTo(12);
    }

    private void addLimit(String id, String terminal, String type, String className, int value) {
        document.addObject(
                        "OperationalLimitSet", id + ".set", formatReference("OperationalLimitSet.Terminal", terminal))
                .addObject(
                        className,
                        id,
                        formatReference("OperationalLimit.OperationalLimitSet", id + ".set"),
                        formatReference("OperationalLimit.OperationalLimitType", type),
                        formatValue(className + ".normalValue", value));
    }

    private Branch importLine() {
        return importModel().lines().getFirst();
    }

    private ModelDefinition importModel() {
        return importXml(document.buildXml()).model().getDefinition();
    }
}
