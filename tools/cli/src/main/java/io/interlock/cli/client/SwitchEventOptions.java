package io.interlock.cli.client;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select movements or observations. */
final class SwitchEventOptions {
    @Option(names = "--station", paramLabel = "ID", description = "Only this station.")
    private @Nullable String station;

    @Option(names = "--device", paramLabel = "ID", description = "Only this switch.")
    private @Nullable String device;

    @Option(names = "--limit", paramLabel = "N", description = "The page size. Default: 100.")
    private @Nullable Integer limit;

    @Option(names = "--cursor", paramLabel = "TEXT", description = "Continue after the previous page.")
    private @Nullable String cursor;

    QueryBuilder createQuery() {
        return new QueryBuilder()
                .addParameter("station", station)
                .addParameter("device", device)
                .addParameter("limit", limit)
                .addParameter("cursor", cursor);
    }

    static Stream<String> appendCursor(Stream<String> lines, @Nullable String nextCursor) {
        return Stream.concat(lines, Stream.ofNullable(nextCursor).map(text -> "For older ones, add --cursor " + text));
    }
}
