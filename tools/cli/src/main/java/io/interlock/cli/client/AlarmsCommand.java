package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Permit;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** Lists, acknowledges and clears alarms. */
@AutoService(Subcommand.class)
@Command(name = "alarms", description = "List, acknowledge or clear the alarms that are active or unacknowledged.")
public final class AlarmsCommand extends ClientCommand {
    static final Table<Alarm> ALARMS = new Table<Alarm>()
            .addColumn("ALARM", Alarm::id)
            .addColumn("PRIORITY", alarm -> alarm.code().getPriority())
            .addColumn("CODE", Alarm::code)
            .addColumn("STATION", Alarm::station)
            .addColumn("STATE", alarm -> alarm.state() == Alarm.State.WITHDRAWN ? "RETURNED" : alarm.state())
            .addColumn("RAISED", alarm -> Instant.ofEpochMilli(alarm.raisedAtWallTimeMs()))
            .addColumn(
                    "CLEARED",
                    alarm -> alarm.clearedAtWallTimeMs() == null
                            ? null
                            : Instant.ofEpochMilli(alarm.clearedAtWallTimeMs()))
            .addColumn("ACKNOWLEDGED BY", Alarm::acknowledgedBy)
            .addColumn(
                    "SIGNED BY",
                    alarm -> alarm.attestations().stream()
                            .map(Permit.Attestation::user)
                            .toList())
            .addColumn("MESSAGE", Alarm::message)
            .addColumn(
                    "CONCERNS",
                    alarm -> alarm.listSubjects().stream()
                            .map(id -> alarm.circuits().containsKey(id)
                                    ? id + " (" + alarm.circuits().get(id) + ")"
                                    : id)
                            .toList());

    @Option(
            names = "--code",
            scope = ScopeType.INHERIT,
            paramLabel = "CODE",
            description = "Only alarms of this kind: ${COMPLETION-CANDIDATES}.")
    private @Nullable AlarmCode code;

    @Option(
            names = "--station",
            scope = ScopeType.INHERIT,
            paramLabel = "ID",
            description = "Only alarms of this station.")
    private @Nullable String station;

    @Override
    public Integer call() {
        Map<String, String> filters = new QueryBuilder()
                .addParameter("code", code)
                .addParameter("station", station)
                .build();
        return printTable(
                session -> session.getSupervision()
                        .listAlarmSummary(filters)
                        .thenApply(alarms -> alarms.stream()
                                .sorted(Comparator.comparing(
                                        alarm -> alarm.code().getPriority()))
                                .toList()),
                ALARMS);
    }

    @Command(name = "acknowledge", description = "Acknowledge one alarm.")
    int acknowledgeAlarm(@Parameters(paramLabel = "ALARM") String alarmId) {
        return printRow(session -> session.getSupervision().acknowledgeAlarm(alarmId), ALARMS);
    }

    @Command(
            name = "acknowledge-all",
            description = "Acknowledge up to 1,000 matching alarms in your area, and list them.")
    int acknowledgeAlarms() {
        return printTable(session -> session.getSupervision().acknowledgeAlarms(code, station, null), ALARMS);
    }

    @Command(name = "clear", description = "Sign the clearing of an alarm. A second operator's signature clears it.")
    int clearAlarm(@Parameters(paramLabel = "ALARM") String alarmId, @Mixin Justification justification) {
        return printRow(session -> session.getSupervision().clearAlarm(alarmId, justification.text), ALARMS);
    }
}
