package io.interlock.server.http.openapi;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.protocol.codec.ExtensibleCodes;
import io.interlock.protocol.codec.Json;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives JSON Schemas from records, by the same nullness rules as the JSON codec. */
final class SchemaGenerator {
    private static final Map<Class<?>, String> SCALAR_TYPES = Map.of(
            String.class,
            "string",
            boolean.class,
            "boolean",
            int.class,
            "integer",
            Integer.class,
            "integer",
            long.class,
            "integer",
            Long.class,
            "integer",
            double.class,
            "number",
            Double.class,
            "number");

    private final ObjectNode components = Json.getMapper().createObjectNode();

    /** Returns the named schemas that earlier results refer to. */
    ObjectNode getComponents() {
        return components;
    }

    ObjectNode describeType(Type type) {
        ObjectNode schema = components.objectNode();
        if (type instanceof ParameterizedType generic) {
            Type[] arguments = generic.getActualTypeArguments();
            return arguments.length == 2
                    ? schema.put("type", "object").set("additionalProperties", describeType(arguments[1]))
                    : describeArray(arguments[0]);
        }
        Class<?> raw = (Class<?>) type;
        if (SCALAR_TYPES.containsKey(raw)) {
            schema.put("type", SCALAR_TYPES.get(raw));
            return raw == long.class || raw == Long.class ? schema.put("format", "int64") : schema;
        }
        String name = raw.getName().substring(raw.getPackageName().length() + 1).replace("$", "");
        if (!components.has(name)) {
            components.set(name, describeNamedType(raw));
        }
        return schema.put("$ref", "#/components/schemas/" + name);
    }

    ObjectNode describeArray(Type elementType) {
        return components.objectNode().put("type", "array").set("items", describeType(elementType));
    }

    /** Describes a record inline. The fields in {@code optionalFields} are supplied by the URL. */
    ObjectNode describeRecord(Class<?> type, List<String> optionalFields) {
        ObjectNode schema = components.objectNode().put("type", "object");
        ObjectNode properties = schema.putObject("properties");
        for (RecordComponent component : type.getRecordComponents()) {
            ObjectNode property = describeType(component.getGenericType());
            if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
                properties
                        .putObject(component.getName())
                        .putArray("anyOf")
                        .add(property)
                        .addObject()
                        .put("type", "null");
                continue;
            }
            properties.set(component.getName(), property);
            boolean hasDefault =
                    component.getType().isPrimitive() || component.getGenericType() instanceof ParameterizedType;
            if (!hasDefault && !optionalFields.contains(component.getName())) {
                schema.withArrayProperty("required").add(component.getName());
            }
        }
        return schema;
    }

    private ObjectNode describeNamedType(Class<?> type) {
        if (type.isRecord()) {
            return describeRecord(type, List.of());
        }
        ObjectNode schema = components.objectNode();
        if (type.isEnum()) {
            return schema.put("type", "string")
                    .set("enum", Json.getMapper().valueToTree(ExtensibleCodes.listSentCodes(type)));
        }
        JsonSubTypes subtypes = requireNonNull(type.getAnnotation(JsonSubTypes.class), () -> "no schema for " + type);
        for (JsonSubTypes.Type subtype : subtypes.value()) {
            ObjectNode variant = describeRecord(subtype.value(), List.of());
            variant.withObjectProperty("properties").putObject("type").put("const", subtype.name());
            variant.withArrayProperty("required").add("type");
            schema.withArrayProperty("oneOf").add(variant);
        }
        return schema;
    }
}
