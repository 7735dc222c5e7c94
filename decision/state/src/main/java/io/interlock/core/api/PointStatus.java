package io.interlock.core.api;

import io.interlock.core.kernel.network.Reading;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a switch or sensor, with the fields of its {@link PointVerification}.
 *
 * @param lastKnown null if {@code reading} is known, or never was
 */
public record PointStatus(
        String id,
        String station,
        Reading reading,
        @Nullable LastKnownValue lastKnown,
        @Nullable Movement lastMovement,
        boolean verified,
        boolean suspected,
        List<String> signedBy) {}
