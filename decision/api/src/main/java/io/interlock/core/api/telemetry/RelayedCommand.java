package io.interlock.core.api.telemetry;

import io.interlock.core.model.Action;

/** A SCADA's switch command that a gateway passed to a station in shadow mode without a check. */
public record RelayedCommand(String station, String device, Action action, boolean synchronize) {}
