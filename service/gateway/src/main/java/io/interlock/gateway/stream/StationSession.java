package io.interlock.gateway.stream;

import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;

/** One connection to a station, in any protocol, as the uplink sees it. The methods are thread-safe and asynchronous. */
public interface StationSession {
    void deliverCommand(DeliverCommand delivery);

    /** Records a problem that does not end the session, and reports it to the station if the protocol allows. */
    void reportProblem(String message);

    void close(String reason);
}
