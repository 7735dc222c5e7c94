package io.interlock.gateway.driver;

import io.interlock.transport.EventLoop;

/**
 * What the successive connections to one outstation share.
 *
 * @param interpreter interprets their data
 */
public record OutstationContext(
        DriverContext driverContext,
        DriverEnvironment environment,
        EventLoop loop,
        DialedOutstation outstation,
        OutstationListener interpreter) {}
