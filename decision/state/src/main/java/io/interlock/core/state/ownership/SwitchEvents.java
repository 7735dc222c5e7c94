package io.interlock.core.state.ownership;

import io.interlock.core.model.Position;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What tells a new movement of one switch from a repeated or overtaken event. Each list has the latest {@link #MAX_COUNT}, oldest first.
 *
 * @param inferences the movements that only readings have shown
 * @param lastStreamId that of the last event that was not late
 * @param backlogMovement the first event of that stream, if it was a movement of its backlog without a time tag, and no late event has matched it
 */
public record SwitchEvents(
        String device,
        List<TaggedEvent> taggedEvents,
        List<Inference> inferences,
        @Nullable Long lastStreamId,
        @Nullable Position backlogMovement) {
    private static final int MAX_COUNT = 32;

    /**
     * An event with a valid time tag.
     *
     * @param isMovement false if the recorded movements have the switch in {@code position} before it too
     */
    public record TaggedEvent(Position position, long timeTagMs, boolean isMovement) {}

    /** A movement to {@code position} whose event has not arrived, with the log time of its entry and the wall time of its upload. */
    public record Inference(Position position, long logTimeMs, long wallTimeMs) {}

    boolean hasEvent(Position position, long timeTagMs) {
        return taggedEvents.stream().anyMatch(event -> event.position() == position && event.timeTagMs() == timeTagMs);
    }

    /** Returns the event with the earliest tag after {@code timeTagMs}, among those since the clock was last set back by over {@code maxStepMs}. */
    @Nullable
    TaggedEvent findNextEvent(long timeTagMs, long maxStepMs) {
        int startIndex = Math.max(0, taggedEvents.size() - 1);
        while (startIndex > 0
                && taggedEvents.get(startIndex - 1).timeTagMs()
                                - taggedEvents.get(startIndex).timeTagMs()
                        <= maxStepMs) {
            startIndex--;
        }
        return taggedEvents.stream()
                .skip(startIndex)
                .filter(event -> event.timeTagMs() > timeTagMs)
                .min(Comparator.comparingLong(TaggedEvent::timeTagMs))
                .orElse(null);
    }

    SwitchEvents addEvent(TaggedEvent event) {
        return new SwitchEvents(device, appendElement(taggedEvents, event), inferences, lastStreamId, backlogMovement);
    }

    /** Inserts {@code earlier} before {@code event}, so that its late arrival looks like no step of the clock, and sets {@code isMovement} of that. */
    SwitchEvents insertEvent(TaggedEvent earlier, TaggedEvent event, boolean isMovement) {
        TaggedEvent marked = new TaggedEvent(event.position(), event.timeTagMs(), isMovement);
        return new SwitchEvents(
                device,
                taggedEvents.stream()
                        .flatMap(other -> other.equals(event) ? Stream.of(earlier, marked) : Stream.of(other))
                        .skip(taggedEvents.size() < MAX_COUNT ? 0 : 1)
                        .toList(),
                inferences,
                lastStreamId,
                backlogMovement);
    }

    SwitchEvents addInference(Inference inference) {
        return withInferences(appendElement(inferences, inference));
    }

    SwitchEvents withInferences(List<Inference> newInferences) {
        return new SwitchEvents(device, taggedEvents, List.copyOf(newInferences), lastStreamId, backlogMovement);
    }

    SwitchEvents withLastStream(@Nullable Long streamId, @Nullable Position newBacklogMovement) {
        return new SwitchEvents(device, taggedEvents, inferences, streamId, newBacklogMovement);
    }

    private static <T> List<T> appendElement(List<T> elements, T element) {
        return Stream.concat(elements.stream().skip(elements.size() < MAX_COUNT ? 0 : 1), Stream.of(element))
                .toList();
    }
}
