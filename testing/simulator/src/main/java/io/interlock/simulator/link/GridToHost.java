package io.interlock.simulator.link;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.interlock.transport.Framing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message from the grid to a station host. A {@code stationIndex} refers to the list in {@link HostToGrid.Attach}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = GridToHost.Start.class, name = "start"),
    @JsonSubTypes.Type(value = GridToHost.Stop.class, name = "stop"),
    @JsonSubTypes.Type(value = GridToHost.SetConditions.class, name = "setConditions"),
    @JsonSubTypes.Type(value = GridToHost.DropLinks.class, name = "dropLinks"),
    @JsonSubTypes.Type(value = GridToHost.Changes.class, name = "changes"),
    @JsonSubTypes.Type(value = GridToHost.OperationEnded.class, name = "operationEnded"),
    @JsonSubTypes.Type(value = GridToHost.Barrier.class, name = "barrier"),
    @JsonSubTypes.Type(value = GridToHost.BarrierReply.class, name = "barrierReply")
})
public sealed interface GridToHost {
    Framing FRAMING = Framing.ofLengthPrefix(16 << 20);

    /**
     * A switch, sensor or power point. The last is a sensor too, with a value in kilowatts.
     *
     * @param value encoded as on the station link: a {@code SwitchState} number, or volts
     */
    record Point(String id, boolean isSensor, int nominalVolts, int value, int powerDeadbandKw) {
        public boolean isPower() {
            return powerDeadbandKw > 0;
        }
    }

    /** The link faults of a station, and its share of the update rate in updates per second. */
    record Conditions(boolean silent, int lagMs, double updateRate) {}

    /** Starts a station with a new epoch. */
    record Start(int stationIndex, List<Point> points, Conditions conditions) implements GridToHost {}

    /** Stops a station, which loses its memory and its links. */
    record Stop(int stationIndex) implements GridToHost {}

    /** Replaces the conditions of a station. */
    record SetConditions(int stationIndex, Conditions conditions) implements GridToHost {}

    /** Closes the link to {@code gateway}, or every link if it is null. */
    record DropLinks(int stationIndex, @Nullable String gateway) implements GridToHost {}

    /** Changes in order, each as three numbers: station index, point index and value. */
    record Changes(int[] triples) implements GridToHost {}

    /** A drive has stopped, or will never start if {@code hasMoved} is false. */
    record OperationEnded(int stationIndex, String permitId, boolean hasMoved, String detail) implements GridToHost {}

    /** Requests {@link HostToGrid.BarrierReply}. */
    record Barrier() implements GridToHost {}

    /** Follows every change that occurred before {@link HostToGrid.Barrier} arrived. */
    record BarrierReply() implements GridToHost {}
}
