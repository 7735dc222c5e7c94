package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a switch or sensor, with the fields of its {@link PointVerification}.
 *
 * @param lastKnown null if {@code reading} is known, or never was
 * @param ignoredReading what a sensor reports while it is out of service, or else null
 */
public record PointStatus(
        String id,
        String station,
        @SinceLevel(3) boolean loadBreaking,
        Reading reading,
        @Nullable LastKnownValue lastKnown,
        @Nullable Movement lastMovement,
        boolean verified,
        boolean suspected,
        List<String> signedBy,
        @Nullable Reading ignoredReading) {}
