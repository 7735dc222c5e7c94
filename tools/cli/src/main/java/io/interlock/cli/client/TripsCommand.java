package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.ApiException;
import io.interlock.client.Session;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Movement;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.OpenSwitchList;
import io.interlock.core.api.Request;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.api.User;
import io.interlock.protocol.http.SearchHit;
import java.net.HttpURLConnection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** Lists and releases tripped and switched-off devices. */
@AutoService(Subcommand.class)
@Command(name = "trips", description = "List the tripped and switched-off devices, or release them for use by plans.")
public final class TripsCommand extends ClientCommand {
    private static final Table<OpenSwitch> SWITCHES = new Table<OpenSwitch>()
            .addColumn("DEVICE", OpenSwitch::device)
            .addColumn("STATION", OpenSwitch::station)
            .addColumn("CAUSE", OpenSwitch::cause)
            .addColumn(
                    "OPENED AT",
                    device -> device.openedAtWallTimeMs() == null
                            ? null
                            : Instant.ofEpochMilli(device.openedAtWallTimeMs()))
            .addColumn(
                    "OPENED BY",
                    device -> device.commandInDoubt() == null
                            ? device.openedBy()
                            : "possibly %s (permit %s was in doubt)"
                                    .formatted(
                                            device.commandInDoubt().user(),
                                            device.commandInDoubt().permitId()))
            .addColumn("RELEASED BY", OpenSwitch::releasedBy)
            .addColumn(
                    "WITHDRAWN BY",
                    device -> device.withdrawal() == null
                            ? null
                            : device.withdrawal().user() + ": "
                                    + device.withdrawal().justification());

    @Option(
            names = "--station",
            scope = ScopeType.INHERIT,
            paramLabel = "ID",
            description = "Only this station, for the list and --all.")
    private @Nullable String station;

    @Override
    public Integer call() {
        return printTable(
                session -> session.getSupervision().listOpenSwitches(station).thenApply(OpenSwitchList::switches),
                SWITCHES);
    }

    @Command(
            name = "release",
            description = "State that plans may close devices. A release ends when its device moves.")
    int releaseSwitches(
            @Parameters(paramLabel = "DEVICE") @Nullable List<String> devices,
            @Option(
                            names = "--all",
                            description =
                                    "Every tripped breaker in your area whose release was not withdrawn, unless it opened while a command was in doubt.")
                    boolean all,
            @Mixin Justification justification) {
        if (all == (devices != null)) {
            throw new InvalidInputException("expected either devices or --all");
        }
        return runWithSession(session -> {
            if (devices != null) {
                List<String> ids = getSwitchIds(devices);
                return submitReleases(session, ids, false, null, justification.text, findPermitInDoubt(session, ids));
            }
            User user = session.getUser().join();
            OpenSwitchList list =
                    session.getSupervision().listOpenSwitches(station).join();
            List<String> tripped = list.switches().stream()
                    .filter(device -> device.isReleasableInBulk() && user.hasAuthority(device.station()))
                    .map(OpenSwitch::device)
                    .toList();
            try {
                return submitReleases(session, tripped, false, list.networkVersion(), justification.text, null);
            } catch (CompletionException e) {
                if (e.getCause() instanceof ApiException error && isRequestIdConflict(error)) {
                    return reportEarlierAttempt(tripped);
                }
                throw e;
            }
        });
    }

    /** Returns the permit that may have opened the only one of {@code devices}, or null. */
    private static @Nullable String findPermitInDoubt(Session session, List<String> devices) {
        return devices.size() > 1
                ? null
                : session.getSupervision().listOpenSwitches(null).join().switches().stream()
                        .filter(open -> devices.contains(open.device()))
                        .map(OpenSwitch::commandInDoubt)
                        .filter(Objects::nonNull)
                        .map(Movement.CommandInDoubt::permitId)
                        .findFirst()
                        .orElse(null);
    }

    private static boolean isRequestIdConflict(ApiException error) {
        return error.getStatus() == HttpURLConnection.HTTP_CONFLICT
                && String.valueOf(error.getMessage()).contains("was already used for a different request");
    }

    /** A repetition of {@code --all} lists the trips again, and must not release those that the first attempt has not. */
    private int reportEarlierAttempt(List<String> tripped) {
        printDiagnostic("An earlier attempt with this --request-id was already decided, so this one released nothing."
                + " To release the remaining trips, run the command without --request-id.");
        return printResult(
                List.<SwitchRelease>of(), ignored -> tripped.stream().map(device -> "Not released: " + device), false);
    }

    @Command(name = "withdraw", description = "Withdraw the release of devices.")
    int withdrawRelease(
            @Parameters(paramLabel = "DEVICE", arity = "1..*") List<String> devices,
            @Mixin Justification justification) {
        return runWithSession(
                session -> submitReleases(session, getSwitchIds(devices), true, null, justification.text, null));
    }

    private List<String> getSwitchIds(List<String> devices) {
        return devices.stream()
                .map(device -> names.getId(SearchHit.Kind.SWITCH, device))
                .toList();
    }

    private int submitReleases(
            Session session,
            List<String> devices,
            boolean withdraw,
            @Nullable Long networkVersion,
            String justification,
            @Nullable String permitInDoubt) {
        List<SwitchRelease> releases = new ArrayList<>();
        for (int start = 0; start < devices.size(); start += Request.ReleaseSwitches.MAX_DEVICE_COUNT) {
            List<String> batch =
                    devices.subList(start, Math.min(devices.size(), start + Request.ReleaseSwitches.MAX_DEVICE_COUNT));
            releases.add(session.getSupervision()
                    .releaseSwitches(new Request.ReleaseSwitches(
                            createRequestId(), batch, withdraw, networkVersion, justification, permitInDoubt))
                    .join());
        }
        List<String> skipped =
                releases.stream().flatMap(release -> release.skipped().stream()).toList();
        String headline = "%s %d devices."
                .formatted(
                        withdraw ? "Withdrew the release of" : "Released",
                        releases.stream()
                                .mapToInt(release -> release.devices().size())
                                .sum());
        return printResult(
                releases,
                ignored -> Stream.concat(
                        Stream.of(headline),
                        skipped.stream()
                                .map(
                                        device -> "Skipped " + device
                                                + ": it needs no release, has just moved, or opened while a command was in doubt and must be released alone.")),
                skipped.isEmpty());
    }
}
