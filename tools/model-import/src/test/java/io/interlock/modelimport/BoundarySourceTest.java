package io.interlock.modelimport;

import static io.interlock.modelimport.CimDocumentBuilder.CGMES_3_0;
import static io.interlock.modelimport.CimDocumentBuilder.formatReference;
import static io.interlock.modelimport.CimDocumentBuilder.formatValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.SwitchKind;
import io.interlock.modelimport.overlay.Question;
import io.interlock.modelimport.overlay.Setting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources for networks outside the export. Line L1 runs from a2 to x, a node outside every station. */
class BoundarySourceTest extends ImportTestBase {
    private final CimDocumentBuilder document = CimDocumentBuilder.createTwoStations(CGMES_3_0)
            .addLineNode("x")
            .addEquipment("ACLineSegment", "L1", "a2", "x");

    @Test
    void separatesDcBoundaryWithinOneDocument() {
        addBoundaryPoint("x", true)
                .addEquipment("ACLineSegment", "L2", "x", "b1")
                .addEquipment("EquivalentInjection", "neighbor", "x")
                .addEquipment("LinearShuntCompensator", "filter", "x");
        var result = importXml(document.buildXml());
        assertThat(getSection(result, "a2")).isNotEqualTo(getSection(result, "b1"));
        assertThat(getSourceNodes(result)).containsExactlyInAnyOrder("a1", "x#L1", "x#L2");
        assertThat(result.model().getDefinition().loads())
                .extracting(Load::node)
                .contains("x#L1", "x#L2");
    }

    @Test
    void rejectsEarthOnUnknownSideOfDcBoundary() {
        addBoundaryPoint("x", true)
                .addEquipment("ACLineSegment", "L2", "x", "b1")
                .addSwitch("GroundDisconnector", "Q8", true, "x");
        assertXmlRefused(document.buildXml(), "'Q8'", "DC boundary point 'x'");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excludesDcBoundaryFromExternalNetworkOfClass(boolean hasInjection) {
        addBoundaryPoint("x", true).addLineNode("y").addEquipment("ACLineSegment", "L2", "y", "b1");
        if (hasInjection) {
            document.addEquipment("EquivalentInjection", "x#boundary", "x");
        }
        var result = importWithOverlay(document.buildXml(), "external_network,,boundary_source,north");
        assertThat(result.model().getDefinition().sources())
                .extracting(Source::node, Source::externalNetwork)
                .contains(tuple("x", null), tuple("y", "north"));
        result = importWithOverlay(document.buildXml(), "external_network,x#boundary,,south");
        assertThat(result.model().getDefinition().sources())
                .extracting(Source::node, Source::externalNetwork)
                .contains(tuple("x", "south"));
    }

    @ParameterizedTest
    @CsvSource({"utility, utility", "utility, ''", "'', ''"})
    void keepsInjectionUnlessTwoAuthoritiesReachBoundary(String firstAuthority, String secondAuthority) {
        addBoundaryPoint("x", false).addAuthority(firstAuthority).addEquipment("EquivalentInjection", "neighbor", "x");
        var secondDocument = new CimDocumentBuilder(CGMES_3_0)
                .addAuthority(secondAuthority)
                .addEquipment("ACLineSegment", "L2", "x", "b1");
        writeFile("a.xml", encodeText(document.buildXml()));
        writeFile("b.xml", encodeText(secondDocument.buildXml()));
        assertUnconfirmedSource(importPath(directory), "neighbor", "x");
    }

    @Test
    void removesInjectionBetweenTwoHalvesOnlyByOverlay() {
        addBoundaryPoint("x", false).addEquipment("EquivalentInjection", "neighbor", "x");
        assertThat(getSourceNodes(importWithOverlay(document.buildXml(), "infeed,neighbor,,no")))
                .containsExactly("a1", "x");
        document.addEquipment("ACLineSegment", "L2", "x", "b1");
        assertThat(getSourceNodes(importWithOverlay(document.buildXml(), "infeed,neighbor,,no")))
                .containsExactly("a1");
    }

    @Test
    void addsSourceWhereTwoCircuitsOfOneStationEnd() {
        document.addEquipment("ACLineSegment", "L2", "a3", "x");
        assertUnconfirmedSource(importXml(document.buildXml()), "x#boundary", "x");
        assertThat(getSourceNodes(importWithOverlay(document.buildXml(), "infeed,,boundary_unconfirmed,no")))
                .containsExactly("a1");
    }

    @Test
    void excludesUnconfirmedSourceFromExternalNetworkOfClass() {
        document.addEquipment("ACLineSegment", "L2", "a3", "x");
        String classRow = "external_network,,boundary_source,north";
        assertThat(importWithOverlay(document.buildXml(), classRow)
                        .model()
                        .getDefinition()
                        .sources())
                .extracting(Source::node, Source::externalNetwork)
                .contains(tuple("x", null));
        assertThat(importWithOverlay(document.buildXml(), classRow, "infeed,,boundary_unconfirmed,yes")
                        .model()
                        .getDefinition()
                        .sources())
                .extracting(Source::node, Source::externalNetwork)
                .contains(tuple("x", "north"));
    }

    @Test
    void rejectsUnconfirmedSharedGroundBehindTheBreakerOfATieLine() {
        document.addStation("C", "c1", "c2", "c3", "g")
                .addEquipment("ACLineSegment", "L2", "a2", "c1")
                .addSwitch("Breaker", "Q1", false, "c1", "c2")
                .addSwitch("Disconnector", "Q9", false, "c2", "c3")
                .addEquipment("EnergyConsumer", "E", "c3")
                .addSwitch("Disconnector", "Q8", true, "c2", "g")
                .addSwitch("Disconnector", "Q52", true, "c3", "g")
                .addEquipment("Ground", "earth", "g");
        assertXmlRefused(document.buildXml(), "'Q8'", "'Q52'", "kind");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ExternalNetworkInjection", "EnergySource", "VsConverter", "SynchronousMachine"})
    void rejectsUnconfirmedSharedGroundBehindTheBreakerOfAnInfeed(String sourceClass) {
        assertXmlRefused(buildSharedGroundBehindBreaker(sourceClass), "'Q8'", "'Q52'", "kind");
    }

    @Test
    void rejectsUnconfirmedSharedGroundWithALoadBreakSwitch() {
        document.addStation("C", "c1", "c2", "c3", "g")
                .addEquipment("ExternalNetworkInjection", "infeed", "c1")
                .addSwitch("Breaker", "Q1", false, "c1", "c2")
                .addSwitch("Disconnector", "Q9", false, "c2", "c3")
                .addEquipment("EnergyConsumer", "E", "c3")
                .addSwitch("LoadBreakSwitch", "Q8", true, "c2", "g")
                .addSwitch("Disconnector", "Q52", true, "c3", "g")
                .addEquipment("Ground", "earth", "g");

        assertXmlRefused(document.buildXml(), "'Q8'", "'Q52'", "kind");
        assertThat(importWithOverlay(document.buildXml(), "kind,Q8,,EARTHING_SWITCH", "kind,Q52,,EARTHING_SWITCH")
                        .model()
                        .getDefinition()
                        .switches())
                .filteredOn(device -> device.kind() == SwitchKind.EARTHING_SWITCH)
                .extracting(Switch::id)
                .containsExactly("Q8", "Q52");
    }

    @Test
    void rejectsUnconfirmedSharedGroundWithClosedLoadBreakSwitches() {
        document.addStation("C", "c1", "c2", "c3", "g")
                .addEquipment("ExternalNetworkInjection", "infeed", "c1")
                .addSwitch("Breaker", "Q1", true, "c1", "c2")
                .addEquipment("BusbarSection", "B2", "c2")
                .addEquipment("BusbarSection", "B3", "c3")
                .addSwitch("LoadBreakSwitch", "Q8", false, "c2", "g")
                .addSwitch("LoadBreakSwitch", "Q52", false, "c3", "g")
                .addEquipment("Ground", "earth", "g");

        assertXmlRefused(document.buildXml(), "'Q8'", "'Q52'", "kind");
    }

    private String buildSharedGroundBehindBreaker(String sourceClass) {
        return document.addStation("C", "c1", "c2", "c3", "g")
                .addEquipment(sourceClass, "infeed", "c1")
                .addSwitch("Breaker", "Q1", false, "c1", "c2")
                .addSwitch("Disconnector", "Q9", false, "c2", "c3")
                .addEquipment("EnergyConsumer", "E", "c3")
                .addSwitch("Disconnector", "Q8", true, "c2", "g")
                .addSwitch("Disconnector", "Q52", true, "c3", "g")
                .addEquipment("Ground", "earth", "g")
                .buildXml();
    }

    @Test
    void rejectsUnconfirmedSharedGroundOfTieLine() {
        document.addLineNode("g")
                .addSwitch("Disconnector", "Q9", false, "a2", "a3")
                .addEquipment("EnergyConsumer", "E", "a3")
                .addSwitch("Disconnector", "Q8", true, "a2", "g")
                .addSwitch("Disconnector", "Q52", true, "a3", "g")
                .addEquipment("Ground", "earth", "g");
        assertXmlRefused(document.buildXml(), "'Q8'", "'Q52'", "kind");
        assertThat(importWithOverlay(document.buildXml(), "kind,Q8,,EARTHING_SWITCH", "kind,Q52,,EARTHING_SWITCH")
                        .model()
                        .getDefinition()
                        .switches())
                .filteredOn(device -> device.kind() == SwitchKind.EARTHING_SWITCH)
                .extracting(Switch::id)
                .containsExactly("Q8", "Q52");
    }

    @Test
    void addsSourceWhereLinesOfTwoStationsMeet() {
        document.addEquipment("ACLineSegment", "L2", "x", "b1");
        assertUnconfirmedSource(importXml(document.buildXml()), "x#boundary", "x");
        assertUnconfirmedSource(importXml(document.joinSegments("x", "L1").buildXml()), "x#boundary", "x");
    }

    @Test
    void addsNoSourceBetweenSegmentsOfOneLine() {
        document.addEquipment("ACLineSegment", "L2", "x", "b1").joinSegments("x", "L1", "L2");
        assertThat(getSourceNodes(importXml(document.buildXml()))).containsExactly("a1");
    }

    @Test
    void addsSourceWhereLineEndsInLoad() {
        document.addEquipment("EnergyConsumer", "neighbor", "x");
        assertUnconfirmedSource(importXml(document.buildXml()), "x#boundary", "x");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void addsSourceAtEndOfTappedLineWithSwitchedShunt(int switchCount) {
        document.addEquipment("ACLineSegment", "L2", "x", "b1")
                .joinSegments("x", "L1", "L2")
                .addLineNode("y0")
                .addEquipment("ACLineSegment", "L3", "x", "y0");
        for (int index = 1; index <= switchCount; index++) {
            document.addLineNode("y" + index).addSwitch("Breaker", "QR" + index, true, "y" + (index - 1), "y" + index);
        }
        document.addEquipment("LinearShuntCompensator", "reactor", "y" + switchCount);
        assertUnconfirmedSource(importXml(document.buildXml()), "y0#boundary", "y0");
    }

    @Test
    void addsSourceWhereTwoCircuitsFromTapEnd() {
        document.addEquipment("ACLineSegment", "L2", "x", "b1")
                .joinSegments("x", "L1", "L2")
                .addLineNode("y")
                .addEquipment("ACLineSegment", "L3", "x", "y")
                .addEquipment("ACLineSegment", "L4", "y", "x");
        assertUnconfirmedSource(importXml(document.buildXml()), "y#boundary", "y");
    }

    @Test
    void addsSourceAtLineEndWithShunt() {
        document.addEquipment("LinearShuntCompensator", "reactor", "x");
        assertUnconfirmedSource(importXml(document.buildXml()), "x#boundary", "x");
    }

    @Test
    void addsSourceAtLineEndWithSwitchedShunt() {
        document.addLineNode("y")
                .addSwitch("Breaker", "QR", true, "x", "y")
                .addEquipment("LinearShuntCompensator", "reactor", "y");
        assertUnconfirmedSource(importXml(document.buildXml()), "x#boundary", "x");
    }

    @Test
    void addsNoSourceAtShuntBetweenTwoStations() {
        document.addEquipment("ACLineSegment", "L2", "x", "b1")
                .joinSegments("x", "L1", "L2")
                .addEquipment("LinearShuntCompensator", "reactor", "x");
        assertThat(getSourceNodes(importXml(document.buildXml()))).containsExactly("a1");
    }

    private static void assertUnconfirmedSource(ModelImporter.Result result, String id, String node) {
        assertThat(getSourceNodes(result)).containsExactly("a1", node);
        assertThat(result.questions())
                .extracting(Question::setting, Question::id)
                .contains(tuple(Setting.INFEED, id));
    }

    private CimDocumentBuilder addBoundaryPoint(String node, boolean isDc) {
        return document.addObject(
                "BoundaryPoint",
                node + ".point",
                formatReference("BoundaryPoint.ConnectivityNode", node),
                formatValue("BoundaryPoint.isDirectCurrent", isDc));
    }
}
