package io.interlock.modelimport;

import static io.interlock.modelimport.CimDocumentBuilder.CGMES_2_4;
import static io.interlock.modelimport.CimDocumentBuilder.CGMES_3_0;
import static io.interlock.modelimport.CimDocumentBuilder.createTwoStations;
import static io.interlock.modelimport.CimDocumentBuilder.formatReference;
import static io.interlock.modelimport.CimDocumentBuilder.formatValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.ReadingAges;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.modelimport.assembly.EquipmentRole;
import io.interlock.modelimport.assembly.ImportWarning;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers each known way in which a CGMES conversion silently loses or misreads equipment, in both versions. */
@ParameterizedClass
@ValueSource(strings = {CGMES_2_4, CGMES_3_0})
class CgmesMappingTest extends ImportTestBase {
    private final CimDocumentBuilder document;
    private final CimDocumentBuilder secondDocument;

    CgmesMappingTest(String namespace) {
        document = createTwoStations(namespace);
        secondDocument = new CimDocumentBuilder(namespace);
    }

    @ParameterizedTest
    @CsvSource({
        "Breaker,BREAKER",
        "DisconnectingCircuitBreaker,BREAKER",
        "Recloser,BREAKER",
        "ProtectedSwitch,BREAKER",
        "Fuse,BREAKER",
        "LoadBreakSwitch,LOAD_BREAK_SWITCH",
        "Disconnector,DISCONNECTOR",
        "Switch,DISCONNECTOR",
        "Sectionaliser,DISCONNECTOR",
        "Jumper,DISCONNECTOR",
        "Cut,DISCONNECTOR"
    })
    void keepsOpenSwitchAndBothOfItsStations(String className, SwitchKind expectedKind) {
        document.addEquipment("BusbarSection", "busbar", "b1");
        document.addSwitch(className, "X", true, "a2", "b1")
                .updateObject(className, "X", formatReference("Equipment.EquipmentContainer", "B.level"));
        var result = importDocuments();
        assertThat(getSwitch(result, "X"))
                .isEqualTo(new Switch("X", null, "B", expectedKind, "a2", "b1", Position.OPEN, false)
                        .withAutoReclose(className.equals("Recloser") ? 30_000 : null));
        assertThat(result.model().getDefinition().stations())
                .extracting(Station::id)
                .containsExactly("A", "B");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Fuse", "Jumper", "Cut", "ACLineSegment", "SeriesCompensator", "EquivalentBranch"})
    void keepsConductorWithoutElectricalParameters(String className) {
        document.addEquipment(className, "X", "a2", "b1");
        Double reactanceOhm = List.of("Fuse", "Jumper", "Cut").contains(className) ? 0.0 : null;
        assertThat(importDocuments().model().getDefinition().lines())
                .containsExactly(new Branch("X", null, List.of("a2", "b1"), reactanceOhm, null, null));
    }

    @ParameterizedTest
    @CsvSource({
        "GroundDisconnector,a2,",
        "GroundDisconnector,a2 a3,",
        "GroundDisconnector,a3 a2,",
        "GroundDisconnector,a3 a2,a3",
        "Disconnector,a2 a3,a3",
        "Breaker,a3 a2,a3"
    })
    void recognizesEarthingSwitchByClassOrGround(String className, String nodes, String groundNode) {
        document.addSwitch(className, "Q8", false, nodes.split(" ", -1));
        if (groundNode != null) {
            document.addEquipment("Ground", "earth", groundNode);
        }
        var result = importDocuments();
        assertThat(getSwitch(result, "Q8"))
                .isEqualTo(new Switch("Q8", null, "A", SwitchKind.EARTHING_SWITCH, "a2", null, Position.CLOSED, false));
        assertThat(result.model().getSwitchCount()).isEqualTo(2);
    }

    @Test
    void keepsBothEarthingSwitchesOnSharedGround() {
        document.addSwitch("GroundDisconnector", "Q51", true, "a1", "a3")
                .addSwitch("GroundDisconnector", "Q52", true, "a3", "a2")
                .addEquipment("Ground", "earth", "a3");
        var result = importDocuments();
        assertThat(List.of(getSwitch(result, "Q51"), getSwitch(result, "Q52")))
                .extracting(Switch::node1, Switch::node2)
                .containsExactly(tuple("a1", null), tuple("a2", null));
    }

    @Test
    void keepsConductorThatHasGroundBetweenTwoSwitches() {
        document.addEquipment("BusbarSection", "busbar", "a3");
        document.addSwitch("Disconnector", "Q9", true, "a2", "a3").addEquipment("Ground", "earth", "a2");
        assertXmlRefused(document.buildXml(), "'Q0'", "'Q9'", "kind");
        var result = importWithOverlay(document.buildXml(), "kind,Q0,,BREAKER", "kind,Q9,,DISCONNECTOR");
        assertThat(getRoles(result))
                .containsEntry("Q0", EquipmentRole.BREAKER)
                .containsEntry("Q9", EquipmentRole.DISCONNECTOR)
                .containsEntry("earth", EquipmentRole.EARTHING_SWITCH);
        assertThat(getWarnedIds(result, ImportWarning.DIRECT_EARTH)).containsExactly("earth");
    }

    @Test
    void keepsSwitchWithBothEndsOnOneNode() {
        document.addSwitch("Breaker", "X", true, "a2", "a2");
        var result = importDocuments();
        assertThat(getSection(result, getSwitch(result, "X").node2())).isEqualTo(getSection(result, "a2"));
        assertThat(getWarnedIds(result, ImportWarning.BOTH_ENDS_ON_ONE_NODE)).containsExactly("X");
    }

    @Test
    void keepsNormalPositionAndReportsMissingPosition() {
        document.addEquipment("BusbarSection", "busbar", "a3");
        document.addEquipment("Disconnector", "Q9", "a2", "a3");
        secondDocument.updateObject("Switch", "Q0", formatValue("Switch.open", true));
        var result = importDocuments();
        assertThat(result.model().getDefinition().switches())
                .extracting(Switch::id, Switch::kind, Switch::normalPosition)
                .containsExactly(
                        tuple("Q0", SwitchKind.BREAKER, Position.CLOSED),
                        tuple("Q9", SwitchKind.DISCONNECTOR, Position.CLOSED));
        assertThat(getWarnedIds(result, ImportWarning.POSITION_MISSING)).containsExactly("Q9");
    }

    @Test
    void provesNeitherSynchronismNorIsolationAcrossADisconnectedTerminal() {
        document.addEquipment("ACLineSegment", "L", "a1", "b1")
                .addEquipment("SynchronousMachine", "G2", "b1")
                .addSwitch("Breaker", "tie", true, "a1", "b1")
                .addEquipment("PowerTransformer", "T", "a2", "a3")
                .addSwitch("GroundDisconnector", "Q8", true, "a3");
        secondDocument
                .updateObject("Terminal", "L.t1", formatValue("ACDCTerminal.connected", false))
                .updateObject("Equipment", "T", formatValue("Equipment.inService", false));
        var result = importDocuments();
        assertThat(getWarnedIds(result, ImportWarning.TERMINAL_GAP))
                .containsExactlyInAnyOrder("L#gap1", "T#gap1", "T#gap2");

        IdIndex points = result.model().getPoints();
        TopologyState topology = new TopologyState(result.model());
        Map.of("Q0", Reading.CLOSED, "tie", Reading.OPEN, "Q8", Reading.OPEN)
                .forEach((device, reading) -> topology.setReading(points.requireIndex(device), reading));
        CommandEvaluator checker = new CommandEvaluator(topology, RuleModes.DEFAULTS, ReadingAges.UNAVAILABLE);
        Map.of("tie", ReasonCode.UNSYNCHRONIZED_PARALLEL, "Q8", ReasonCode.EARTH_ENERGIZED)
                .forEach((device, expected) -> assertThat(
                                checker.checkCommand(new Command(points.requireIndex(device), Action.CLOSE, false))
                                        .reasons())
                        .extracting(Reason::code)
                        .contains(expected));
    }

    @Test
    void reportsAnOpenSwitchButConnectsALineWhenTerminalsAreAssumedConnected() {
        document.addEquipment("ACLineSegment", "L", "a2", "b1")
                .updateObject("Terminal", "L.t1", formatValue("ACDCTerminal.connected", false))
                .updateObject("Terminal", "Q0.t2", formatValue("ACDCTerminal.connected", false));
        var result = ModelImporter.importModel(
                writeFile("input.xml", encodeText(document.buildXml())),
                new ImportOptions(true, false, List.of()),
                line -> {});
        assertThat(result.model().getDefinition().switches())
                .extracting(Switch::id, Switch::normalPosition)
                .containsExactly(tuple("Q0", Position.CLOSED));
        assertThat(getWarnedIds(result, ImportWarning.POSITION_NOT_NORMAL)).containsExactly("Q0");
        assertThat(getSection(result, "a2")).isEqualTo(getSection(result, "b1"));
    }

    @Test
    void joinsTapAndClampIntoOneSection() {
        document.addLineNode("tap")
                .addEquipment("ACLineSegment", "L1", "a2", "tap")
                .addEquipment("ACLineSegment", "L2", "tap", "b1")
                .addEquipment("ACLineSegment", "L3", "tap", "b2")
                .joinSegments("tap", "L1", "L2")
                .addEquipment("Clamp", "clamp", "a3")
                .updateObject("Clamp", "clamp", formatReference("Clamp.ACLineSegment", "L2"));
        var result = importDocuments();
        assertThat(Stream.of("a2", "a3", "b1", "b2").map(node -> getSection(result, node)))
                .containsOnly(getSection(result, "tap"));
        assertThat(result.model().getDefinition().nodes()).contains(new Node("tap", null, "A", 132));
        assertThat(getSourceNodes(result)).containsExactly("a1");
    }

    @Test
    void keepsThreeWindingTransformerAsOneElement() {
        document.addEquipment("PowerTransformer", "T", "a2", "a3", "b1");
        assertThat(importDocuments().model().getDefinition().transformers())
                .containsExactly(new Branch("T", null, List.of("a2", "a3", "b1")));
    }

    @ParameterizedTest
    @CsvSource({"ACLineSegment,LINE", "Breaker,BREAKER"})
    void addsSourceWhereConductorLeavesModel(String className, EquipmentRole expectedRole) {
        document.addLineNode("x").addEquipment(className, "X", "a2", "x");
        var result = importDocuments();
        assertThat(getSourceNodes(result)).containsExactly("a1", "x");
        assertThat(getRoles(result)).containsEntry("X", expectedRole);
    }

    @Test
    void keepsBoundarySourceForParallelCircuitsOfOneSide() {
        document.addLineNode("x")
                .updateObject("ConnectivityNode", "x", formatValue("ConnectivityNode.boundaryPoint", true))
                .addEquipment("ACLineSegment", "L1", "a2", "x")
                .addEquipment("ACLineSegment", "L2", "a3", "x");
        assertThat(getSourceNodes(importDocuments())).containsExactly("a1", "x");
    }

    @Test
    void replacesEquivalentWhenBothSidesArePresent() {
        document.addAuthority("utility");
        secondDocument.addAuthority("neighbor");
        document.addLineNode("x")
                .addObject("BoundaryPoint", "point", formatReference("BoundaryPoint.ConnectivityNode", "x"))
                .addEquipment("ACLineSegment", "L1", "a2", "x")
                .addEquipment("EquivalentInjection", "neighbor", "x");
        assertThat(getSourceNodes(importDocuments())).containsExactly("a1", "x");
        secondDocument.addEquipment("ACLineSegment", "L2", "x", "b1");
        var result = importDocuments();
        assertThat(getSourceNodes(result)).containsExactly("a1");
        assertThat(getRoles(result)).containsEntry("neighbor", EquipmentRole.REPLACED_BY_NEIGHBOR);
    }

    @ParameterizedTest
    @CsvSource({"point,BoundaryPoint.isDirectCurrent,true", "x,IdentifiedObject.description,HVDC cable"})
    void separatesSidesOfDcBoundaryPoint(String id, String property, String value) {
        document.addLineNode("x")
                .addObject("BoundaryPoint", "point", formatReference("BoundaryPoint.ConnectivityNode", "x"))
                .updateObject("IdentifiedObject", id, formatValue(property, value))
                .addEquipment("ACLineSegment", "L1", "a2", "x")
                .addEquipment("EquivalentInjection", "neighbor", "x");
        secondDocument.addEquipment("ACLineSegment", "L2", "x", "b1");
        var result = importDocuments();
        assertThat(getSourceNodes(result)).containsExactlyInAnyOrder("a1", "x#L1", "x#L2");
        assertThat(getSection(result, "a2")).isNotEqualTo(getSection(result, "b1"));
    }

    @Test
    void mapsDcLinkToUnsynchronizedSources() {
        document.addEquipment("VsConverter", "C1", "a2")
                .addEquipment("CsConverter", "C2", "b1")
                .addObject("DCLineSegment", "DC");
        var result = importDocuments();
        assertThat(result.model().getDefinition().sources())
                .contains(new Source("C1", null, "a2", null), new Source("C2", null, "b1", null));
        assertThat(result.model().getDefinition().lines()).isEmpty();
        assertThat(getRoles(result)).containsEntry("DC", EquipmentRole.DC_LINK);
    }

    @Test
    void mapsShuntsMachinesAndVoltageMeasurements() {
        document.addEquipment("LinearShuntCompensator", "shunt", "a2")
                .addEquipment("AsynchronousMachine", "motor", "a2")
                .addEquipment("AsynchronousMachine", "turbine", "a2")
                .updateObject(
                        "AsynchronousMachine", "turbine", formatReference("RotatingMachine.GeneratingUnit", "unit"))
                .addObject(
                        "Analog",
                        "VT",
                        formatValue("Measurement.measurementType", "Voltage"),
                        formatReference("Measurement.Terminal", "Q0.t2"));
        var result = importDocuments();
        assertThat(getRoles(result))
                .containsEntry("shunt", EquipmentRole.SHUNT)
                .containsEntry("motor", EquipmentRole.LOAD)
                .containsEntry("turbine", EquipmentRole.SOURCE);
        assertThat(result.model().getDefinition().voltageSensors())
                .containsExactly(new VoltageSensor("VT", null, "a2"));
    }

    /** The second document sorts first, so references precede their definitions. */
    private ModelImporter.Result importDocuments() {
        writeFile("b.xml", encodeText(document.buildXml()));
        writeFile("a.xml", encodeText(secondDocument.buildXml()));
        return importPath(directory);
    }
}
