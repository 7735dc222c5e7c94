package io.interlock.console.view;

import io.interlock.core.api.LastKnownState.SwitchPosition;
import io.interlock.core.api.LastKnownValue;
import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.InterlockState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes a state that may be outdated. It derives nothing from the readings, and reports none as known. */
public final class LastKnownView {
    private LastKnownView() {}

    /** {@code stateAgeMs} bounds the age of {@code state}, or is null if nothing does. */
    public static List<SwitchPosition> listSwitches(InterlockState state, String stationId, @Nullable Long stateAgeMs) {
        GridModel model = state.getModel();
        int station = state.requireStation(stationId);
        Long linkAgeMs = state.getStationLink(station).ageMs();
        List<SwitchPosition> switches = new ArrayList<>();
        model.getStationPoints(station).forEach((int point) -> {
            if (model.isSwitch(point)) {
                Reading reading = state.getTopology().getReading(point);
                LastKnownValue value =
                        reading.isUnknown() ? state.findLastKnownValue(point) : new LastKnownValue(reading, linkAgeMs);
                switches.add(new SwitchPosition(
                        model.getPoints().getId(point),
                        Reading.STALE,
                        value == null ? null : addAge(value, stateAgeMs)));
            }
        });
        return switches;
    }

    private static LastKnownValue addAge(LastKnownValue value, @Nullable Long stateAgeMs) {
        Long ageMs = value.ageMs();
        return new LastKnownValue(value.value(), ageMs == null || stateAgeMs == null ? null : ageMs + stateAgeMs);
    }
}
