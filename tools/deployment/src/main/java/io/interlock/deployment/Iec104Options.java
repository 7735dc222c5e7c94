package io.interlock.deployment;

import io.interlock.simulator.rtu.BehaviorSelection;
import io.interlock.transport.PortAllocator;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How a local cluster uses IEC 104.
 *
 * @param stationFilter selects the IEC 104 stations to which {@code isShadow} and {@code proxyPorts} apply
 * @param proxyPorts allocates the ports of the SCADA proxies, or is null for no proxies
 */
public record Iec104Options(
        @Nullable ExternalStations external,
        Predicate<String> stationFilter,
        boolean isShadow,
        @Nullable PortAllocator proxyPorts,
        BehaviorSelection behaviors) {
    public static final Iec104Options DEFAULT =
            new Iec104Options(null, station -> true, false, null, BehaviorSelection.NONE);

    Set<String> getExternalStations() {
        return external == null ? Set.of() : external.pointList().stations().keySet();
    }
}
