package io.interlock.cli.client;

import java.util.Map;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options that select decisions or journal records. */
final class RecordFilters {
    @Option(
            names = "--from",
            paramLabel = "TIME",
            scope = ScopeType.INHERIT,
            description = "The inclusive start, such as 2027-01-31T08:00:00Z.")
    private String from = "";

    @Option(names = "--to", paramLabel = "TIME", scope = ScopeType.INHERIT, description = "The exclusive end.")
    private String to = "";

    @Option(names = "--by", paramLabel = "USER", scope = ScopeType.INHERIT, description = "Only those of this user.")
    private String requester = "";

    @Option(
            names = "--station",
            paramLabel = "ID",
            scope = ScopeType.INHERIT,
            description = "Only those of this station.")
    private String station = "";

    @Option(
            names = "--device",
            paramLabel = "ID",
            scope = ScopeType.INHERIT,
            description = "Only those of this switch. The journal also takes a line, transformer or load.")
    private String device = "";

    QueryBuilder createQuery() {
        QueryBuilder query = new QueryBuilder();
        Map.of("from", from, "to", to, "user", requester, "station", station, "device", device)
                .forEach((name, value) -> query.addParameter(name, value.isEmpty() ? null : value));
        return query;
    }
}
