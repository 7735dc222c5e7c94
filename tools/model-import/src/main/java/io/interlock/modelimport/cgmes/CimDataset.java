package io.interlock.modelimport.cgmes;

import io.interlock.modelimport.input.Document;
import io.interlock.modelimport.input.XmlCursor;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The objects of a set of CIM/XML documents (IEC 61970-552), merged by id. */
final class CimDataset {
    static final String RDF_NAMESPACE = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";

    private static final int MAX_OBJECT_COUNT = 5_000_000;
    private static final int OBJECT_DEPTH = 2;
    private static final int PROPERTY_DEPTH = 3;
    private static final List<String> ID_PREFIXES = List.of("urn:uuid:", "_");

    /** The most numerous classes that the import does not use. Skipping them only saves memory. */
    private static final Set<String> SKIPPED_CLASSES = Set.of(
            "FullModel",
            "DiagramObject",
            "DiagramObjectPoint",
            "PositionPoint",
            "Location",
            "SvVoltage",
            "SvStatus",
            "SvSwitch",
            "VoltageLimit",
            "TopologicalNode");

    private final Map<String, CimObject> objectsById = new LinkedHashMap<>();
    private final Map<Document, String> authoritiesByDocument = new HashMap<>();

    void readDocument(Document document) {
        try (XmlCursor cursor = XmlCursor.openDocument(document)) {
            boolean isEquipmentProfile = false;
            CimObject object = null;
            while (cursor.advanceToElement()) {
                String localName = cursor.getName().getLocalPart();
                if (cursor.getDepth() == OBJECT_DEPTH) {
                    object = SKIPPED_CLASSES.contains(localName)
                            ? null
                            : readObject(cursor, document, isEquipmentProfile);
                } else if (cursor.getDepth() > PROPERTY_DEPTH && findId(cursor) != null) {
                    throw cursor.createError(
                            localName + " '" + findId(cursor) + "' is nested in another object; export flat CIM/XML");
                } else if (localName.equals("Model.profile")) {
                    isEquipmentProfile |= cursor.readText().contains("Equipment");
                } else if (localName.equals("Model.modelingAuthoritySet")) {
                    authoritiesByDocument.put(document, cursor.readText());
                } else if (cursor.getDepth() == PROPERTY_DEPTH && object != null) {
                    readProperty(cursor, object);
                }
            }
        }
    }

    Collection<CimObject> getObjects() {
        return objectsById.values();
    }

    /** Returns the modeling authority of the document that defines {@code id}, or an empty string if it names none. */
    String getAuthority(String id) {
        return authoritiesByDocument.getOrDefault(getObject(id).getDefiningDocument(), "");
    }

    CimObject getObject(String id) {
        return Objects.requireNonNull(objectsById.get(id), id);
    }

    /** Returns the object that {@code property} refers to, or null if it has no value or the object is undefined. */
    @Nullable
    CimObject findTarget(CimObject object, CimProperty property) {
        CimObject target = objectsById.get(object.findValue(property));
        return target == null || target.getDefiningDocument() == null ? null : target;
    }

    private CimObject readObject(XmlCursor cursor, Document document, boolean isEquipmentProfile) {
        String className = cursor.getName().getLocalPart();
        if (className.equals("DifferenceModel")) {
            throw cursor.createError("a difference model cannot be imported; export the full model");
        }
        String id = findId(cursor);
        if (id == null) {
            throw cursor.createError(className + " has neither rdf:ID nor rdf:about");
        }
        CimObject object = objectsById.computeIfAbsent(id, unused -> new CimObject(id, className));
        if (objectsById.size() > MAX_OBJECT_COUNT) {
            throw cursor.createError("the input exceeds the limit of " + MAX_OBJECT_COUNT + " objects");
        }
        // Other profiles may refer to an object by a superclass, so only a definition fixes its class.
        boolean hasRdfId = cursor.findAttribute(RDF_NAMESPACE, "ID") != null;
        if (hasRdfId || isEquipmentProfile) {
            Document previous = object.getDefiningDocument();
            if (previous == null) {
                object.setDefinition(className, document);
            } else if (!className.equals(object.getClassName()) || (hasRdfId && previous.equals(document))) {
                throw cursor.createError(className + " '" + id + "' duplicates the id of " + object.getLabel() + " in "
                        + previous.name());
            }
        }
        return object;
    }

    private static void readProperty(XmlCursor cursor, CimObject object) {
        CimProperty property = CimProperty.findProperty(cursor.getName().getLocalPart());
        if (property == null) {
            return;
        }
        String resource = cursor.findAttribute(RDF_NAMESPACE, "resource");
        String value = resource == null ? cursor.readText() : normalizeId(resource);
        if (value.isEmpty()) {
            return;
        }
        String storedValue = object.putValueIfAbsent(property, value);
        if (!storedValue.equals(value) && property == CimProperty.CONNECTION_UNIT) {
            // A further unit may be a battery, so the connection's kind is unclear.
            object.replaceValue(property, "");
        } else if (!storedValue.equals(value) && property.isOnlyForLoading()) {
            // That is no valid number or reference.
            object.replaceValue(property, storedValue + "' and '" + value);
        } else if (!storedValue.equals(value) && property != CimProperty.NAME && property != CimProperty.DESCRIPTION) {
            throw cursor.createError(object.getLabel() + ": " + property.getLocalName() + " is both '" + storedValue
                    + "' and '" + value + "'; import one version of each profile");
        }
    }

    private static @Nullable String findId(XmlCursor cursor) {
        String id = cursor.findAttribute(RDF_NAMESPACE, "ID");
        String reference = id == null ? cursor.findAttribute(RDF_NAMESPACE, "about") : "#" + id;
        return reference == null ? null : normalizeId(reference);
    }

    /** Reduces {@code _X}, {@code #_X} and {@code urn:uuid:X} to the master resource id X. */
    private static String normalizeId(String reference) {
        String id = reference.substring(reference.indexOf('#') + 1);
        for (String prefix : ID_PREFIXES) {
            id = id.startsWith(prefix) ? id.substring(prefix.length()) : id;
        }
        return id;
    }
}
