package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.WhatIfResult;
import io.interlock.protocol.http.ReplayedState;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows past states, and checks commands on them. */
@AutoService(Subcommand.class)
@Command(
        name = "replay",
        description = "Print the period that can be replayed, show a past state, or check a command on it.")
public final class ReplayCommand extends ClientCommand {
    private static final String AT_HELP = "A time such as 2027-01-31T03:12:00Z, or a network version.";

    @Override
    public Integer call() {
        return printReply(
                session -> session.getRecords().getReplayRange(),
                range -> Stream.of("This replica can replay %s to %s."
                        .formatted(
                                formatMoment(
                                        range.first().networkVersion(),
                                        range.first().wallTimeMs()),
                                formatMoment(
                                        range.last().networkVersion(),
                                        range.last().wallTimeMs()))));
    }

    @Command(name = "show", description = "Show the stations, permits, tags and alarms of a past state.")
    int showState(
            @Option(names = "--at", required = true, paramLabel = "TIME|VERSION", description = AT_HELP) String at,
            @Option(
                            names = "--station",
                            paramLabel = "ID",
                            description = "Only this station, with its readings and colors.")
                    @Nullable
                    String station) {
        return printReply(session -> session.getRecords().replayState(at, station), ReplayCommand::formatState);
    }

    @Command(name = "check", description = "Check whether a command would have been permitted.")
    int checkCommand(
            @Option(names = "--at", required = true, paramLabel = "TIME|VERSION", description = AT_HELP) String at,
            @Mixin DeviceAction command) {
        return runWithSession(session -> {
            WhatIfResult result = session.getRecords()
                    .previewCommand(at, CheckCommand.createRequest(command))
                    .join();
            return printResult(
                    result,
                    value -> CheckCommand.formatResult(session, "Would have been", command, value),
                    result.outcome() != Outcome.REFUSED);
        });
    }

    private static Stream<String> formatState(ReplayedState state) {
        return Stream.of(
                        Stream.of("NOT LIVE: the state of " + formatMoment(state.networkVersion(), state.wallTimeMs())),
                        state.station() == null
                                ? StationsCommand.STATIONS.formatRows(
                                        state.overview().stations())
                                : StationsCommand.formatStation(state.station()),
                        formatSection("Permits", TextFormats.PERMITS, state.permits()),
                        formatSection("Tags", TagsCommand.TAGS, state.tags()),
                        formatSection("Alarms", AlarmsCommand.ALARMS, state.alarms()))
                .flatMap(lines -> lines);
    }

    private static <T> Stream<String> formatSection(String title, Table<T> table, List<T> rows) {
        return rows.isEmpty()
                ? Stream.of(title + ": none")
                : Stream.concat(Stream.of(title + ":"), table.formatRows(rows));
    }

    private static String formatMoment(long networkVersion, long wallTimeMs) {
        return Instant.ofEpochMilli(wallTimeMs) + " (version " + networkVersion + ")";
    }
}
