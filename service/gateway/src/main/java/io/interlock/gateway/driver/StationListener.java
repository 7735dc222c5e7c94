package io.interlock.gateway.driver;

import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.StreamRecord.GapCause;

/** Receives the data of one station on one started connection. */
public interface StationListener {
    /** The indexes are those of the station's {@link PointLayout}. */
    ObjectListener getObjectListener(int pointIndex, int contactIndex);

    /** {@code wasQueueEmpty} is true if the station had no queued event when the poll was sent. */
    void onPollEnd(int pollGroup, long sendTimeNs, boolean wasQueueEmpty);

    /** Precedes each {@link #onPollEnd} at which the station may still hold events from {@code completeTimeNs} on, which the reply has overtaken. */
    default void onEventBacklog(long completeTimeNs) {}

    /** The driver has discarded the outstanding polls. */
    void onEventLoss(GapCause cause);

    /** Receives each copy of a command that names this connection's epoch. */
    void onCommand(FieldCommand command, long operatingTimeMs, CommandChannel channel);

    /** Returns true if the polls since the start or the last loss of events cover the station. */
    boolean hasWatermark();

    /** The station has left the model, while the connection stays open. */
    void onRemoval();
}
