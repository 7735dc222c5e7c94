package io.interlock.modelimport;

import static io.interlock.modelimport.CimDocumentBuilder.formatReference;
import static io.interlock.modelimport.CimDocumentBuilder.formatValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.Position;
import io.interlock.modelimport.assembly.EquipmentRole;
import io.interlock.modelimport.assembly.ImportWarning;
import io.interlock.modelimport.overlay.Question;
import io.interlock.modelimport.overlay.Setting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the powers and positions at the time of an export mean for the model. */
class OperatingStateTest extends ImportTestBase {
    private final CimDocumentBuilder document = CimDocumentBuilder.createTwoStations(CimDocumentBuilder.CGMES_3_0);

    /** G - 0 -[Q0]- 1 - D. */
    private static String buildIidm(String loadAttributes, String loadContent) {
        return """
                <network xmlns="http://www.powsybl.org/schema/iidm/1_12" id="grid" caseDate="2026-02-01T12:00:00Z"
                    forecastDistance="0" sourceFormat="test" minimumValidationLevel="STEADY_STATE_HYPOTHESIS">
                  <substation id="S">
                    <voltageLevel id="S.33" nominalV="33" topologyKind="NODE_BREAKER">
                      <nodeBreakerTopology>
                        <switch id="Q0" kind="BREAKER" retained="true" open="false" node1="0" node2="1"/>
                      </nodeBreakerTopology>
                      <generator id="G" energySource="HYDRO" minP="0" maxP="10" voltageRegulatorOn="false"
                          targetP="5" targetQ="0" node="0"><minMaxReactiveLimits minQ="0" maxQ="0"/></generator>
                      <load id="D" loadType="UNDEFINED" node="1" %s>%s</load>
                    </voltageLevel>
                  </substation>
                </network>""".formatted(loadAttributes, loadContent);
    }

    @ParameterizedTest
    @CsvSource({
        "p0='-3' q0='0', SOURCE",
        "p0='3' q0='0' p='-0.5' q='0', SOURCE",
        "p0='3' q0='-2' p='3' q='-2', LOAD",
        "p0='0' q0='0' p='-0.0' q='0', LOAD"
    })
    void mapsIidmLoadBySignOfActivePower(String attributes, EquipmentRole expectedRole) {
        assertThat(getRoles(importXml(buildIidm(attributes, "")))).containsEntry("D", expectedRole);
    }

    @Test
    void mapsIidmLoadThatWasAnEnergySourceToSource() {
        String property = "<property name='CGMES.originalClass' value='EnergySource'/>";
        assertThat(getRoles(importXml(buildIidm("p0='0' q0='0'", property)))).containsEntry("D", EquipmentRole.SOURCE);
    }

    @ParameterizedTest
    @CsvSource({
        "ConformLoad, EnergyConsumer.p, -7, SOURCE",
        "ConformLoad, EnergyConsumer.p, 7, LOAD",
        "StationSupply, EnergyConsumer.pfixed, -1e-2, SOURCE",
        "AsynchronousMachine, RotatingMachine.p, -2, SOURCE",
        "AsynchronousMachine, RotatingMachine.p, 2, LOAD"
    })
    void mapsCgmesLoadBySignOfActivePower(String className, String property, String power, EquipmentRole expectedRole) {
        document.addEquipment(className, "X", "a2").updateObject(className, "X", formatValue(property, power));
        assertThat(getRoles(importXml(document.buildXml()))).containsEntry("X", expectedRole);
    }

    @ParameterizedTest
    @CsvSource({"-4, SOURCE", "4, LOAD"})
    void mapsCgmesLoadBySignOfSolvedFlow(int power, EquipmentRole expectedRole) {
        document.addObject(
                "SvPowerFlow",
                "flow",
                formatValue("SvPowerFlow.p", power),
                formatReference("SvPowerFlow.Terminal", "D.t1"));
        assertThat(getRoles(importXml(document.buildXml()))).containsEntry("D", expectedRole);
    }

    @Test
    void asksAboutInfeedAndDefaultsToSource() {
        ModelImporter.Result result = importXml(buildIidm("p0='-3' q0='0'", ""));
        assertThat(result.model().getDefinition().sources())
                .extracting(Source::id)
                .containsExactlyInAnyOrder("G", "D");
        assertThat(getWarnedIds(result, ImportWarning.INFEED_LOAD)).containsExactly("D");
        assertThat(result.questions())
                .filteredOn(question -> question.setting() == Setting.INFEED)
                .extracting(Question::id)
                .containsExactly("", "D");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"-3; infeed,D,,no; LOAD", "-3; infeed,,infeed_load,yes; SOURCE", "3; infeed,D,,yes; SOURCE"})
    void overlayDecidesWhetherLoadFeedsIn(int power, String row, EquipmentRole expectedRole) {
        ModelImporter.Result result = importWithOverlay(buildIidm("p0='" + power + "' q0='0'", ""), row);
        assertThat(getRoles(result)).containsEntry("D", expectedRole);
        assertThat(result.questions()).noneMatch(question -> question.setting() == Setting.INFEED);
    }

    @ParameterizedTest
    @CsvSource({
        "false, Breaker, X, Switch.open, true, CLOSED",
        "true, Breaker, X, Switch.open, false, OPEN",
        "false, Terminal, X.t1, ACDCTerminal.connected, false, CLOSED"
    })
    void keepsExplicitNormalPosition(
            boolean normalOpen, String className, String id, String property, boolean value, Position expected) {
        document.addSwitch("Breaker", "X", normalOpen, "a2", "a3")
                .addEquipment("EnergyConsumer", "feeder", "a3")
                .updateObject(className, id, formatValue(property, value));
        ModelImporter.Result result = importXml(document.buildXml());
        assertThat(getSwitch(result, "X").normalPosition()).isEqualTo(expected);
        assertThat(getWarnedIds(result, ImportWarning.POSITION_NOT_NORMAL)).containsExactly("X");
    }

    @Test
    void usesExportedPositionWithoutNormalPosition() {
        document.addEquipment("Breaker", "X", "a2", "a3")
                .addEquipment("EnergyConsumer", "feeder", "a3")
                .updateObject("Breaker", "X", formatValue("Switch.open", true));
        assertThat(getSwitch(importXml(document.buildXml()), "X").normalPosition())
                .isEqualTo(Position.OPEN);
    }

    @Test
    void asksAboutIidmLoadThatWasAnAsynchronousMachine() {
        String xml = buildIidm("p0='0' q0='0'", "<property name='CGMES.originalClass' value='AsynchronousMachine'/>");
        ModelImporter.Result result = importXml(xml);
        assertThat(getRoles(result)).containsEntry("D", EquipmentRole.SOURCE);
        assertThat(getWarnedIds(result, ImportWarning.INFEED_LOAD)).containsExactly("D");
        assertThat(getRoles(importWithOverlay(xml, "infeed,D,,no"))).containsEntry("D", EquipmentRole.LOAD);
    }
}
