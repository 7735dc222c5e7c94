package io.interlock.modelimport;

import static io.interlock.modelimport.CimDocumentBuilder.formatReference;
import static io.interlock.modelimport.CimDocumentBuilder.formatValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.BranchEnd;
import io.interlock.modelimport.assembly.ImportWarning;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @Test
    void overlayCorrectsAndRemovesValues() {
        ModelDefinition model = importWithOverlay(
                        document.buildXml(),
                        "rating_mw,L,,\"120,5\"",
                        "reactance_ohm,,line,none",
                        "priority,,load,3",
                        "priority,D,,1.00",
                        "active_power_mw,D,,4E1",
                        "max_power_mw,G,,0")
                .model()
                .getDefinition();

        assertThat(model.lines()).containsExactly(new Branch("L", null, List.of("a2", "b1"), null, 120.5, null));
        assertThat(model.loads().getFirst().priority()).isEqualTo(1);
        assertThat(model.loads().getFirst().activePowerMw()).isEqualTo(40);
        assertThat(model.sources().getFirst().maxPowerMw()).isZero();
    }

    @Test
    void overlayCorrectsOneLegOrAll() {
        document.addEquipment("Clamp", "C", "a3")
                .updateObject("Clamp", "C", formatReference("Clamp.ACLineSegment", "L"));
        String xml = document.buildXml();

        assertThat(importWithOverlay(xml, "rating_mw,L,,30,3", "reactance_ohm,L,,-2")
                        .model()
                        .getDefinition()
                        .lines()
                        .getFirst()
                        .ends())
                .containsExactly(new BranchEnd(-2.0, null), new BranchEnd(-2.0, null), new BranchEnd(-2.0, 30.0));
        assertThatThrownBy(() -> importWithOverlay(xml, "rating_mw,L,,30,3", "rating_mw,L,,40"))
                .hasMessageContaining("contradicts");
        assertThatThrownBy(() -> importWithOverlay(xml, "rating_mw,L,,30,4")).hasMessageContaining("terminal is '4'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
rating_mw,L,,1.200 | unambiguous number
rating_mw,L,,0 | megawatts above 0
rating_mw,L,,120 MVA | without a unit
rating_mw,L,,120,1 | leave terminal empty
max_power_mw,G,,500000 | megawatts from 0 to 100000
priority,D,,1.5 | an integer from 1
""")
    void overlayRejectsAnUnclearValue(String row, String expectedText) {
        assertThatThrownBy(() -> importWithOverlay(document.buildXml(), row))
                .hasMessageContainingAll("line 2", expectedText);
    }

    @Test
    void joinsBothEndsOnOneNodeWithoutAReactance() {
        document.addSwitch("Breaker", "bridged", false, "b1", "b1");

        assertThat(importModel().lines())
                .contains(new Branch("bridged#bridge", null, List.of("b1", "bridged#end"), 0.0, null, null));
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
