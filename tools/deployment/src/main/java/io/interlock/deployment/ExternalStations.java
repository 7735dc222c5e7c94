package io.interlock.deployment;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.gateway.iec104.ConfiguredStation;
import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.protocol.codec.Json;
import io.interlock.transport.NettyNetwork;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The IEC 104 stations of {@code up --iec104-config}, which are not simulated.
 *
 * @param content the gateways' {@code iec104} object as the user wrote it
 */
public record ExternalStations(ObjectNode content, PointList pointList) {
    /**
     * Reads and validates {@code file} and its point list.
     *
     * @param impliesSingleConnection whether an option gives every station a proxy or shadow mode
     */
    static ExternalStations readFile(Path file, ModelDefinition model, boolean impliesSingleConnection) {
        var configuration = Json.read(file, Iec104Configuration.class);
        if (impliesSingleConnection) {
            configuration = new Iec104Configuration(
                    configuration.pointList(),
                    configuration.stations().stream()
                            .map(station -> station.withSettings(Map.of("singleActiveConnection", true)))
                            .toList(),
                    configuration.link(),
                    configuration.proxy());
        }
        List<ConfiguredStation> stations =
                configuration.loadOutstations(NettyNetwork.createPlain()::resolveAddresses).stream()
                        .flatMap(outstation -> outstation.stations().stream())
                        .toList();
        PointList pointList = new PointList(new LinkedHashMap<>());
        for (ConfiguredStation station : stations) {
            String id = station.getId();
            if (model.stations().stream().noneMatch(modeled -> modeled.id().equals(id))) {
                throw new InvalidInputException(file + ": station '" + id + "' is not in the model");
            }
            pointList.stations().put(id, new PointList.StationAddresses(id, station.points()));
        }
        ObjectNode content = Json.read(file, ObjectNode.class);
        for (JsonNode station : content.path("stations")) {
            // The gateways' files are in other directories.
            if (station.path("certificate") instanceof ObjectNode certificate) {
                certificate.put(
                        "authority",
                        file.toAbsolutePath()
                                .resolveSibling(certificate.path("authority").asText())
                                .toString());
            }
        }
        return new ExternalStations(content, pointList);
    }

    /** Returns a copy of the settings of {@code stationId}, or null if the station is not external. */
    @Nullable
    ObjectNode findStation(String stationId) {
        for (JsonNode station : content.path("stations")) {
            if (station.path("station").asText().equals(stationId)) {
                return station.deepCopy();
            }
        }
        return null;
    }
}
