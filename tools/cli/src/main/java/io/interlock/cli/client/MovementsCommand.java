package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.api.Movement;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows the position history. */
@AutoService(Subcommand.class)
@Command(name = "movements", description = "List the commanded and uncommanded movements of switches, newest first.")
public final class MovementsCommand extends ClientCommand {
    private static final Table<Movement> MOVEMENTS = new Table<Movement>()
            .addColumn("TIME", movement -> Instant.ofEpochMilli(movement.wallTimeMs()))
            .addColumn("STATION", Movement::station)
            .addColumn("DEVICE", Movement::device)
            .addColumn("ACTION", Movement::action)
            .addColumn("CAUSE", Movement::cause)
            .addColumn("USER", Movement::user)
            .addColumn(
                    "SOURCE",
                    movement ->
                            movement.source() == null ? null : movement.source().certainty())
            .addColumn("STATION TIME", MovementsCommand::findStationTime)
            .addColumn("OMITTED BEFORE", Movement::omittedCount);

    @Mixin
    private SwitchEventOptions options;

    @Option(names = "--cause", paramLabel = "CAUSE", description = "${COMPLETION-CANDIDATES}.")
    private Movement.@Nullable Cause cause;

    @Override
    public Integer call() {
        Map<String, String> filters =
                options.createQuery().addParameter("cause", cause).build();
        return printReply(
                session -> session.getSupervision().searchMovements(filters),
                page -> SwitchEventOptions.appendCursor(MOVEMENTS.formatRows(page.movements()), page.nextCursor()));
    }

    private static @Nullable Instant findStationTime(Movement movement) {
        Long timeTagMs = movement.source() == null ? null : movement.source().timeTagMs();
        return timeTagMs == null ? null : Instant.ofEpochMilli(timeTagMs);
    }
}
