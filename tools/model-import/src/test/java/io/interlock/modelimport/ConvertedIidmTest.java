package io.interlock.modelimport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** IIDM as PowSyBl converts it from CGMES. Stations A and B have a busbar at node 0. */
class ConvertedIidmTest extends ImportTestBase {
    private static final String LINE = "<line id='L' r='1' x='5' g1='0' b1='0' g2='0' b2='0'"
            + " voltageLevelId1='A1' node1='1' voltageLevelId2='B1' node2='1'/>";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void separatesDcTieLine(boolean usesExtension) {
        String half = "<danglingLine id='%s' r='1' x='5' g='0' b='0' node='1' pairingKey='X'>%s</danglingLine>";
        String extension = "<extension id='HA'><n:cgmesDanglingLineBoundaryNode isHvdc='true' xmlns:n="
                + "'http://www.powsybl.org/schema/iidm/ext/cgmes_dangling_line_boundary_node/1_0'/></extension>";
        var result = importWithOverlay(
                formatNetwork(
                        formatStation(
                                "A",
                                "",
                                half.formatted("HA", usesExtension ? "" : "<property name='isHvdc' value='true'/>")),
                        formatStation("B", formatDisconnector("Q9", 0, 1, false), half.formatted("HB", "")),
                        "<tieLine id='T' danglingLineId1='HA' danglingLineId2='HB'/>",
                        usesExtension ? extension : ""),
                "external_network,,boundary_source,north");
        assertThat(result.model().getDefinition().lines()).isEmpty();
        assertThat(result.model().getDefinition().sources())
                .extracting(Source::id, Source::externalNetwork)
                .containsExactly(tuple("HA", null), tuple("HB", null));
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true"})
    void mergesTerminalSwitchesOfEarthingSwitch(boolean isOpen, boolean hasGround) {
        String switches = formatDisconnector("Q8", 2, 3, isOpen)
                + formatTerminalSwitch("T1", 0, 2)
                + formatTerminalSwitch("T2", 3, 1);
        var result =
                importXml(formatNetwork(formatStation("A", switches, hasGround ? "<ground id='E' node='1'/>" : "")));
        assertThat(result.model().getDefinition().switches())
                .extracting(Switch::id, Switch::kind, Switch::node1, Switch::normalPosition, Switch::kindUnconfirmed)
                .containsExactly(tuple("Q8", SwitchKind.EARTHING_SWITCH, "A.BB", Position.OPEN, !hasGround));
    }

    @Test
    void keepsTerminalSwitchOfLine() {
        String switches = formatDisconnector("Q9", 0, 2, false) + formatTerminalSwitch("L.T1", 2, 1);
        var result = importXml(formatNetwork(formatStation("A", switches, ""), formatStation("B", "", ""), LINE));
        assertThat(result.model().getDefinition().switches())
                .extracting(Switch::id, Switch::normalPosition)
                .containsExactly(tuple("L.T1_SW_fict", Position.OPEN), tuple("Q9", Position.CLOSED));
    }

    @Test
    void resolvesEquipmentOfTerminalSwitchByAlias() {
        String switches = formatDisconnector("Q9", 0, 2, false) + formatTerminalSwitch("Q9.T2", 2, 1);
        var result = importXml(formatNetwork(formatStation("A", switches, ""), formatStation("B", "", ""), LINE));
        assertThat(result.model().getDefinition().switches())
                .extracting(Switch::id, Switch::normalPosition)
                .containsExactly(tuple("Q9", Position.OPEN));
    }

    private static String formatDisconnector(String id, int node1, int node2, boolean isOpen) {
        return """
                <switch id='%s' kind='DISCONNECTOR' retained='false' open='%s' node1='%d' node2='%d'>
                  <alias type='CGMES.Terminal2'>%s.T2</alias>
                </switch>""".formatted(id, isOpen, node1, node2, id);
    }

    private static String formatTerminalSwitch(String terminalId, int node1, int node2) {
        return """
                <switch id='%s_SW_fict' fictitious='true' kind='BREAKER' retained='false' open='true' node1='%d' node2='%d'>
                  <property name='CGMES.isCreatedForDisconnectedTerminal' value='true'/>
                </switch>""".formatted(terminalId, node1, node2);
    }

    private static String formatStation(String id, String switches, String injections) {
        return """
                <substation id='%s'><voltageLevel id='%s1' nominalV='132' topologyKind='NODE_BREAKER'>
                  <nodeBreakerTopology><busbarSection id='%s.BB' node='0'/>%s</nodeBreakerTopology>%s
                </voltageLevel></substation>""".formatted(id, id, id, switches, injections);
    }

    private static String formatNetwork(String... elements) {
        return """
                <network xmlns='http://www.powsybl.org/schema/iidm/equipment/1_12' id='grid' forecastDistance='0'
                    caseDate='2026-01-01T00:00:00Z' sourceFormat='CGMES' minimumValidationLevel='EQUIPMENT'>%s
                </network>""".formatted(String.join("", elements));
    }
}
