package io.interlock.faultharness.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.grid.Value;
import io.interlock.faultharness.grid.World;
import io.interlock.faultharness.recording.RecordedExchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The periods in which tags were certainly in force: from the reply that added one to the first attempt to remove it. */
final class TagHistory {
    private record Period(long startNs, long endNs) {}

    /** {@code index} is that of a point for DO_NOT_OPERATE, and otherwise that of a node. */
    private record Target(String kind, int index) {}

    private final Grid grid;
    private final Map<Target, List<Period>> periods = new HashMap<>();

    TagHistory(ClientHistory clients, Grid grid) {
        this.grid = grid;
        Map<String, List<RecordedExchange>> removals = clients.groupExchangesById("DELETE", "/v1/tags/.*");
        for (RecordedExchange addition : clients.listExchanges("POST", "/v1/tags")) {
            if (addition.hasSucceeded()) {
                long endNs = removals.getOrDefault(addition.reply().path("id").asText(), List.of()).stream()
                        .mapToLong(RecordedExchange::sendNs)
                        .min()
                        .orElse(Long.MAX_VALUE);
                periods.computeIfAbsent(parseTarget(addition.request()), target -> new ArrayList<>())
                        .add(new Period(addition.receiveNs(), endNs));
            }
        }
    }

    private Target parseTarget(JsonNode tag) {
        String kind = tag.path("kind").asText();
        if (tag.hasNonNull("device")) {
            return new Target(kind, grid.getPoint(tag.path("device").asText()).index());
        }
        return new Target(
                kind,
                tag.hasNonNull("node")
                        ? grid.getNodeIndex(tag.path("node").asText())
                        : grid.getLine(tag.path("line").asText()).nodes().getFirst());
    }

    boolean isDeviceTagged(Grid.Point device, long startNs, long endNs) {
        return isInForce(new Target("DO_NOT_OPERATE", device.index()), startNs, endNs);
    }

    /** Returns a world with {@code values} and the tags that were in force from {@code startNs} to {@code endNs}. */
    World createWorld(Function<Grid.Point, Value> values, long startNs, long endNs) {
        return new World(
                grid,
                values,
                node -> isInForce(new Target("PORTABLE_EARTH", node), startNs, endNs),
                node -> isInForce(new Target("HOLD", node), startNs, endNs),
                node -> false);
    }

    private boolean isInForce(Target target, long startNs, long endNs) {
        List<Period> candidates = periods.get(target);
        return candidates != null
                && candidates.stream().anyMatch(period -> period.startNs() < startNs && endNs < period.endNs());
    }
}
