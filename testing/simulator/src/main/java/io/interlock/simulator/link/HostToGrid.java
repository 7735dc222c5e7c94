package io.interlock.simulator.link;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** A message from a station host to the grid. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = HostToGrid.Attach.class, name = "attach"),
    @JsonSubTypes.Type(value = HostToGrid.Operate.class, name = "operate"),
    @JsonSubTypes.Type(value = HostToGrid.Barrier.class, name = "barrier"),
    @JsonSubTypes.Type(value = HostToGrid.BarrierReply.class, name = "barrierReply")
})
public sealed interface HostToGrid {
    /** The first message: the ids of the stations of this host. */
    record Attach(List<String> stations) implements HostToGrid {}

    /** Starts the drive of {@code device}. {@link GridToHost.OperationEnded} follows. */
    record Operate(String permitId, String device, boolean close, boolean synchronize) implements HostToGrid {}

    /** Requests {@link GridToHost.BarrierReply}. */
    record Barrier() implements HostToGrid {}

    /** The host has applied every earlier message, and sent {@code sentUpdateCount} updates since its last reply. */
    record BarrierReply(long sentUpdateCount) implements HostToGrid {}
}
