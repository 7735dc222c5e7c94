package io.interlock.core.state.ownership;

import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.api.telemetry.StreamRecord.Contradiction;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest grant of one station.
 *
 * @param epoch the network version of the grant
 * @param stream the only one that changes readings; null until the owner starts it, and after a gap in its records
 * @param contradictions at most one for each contact of the station, each with a value. They outlast grants
 * @param handover the record that made this grant, until the owner starts a stream
 */
public record StationOwner(
        String station,
        String gateway,
        long epoch,
        @Nullable CurrentStream stream,
        List<Contradiction> contradictions,
        StreamRecord.@Nullable Handover handover) {
    /** A stream, and the gateway process that writes it. */
    public record CurrentStream(long runId, long streamId) {}

    public boolean hasStream(String sender, long runId, long streamId) {
        return stream != null && stream.runId() == runId && stream.streamId() == streamId && gateway.equals(sender);
    }

    /** Also ends the continuity of a handover. */
    StationOwner withStream(@Nullable CurrentStream newStream) {
        return new StationOwner(station, gateway, epoch, newStream, contradictions, null);
    }

    StationOwner withContradictions(List<Contradiction> newContradictions) {
        return new StationOwner(station, gateway, epoch, stream, newContradictions, handover);
    }

    StationOwner applyContradiction(Contradiction change) {
        Stream<Contradiction> others = contradictions.stream()
                .filter(other ->
                        !other.point().equals(change.point()) || other.contactIndex() != change.contactIndex());
        return withContradictions(Stream.concat(others, change.value() == null ? Stream.empty() : Stream.of(change))
                .toList());
    }
}
