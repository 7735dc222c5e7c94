package io.interlock.core.api;

import java.util.List;

/**
 * The preview of a command. It reserves nothing and is not logged.
 *
 * @param omittedColorChangeCount the further, more distant sections that would change color
 */
public record WhatIfResult(
        Outcome outcome,
        long networkVersion,
        List<Reason> reasons,
        List<String> notes,
        List<ColorChange> colorChanges,
        int omittedColorChangeCount,
        List<String> loadsLost,
        List<Risk> risks) {
    public WhatIfResult withRisks(List<Risk> newRisks) {
        return new WhatIfResult(
                outcome, networkVersion, reasons, notes, colorChanges, omittedColorChangeCount, loadsLost, newRisks);
    }
}
