package io.interlock.cli.client;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.InterlockClient;
import io.interlock.client.ServiceStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Queries the status of each replica. */
@AutoService(Subcommand.class)
@Command(name = "status", description = "Show the status of each replica. Exits with 1 unless all are ready.")
public final class StatusCommand extends ClientCommand {

    /** Has a {@code status}, an {@code error}, or the {@code logOnlyVoter} that listens at {@code url} as a replica sees it. */
    private record ReplicaReport(
            String url,
            @Nullable ServiceStatus status,
            @Nullable String error,
            @JsonInclude(JsonInclude.Include.NON_NULL) ServiceStatus.@Nullable Member logOnlyVoter) {
        @Nullable
        Object getField(Function<ServiceStatus, Object> getter) {
            return status == null ? null : getter.apply(status);
        }

        boolean isReady() {
            return logOnlyVoter != null ? logOnlyVoter.isReady() : status != null && status.ready();
        }
    }

    private static final Table<ReplicaReport> REPLICAS = new Table<ReplicaReport>()
            .addColumn(
                    "REPLICA",
                    report -> report.logOnlyVoter() != null
                            ? report.logOnlyVoter().replicaId()
                            : report.getField(ServiceStatus::id))
            .addColumn("URL", ReplicaReport::url)
            .addColumn(
                    "ROLE", report -> report.logOnlyVoter() != null ? "LOG_ONLY" : report.getField(ServiceStatus::role))
            .addColumn("READY", ReplicaReport::isReady)
            .addColumn("VERSION", report -> report.getField(ServiceStatus::networkVersion))
            .addColumn(
                    "LOG TERM:INDEX",
                    report -> report.getField(status ->
                            status.lastLogIndex() == 0 ? "-" : status.lastLogTerm() + ":" + status.lastLogIndex()))
            .addColumn(
                    "FRESH STATIONS",
                    report -> report.getField(status -> status.freshStationCount() + "/" + status.stationCount()))
            .addColumn("PERMITS", report -> report.getField(ServiceStatus::outstandingPermitCount))
            .addColumn("FORMAT", report -> report.getField(StatusCommand::describeFormatLevel))
            .addColumn(
                    "DETAIL",
                    report -> report.status() == null
                            ? report.error()
                            : report.status().detail());

    @Override
    public Integer call() {
        return runWithSession(session -> {
            // A bad token or an unreachable cluster ends the command here, with its own exit code.
            session.getStatus().join();
            List<ReplicaReport> reports = new ArrayList<>();
            connection.getSettings().urls().forEach(url -> reports.add(queryReplica(url)));
            reports.addAll(describeLogOnlyVoters(reports));
            return printResult(reports, REPLICAS::formatRows, reports.stream().allMatch(ReplicaReport::isReady));
        });
    }

    /** A log-only voter has no API. It is ready if any replica says so, since one may be cut off from it. */
    private static List<ReplicaReport> describeLogOnlyVoters(List<ReplicaReport> reports) {
        Map<String, ServiceStatus.Member> voterById = new TreeMap<>();
        reports.stream()
                .flatMap(report -> Stream.ofNullable(report.status()))
                .flatMap(status -> status.members().stream())
                .filter(ServiceStatus.Member::isLogOnly)
                .forEach(voter ->
                        voterById.merge(voter.replicaId(), voter, (first, second) -> first.isReady() ? first : second));
        return voterById.values().stream()
                .map(voter -> new ReplicaReport(
                        voter.address(), null, voter.isReady() ? null : "unreachable, or see its /health/ready", voter))
                .toList();
    }

    private static String describeFormatLevel(ServiceStatus status) {
        if (status.formatLevel() == status.supportedFormatLevel()) {
            return String.valueOf(status.formatLevel());
        }
        String blockers = String.join(", ", status.upgradeBlockers());
        return "%d (%d awaits %s)"
                .formatted(
                        status.formatLevel(),
                        status.supportedFormatLevel(),
                        blockers.isEmpty() ? "other replicas" : blockers);
    }

    private ReplicaReport queryReplica(String url) {
        try (InterlockClient client = InterlockClient.connect(connection.getReplicaSettings(url))) {
            return new ReplicaReport(
                    url, client.openSession(connection.getToken()).getStatus().join(), null, null);
        } catch (CompletionException e) {
            return new ReplicaReport(
                    url, null, requireNonNullElse(e.getCause(), e).getMessage(), null);
        }
    }
}
