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
 * @param recentStreamIds those of the latest streams of all owners, oldest first
 */
public record StationOwner(
        String station,
        String gateway,
        long epoch,
        @Nullable CurrentStream stream,
        List<Contradiction> contradictions,
        StreamRecord.@Nullable Handover handover,
        List<Long> recentStreamIds) {
    private static final int MAX_RECENT_STREAMS = 16;

    /** A stream, and the gateway process that writes it. */
    public record CurrentStream(long runId, long streamId) {}

    public boolean hasStream(String sender, long runId, long streamId) {
        return stream != null && stream.runId() == runId && stream.streamId() == streamId && gateway.equals(sender);
    }

    /** Also ends the continuity of a handover. */
    StationOwner withStream(@Nullable CurrentStream newStream) {
        List<Long> streamIds = newStream == null
                ? recentStreamIds
                : Stream.concat(
                                recentStreamIds.stream().skip(recentStreamIds.size() < MAX_RECENT_STREAMS ? 0 : 1),
                                Stream.of(newStream.streamId()))
                        .toList();
        return new StationOwner(station, gateway, epoch, newStream, contradictions, null, streamIds);
    }

    /** Returns true if {@code streamId} is known to have started after {@code otherStreamId}. */
    boolean isLaterStream(long streamId, long otherStreamId) {
        int otherIndex = recentStreamIds.lastIndexOf(otherStreamId);
        return otherIndex >= 0 && recentStreamIds.lastIndexOf(streamId) > otherIndex;
    }

    StationOwner withContradictions(List<Contradiction> newContradictions) {
        return new StationOwner(station, gateway, epoch, stream, newContradictions, handover, recentStreamIds);
    }

    boolean hasContradiction(String point) {
        return contradictions.stream().anyMatch(other -> other.point().equals(point));
    }

    StationOwner applyContradiction(Contradiction change) {
        Stream<Contradiction> others = contradictions.stream()
                .filter(other ->
                        !other.point().equals(change.point()) || other.contactIndex() != change.contactIndex());
        return withContradictions(Stream.concat(others, change.value() == null ? Stream.empty() : Stream.of(change))
                .toList());
    }
}
