package io.interlock.modelimport.cgmes;

import io.interlock.core.InvalidInputException;
import io.interlock.modelimport.assembly.Equipment;
import io.interlock.modelimport.input.Document;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One CIM object, with the properties that all profiles together give it. */
final class CimObject {
    private final String id;
    private final Map<CimProperty, String> values = new EnumMap<>(CimProperty.class);
    private String className;
    private @Nullable Document definingDocument;

    CimObject(String id, String className) {
        this.id = id;
        this.className = className;
    }

    String getId() {
        return id;
    }

    String getClassName() {
        return className;
    }

    /** Returns null if documents only add properties to the object, as SSH does without its EQ. */
    @Nullable
    Document getDefiningDocument() {
        return definingDocument;
    }

    void setDefinition(String definedClassName, Document document) {
        className = definedClassName;
        definingDocument = document;
    }

    /** Sets {@code property} if it has no value, and returns its value. */
    String putValueIfAbsent(CimProperty property, String value) {
        return values.computeIfAbsent(property, unused -> value);
    }

    void replaceValue(CimProperty property, String value) {
        values.put(property, value);
    }

    @Nullable
    String findValue(CimProperty property) {
        return values.get(property);
    }

    boolean hasValue(CimProperty property) {
        return values.containsKey(property);
    }

    boolean getBoolean(CimProperty property, boolean defaultValue) {
        String value = values.getOrDefault(property, String.valueOf(defaultValue));
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "true", "1" -> true;
            case "false", "0" -> false;
            default -> throw createValueError(property, "is not true or false");
        };
    }

    double getNumber(CimProperty property, double defaultValue) {
        String value = values.get(property);
        try {
            return value == null ? defaultValue : Double.parseDouble(value);
        } catch (NumberFormatException e) {
            throw createValueError(property, "is not a number");
        }
    }

    String getLabel() {
        return Equipment.formatLabel(className, id, values.get(CimProperty.NAME));
    }

    InvalidInputException createValueError(CimProperty property, String cause) {
        return new InvalidInputException(
                getLabel() + ": " + property.getLocalName() + " '" + values.get(property) + "' " + cause);
    }
}
