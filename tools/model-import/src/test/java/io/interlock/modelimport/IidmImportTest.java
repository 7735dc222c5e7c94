package io.interlock.modelimport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.BranchEnd;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.testing.MutationFuzzer;
import io.interlock.modelimport.assembly.ImportWarning;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Imports tapped-line.xiidm.
 *
 * <pre>
 * A.BB -[A Q0/1]-+- L1 -(TAP)- L2 -+- station B
 *              A.Q8       |       B.Q8
 *                         L3, which leaves the model
 * </pre>
 */
class IidmImportTest extends ImportTestBase {
    private final String xml = readTappedLine();

    @ParameterizedTest
    @CsvSource({
        "CGMES.switchType, Switch, DISCONNECTOR",
        "CGMES.originalClass, Jumper, DISCONNECTOR",
        "CGMES.switchType, LoadBreakSwitch, LOAD_BREAK_SWITCH",
        "CGMES.switchType, GroundDisconnector, EARTHING_SWITCH"
    })
    void prefersOriginalClassToSwitchKind(String property, String className, SwitchKind expectedKind) {
        String device =
                "<switch id='X' kind='BREAKER' open='false' retained='false' node1='1' node2='99'><property name='%s' value='%s'/></switch>"
                        .formatted(property, className);
        var result = importXml(xml.replaceFirst("<switch ", device + "<switch "));
        assertThat(getSwitch(result, "X").kind()).isEqualTo(expectedKind);
        assertThat(getSwitch(result, "X").kindUnconfirmed()).isFalse();
    }

    @Test
    void keepsIdsAndNames() {
        var result = importXml(xml);
        assertThat(getSwitch(result, "A Q0/1"))
                .isEqualTo(new Switch("A Q0/1", "Q0", "A", SwitchKind.BREAKER, "A.BB", "A132#1", Position.CLOSED, false)
                        .withAutoReclose(30_000));
        assertThat(result.model().getDefinition().stations())
                .containsExactly(new Station("A", "Ashby"), new Station("B", null));
        assertThat(result.model().getDefinition().transformers())
                .containsExactly(new Branch(
                        "T",
                        null,
                        List.of("B132#4", "B132#5", "B132#6"),
                        null,
                        null,
                        Collections.nCopies(3, new BranchEnd(1.0, null))));
    }

    @Test
    void mergesClosedFictitiousSwitchesAndKeepsOpenOnes() {
        var result = importXml(xml);
        assertThat(result.model().getDefinition().switches())
                .extracting(Switch::id)
                .containsExactlyInAnyOrder("A Q0/1", "A.Q8", "B.Q8", "A.open", "A.bridged");
        assertThat(getSection(result, "A132#1"))
                .isEqualTo(getSection(result, "B132#0"))
                .isEqualTo(getSection(result, "OUTSIDE#0"));
        assertThat(getWarnedIds(result, ImportWarning.OPEN_LINK)).containsExactly("A.open");
    }

    @Test
    void placesSourcesAtBoundariesAndConvertersButNotOnTieLines() {
        var result = importXml(xml);
        assertThat(result.model().getDefinition().sources())
                .extracting(Source::id, Source::node)
                .containsExactlyInAnyOrder(
                        tuple("G", "A132#3"),
                        tuple("EXPORT", "A.BB"),
                        tuple("C1", "A132#6"),
                        tuple("C2", "B132#3"),
                        tuple("OUTSIDE#0#boundary", "OUTSIDE#0"));
        assertThat(getSection(result, "A132#5")).isEqualTo(getSection(result, "B132#2"));
        assertThat(getSection(result, "A132#6")).isNotEqualTo(getSection(result, "B132#3"));
    }

    @Test
    void recognizesEarthingSwitchByGroundOrOriginalClass() {
        var result = importXml(xml);
        assertThat(List.of(getSwitch(result, "A.Q8"), getSwitch(result, "B.Q8")))
                .extracting(Switch::kind, Switch::node1)
                .containsExactly(
                        tuple(SwitchKind.EARTHING_SWITCH, "A132#1"), tuple(SwitchKind.EARTHING_SWITCH, "B132#0"));
    }

    @Test
    void warnsAboutNetworkConvertedFromCgmes() {
        var result = importXml(xml.replace("sourceFormat=\"test\"", "sourceFormat=\"CGMES\""));
        assertThat(getWarnedIds(result, ImportWarning.CONVERTED_FROM_CGMES)).containsExactly("test");
    }

    @Test
    void refusesBusBranchVoltageLevel() {
        String level =
                "<voltageLevel id=\"V\" nominalV=\"1\" topologyKind=\"BUS_BREAKER\"><busBreakerTopology/></voltageLevel>";
        assertXmlRefused(xml.replace("</network>", level + "</network>"), "bus-branch", "'V'", "node-breaker");
    }

    @Test
    void refusesUnknownElementAndDoctype() {
        assertXmlRefused(xml.replace("<ground ", "<fuse "), "invalid IIDM", "fuse");
        assertXmlRefused(xml.replace("<network ", "<!DOCTYPE network []><network "), "DOCTYPE");
    }

    @Test
    void rejectsMutatedDocumentsCleanly() {
        MutationFuzzer.fuzzDecoder(encodeText(xml), content -> importPath(writeFile("input.xiidm", content)));
    }
}
