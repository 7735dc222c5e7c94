package io.interlock.modelimport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.SwitchKind;
import io.interlock.modelimport.assembly.ImportWarning;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Exports that do not show whether the node g is the earth or an earthed conductor.
 *
 * <pre>
 * G - a1 -[Q0]- a2 -/Q9- a3 - E
 *               +-X- g -Y-+
 * </pre>
 */
class SharedEarthTest extends ImportTestBase {
    private static final Map<String, SwitchKind> KINDS_BY_CLASS = Map.of(
            "Disconnector", SwitchKind.DISCONNECTOR,
            "LoadBreakSwitch", SwitchKind.LOAD_BREAK_SWITCH,
            "Breaker", SwitchKind.BREAKER);

    /** What the node g has besides X and Y. */
    enum Attachment {
        GROUND,
        BUSBAR,
        LOAD,
        TRANSFORMER,
        SHUNT,
        SPARE_SWITCH,
        GROUND_BEHIND_JUMPER,
        GROUND_BEHIND_LINE,
        BUSBAR_BEHIND_JUNCTION;

        /** Returns whether the import can tell the earth side of X and Y once both are declared. */
        boolean allowsEarthingSwitches() {
            return !List.of(LOAD, TRANSFORMER, GROUND_BEHIND_JUMPER, GROUND_BEHIND_LINE)
                    .contains(this);
        }
    }

    private final CimDocumentBuilder document = CimDocumentBuilder.createTwoStations(CimDocumentBuilder.CGMES_3_0)
            .addStation("C", "g", "h", "grounded")
            .addSwitch("Disconnector", "Q9", false, "a2", "a3")
            .addEquipment("EnergyConsumer", "E", "a3");

    static List<Arguments> generateTopologies() {
        List<String> classNames = KINDS_BY_CLASS.keySet().stream().sorted().toList();
        List<Arguments> topologies = new ArrayList<>();
        for (Attachment attachment : Attachment.values()) {
            for (String classOfX : classNames) {
                for (String classOfY : classNames) {
                    topologies.add(Arguments.of(attachment, classOfX, classOfY, true));
                    topologies.add(Arguments.of(attachment, classOfX, classOfY, false));
                }
            }
        }
        return topologies;
    }

    @ParameterizedTest
    @MethodSource("generateTopologies")
    void requiresTheKindOfEachSwitchAtAGround(Attachment attachment, String classOfX, String classOfY, boolean isOpen) {
        addAttachment(attachment);
        String xml = document.addSwitch(classOfX, "X", isOpen, "a2", "g")
                .addSwitch(classOfY, "Y", isOpen, "g", "a3")
                .buildXml();
        SwitchKind kindOfX = KINDS_BY_CLASS.get(classOfX);
        SwitchKind kindOfY = KINDS_BY_CLASS.get(classOfY);

        assertXmlRefused(xml, "'X'", "'Y'", "kind");
        assertThatThrownBy(() -> importWithOverlay(xml, "kind,X,," + kindOfX)).hasMessageContaining("'Y'");

        String[] earthingRows = {"kind,X,,EARTHING_SWITCH", "kind,Y,,EARTHING_SWITCH"};
        if (attachment.allowsEarthingSwitches()) {
            assertEarthingSwitches(importWithOverlay(xml, earthingRows));
        } else {
            assertThatThrownBy(() -> importWithOverlay(xml, earthingRows))
                    .hasMessageContainingAll("earth side is unknown", "correct the export");
        }

        var conductor = importWithOverlay(xml, "kind,X,," + kindOfX, "kind,Y,," + kindOfY);
        assertThat(conductor.model().getDefinition().switches())
                .extracting(Switch::id, Switch::kind, Switch::kindUnconfirmed)
                .contains(
                        tuple("X", kindOfX, false),
                        tuple("Y", kindOfY, false),
                        tuple("earth", SwitchKind.EARTHING_SWITCH, false));
    }

    @ParameterizedTest
    @MethodSource("generateTopologies")
    void keepsTheEarthWithEveryAnswer(Attachment attachment, String classOfX, String classOfY, boolean isOpen) {
        addAttachment(attachment);
        String xml = document.addSwitch(classOfX, "X", isOpen, "a2", "g")
                .addSwitch(classOfY, "Y", isOpen, "g", "a3")
                .buildXml();
        int acceptedCount = 0;
        for (String rowOfX : generateAnswers("X", classOfX)) {
            for (String rowOfY : generateAnswers("Y", classOfY)) {
                ModelImporter.Result result;
                try {
                    result = importWithOverlay(xml, rowOfX, rowOfY);
                } catch (InvalidInputException e) {
                    continue;
                }
                acceptedCount++;
                assertEarthIsKept(result, "X", "a2", rowOfX + " " + rowOfY);
                assertEarthIsKept(result, "Y", "a3", rowOfX + " " + rowOfY);
            }
        }
        assertThat(acceptedCount).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "kind,X,,EARTHING_SWITCH,1", "kind,X,,EARTHING_SWITCH", "kind,Y,,DISCONNECTOR"})
    void rejectsASeriesSwitchOnAnEarthBarWithoutAGround(String row) {
        String xml = document.addSwitch("GroundDisconnector", "X", true, "a2", "g")
                .addSwitch("Disconnector", "Y", true, "g", "a3")
                .addEquipment("BusbarSection", "bar", "g")
                .buildXml();

        assertThatThrownBy(() -> importWithOverlay(xml, row)).isInstanceOf(InvalidInputException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"kind,Y,,DISCONNECTOR", "kind,,unconfirmed_disconnector,DISCONNECTOR"})
    void rejectsASeriesSwitchOnTheEarthSideOfAnEarthingSwitch(String row) {
        String xml = document.addSwitch("GroundDisconnector", "X", true, "a2", "grounded")
                .addSwitch("Disconnector", "Y", true, "grounded", "a3")
                .buildXml();

        assertThatThrownBy(() -> importWithOverlay(xml, row)).hasMessageContainingAll("'X'", "'Y'", "earth side");
        assertEarthingSwitches(importWithOverlay(xml, "kind,Y,,EARTHING_SWITCH"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"GroundingImpedance", "PetersenCoil"})
    void requiresTheKindOfEachSwitchAtAnEarthingImpedance(String className) {
        String xml = document.addSwitch("Disconnector", "X", true, "a2", "g")
                .addSwitch("Disconnector", "Y", true, "g", "a3")
                .addEquipment(className, "R", "g", "h")
                .addEquipment("Ground", "earth", "h")
                .buildXml();

        assertXmlRefused(xml, "'X'", "'Y'", "kind");
        assertEarthingSwitches(importWithOverlay(xml, "kind,X,,EARTHING_SWITCH", "kind,Y,,EARTHING_SWITCH"));
        assertThat(getSwitch(importWithOverlay(xml, "kind,X,,DISCONNECTOR", "kind,Y,,DISCONNECTOR"), "X"))
                .extracting(Switch::node2, Switch::kindUnconfirmed)
                .containsExactly("g", false);
    }

    @ParameterizedTest
    @CsvSource({"grounded, Disconnector", "grounded, GroundDisconnector", "g, Disconnector", "g, GroundDisconnector"})
    void requiresTheKindOfEachSwitchAtAnEarthBarWithASpareSwitch(String node, String classOfSpare) {
        String xml = addEarthBarWithoutGround(node)
                .addSwitch(classOfSpare, "Z", true, "h", node)
                .buildXml();

        assertXmlRefused(xml, "'X'", "'Y'", "kind");
        assertEarthingSwitches(importWithOverlay(
                xml, "kind,X,,EARTHING_SWITCH", "kind,Y,,EARTHING_SWITCH", "kind,Z,,EARTHING_SWITCH"));
    }

    @ParameterizedTest
    @CsvSource({
        "grounded, EnergyConsumer",
        "grounded, LinearShuntCompensator",
        "grounded, PowerTransformer",
        "g, EnergyConsumer",
        "g, LinearShuntCompensator",
        "g, PowerTransformer"
    })
    void requiresTheKindOfEachSwitchAtAnEarthBarWithOtherEquipment(String node, String className) {
        String[] nodes = className.equals("PowerTransformer") ? new String[] {"b2", node} : new String[] {node};
        String xml = addEarthBarWithoutGround(node)
                .addEquipment(className, "F", nodes)
                .buildXml();

        assertXmlRefused(xml, "'X'", "'Y'", "kind");
        assertThat(getSwitch(importWithOverlay(xml, "kind,X,,DISCONNECTOR", "kind,Y,,DISCONNECTOR"), "X"))
                .extracting(Switch::node2, Switch::kindUnconfirmed)
                .containsExactly(node, false);
    }

    @Test
    void requiresTheKindOfEachSwitchAtABusbarThatIsNamedLikeTheEarth() {
        String xml = document.addSwitch("Disconnector", "X", true, "a2", "g")
                .addSwitch("Disconnector", "Y", true, "g", "a3")
                .addEquipment("BusbarSection", "C.EarthBar", "g")
                .buildXml();

        assertXmlRefused(xml, "'X'", "'Y'", "kind");
    }

    /** The neutral of the transformer T is on the earth bar, directly or through the closed switch N. */
    @ParameterizedTest
    @ValueSource(strings = {"", "Disconnector", "Breaker"})
    void requiresTheKindOfEachSwitchAtTheNeutralOfALiveTransformer(String classOfN) {
        addEarthBarWithoutGround("grounded").addEquipment("LinearShuntCompensator", "F", "grounded");
        if (classOfN.isEmpty()) {
            document.addEquipment("PowerTransformer", "T", "a3", "grounded");
        } else {
            document.addEquipment("PowerTransformer", "T", "a3", "h").addSwitch(classOfN, "N", false, "h", "grounded");
        }

        assertXmlRefused(document.buildXml(), "'X'", "'Y'", "kind");
    }

    @Test
    void acceptsAnEarthingImpedanceOnABusbarThatSuppliesALoad() {
        String xml = document.addEquipment("PowerTransformer", "T", "a3", "g")
                .addEquipment("PetersenCoil", "R", "g")
                .addSwitch("Breaker", "X", false, "g", "h")
                .addEquipment("EnergyConsumer", "F", "h")
                .buildXml();

        assertThat(getSwitch(importXml(xml), "X").kindUnconfirmed()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"EarthBar", "GND_BUS_1", "Earthing", "Grounding-grid", "Erdung"})
    void requiresTheKindOfEachSwitchAtOtherNamesOfTheEarth(String node) {
        String xml = document.addStation("S", node)
                .addSwitch("Disconnector", "X", true, "a2", node)
                .addSwitch("Disconnector", "Y", true, node, "a3")
                .addEquipment("BusbarSection", "bar", node)
                .buildXml();

        assertXmlRefused(xml, "'X'", "'Y'", "kind");
    }

    @ParameterizedTest
    @CsvSource({"Jumper, grounded", "Jumper, h", "ACLineSegment, grounded", "ACLineSegment, h"})
    void requiresTheKindOfEachSwitchAtANamedEarthWithAStrap(String className, String node) {
        document.addSwitch("Disconnector", "X", true, "a2", node).addSwitch("Disconnector", "Y", true, node, "a3");
        if (className.equals("Jumper")) {
            document.addSwitch(className, "J", false, "grounded", "h");
        } else {
            document.addEquipment(className, "J", "grounded", "h");
        }

        assertXmlRefused(document.buildXml(), "'X'", "'Y'", "kind");
    }

    @ParameterizedTest
    @CsvSource({"g, true, Disconnector", "grounded, false, Disconnector", "grounded, false, Breaker"})
    void findsTheEarthSideAtAnEarthBar(String node, boolean hasGround, String className) {
        document.addEquipment("BusbarSection", "bar", node)
                .addSwitch(className, "X", true, "a2", node)
                .addSwitch("Disconnector", "Y", true, node, "a3");
        if (hasGround) {
            document.addEquipment("Ground", "earth", node);
        }

        assertXmlRefused(document.buildXml(), "'X'", "'Y'", "kind");
        assertEarthingSwitches(
                importWithOverlay(document.buildXml(), "kind,X,,EARTHING_SWITCH", "kind,Y,,EARTHING_SWITCH"));
    }

    @Test
    void requiresTheKindAtAnEarthBarInIidm() {
        String xml = """
                <network xmlns="http://www.powsybl.org/schema/iidm/equipment/1_12" id="grid" forecastDistance="0"
                    caseDate="2026-01-01T00:00:00.000Z" sourceFormat="test" minimumValidationLevel="EQUIPMENT">
                  <substation id="A"><voltageLevel id="V" nominalV="132" topologyKind="NODE_BREAKER">
                    <nodeBreakerTopology>
                      <busbarSection id="bar" node="1"/>
                      <switch id="X" kind="DISCONNECTOR" retained="false" open="true" node1="0" node2="1"/>
                      <internalConnection node1="1" node2="2"/>
                    </nodeBreakerTopology>
                    <generator id="G" energySource="OTHER" minP="0" maxP="1" voltageRegulatorOn="false" node="0"/>
                    <ground id="earth" node="2"/>
                  </voltageLevel></substation>
                </network>""";

        assertXmlRefused(xml, "'X'", "kind");
        assertThat(getSwitch(importWithOverlay(xml, "kind,X,,EARTHING_SWITCH"), "X"))
                .extracting(Switch::node1, Switch::node2)
                .containsExactly("V#0", null);
    }

    @Test
    void rejectsAnEarthingSwitchBetweenAGroundedConductorAndABusbar() {
        String xml = document.addSwitch("Disconnector", "X", true, "a2", "g")
                .addSwitch("Disconnector", "Y", true, "g", "a3")
                .addEquipment("Ground", "earth", "g")
                .addSwitch("GroundDisconnector", "Q8", true, "g", "h")
                .addEquipment("BusbarSection", "bar", "h")
                .buildXml();

        assertXmlRefused(xml, "'Q8'", "correct the export", "[g, h]");
        assertThatThrownBy(() -> importWithOverlay(xml, "kind,,unconfirmed_disconnector,DISCONNECTOR"))
                .hasMessageContaining("'Q8'");
    }

    @Test
    void keepsTheGroundBetweenAShuntAndItsSwitch() {
        String xml = document.addSwitch("Breaker", "X", true, "a2", "g")
                .addEquipment("LinearShuntCompensator", "R", "h", "g")
                .addEquipment("Ground", "earth", "g")
                .buildXml();

        assertXmlRefused(xml, "'X'", "kind");
        assertThat(importWithOverlay(xml, "kind,X,,BREAKER")
                        .model()
                        .getDefinition()
                        .loads())
                .contains(new Load("R", null, "g", true));
    }

    private static List<String> generateAnswers(String id, String className) {
        SwitchKind kind = KINDS_BY_CLASS.get(className);
        String classPrefix = "kind,,unconfirmed_" + kind.name().toLowerCase(Locale.ROOT) + ",";
        String idPrefix = "kind," + id + ",,";
        return List.of(
                "",
                idPrefix + kind,
                idPrefix + "EARTHING_SWITCH",
                idPrefix + "EARTHING_SWITCH,1",
                idPrefix + "EARTHING_SWITCH,2",
                classPrefix + kind,
                classPrefix + "EARTHING_SWITCH");
    }

    /** The switch {@code id} earths {@code conductorNode}, or is in series with the Ground as a direct earth. */
    private static void assertEarthIsKept(ModelImporter.Result result, String id, String conductorNode, String rows) {
        Switch device = getSwitch(result, id);
        if (device.kind() == SwitchKind.EARTHING_SWITCH) {
            assertThat(device.node1()).as(rows).isEqualTo(conductorNode);
        } else {
            assertThat(getWarnedIds(result, ImportWarning.DIRECT_EARTH))
                    .as(rows)
                    .contains("earth");
        }
    }

    private static void assertEarthingSwitches(ModelImporter.Result result) {
        assertThat(List.of(getSwitch(result, "X"), getSwitch(result, "Y")))
                .extracting(Switch::kind, Switch::node1, Switch::kindUnconfirmed)
                .containsExactly(
                        tuple(SwitchKind.EARTHING_SWITCH, "a2", false), tuple(SwitchKind.EARTHING_SWITCH, "a3", false));
    }

    /** Connects X and Y to {@code node}, and earths it through an impedance unless it is named like the earth. */
    private CimDocumentBuilder addEarthBarWithoutGround(String node) {
        if (!node.equals("grounded")) {
            document.addEquipment("GroundingImpedance", "R", node, "grounded")
                    .addEquipment("Ground", "earth", "grounded");
        }
        return document.addSwitch("Disconnector", "X", true, "a2", node)
                .addSwitch("Disconnector", "Y", true, node, "a3");
    }

    private void addAttachment(Attachment attachment) {
        String groundNode = "g";
        switch (attachment) {
            case GROUND -> {}
            case BUSBAR -> document.addEquipment("BusbarSection", "bar", "g");
            case LOAD -> document.addEquipment("EnergyConsumer", "F", "g");
            case TRANSFORMER -> document.addEquipment("PowerTransformer", "T", "b2", "g");
            case SHUNT -> document.addEquipment("GroundingImpedance", "R", "g");
            case SPARE_SWITCH -> document.addSwitch("GroundDisconnector", "Z", true, "g", "h");
            case GROUND_BEHIND_JUMPER -> {
                document.addSwitch("Jumper", "J", false, "g", "h");
                groundNode = "h";
            }
            case GROUND_BEHIND_LINE -> {
                document.addEquipment("ACLineSegment", "L", "g", "h");
                groundNode = "h";
            }
            case BUSBAR_BEHIND_JUNCTION ->
                document.addEquipment("Junction", "J", "g", "h").addEquipment("BusbarSection", "bar", "h");
        }
        document.addEquipment("Ground", "earth", groundNode);
    }
}
