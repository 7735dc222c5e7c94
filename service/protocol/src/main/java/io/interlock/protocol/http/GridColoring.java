package io.interlock.protocol.http;

import io.interlock.core.api.SectionColor;
import java.util.Map;

/** Colors by section id at one version: all if {@code complete}, otherwise those changed since the previous event. */
public record GridColoring(long networkVersion, boolean complete, Map<String, SectionColor> sections) {}
