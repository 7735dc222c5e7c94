package io.interlock.core.state.ownership;

import io.interlock.core.model.Position;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What tells a new movement of one switch from a repeated or overtaken event.
 *
 * @param taggedEvents the latest {@link #MAX_TAGGED_EVENTS}, oldest first
 * @param inference the last movement, if only a reading has shown it
 */
public record SwitchEvents(
        String device,
        List<TaggedEvent> taggedEvents,
        @Nullable Inference inference) {
    static final int MAX_TAGGED_EVENTS = 32;

    /** An event with a valid time tag. */
    public record TaggedEvent(Position position, long timeTagMs) {}

    /** A movement to {@code position} whose event has not arrived. */
    public record Inference(Position position, long logTimeMs) {}

    SwitchEvents addEvent(TaggedEvent event) {
        return new SwitchEvents(
                device,
                Stream.concat(
                                taggedEvents.stream().skip(taggedEvents.size() < MAX_TAGGED_EVENTS ? 0 : 1),
                                Stream.of(event))
                        .toList(),
                inference);
    }

    SwitchEvents withInference(@Nullable Inference newInference) {
        return new SwitchEvents(device, taggedEvents, newInference);
    }
}
