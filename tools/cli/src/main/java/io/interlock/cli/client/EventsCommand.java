package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Follows the event stream. */
@AutoService(Subcommand.class)
@Command(
        name = "events",
        description = "Print events as they are committed, and resume on another replica after a failure.")
public final class EventsCommand extends ClientCommand {
    @Option(
            names = "--types",
            paramLabel = "TYPE[,TYPE...]",
            description = "Default: ${DEFAULT-VALUE}. Also: colors, link, overview.")
    private String types = "decision,permit,override,tag,change";

    @Option(
            names = "--after",
            paramLabel = "VERSION",
            description = "Start after this network version, instead of now.")
    private @Nullable Long afterVersion;

    @Option(names = "--count", paramLabel = "N", description = "Exit after this many events.")
    private long remainingCount = Long.MAX_VALUE;

    @Override
    public Integer call() {
        Map<String, String> query = afterVersion == null
                ? Map.of("types", types)
                : Map.of("types", types, "after", afterVersion.toString());
        return runWithSession(session -> {
            session.followEvents(query, event -> {
                        printResult(event, ignored -> Stream.of(event.type() + " " + event.data()), true);
                        return --remainingCount > 0;
                    })
                    .join();
            return ExitCode.OK;
        });
    }
}
