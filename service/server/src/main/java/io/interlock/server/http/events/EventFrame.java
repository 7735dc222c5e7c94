package io.interlock.server.http.events;

import io.interlock.console.view.GridView;
import io.interlock.protocol.http.StationColoring;
import io.vertx.core.buffer.Buffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state events of one publication. Each is encoded at most once, whatever the number of subscribers. */
final class EventFrame {
    private record Key(EventType type, boolean isComplete, String station) {}

    private final GridView view;
    private final @Nullable GridView previousView;
    private final Map<Key, Buffer> encodedEvents = new HashMap<>();

    EventFrame(GridView view, @Nullable GridView previousView) {
        this.view = view;
        this.previousView = previousView != null && previousView.hasSameModel(view) ? previousView : null;
    }

    /** Returns the complete state of {@code type}, or only its changes since the previous frame. May be empty. */
    Buffer getEvents(EventType type, boolean isComplete, String station) {
        return encodedEvents.computeIfAbsent(
                new Key(type, isComplete, type == EventType.STATION ? station : ""), this::encodeEvents);
    }

    private Buffer encodeEvents(Key key) {
        GridView base = key.isComplete() ? null : previousView;
        Stream<?> values = switch (key.type()) {
            case COLORS ->
                Stream.of(view.getColoring(base))
                        .filter(colors ->
                                colors.complete() || !colors.sections().isEmpty());
            case OVERVIEW ->
                Stream.of(view.getOverview(base))
                        .filter(overview -> overview.complete()
                                || !overview.stations().isEmpty()
                                || !overview.lines().isEmpty()
                                || !overview.lineLoadings().isEmpty());
            case LINK -> view.getLinks(base).stream();
            case STATION -> findStationChange(key.station(), base).stream();
            default -> Stream.empty();
        };
        Buffer events = Buffer.buffer();
        values.forEach(value -> events.appendBuffer(key.type().encodeEvent(value)));
        return events;
    }

    private Optional<StationColoring> findStationChange(String station, @Nullable GridView base) {
        StationColoring current = view.getStation(station);
        return base != null && current.hasSameContent(base.getStation(station))
                ? Optional.empty()
                : Optional.of(current);
    }
}
