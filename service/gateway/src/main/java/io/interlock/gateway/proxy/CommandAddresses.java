package io.interlock.gateway.proxy;

import static java.util.Objects.requireNonNull;

import io.interlock.core.model.Action;
import io.interlock.gateway.iec104.ConfiguredStation;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.gateway.iec104.Outstation;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.pointlist.CommandKind;
import io.interlock.iec104.pointlist.CommandType;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the command addresses of one outstation operate. */
final class CommandAddresses {
    private final Map<List<Integer>, Target> targetsByAddress = new HashMap<>();
    private final Map<Integer, List<Iec104Station>> stationsByCommonAddress = new TreeMap<>();
    private final List<Iec104Station> stations = new ArrayList<>();

    /** A switch or a pass-through row. */
    record Target(Iec104Station station, PointAddress point, boolean isSynchronizeAddress) {
        boolean isSwitch() {
            return point.type().isSwitch();
        }

        boolean isPassedThrough(RawAsdu command) {
            return !isSwitch()
                    && point.options().allowsPassThrough(requireNonNull(CommandKind.findByTypeId(command.getType())));
        }

        /** Returns what a single or double command does to the switch, or null if its state is not permitted. */
        @Nullable
        Action decodeAction(RawAsdu command) {
            boolean isSingle =
                    command.getType() == AsduType.C_SC_NA_1.getId() || command.getType() == AsduType.C_SC_TA_1.getId();
            CommandType encoding = isSingle ? CommandType.SINGLE : CommandType.DOUBLE;
            boolean isInverted = point.commandType() == CommandType.DOUBLE_INVERTED;
            int state = command.getQualifier() & 3;
            if (state == encoding.encodeState(!isInverted)) {
                return Action.CLOSE;
            }
            return state == encoding.encodeState(isInverted) ? Action.OPEN : null;
        }
    }

    CommandAddresses(Outstation outstation) {
        for (ConfiguredStation station : outstation.stations()) {
            stations.add(station.settings());
            station.listCommonAddresses()
                    .forEach(address -> stationsByCommonAddress
                            .computeIfAbsent(address, key -> new ArrayList<>())
                            .add(station.settings()));
            for (PointAddress point : station.points()) {
                for (int address : point.listCommandAddresses()) {
                    targetsByAddress.put(
                            List.of(point.commonAddress(), address),
                            new Target(station.settings(), point, address == point.synchronizeAddress()));
                }
            }
        }
    }

    @Nullable
    Target findTarget(RawAsdu command) {
        return targetsByAddress.get(List.of(command.getCommonAddress(), command.getObjectAddress()));
    }

    Set<Integer> getCommonAddresses() {
        return stationsByCommonAddress.keySet();
    }

    /** Returns the stations that {@code request} may affect: all of the outstation, unless its common address is listed. */
    List<Iec104Station> listStations(RawAsdu request) {
        return stationsByCommonAddress.getOrDefault(request.getCommonAddress(), stations);
    }
}
