package io.interlock.core.state;

import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Event;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.state.table.ReportedChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What applying one log entry changed. Act on it only once the entry is committed.
 *
 * @param applied false if the entry had the wrong term or predecessor and was ignored
 * @param receipt the request and its reply, if the entry answers one
 * @param events each decision, and each new value of a permit, override, tag, proposal, token or station link
 * @param fieldCommands the commands to deliver
 * @param proposedModel a model for which {@link InterlockState#prepareActivation} should run in the background
 * @param modelChanged whether the entry activated a model
 * @param reportedChanges the changes of what stations report, in sequence
 * @param hasPossibleTrip whether the entry reported an opening that counts as a trip
 */
public record Effects(
        boolean applied,
        @Nullable Receipt receipt,
        List<Event> events,
        List<FieldCommand> fieldCommands,

        @Nullable EncodedModel proposedModel,
        boolean modelChanged,
        boolean hasPossibleTrip,
        List<ReportedChange> reportedChanges) {
    static final Effects IGNORED = new Effects(false, null, List.of(), List.of(), null, false, false, List.of());
}
