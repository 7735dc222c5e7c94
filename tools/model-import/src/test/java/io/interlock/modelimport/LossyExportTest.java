package io.interlock.modelimport;

import static io.interlock.modelimport.CimDocumentBuilder.formatReference;
import static io.interlock.modelimport.CimDocumentBuilder.formatValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import io.interlock.core.model.SwitchKind;
import io.interlock.modelimport.assembly.ImportWarning;
import io.interlock.modelimport.overlay.Question;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Exports that lost or distorted a fact on which a rule depends. The nodes x, y and grounded are unused.
 *
 * <pre>
 * G - bus -/Q1- n1 -[Q0]- n2 -/Q9- n3 - D
 *      +---/Q2- m1 - E
 * </pre>
 */
class LossyExportTest extends ImportTestBase {
    private final CimDocumentBuilder document = new CimDocumentBuilder(CimDocumentBuilder.CGMES_3_0)
            .addObject("BaseVoltage", "kv", formatValue("BaseVoltage.nominalVoltage", 132))
            .addStation("A", "bus", "n1", "n2", "n3", "m1", "x", "y", "grounded")
            .addEquipment("BusbarSection", "BB", "bus")
            .addEquipment("SynchronousMachine", "G", "bus")
            .addSwitch("Disconnector", "Q1", false, "bus", "n1")
            .addSwitch("Breaker", "Q0", false, "n1", "n2")
            .addSwitch("Disconnector", "Q9", false, "n2", "n3")
            .addEquipment("EnergyConsumer", "D", "n3")
            .addSwitch("Disconnector", "Q2", true, "bus", "m1")
            .addEquipment("EnergyConsumer", "E", "m1");

    @ParameterizedTest
    @CsvSource({
        "Disconnector, true, n3, EARTHING_SWITCH, true",
        "Switch, true, n3, EARTHING_SWITCH, true",
        "Breaker, true, n3, BREAKER, true",
        "Disconnector, false, m1, EARTHING_SWITCH, true",
        "Disconnector, false, n3, DISCONNECTOR, false",
        "Breaker, false, m1, BREAKER, false"
    })
    void marksDeadEndUnlessItWasLive(
            String className, boolean isOpen, String node, SwitchKind kind, boolean isUnconfirmed) {
        Switch device = getSwitch(
                importXml(document.addSwitch(className, "X", isOpen, "x", node).buildXml()), "X");
        assertThat(tuple(device.kind(), device.kindUnconfirmed())).isEqualTo(tuple(kind, isUnconfirmed));
    }

    @ParameterizedTest
    @CsvSource({
        "Disconnector, grounded, false, n3, DISCONNECTOR, true, true",
        "GroundDisconnector, grounded, false, m1, EARTHING_SWITCH, true, false",
        "Disconnector, grounded, true, y, DISCONNECTOR, true, true",
        "Disconnector, x, true, n3, DISCONNECTOR, true, true",
        "GroundDisconnector, x, true, n3, EARTHING_SWITCH, false, false",
        "Disconnector, x, true, y, DISCONNECTOR, true, true",
        "Disconnector, x, false, n3, DISCONNECTOR, true, false"
    })
    void neverImportsSwitchOnSharedEarthAsPlainDisconnector(
            String otherClass,
            String earthNode,
            boolean hasGround,
            String node,
            SwitchKind kind,
            boolean isUnconfirmed,
            boolean isRejectedBesideSource) {
        document.addSwitch("Breaker", "Q3", false, "m1", "y")
                .addEquipment("EnergyConsumer", "F", "y")
                .addSwitch(otherClass, "Q51", true, earthNode, "n2")
                .addSwitch("Disconnector", "Q8", true, node, earthNode);
        if (hasGround) {
            document.addEquipment("Ground", "earth", earthNode);
        }
        if (isRejectedBesideSource) {
            assertXmlRefused(document.buildXml(), "'Q8'", "'Q51'", "kind");
        }
        Switch device =
                getSwitch(importXml(isRejectedBesideSource ? buildXmlWithoutSource() : document.buildXml()), "Q8");
        assertThat(tuple(device.kind(), device.kindUnconfirmed(), device.node1()))
                .isEqualTo(tuple(kind, isUnconfirmed, node));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            kind,X,,Earthing switch                        | EARTHING_SWITCH | false
            kind,X,,disconnector                           | DISCONNECTOR    | false
            kind,,unconfirmed_disconnector,DISCONNECTOR    | DISCONNECTOR    | false
            kind,,unconfirmed_disconnector,EARTHING_SWITCH | EARTHING_SWITCH | false
            kind,,Switch,DISCONNECTOR                      | EARTHING_SWITCH | true
            kind,X,,                                       | EARTHING_SWITCH | true
            """)
    void confirmsKindOnlyByARowAboutTheQuestion(String row, SwitchKind kind, boolean isUnconfirmed) {
        Switch device = getSwitch(
                importWithOverlay(
                        document.addSwitch("Switch", "X", true, "n3", "x").buildXml(), row),
                "X");
        assertThat(tuple(device.kind(), device.kindUnconfirmed())).isEqualTo(tuple(kind, isUnconfirmed));
    }

    @Test
    void convertsJunctionWhoseSwitchesAreAllDeclared() {
        document.addSwitch("GroundDisconnector", "Q51", true, "x", "n2")
                .addSwitch("Disconnector", "Q8", true, "n3", "x");
        assertXmlRefused(document.buildXml(), "'Q51'", "overlay");
        var result = importWithOverlay(document.buildXml(), "kind,Q8,,EARTHING_SWITCH");
        assertThat(List.of(getSwitch(result, "Q51"), getSwitch(result, "Q8")))
                .extracting(Switch::node1, Switch::node2, Switch::kindUnconfirmed)
                .containsExactly(tuple("n2", null, false), tuple("n3", null, false));
    }

    @ParameterizedTest
    @ValueSource(strings = {"GroundingImpedance", "PetersenCoil", "LinearShuntCompensator"})
    void importsShuntWithEarthTerminal(String className) {
        document.addSwitch("Disconnector", "QN", false, "n2", "x")
                .addEquipment(className, "R", "y", "x")
                .addEquipment("Ground", "earth", "y");
        var definition = importXml(document.buildXml()).model().getDefinition();
        assertThat(definition.loads()).hasSize(3).contains(new Load("R", null, "x", true), new Load("D", null, "n3"));
        assertThat(definition.switches()).extracting(Switch::kind).doesNotContain(SwitchKind.EARTHING_SWITCH);
        assertThat(importWithOverlay(document.buildXml(), "customer,,shunt,yes", "customer,D,,no")
                        .model()
                        .getDefinition()
                        .loads())
                .contains(new Load("R", null, "x"), new Load("D", null, "n3", true));
    }

    @ParameterizedTest
    @CsvSource({"PhaseVoltage, ABC, 76.2", "Voltage, AN, 76.2", "voltage, AB, 132", "LineToLineVoltage, ABC, 132"})
    void comparesSensorWithItsOwnNominalVoltage(String type, String phases, double expectedKv) {
        addMeasurement(
                "VT",
                type,
                formatReference("Measurement.Terminal", "Q9.t2")
                        + formatReference("Measurement.phases", "PhaseCode." + phases));
        var model = importXml(document.buildXml()).model();
        assertThat(model.getSensorNominalKv(model.getPoints().requireIndex("VT")))
                .isCloseTo(expectedKv, within(0.05));
    }

    @Test
    void accountsForEveryVoltageMeasurement() {
        addMeasurement("onBusbar", "Voltage", formatReference("Measurement.PowerSystemResource", "BB"));
        addMeasurement("onBreaker", "Voltage", formatReference("Measurement.PowerSystemResource", "Q0"));
        addMeasurement("setpoint", "VoltageSetpoint", formatReference("Measurement.Terminal", "Q9.t2"));
        addMeasurement("power", "ThreePhaseActivePower", formatReference("Measurement.Terminal", "Q9.t2"));
        var result = importXml(document.buildXml());
        assertThat(result.model().getDefinition().voltageSensors())
                .containsExactly(new VoltageSensor("onBusbar", null, "bus"));
        assertThat(getWarnedIds(result, ImportWarning.MEASUREMENT_SKIPPED))
                .containsExactlyInAnyOrder("onBreaker", "setpoint");
    }

    @Test
    void convertsVoltsUnlessTheUnitIsAmbiguous() {
        assertThat(importXml(document.buildXml().replace(">132<", ">132000<"))
                        .model()
                        .getDefinition()
                        .nodes())
                .extracting(Node::nominalKv)
                .containsOnly(132.0);

        String xml = document.addObject("BaseVoltage", "low", formatValue("BaseVoltage.nominalVoltage", 400))
                .addObject(
                        "VoltageLevel",
                        "LV",
                        formatReference("VoltageLevel.Substation", "A"),
                        formatReference("VoltageLevel.BaseVoltage", "low"))
                .addObject(
                        "ConnectivityNode", "lv", formatReference("ConnectivityNode.ConnectivityNodeContainer", "LV"))
                .addEquipment("PowerTransformer", "T", "n3", "lv")
                .buildXml()
                .replace(">132<", ">132000<");
        assertXmlRefused(xml, "132000", "400", "--volts");
        var result = ModelImporter.importModel(
                writeFile("input.xml", encodeText(xml)), new ImportOptions(false, true, List.of()), line -> {});
        assertThat(result.model().getDefinition().nodes())
                .extracting(Node::nominalKv)
                .containsOnly(132.0, 0.4);
    }

    @ParameterizedTest
    @CsvSource({"grounded, false, grounded#earth", "grounded, true, earth", "x, true, earth"})
    void keepsConductorAndEarthOfAmbiguousNode(String node, boolean hasGround, String expectedEarthId) {
        document.addSwitch("Disconnector", "X", true, "n2", node).addSwitch("Disconnector", "Y", true, "n3", node);
        if (hasGround) {
            document.addEquipment("Ground", "earth", node);
        }
        assertXmlRefused(document.buildXml(), "'X'", "'Y'", "kind");
        var result = importWithOverlay(buildXmlWithoutSource(), "kind,,unconfirmed_disconnector,EARTHING_SWITCH");
        assertThat(result.model().getDefinition().switches())
                .extracting(Switch::id, Switch::node1, Switch::node2, Switch::kindUnconfirmed)
                .contains(
                        tuple("X", "n2", node, true),
                        tuple("Y", "n3", node, true),
                        tuple(expectedEarthId, node, null, false));
        assertThat(result.questions()).extracting(Question::id).contains("X", "Y");

        result = importWithOverlay(document.buildXml(), "kind,X,,EARTHING_SWITCH", "kind,Y,,EARTHING_SWITCH");
        assertThat(result.model().getDefinition().switches())
                .filteredOn(device -> device.kind() == SwitchKind.EARTHING_SWITCH)
                .extracting(Switch::id, Switch::node1, Switch::kindUnconfirmed)
                .containsExactly(tuple("X", "n2", false), tuple("Y", "n3", false));

        result = importWithOverlay(document.buildXml(), "kind,X,,DISCONNECTOR", "kind,Y,,DISCONNECTOR");
        assertThat(getWarnedIds(result, ImportWarning.KIND_UNCONFIRMED)).isEmpty();
        assertThat(getWarnedIds(result, ImportWarning.DIRECT_EARTH)).hasSize(hasGround ? 1 : 0);
    }

    @Test
    void keepsConductorOfLiveNodeNamedLikeEarth() {
        document.addSwitch("Disconnector", "X", false, "n3", "grounded")
                .addSwitch("Disconnector", "Y", false, "m1", "grounded");
        var result = importXml(document.buildXml());
        assertThat(List.of(getSwitch(result, "X"), getSwitch(result, "Y")))
                .extracting(Switch::node2)
                .containsOnly("grounded");
        assertThat(getWarnedIds(result, ImportWarning.DIRECT_EARTH)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"Terminal, G.t1, ACDCTerminal.connected", "EnergySource, G, Equipment.inService"})
    void marksClosedDeadEndOfIdleSource(String className, String id, String property) {
        document.addSwitch("Disconnector", "X", false, "bus", "x")
                .updateObject(className, id, formatValue(property, false));
        assertUnconfirmedKind("X", SwitchKind.EARTHING_SWITCH);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SynchronousMachine", "EquivalentInjection"})
    void marksClosedDeadEndOfIsolatedSource(String className) {
        document.addEquipment(className, "G2", "m1").addSwitch("Disconnector", "X", false, "m1", "x");
        assertUnconfirmedKind("X", SwitchKind.EARTHING_SWITCH);
    }

    @Test
    void marksClosedDeadEndBehindDisconnectedLine() {
        document.addEquipment("ACLineSegment", "L", "n3", "y")
                .updateObject("Terminal", "L.t1", formatValue("ACDCTerminal.connected", false))
                .addSwitch("Disconnector", "X", false, "y", "x");
        assertUnconfirmedKind("X", SwitchKind.EARTHING_SWITCH);
    }

    @Test
    void marksLiveDeadEndThatIsNormallyOpen() {
        document.addSwitch("Disconnector", "X", true, "n3", "x")
                .updateObject("Switch", "X", formatValue("Switch.open", false));
        assertUnconfirmedKind("X", SwitchKind.DISCONNECTOR);
    }

    @ParameterizedTest
    @CsvSource({"Jumper, n3", "Fuse, n3", "Cut, n3", "Disconnector, x"})
    void rejectsRemovalOfClosedSwitchWithAnotherRole(String className, String node) {
        document.addSwitch(className, "X", false, "m1", node);
        assertThatThrownBy(() -> importWithOverlay(document.buildXml(), "remove,X,,yes"))
                .hasMessageContainingAll("'X'", "closed in this export");
    }

    private void assertUnconfirmedKind(String id, SwitchKind expectedKind) {
        Switch device = getSwitch(importXml(document.buildXml()), id);
        assertThat(tuple(device.kind(), device.kindUnconfirmed())).isEqualTo(tuple(expectedKind, true));
    }

    private void addMeasurement(String id, String type, String properties) {
        document.addObject("Analog", id, formatValue("Measurement.measurementType", type), properties);
    }

    private String buildXmlWithoutSource() {
        return document.buildXml().replace("SynchronousMachine", "EnergyConsumer");
    }
}
