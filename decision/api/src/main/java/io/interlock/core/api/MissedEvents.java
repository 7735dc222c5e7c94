package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import java.util.List;

/**
 * Status events that the SCADA has not acknowledged, and that no proxy will send, because they could revert newer values.
 *
 * @param station the first one at the proxy's address
 * @param frames in hexadecimal, in the order in which the station sent them
 */
@SinceLevel(5)
public record MissedEvents(String station, List<String> frames) implements Resource {}
