package io.interlock.core.api;

import java.util.List;

/** The tripped and switched-off devices at one version, in model order. */
public record OpenSwitchList(long networkVersion, List<OpenSwitch> switches) {}
