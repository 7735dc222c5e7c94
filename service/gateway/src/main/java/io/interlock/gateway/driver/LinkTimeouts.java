package io.interlock.gateway.driver;

/**
 * The timeouts of the protocol's link layer.
 *
 * @param peerTimeoutNs after which the outstation closes a connection that leaves a frame unacknowledged (t1)
 * @param idleTimeoutNs after which it tests a silent connection (t3)
 * @param acknowledgementTimeoutNs after which the driver would acknowledge a frame unasked (t2)
 * @param mayWithholdFrame true if the outstation goes on sending while one frame is unacknowledged
 */
public record LinkTimeouts(
        long peerTimeoutNs, long idleTimeoutNs, long acknowledgementTimeoutNs, boolean mayWithholdFrame) {}
