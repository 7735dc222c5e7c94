package io.interlock.gateway.iec104;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Sets the clock of one station (type 103) when data transfer starts, and then periodically. */
final class StationClockSetter {
    private final RequestSender sender;
    private final ConfiguredStation station;
    private final long intervalNs;
    private final Set<Integer> unconfirmedCommonAddresses = new HashSet<>();
    private long dueTimeNs;

    StationClockSetter(RequestSender sender, ConfiguredStation station, int intervalSeconds, long nowNs) {
        this.sender = sender;
        this.station = station;
        intervalNs = SECONDS.toNanos(intervalSeconds);
        dueTimeNs = nowNs;
    }

    void sendIfDue(long nowNs) {
        if (nowNs - dueTimeNs < 0 || !sender.isWindowOpen()) {
            return;
        }
        dueTimeNs = nowNs + intervalNs;
        InformationObject time = new InformationObject(
                0, 0, 0, sender.createTimeTag(station.settings().getZone()));
        for (int commonAddress : station.listCommonAddresses()) {
            unconfirmedCommonAddresses.add(commonAddress);
            sender.sendAsdu(Asdu.of(AsduType.C_CS_NA_1, Cause.ACTIVATION, commonAddress, List.of(time))
                    .withOriginatorAddress(station.settings().getOriginatorAddress()));
        }
    }

    /** Returns true if {@code response} answers a request of this object. */
    boolean acceptResponse(Asdu response) {
        return response.cause() != Cause.SPONTANEOUS && unconfirmedCommonAddresses.remove(response.commonAddress());
    }
}
