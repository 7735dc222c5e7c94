package io.interlock.deployment;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.gateway.driver.DialedStation;
import io.interlock.protocol.codec.Json;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stations of {@code up --iec104-config} or {@code --dnp3-config}, which are not simulated.
 *
 * @param content the gateways' object for that protocol as the user wrote it
 * @param rowsByStation the lines of the point list
 */
public record ExternalStations(ObjectNode content, Map<String, Collection<String>> rowsByStation) {
    /**
     * Reads and validates {@code file} and its point list.
     *
     * @param impliesSingleConnection whether an option gives every station a proxy or shadow mode
     */
    static ExternalStations readFile(
            DialedProtocol protocol, Path file, ModelDefinition model, boolean impliesSingleConnection) {
        List<DialedStation> stations = protocol
                .loadOutstations(file, impliesSingleConnection ? Map.of("singleActiveConnection", true) : Map.of())
                .stream()
                .<DialedStation>flatMap(outstation -> outstation.stations().stream())
                .toList();
        Map<String, Collection<String>> rowsByStation = new LinkedHashMap<>();
        for (DialedStation station : stations) {
            String id = station.getId();
            if (model.stations().stream().noneMatch(modeled -> modeled.id().equals(id))) {
                throw new InvalidInputException(file + ": station '" + id + "' is not in the model");
            }
            rowsByStation.put(id, station.formatRows().values());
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
        return new ExternalStations(content, rowsByStation);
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
