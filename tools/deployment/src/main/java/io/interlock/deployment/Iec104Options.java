package io.interlock.deployment;

import io.interlock.simulator.iec104.BehaviorSelection;
import io.interlock.transport.PortAllocator;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a local cluster uses IEC 104. Shadow mode and proxies apply to the {@code external} stations or, without any, to
 * the simulated IEC 104 stations.
 *
 * @param proxyPorts allocates the ports of the SCADA proxies, or is null for no proxies
 */
public record Iec104Options(
        @Nullable ExternalStations external,
        boolean isShadow,
        @Nullable PortAllocator proxyPorts,
        BehaviorSelection behaviors) {
    public static final Iec104Options DEFAULT = new Iec104Options(null, false, null, BehaviorSelection.NONE);

    boolean appliesTo(String stationId) {
        return external == null || getExternalStations().contains(stationId);
    }

    Set<String> getExternalStations() {
        return external == null ? Set.of() : external.pointList().stations().keySet();
    }
}
