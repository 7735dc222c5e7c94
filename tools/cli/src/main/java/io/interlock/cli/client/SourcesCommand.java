package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.Session;
import io.interlock.core.InvalidInputException;
import io.interlock.core.NameKeys;
import io.interlock.core.api.Request;
import io.interlock.core.api.schedule.SourceStatus;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** Lists the sources, and marks them as unavailable. */
@AutoService(Subcommand.class)
@Command(name = "sources", description = "List the sources, or mark one as unavailable to supply plans.")
public final class SourcesCommand extends ClientCommand {
    private static final Table<SourceStatus> SOURCES = new Table<SourceStatus>()
            .addColumn("SOURCE", SourceStatus::id)
            .addColumn("NAME", SourceStatus::name)
            .addColumn("STATION", SourceStatus::station)
            .addColumn("MAX MW", SourceStatus::maxPowerMw)
            .addColumn(
                    "UNAVAILABLE",
                    source -> source.mark() == null
                            ? null
                            : source.mark().user() + ": " + source.mark().justification());

    @Option(names = "--station", scope = ScopeType.INHERIT, paramLabel = "ID", description = "Only this station.")
    private @Nullable String station;

    @Override
    public Integer call() {
        return printTable(session -> session.getSupervision().listSources(station), SOURCES);
    }

    @Command(name = "mark-unavailable", description = "Keep supply plans from using a source.")
    int markUnavailable(@Parameters(paramLabel = "SOURCE") String source, @Mixin Justification justification) {
        return markSource(source, true, justification.text);
    }

    @Command(name = "mark-available", description = "Let supply plans use a source again.")
    int markAvailable(@Parameters(paramLabel = "SOURCE") String source, @Mixin Justification justification) {
        return markSource(source, false, justification.text);
    }

    private int markSource(String text, boolean unavailable, String justification) {
        return printReply(
                session -> session.getSupervision()
                        .markSource(new Request.MarkSource(
                                createRequestId(), findSourceId(session, text), unavailable, justification)),
                mark -> Stream.of("Source %s is %s to supply plans."
                        .formatted(mark.source(), mark.unavailable() ? "unavailable" : "available")));
    }

    /** An id takes precedence over a name. */
    private String findSourceId(Session session, String text) {
        List<SourceStatus> sources =
                session.getSupervision().listSources(station).join();
        if (sources.stream().anyMatch(source -> source.id().equals(text))) {
            return text;
        }
        List<String> ids = sources.stream()
                .filter(source -> Stream.of(source.id(), source.name())
                        .map(NameKeys::normalizeName)
                        .anyMatch(NameKeys.normalizeName(text)::equals))
                .map(SourceStatus::id)
                .toList();
        if (ids.size() != 1) {
            throw new InvalidInputException(
                    "'%s' matches %d sources; expected the id of one that 'interlock sources' lists"
                            .formatted(text, ids.size()));
        }
        return ids.getFirst();
    }
}
