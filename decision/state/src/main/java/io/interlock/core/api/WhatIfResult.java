package io.interlock.core.api;

import io.interlock.core.rules.Reason;
import io.interlock.core.topology.ColorChange;
import java.util.List;

/** The preview of a command. It reserves nothing and is not logged. */
public record WhatIfResult(
        Outcome outcome,
        long networkVersion,
        List<Reason> reasons,
        List<String> notes,
        List<ColorChange> colorChanges,
        List<String> loadsLost) {}
