package io.interlock.dnp3.pointlist;

import static java.util.Objects.requireNonNull;

import io.interlock.dnp3.application.InputValue.Kind;
import io.interlock.protocol.codec.CsvTable;
import io.interlock.protocol.pointlist.ListedPoint;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How an outstation encodes a point. Each type accepts all variations of its inputs. */
public enum Dnp3PointType implements ListedPoint.Type {
    /** A switch whose double-bit input is on when it is closed. */
    DOUBLE(Kind.DOUBLE_BIT, "double_bit", "double_bit_input", "double_bit_binary_input", "dbi"),
    DOUBLE_INVERTED(Kind.DOUBLE_BIT),
    /** A switch whose binary input is on when it is closed. */
    SINGLE(Kind.BINARY, "binary", "binary_input", "bi"),
    SINGLE_INVERTED(Kind.BINARY),
    /** A switch with one binary input for its closed contact and one for its open contact. */
    SINGLE_PAIR(Kind.BINARY),
    ANALOG(Kind.ANALOG, "analog_input", "ai"),
    /** An output whose controls the SCADA proxy relays. It is not monitored. */
    PASS_THROUGH(null);

    private final @Nullable Kind inputKind;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> aliases;

    Dnp3PointType(@Nullable Kind inputKind, String... aliases) {
        this.inputKind = inputKind;
        this.aliases = List.of(aliases);
    }

    /** Accepts a constant's name, or the name of its input in a device profile. */
    boolean hasName(String name) {
        return Stream.concat(Stream.of(name()), aliases.stream())
                .map(CsvTable::normalizeName)
                .anyMatch(CsvTable.normalizeName(name)::equals);
    }

    /** Call it only for a switch or sensor. */
    public Kind getInputKind() {
        return requireNonNull(inputKind);
    }

    @Override
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    @Override
    public boolean isInModel() {
        return inputKind != null;
    }

    @Override
    public boolean isSensor() {
        return this == ANALOG;
    }

    @Override
    public boolean showsTargetDuringTravel(boolean isClose) {
        return this == (isClose ? SINGLE_INVERTED : SINGLE);
    }
}
