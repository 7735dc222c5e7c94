package io.interlock.workload.operator;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.generator.physics.PhysicalGrid;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The state of the field as the workload knows it from its own disturbances and commands. */
final class FieldView {
    private static final int MAX_DRAW_COUNT = 200;

    private final ModelDefinition model;
    private final PhysicalGrid physics;
    private final Map<String, Integer> deviceIndexes = new HashMap<>();
    private final Set<String> silentStations = new HashSet<>();

    /** The load-breaking devices that are open, normally closed, and not assigned to an operator. */
    private final List<Switch> breakersToClose = new ArrayList<>();

    private final Set<String> idsOfBreakersToClose = new HashSet<>();

    FieldView(ModelDefinition model, Set<String> closedDevices) {
        this.model = model;
        model.switches().forEach(device -> deviceIndexes.put(device.id(), deviceIndexes.size()));
        physics = new PhysicalGrid(
                model,
                index -> closedDevices.contains(model.switches().get(index).id()));
    }

    ModelDefinition getModel() {
        return model;
    }

    Switch getDevice(String deviceId) {
        return model.switches().get(getIndex(deviceId));
    }

    boolean isClosed(String deviceId) {
        return physics.isClosed(getIndex(deviceId));
    }

    void setClosed(String deviceId, boolean closed) {
        physics.setClosed(getIndex(deviceId), closed, node -> {});
    }

    /** Records an opening that the operators have to undo. */
    void recordOutage(String deviceId) {
        setClosed(deviceId, false);
        offerForClosing(getDevice(deviceId));
    }

    boolean isLive(String nodeId) {
        return physics.isLive(nodeId);
    }

    boolean isSilent(String stationId) {
        return silentStations.contains(stationId);
    }

    void setSilent(String stationId, boolean silent) {
        if (silent) {
            silentStations.add(stationId);
        } else {
            silentStations.remove(stationId);
        }
    }

    /** Makes {@code device} available to {@link #takeBreakerToClose} if it needs closing. */
    void offerForClosing(Switch device) {
        if (device.kind().isLoadBreaking()
                && device.normalPosition() == Position.CLOSED
                && !isClosed(device.id())
                && idsOfBreakersToClose.add(device.id())) {
            breakersToClose.add(device);
        }
    }

    /** Removes and returns an offered breaker that has a live terminal in a reporting station, or null. */
    @Nullable
    Switch takeBreakerToClose(RandomGenerator random) {
        for (int draw = 0; draw < MAX_DRAW_COUNT && !breakersToClose.isEmpty(); draw++) {
            int index = random.nextInt(breakersToClose.size());
            Switch breaker = breakersToClose.get(index);
            if (!isSilent(breaker.station())
                    && (isLive(breaker.node1()) || isLive(Objects.requireNonNull(breaker.node2())))) {
                Collections.swap(breakersToClose, index, breakersToClose.size() - 1);
                idsOfBreakersToClose.remove(breaker.id());
                return breakersToClose.removeLast();
            }
        }
        return null;
    }

    private int getIndex(String deviceId) {
        return Objects.requireNonNull(deviceIndexes.get(deviceId));
    }
}
