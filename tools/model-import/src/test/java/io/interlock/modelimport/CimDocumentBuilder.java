package io.interlock.modelimport;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Writes small CIM/XML documents. Terminal N of equipment X has the id "X.tN". */
final class CimDocumentBuilder {
    static final String CGMES_2_4 = "http://iec.ch/TC57/2013/CIM-schema-cim16#";
    static final String CGMES_3_0 = "http://iec.ch/TC57/CIM100#";

    private final String namespace;
    private final List<String> elements = new ArrayList<>();

    CimDocumentBuilder(String namespace) {
        this.namespace = namespace;
    }

    /** Station A: G - a1 -[Q0]- a2, and the unused a3. Station B: the unused b1, and b2 - D. */
    static CimDocumentBuilder createTwoStations(String namespace) {
        return new CimDocumentBuilder(namespace)
                .addObject("BaseVoltage", "kv", formatValue("BaseVoltage.nominalVoltage", 132))
                .addStation("A", "a1", "a2", "a3")
                .addStation("B", "b1", "b2")
                .addEquipment("SynchronousMachine", "G", "a1")
                .addSwitch("Breaker", "Q0", false, "a1", "a2")
                .addEquipment("EnergyConsumer", "D", "b2");
    }

    static String formatValue(String property, Object value) {
        return "<cim:%s>%s</cim:%s>".formatted(property, value, property);
    }

    static String formatReference(String property, String id) {
        return "<cim:%s rdf:resource=\"#_%s\"/>".formatted(property, id);
    }

    CimDocumentBuilder addXml(String xml) {
        elements.add(xml);
        return this;
    }

    CimDocumentBuilder addAuthority(String authority) {
        return addXml("""
                <md:FullModel xmlns:md="http://iec.ch/TC57/61970-552/ModelDescription/1#" rdf:about="urn:uuid:model">
                  <md:Model.modelingAuthoritySet>%s</md:Model.modelingAuthoritySet>
                </md:FullModel>""".formatted(authority));
    }

    CimDocumentBuilder addObject(String className, String id, String... properties) {
        return addXml(
                "<cim:%s rdf:ID=\"_%s\">%s</cim:%s>".formatted(className, id, String.join("", properties), className));
    }

    CimDocumentBuilder updateObject(String className, String id, String property) {
        return addXml("<cim:%s rdf:about=\"#_%s\">%s</cim:%s>".formatted(className, id, property, className));
    }

    CimDocumentBuilder addStation(String id, String... nodes) {
        addObject("Substation", id);
        addObject(
                "VoltageLevel",
                id + ".level",
                formatReference("VoltageLevel.Substation", id),
                formatReference("VoltageLevel.BaseVoltage", "kv"));
        for (String node : nodes) {
            addObject(
                    "ConnectivityNode",
                    node,
                    formatReference("ConnectivityNode.ConnectivityNodeContainer", id + ".level"));
        }
        return this;
    }

    /** Adds a node in a Line container, which belongs to no station. */
    CimDocumentBuilder addLineNode(String id) {
        return addObject("Line", id + ".line")
                .addObject(
                        "ConnectivityNode",
                        id,
                        formatReference("ConnectivityNode.ConnectivityNodeContainer", id + ".line"));
    }

    /** Puts the segments into the container of {@code node}, which {@link #addLineNode} has added. */
    CimDocumentBuilder joinSegments(String node, String... segmentIds) {
        for (String id : segmentIds) {
            updateObject("ACLineSegment", id, formatReference("Equipment.EquipmentContainer", node + ".line"));
        }
        return this;
    }

    CimDocumentBuilder addEquipment(String className, String id, String... nodes) {
        addObject(className, id);
        for (int index = 0; index < nodes.length; index++) {
            addObject(
                    "Terminal",
                    id + ".t" + (index + 1),
                    formatReference("Terminal.ConductingEquipment", id),
                    formatReference("Terminal.ConnectivityNode", nodes[index]),
                    formatValue("ACDCTerminal.sequenceNumber", index + 1));
        }
        return this;
    }

    CimDocumentBuilder addSwitch(String className, String id, boolean normalOpen, String... nodes) {
        return addEquipment(className, id, nodes)
                .updateObject(className, id, formatValue("Switch.normalOpen", normalOpen));
    }

    CimDocumentBuilder shuffleElements(Random random) {
        Collections.shuffle(elements, random);
        return this;
    }

    String buildXml() {
        return "<rdf:RDF xmlns:rdf=\"http://www.w3.org/1999/02/22-rdf-syntax-ns#\" xmlns:cim=\"%s\">\n%s\n</rdf:RDF>"
                .formatted(namespace, String.join("\n", elements));
    }
}
