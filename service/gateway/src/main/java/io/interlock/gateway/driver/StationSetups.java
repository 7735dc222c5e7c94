package io.interlock.gateway.driver;

import io.interlock.core.api.Sha256;
import io.interlock.core.api.telemetry.StationSetup;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Derives from a gateway's configuration what the cluster needs for commissioning and shadow mode. */
public final class StationSetups {
    private StationSetups() {}

    public static List<StationSetup> describeStations(
            List<? extends DialedOutstation> outstations, @Nullable ProxySettings proxy) {
        return outstations.stream()
                .flatMap(outstation -> outstation.stations().stream())
                .map(station -> describeStation(station, proxy))
                .toList();
    }

    private static StationSetup describeStation(DialedStation station, @Nullable ProxySettings proxy) {
        StationSettings settings = station.settings();
        Map<String, Long> rowHashes = new TreeMap<>();
        Map<String, String> rows = new HashMap<>(station.formatRows());
        station.createLayout().powerPoints().forEach(point -> rows.remove(point.id()));
        for (var line : rows.entrySet()) {
            String row = settings.address() + "," + line.getValue();
            rowHashes.put(
                    line.getKey(),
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
