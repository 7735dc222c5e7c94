package io.interlock.gateway.stream;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.protocol.station.StationProtocol;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** The latest status of a station's pending and recently ended commands, which each snapshot repeats. */
final class CommandTable {
    private final Map<String, PendingCommand> pendingByPermit = new LinkedHashMap<>();
    private final SequencedMap<String, CommandReport> endedByPermit = new LinkedHashMap<>();

    private record PendingCommand(CommandReport report, String device) {}

    void putStatus(CommandReport report, String device) {
        pendingByPermit.remove(report.permitId());
        endedByPermit.remove(report.permitId());
        if (!Boolean.TRUE.equals(report.isPending())) {
            endedByPermit.put(report.permitId(), report);
            if (endedByPermit.size() > StationProtocol.RECENT_COMMAND_COUNT) {
                endedByPermit.pollFirstEntry();
            }
        } else if (pendingByPermit.size() < StationProtocol.MAX_SNAPSHOT_COMMANDS) {
            pendingByPermit.put(report.permitId(), new PendingCommand(report, device));
        } else {
            throw new InvalidInputException("command '" + report.permitId() + "' exceeds the limit of "
                    + StationProtocol.MAX_SNAPSHOT_COMMANDS + " pending commands");
        }
    }

    List<String> getPendingDevices() {
        return pendingByPermit.values().stream()
                .map(PendingCommand::device)
                .distinct()
                .toList();
    }

    List<CommandReport> getReports() {
        return Stream.concat(
                        endedByPermit.values().stream(),
                        pendingByPermit.values().stream().map(PendingCommand::report))
                .sorted(Comparator.comparingLong(CommandReport::sequence))
                .toList();
    }
}
