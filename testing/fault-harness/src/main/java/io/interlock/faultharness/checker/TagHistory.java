package io.interlock.faultharness.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.grid.Value;
import io.interlock.faultharness.grid.World;
import io.interlock.faultharness.recording.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The periods in which tags were certainly in force: from the reply that added one to the first attempt to remove it. */
final class TagHistory {
    private record Period(JsonNode tag, long startNs, long endNs) {}

    private final Grid grid;
    private final List<Period> periods = new ArrayList<>();

    TagHistory(ClientHistory clients, Grid grid) {
        this.grid = grid;
        Map<String, List<Exchange>> removals = clients.groupExchangesById("DELETE", "/v1/tags/.*");
        for (Exchange addition : clients.listExchanges("POST", "/v1/tags")) {
            if (addition.hasSucceeded()) {
                long endNs = removals.getOrDefault(addition.reply().path("id").asText(), List.of()).stream()
                        .mapToLong(Exchange::sendNs)
                        .min()
                        .orElse(Long.MAX_VALUE);
                periods.add(new Period(addition.request(), addition.receiveNs(), endNs));
            }
        }
    }

    boolean isDeviceTagged(Grid.Point device, long startNs, long endNs) {
        return streamTags("DO_NOT_OPERATE", startNs, endNs)
                .anyMatch(tag -> tag.path("device").asText().equals(device.id()));
    }

    /** Returns a world with {@code values} and the tags that were in force from {@code startNs} to {@code endNs}. */
    World createWorld(Function<Grid.Point, Value> values, long startNs, long endNs) {
        return new World(values, findNodes("PORTABLE_EARTH", startNs, endNs), findNodes("HOLD", startNs, endNs));
    }

    private Set<Integer> findNodes(String kind, long startNs, long endNs) {
        return streamTags(kind, startNs, endNs)
                .map(tag -> grid.getLine(tag.path("line").asText()).nodes().getFirst())
                .collect(Collectors.toSet());
    }

    private Stream<JsonNode> streamTags(String kind, long startNs, long endNs) {
        return periods.stream()
                .filter(period -> period.startNs() < startNs && endNs < period.endNs())
                .map(Period::tag)
                .filter(tag -> tag.path("kind").asText().equals(kind));
    }
}
