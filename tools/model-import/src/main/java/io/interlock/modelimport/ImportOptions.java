package io.interlock.modelimport;

import io.interlock.modelimport.overlay.OverlayRow;
import java.util.List;

/**
 * What an engineer states beyond the export.
 *
 * @param assumesConnected whether disconnected terminals count as connected instead of unknown
 * @param isInVolts whether all nominal voltages are in volts
 */
public record ImportOptions(boolean assumesConnected, boolean isInVolts, List<OverlayRow> overlayRows) {
    public static final ImportOptions DEFAULTS = new ImportOptions(false, false, List.of());
}
