package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.protocol.http.SearchHit;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Finds the ids that other commands take. */
@AutoService(Subcommand.class)
@Command(name = "search", description = "Find stations, lines, transformers and devices by name or id.")
public final class SearchCommand extends ClientCommand {
    @Parameters(arity = "1..*", paramLabel = "WORD", description = "Words that must all occur, such as: Ashby L17 Q9.")
    private List<String> words;

    @Override
    public Integer call() {
        return printTable(
                session -> session.searchElements(String.join(" ", words)),
                new Table<SearchHit>()
                        .addColumn("KIND", SearchHit::kind)
                        .addColumn("ID", SearchHit::id)
                        .addColumn("NAME", SearchHit::name)
                        .addColumn("STATION", SearchHit::stationName));
    }
}
