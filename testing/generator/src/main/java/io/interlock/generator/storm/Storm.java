package io.interlock.generator.storm;

import static io.interlock.core.Ranges.checkRange;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The state of a grid at the start of a restoration, relative to its normal state. Every list holds ids of the model.
 *
 * @param trippedBreakers opened by a blackout of 40% of the stations and a split into six islands
 * @param damagedLines lines that are out of service for repair
 * @param isolatingDevices opened to isolate {@code damagedLines}
 * @param closedEarths the earthing switches closed on {@code damagedLines}
 * @param silentArea half of the silent stations, which are contiguous
 * @param scatteredSilentStations the other half
 * @param holdNodes one node of every section, in the order in which crews hold them; use a prefix
 * @param taggedDevices every switch, in the order in which it gets a DO_NOT_OPERATE tag; use a prefix
 */
public record Storm(
        List<String> trippedBreakers,
        List<String> damagedLines,
        List<String> isolatingDevices,
        List<String> closedEarths,
        List<String> silentArea,
        List<String> scatteredSilentStations,
        List<String> badQualityDevices,
        List<String> chatteringDevices,
        List<String> holdNodes,
        List<String> taggedDevices) {
    /** Equal arguments give equal storms. {@code silentPercent} affects only the lists of silent stations. */
    public static Storm generate(ModelDefinition model, int silentPercent, long seed) {
        checkRange("the percentage of silent stations", silentPercent, 0, 100);
        return new StormGenerator(model, seed).generateStorm(silentPercent, true);
    }

    /** Returns a storm without damaged lines or silent stations. */
    public static Storm generateBlackout(ModelDefinition model, long seed) {
        return new StormGenerator(model, seed).generateStorm(0, false);
    }

    /** Returns the position of every switch that has left its normal one. The openings come first. */
    public Map<String, Position> getChangedPositions() {
        Map<String, Position> positions = new LinkedHashMap<>();
        trippedBreakers.forEach(device -> positions.put(device, Position.OPEN));
        isolatingDevices.forEach(device -> positions.put(device, Position.OPEN));
        closedEarths.forEach(device -> positions.put(device, Position.CLOSED));
        return positions;
    }

    public List<String> getSilentStations() {
        return Stream.concat(silentArea.stream(), scatteredSilentStations.stream())
                .toList();
    }
}
