package io.interlock.protocol.codec;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import java.util.Arrays;
import java.util.Collection;
import java.util.regex.Pattern;

/** Turns Jackson's exceptions into messages that name the field and the cause, without Java class names. */
final class JsonErrors {
    private static final Pattern LIBRARY_DETAIL =
            Pattern.compile(" \\((start marker|for \\w+ starting|bound as) .*|, from `[^`]*`|\\n.*", Pattern.DOTALL);

    private JsonErrors() {}

    static String describeError(JsonProcessingException error) {
        StringBuilder text = new StringBuilder();
        if (error instanceof JsonMappingException mapping) {
            for (JsonMappingException.Reference step : mapping.getPath()) {
                String separator = text.isEmpty() ? "" : ".";
                text.append(
                        step.getFieldName() == null ? "[" + step.getIndex() + "]" : separator + step.getFieldName());
            }
        }
        text.append(text.isEmpty() ? "" : ": ").append(describeCause(error));
        JsonLocation location = error.getLocation();
        if (location != null && location.getLineNr() > 0 && location.getColumnNr() > 0) {
            text.append(" (line %d, column %d)".formatted(location.getLineNr(), location.getColumnNr()));
        }
        return text.toString();
    }

    private static String describeCause(JsonProcessingException error) {
        return switch (error) {
            case UnrecognizedPropertyException e ->
                "unknown field; expected one of "
                        + e.getKnownPropertyIds().stream()
                                .map(String::valueOf)
                                .sorted()
                                .toList();
            case InvalidNullException e -> "a value is required";
            case InvalidTypeIdException e ->
                e.getTypeId() == null ? "type is required" : "unknown type \"" + e.getTypeId() + "\"";
            case InvalidFormatException e ->
                "expected %s, found \"%.80s\"".formatted(describeType(e.getTargetType()), e.getValue());
            case MismatchedInputException e
            when e.getTargetType() != null && !e.getOriginalMessage().startsWith("Trailing token") ->
                "expected " + describeType(e.getTargetType());
            default ->
                error.getCause() instanceof RuntimeException cause
                        ? String.valueOf(cause.getMessage())
                        : "invalid JSON: "
                                + LIBRARY_DETAIL
                                        .matcher(error.getOriginalMessage())
                                        .replaceAll("");
        };
    }

    private static String describeType(Class<?> type) {
        if (type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants());
        }
        if (type.isArray() || Collection.class.isAssignableFrom(type)) {
            return "a JSON array";
        }
        return switch (type.getSimpleName()) {
            case "String" -> "a string";
            case "boolean", "Boolean" -> "true or false";
            case "int", "Integer", "long", "Long" -> "an integer";
            case "double", "Double", "float", "Float" -> "a number";
            default -> "a JSON object";
        };
    }
}
