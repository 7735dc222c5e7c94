package io.interlock.protocol.codec;

import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import java.util.List;
import java.util.stream.Stream;

/**
 * Supports the enums to which a later release may add constants. Each has the constant {@code UNRECOGNIZED}. Any other
 * enum is closed, so that a client never guesses an outcome or a position.
 */
public final class ExtensibleCodes {
    /** Reads the replies of a replica that may be newer: it skips unknown fields, and substitutes unknown codes. */
    public static final ObjectReader REPLY_READER = Json.getMapper()
            .reader()
            .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .withHandler(new UnknownCodeHandler());

    private ExtensibleCodes() {}

    /** Returns the constants of the enum {@code type} that a replica can send. */
    public static <T> List<T> listSentCodes(Class<T> type) {
        return Stream.of(type.getEnumConstants())
                .filter(code -> !isSubstitute(code))
                .toList();
    }

    private static boolean isSubstitute(Object code) {
        return ((Enum<?>) code).name().equals("UNRECOGNIZED");
    }

    private static final class UnknownCodeHandler extends DeserializationProblemHandler {
        @Override
        public Object handleWeirdStringValue(
                DeserializationContext context, Class<?> type, String value, String failureMessage) {
            return findSubstitute(type);
        }

        @Override
        public Object handleWeirdKey(DeserializationContext context, Class<?> type, String key, String failureMessage) {
            return findSubstitute(type);
        }

        private static Object findSubstitute(Class<?> type) {
            return Stream.<Object>of(type.isEnum() ? type.getEnumConstants() : new Object[0])
                    .filter(ExtensibleCodes::isSubstitute)
                    .findFirst()
                    .orElse(NOT_HANDLED);
        }
    }
}
