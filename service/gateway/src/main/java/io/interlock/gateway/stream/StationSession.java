package io.interlock.gateway.stream;

import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;

/** One connection to a station, in any protocol, as the uplink sees it. The methods are thread-safe and asynchronous. */
public interface StationSession {
    void deliverCommand(DeliverCommand delivery);

    /** Advances the watermark of {@code station} early, if the protocol's regular interval is long. */
    default void requestWatermark(String station) {}

    /** Stops serving {@code station}, which has left the model. */
    default void removeStation(String station) {
        close("the station is no longer in the model");
    }

    /** Records a problem that does not end the session, and reports it to the station if the protocol allows. */
    void reportProblem(String message);

    void close(String reason);
}
