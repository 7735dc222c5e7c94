package io.interlock.modelimport;

import static io.interlock.modelimport.CimDocumentBuilder.CGMES_2_4;
import static io.interlock.modelimport.CimDocumentBuilder.CGMES_3_0;
import static io.interlock.modelimport.CimDocumentBuilder.createTwoStations;
import static io.interlock.modelimport.CimDocumentBuilder.formatReference;
import static io.interlock.modelimport.CimDocumentBuilder.formatValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.testing.MutationFuzzer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CgmesParsingTest extends ImportTestBase {
    private final CimDocumentBuilder document = createTwoStations(CGMES_3_0);

    @ParameterizedTest
    @CsvSource({
        "FaultCurrentLimiter,a2 a3,not supported",
        "ACLineSegment,a2,expected 2",
        "Breaker,a1 a2 a3,expected 2",
        "ACLineSegment,a2 absent,boundary set",
        "GroundDisconnector,a2 b2,earth side is unknown",
        "Clamp,a2,Clamp.ACLineSegment is missing"
    })
    void namesEquipmentThatCannotBeMapped(String className, String nodes, String expectedCause) {
        assertXmlRefused(
                document.addEquipment(className, "X", nodes.split(" ", -1)).buildXml(),
                className + " 'X'",
                expectedCause);
    }

    @Test
    void namesEquipmentWithoutTerminalsAndTerminalsWithoutEquipment() {
        document.addObject("Fuse", "F")
                .addObject("Terminal", "T", formatReference("Terminal.ConductingEquipment", "absent"))
                .updateObject("Breaker", "undefined", formatValue("Switch.open", false));
        assertXmlRefused(
                document.buildXml(), "Fuse 'F'", "Terminal 'T'", "'absent' is not defined", "Breaker 'undefined'");
    }

    @Test
    void refusesOpenCutInsideSegment() {
        document.addEquipment("ACLineSegment", "L", "a2", "b1")
                .addSwitch("Cut", "X", true)
                .updateObject("Cut", "X", formatReference("Cut.ACLineSegment", "L"));
        assertXmlRefused(document.buildXml(), "Cut 'X'", "divides ACLineSegment 'L'");
    }

    @ParameterizedTest
    @CsvSource({
        "Terminal.ConnectivityNode,Terminal.TopologicalNode,bus-branch",
        "cim:Breaker,cim:ACLineSegment,bus-branch",
        ">false<,>maybe<,is not true or false",
        ">132<,>high<,is not a number",
        "cim:Substation,cim:DifferenceModel,difference model",
        "ID=\"_a3\",ID=\"_a2\",duplicates the id",
        "\"#_A\",\"#_A.level\",form a cycle"
    })
    void refusesInvalidContent(String original, String replacement, String expectedCause) {
        assertXmlRefused(document.buildXml().replace(original, replacement), expectedCause);
    }

    @Test
    void refusesConflictingValues() {
        assertXmlRefused(
                document.updateObject("Breaker", "Q0", formatValue("Switch.normalOpen", true))
                        .buildXml(),
                "Breaker 'Q0'",
                "is both");
    }

    @Test
    void refusesNestedObject() {
        document.addObject("Bay", "bay", formatValue("EquipmentContainer.Equipments", "<cim:Fuse rdf:ID=\"_F\"/>"));
        assertXmlRefused(document.buildXml(), "Fuse 'F' is nested");
    }

    @Test
    void readsDefinitionsThatUseUrnIds() {
        String xml = document.buildXml();
        String urnXml = xml.replace("rdf:ID=\"_", "rdf:about=\"urn:uuid:")
                .replace("\"#_", "\"urn:uuid:")
                .replaceFirst(
                        "\n",
                        "<FullModel><Model.profile>http://iec.ch/TC57/ns/CIM/CoreEquipment-EU/3.0</Model.profile></FullModel>");
        assertThat(importXml(urnXml).model().getDefinition())
                .isEqualTo(importXml(xml).model().getDefinition());
    }

    @Test
    void preservesRandomNetworksInAnyElementOrder() {
        Random random = new Random(1);
        List<String> nodes = new ArrayList<>(List.of("a1", "a2", "a3", "b1", "b2"));
        for (int iteration = 0; iteration < 200; iteration++) {
            CimDocumentBuilder builder = createTwoStations(CGMES_2_4);
            List<Branch> expectedLines = new ArrayList<>();
            List<Switch> expectedSwitches = new ArrayList<>(
                    List.of(new Switch("Q0", null, "A", SwitchKind.BREAKER, "a1", "a2", Position.CLOSED, false)));
            nodes.forEach(node -> builder.addEquipment("BusbarSection", "busbar." + node, node));
            for (int index = 0; index < 10; index++) {
                Collections.shuffle(nodes, random);
                String id = "X" + index;
                if (random.nextBoolean()) {
                    builder.addEquipment("ACLineSegment", id, nodes.get(0), nodes.get(1));
                    expectedLines.add(new Branch(id, null, List.copyOf(nodes.subList(0, 2))));
                } else {
                    boolean open = random.nextBoolean();
                    builder.addSwitch("Disconnector", id, open, nodes.get(0), nodes.get(1));
                    expectedSwitches.add(new Switch(
                            id,
                            null,
                            nodes.get(0).startsWith("a") ? "A" : "B",
                            SwitchKind.DISCONNECTOR,
                            nodes.get(0),
                            nodes.get(1),
                            open ? Position.OPEN : Position.CLOSED,
                            false));
                }
            }
            ModelDefinition model = importXml(builder.shuffleElements(random).buildXml())
                    .model()
                    .getDefinition();
            assertThat(model.lines()).containsExactlyInAnyOrderElementsOf(expectedLines);
            assertThat(model.switches())
                    .map(device -> device.withAutoReclose(null))
                    .containsExactlyInAnyOrderElementsOf(expectedSwitches);
        }
    }

    @Test
    void rejectsMutatedDocumentsCleanly() {
        MutationFuzzer.fuzzDecoder(
                encodeText(document.buildXml()), content -> importPath(writeFile("input.xml", content)));
    }
}
