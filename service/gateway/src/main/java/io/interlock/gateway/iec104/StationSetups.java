package io.interlock.gateway.iec104;

import io.interlock.core.api.Sha256;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointListCsv;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Derives from a gateway's configuration what the cluster needs for commissioning and shadow mode. */
public final class StationSetups {
    private StationSetups() {}

    public static List<StationSetup> describeStations(
            List<Outstation> outstations, Iec104Configuration.@Nullable Proxy proxy) {
        return outstations.stream()
                .flatMap(outstation -> outstation.stations().stream())
                .map(station -> describeStation(station, proxy))
                .toList();
    }

    private static StationSetup describeStation(ConfiguredStation station, Iec104Configuration.@Nullable Proxy proxy) {
        Iec104Station settings = station.settings();
        Map<String, Long> rowHashes = new TreeMap<>();
        for (PointList.PointAddress point : station.points()) {
            String row = settings.address() + "," + PointListCsv.formatRow(station.getId(), point);
            rowHashes.put(
                    point.point(),
                    ByteBuffer.wrap(Sha256.createDigest().digest(row.getBytes(StandardCharsets.UTF_8)))
                            .getLong());
        }
        return new StationSetup(
                station.getId(),
                settings.requiresVerified(),
                settings.isShadow(),
                (proxy == null || settings.proxyAddress() == null) ? null : proxy.user(),
                rowHashes);
    }
}
