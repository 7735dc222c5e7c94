package io.interlock.modelimport;

import static io.interlock.modelimport.CimDocumentBuilder.formatValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.modelimport.assembly.ImportWarning;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Station A: G - a1 -[Q0]- a2 -/Q9/- a3 === L === b1 -[R0]- b2 - D, and in B the feeder b2 -[F]- b3. */
class AutoRecloseImportTest extends ImportTestBase {
    private final CimDocumentBuilder document = new CimDocumentBuilder(CimDocumentBuilder.CGMES_3_0)
            .addObject("BaseVoltage", "kv", formatValue("BaseVoltage.nominalVoltage", 132))
            .addStation("A", "a1", "a2", "a3")
            .addStation("B", "b1", "b2", "b3")
            .addEquipment("SynchronousMachine", "G", "a1")
            .addSwitch("Breaker", "Q0", false, "a1", "a2")
            .addSwitch("Disconnector", "Q9", false, "a2", "a3")
            .addEquipment("ACLineSegment", "L", "a3", "b1")
            .addSwitch("Breaker", "R0", false, "b1", "b2")
            .addSwitch("Breaker", "F", false, "b2", "b3")
            .addEquipment("EnergyConsumer", "D", "b3");

    @Test
    void assumesThirtySecondsOnlyAtLineEnds() {
        var result = importXml(document.buildXml());

        assertThat(listTimesMs(result)).containsExactly(30_000, null, 30_000, null);
        assertThat(getWarnedIds(result, ImportWarning.AUTO_RECLOSE_ASSUMED)).containsExactly("Q0", "R0");
    }

    @Test
    void takesTheLongestStepOfAnExportedSequence() {
        addRecloseStep("step1", "F", 0.3);
        addRecloseStep("step2", "F", 45);
        addRecloseStep("step3", "Q0", 1.5);

        assertThat(listTimesMs(importXml(document.buildXml()))).containsExactly(1_500, null, 30_000, 45_000);
    }

    @Test
    void prefersTheOverlayToTheExport() {
        addRecloseStep("step", "Q0", 1.5);

        var result = importWithOverlay(
                document.buildXml(),
                "auto_reclose_ms,,line_breaker,5000",
                "auto_reclose_ms,R0,,no",
                "auto_reclose_ms,F,,yes");

        assertThat(listTimesMs(result)).containsExactly(5_000, null, null, 30_000);
        assertThat(getWarnedIds(result, ImportWarning.AUTO_RECLOSE_ASSUMED)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"30", "1", "30.000", "30 s", "-500", "600001"})
    void rejectsATimeThatMayHaveAnotherUnit(String value) {
        assertThatThrownBy(() -> importWithOverlay(document.buildXml(), "auto_reclose_ms,Q0,," + value))
                .hasMessageContainingAll(value, "milliseconds from 200 to 600000");
    }

    private void addRecloseStep(String id, String breaker, double delaySeconds) {
        document.addObject(
                "RecloseSequence",
                id,
                CimDocumentBuilder.formatReference("RecloseSequence.ProtectedSwitch", breaker),
                formatValue("RecloseSequence.recloseDelay", delaySeconds));
    }

    private static List<Integer> listTimesMs(ModelImporter.Result result) {
        return Stream.of("Q0", "Q9", "R0", "F")
                .map(id -> getSwitch(result, id).autoRecloseMs())
                .toList();
    }
}
