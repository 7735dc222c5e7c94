package io.interlock.protocol.pointlist;

import org.jspecify.annotations.Nullable;

/** A row of a point list, without its addresses. */
public interface ListedPoint {
    /** How a row encodes its point. */
    interface Type {
        String getName();

        /** Returns true for a switch, sensor or power point. */
        boolean isInModel();

        /** Returns true for a measurement, also one of power. */
        boolean isSensor();

        /** Returns true if the only contact of this type shows the target of a close or an opening from the start of the travel. */
        boolean showsTargetDuringTravel(boolean isClose);

        default boolean isSwitch() {
            return isInModel() && !isSensor();
        }
    }

    String point();

    Type type();

    double kvPerUnit();

    /** Returns the factor from a measured value to the MW that flow into the equipment; 0 unless the row is a power point. */
    double mwPerUnit();

    default boolean isPower() {
        return mwPerUnit() != 0;
    }

    boolean hasCommandAddress();

    boolean hasSynchronizeAddress();

    /** Returns the {@code command_type} if the position is an inverted double point while the command is not inverted. */
    @Nullable
    String findUninvertedCommandType();
}
