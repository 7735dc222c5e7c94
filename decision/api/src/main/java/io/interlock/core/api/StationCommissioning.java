package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import java.util.List;

/**
 * The commissioning progress of an IEC 60870-5-104 station.
 *
 * @param pointCount its switches and sensors in the model
 * @param signedCount those that await a second operator
 * @param unlistedCount those without a point list row on which its gateways agree
 * @param points empty in lists and events
 * @param unlistedPoints the ids of the unlisted ones among {@code points}
 */
@SinceLevel(2)
public record StationCommissioning(
        String station,
        boolean requireVerified,
        boolean shadow,
        boolean proxied,
        int pointCount,
        long verifiedCount,
        long signedCount,
        long suspectedCount,
        long unlistedCount,
        List<PointVerification> points,
        List<String> unlistedPoints)
        implements Resource {
    public StationCommissioning withoutPoints() {
        return new StationCommissioning(
                station,
                requireVerified,
                shadow,
                proxied,
                pointCount,
                verifiedCount,
                signedCount,
                suspectedCount,
                unlistedCount,
                List.of(),
                List.of());
    }
}
