package io.interlock.gateway.eventexchange;

import static java.util.Objects.requireNonNull;

import io.interlock.gateway.command.CommandTracker;
import io.interlock.gateway.driver.CommandListener;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.OutstationListener;
import io.interlock.gateway.driver.StationConnection;
import io.interlock.gateway.driver.StationListener;
import io.interlock.gateway.iec104.ConfiguredStation;
import io.interlock.gateway.iec104.Outstation;
import io.interlock.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Connects the {@link StationMonitor}s of one outstation to its driver. */
public final class OutstationMonitor implements OutstationListener {
    private final Outstation outstation;
    private final DriverContext context;
    private final Map<String, StationMonitor> monitorsByStation = new LinkedHashMap<>();
    private @Nullable StationConnection connection;
    private @Nullable EventAcknowledger acknowledger;
    private CommandTracker commands = new CommandTracker();

    public OutstationMonitor(Outstation outstation, DriverContext context, EventLoop loop) {
        this.outstation = outstation;
        this.context = context;
        for (ConfiguredStation station : outstation.stations()) {
            monitorsByStation.put(
                    station.getId(),
                    new StationMonitor(
                            station, loop, context.alarms(), context.diagnoses(), context.commandObservers()));
        }
    }

    @Override
    public void onConnect(StationConnection newConnection) {
        connection = newConnection;
        commands = new CommandTracker();
        acknowledger = new EventAcknowledger(
                newConnection,
                List.copyOf(monitorsByStation.values()),
                context.diagnoses(),
                !outstation.listProxyAddresses().isEmpty());
    }

    @Override
    public CommandListener getCommandListener() {
        return commands;
    }

    @Override
    public StationListener onStationStart(String station, long startRequestNs) {
        StationMonitor monitor = getMonitor(station);
        monitor.recordAnsweredRequest(startRequestNs);
        return new StationReadings(monitor, requireNonNull(connection), commands);
    }

    /** Its earlier events are outdated. */
    @Override
    public void onIgnoredStation(String station) {
        getMonitor(station).discardEvents();
    }

    @Override
    public void onEarlyEvent(String station, int pointIndex, int contactIndex, int rawValue) {
        getMonitor(station).recordEarlyEvent(pointIndex, contactIndex, rawValue);
    }

    @Override
    public void onFrameEnd(long nowNs) {
        requireNonNull(acknowledger).acceptFrame(nowNs);
    }

    @Override
    public void onTimer(long nowNs) {
        requireNonNull(acknowledger).updateLimit(nowNs);
    }

    @Override
    public void onProblem(String station, @Nullable String problem) {
        getMonitor(station).setProblem(problem);
    }

    @Override
    public void onClose() {
        monitorsByStation.values().forEach(StationMonitor::recordTransferEnd);
    }

    private StationMonitor getMonitor(String station) {
        return requireNonNull(monitorsByStation.get(station));
    }
}
