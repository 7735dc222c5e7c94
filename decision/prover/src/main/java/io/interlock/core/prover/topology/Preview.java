package io.interlock.core.prover.topology;

import io.interlock.core.api.ColorChange;
import java.util.List;

/**
 * What a command would change on the display.
 *
 * @param omittedChangeCount the further sections that change color, which are the most distant ones
 * @param loadsLost the ids of the loads that would lose certain supply, or their last possible supply
 */
public record Preview(List<ColorChange> colorChanges, int omittedChangeCount, List<String> loadsLost) {}
