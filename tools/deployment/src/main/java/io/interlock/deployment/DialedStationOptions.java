package io.interlock.deployment;

import io.interlock.simulator.rtu.BehaviorSelection;
import io.interlock.transport.PortAllocator;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How a local cluster uses IEC 104 and DNP3.
 *
 * @param stationFilter selects the dialed stations to which {@code isShadow} and {@code proxyPorts} apply
 * @param proxyPorts allocates the ports of the SCADA proxies, or is null for no proxies
 */
public record DialedStationOptions(
        Map<DialedProtocol, ExternalStations> external,
        Predicate<String> stationFilter,
        boolean isShadow,
        @Nullable PortAllocator proxyPorts,
        Map<DialedProtocol, BehaviorSelection> behaviors) {
    public static final DialedStationOptions DEFAULT =
            new DialedStationOptions(Map.of(), station -> true, false, null, Map.of());

    Set<String> getExternalStations() {
        return external.values().stream()
                .flatMap(stations -> stations.rowsByStation().keySet().stream())
                .collect(Collectors.toSet());
    }
}
