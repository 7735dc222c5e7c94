package io.interlock.protocol.http;

import java.util.List;

/** The stations at one version: all of them if {@code complete}, otherwise those changed since the previous event. */
public record GridOverview(long networkVersion, boolean complete, List<StationSummary> stations) {}
