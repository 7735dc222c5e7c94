package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import java.util.List;

/** The alarms that one request acknowledged. */
@SinceLevel(2)
public record AlarmList(List<Alarm> alarms) implements Resource {}
