package io.interlock.core.api.telemetry;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the configuration of one gateway says about an IEC 60870-5-104 station.
 *
 * @param proxyUser the account of its SCADA proxy, if it has one
 * @param rowHashes by point id, a hash of the station's address and the point's row in the point list
 */
public record StationSetup(
        String station,
        boolean requireVerified,
        boolean shadow,
        @Nullable String proxyUser,
        Map<String, Long> rowHashes) {}
