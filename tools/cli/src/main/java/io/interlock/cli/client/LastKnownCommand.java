package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.InterlockClient;
import io.interlock.core.api.LastKnownState;
import io.interlock.core.api.LastKnownState.SwitchPosition;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Shows the latest state that any reachable replica has. */
@AutoService(Subcommand.class)
@Command(
        name = "last-known",
        description = "Show the last committed tags and permits, even without a quorum. They may be outdated.")
public final class LastKnownCommand extends ClientCommand {
    private static final Table<SwitchPosition> SWITCHES = new Table<SwitchPosition>()
            .addColumn("DEVICE", SwitchPosition::device)
            .addColumn("POSITION", position -> "unknown")
            .addColumn(
                    "LAST VALUE",
                    position -> position.lastKnown() == null
                            ? "never known"
                            : position.lastKnown().value() + ", "
                                    + describeAge(position.lastKnown().ageMs()));

    @Parameters(
            arity = "0..1",
            paramLabel = "STATION",
            description = "Show only this station, with the last values of its switches.")
    private @Nullable String station;

    @Override
    public Integer call() {
        return runWithSession(session -> {
            // A bad token or station, or an unreachable cluster, ends the command here, with its own exit code.
            LastKnownState latest = session.getLastKnownState(station).join();
            for (String url : connection.getSettings().urls()) {
                try (InterlockClient client = InterlockClient.connect(connection.getReplicaSettings(url))) {
                    LastKnownState state = client.openSession(connection.getToken())
                            .getLastKnownState(station)
                            .join();
                    latest = state.isAfter(latest) ? state : latest;
                } catch (CompletionException e) {
                    printDiagnostic(url + " did not answer, and may have a later state.");
                }
            }
            return printResult(latest, LastKnownCommand::formatState, /* isPositive= */ true);
        });
    }

    private static Stream<String> formatState(LastKnownState state) {
        return Stream.of(
                        Stream.of(
                                "Version %d on %s, %s. Tags may have been added or removed since, and permits may have ended."
                                        .formatted(
                                                state.networkVersion(), state.replicaId(), describeAge(state.ageMs())),
                                ""),
                        state.tags().isEmpty() ? Stream.of("No tags.") : TagsCommand.TAGS.formatRows(state.tags()),
                        Stream.of(""),
                        state.permits().isEmpty()
                                ? Stream.of("No permits.")
                                : TextFormats.PERMITS.formatRows(state.permits()),
                        state.switches().isEmpty()
                                ? Stream.<String>empty()
                                : Stream.concat(Stream.of(""), SWITCHES.formatRows(state.switches())))
                .flatMap(lines -> lines);
    }

    private static String describeAge(@Nullable Long ageMs) {
        return ageMs == null
                ? "of unknown age"
                : String.format(Locale.ROOT, "up to %d s old", Math.ceilDiv(ageMs, 1_000));
    }
}
