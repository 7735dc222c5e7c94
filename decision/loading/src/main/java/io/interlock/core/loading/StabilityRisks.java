package io.interlock.core.loading;

import io.interlock.core.loading.LoadingVerdict.Risk;
import io.interlock.core.loading.LoadingVerdict.RiskKind;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A DC load flow has no reactive power, and always a solution. These are the signs in it that the real network may fare worse. */
final class StabilityRisks {
    private static final double MAX_ANGLE_DEGREES = 30;

    /** An opening raises the reactive losses by its flow times the angle that it leaves. */
    private static final double MAX_REACTIVE_LOSS_MVAR = 200;

    /** At a power factor of 0.85, this active power reaches the rating. */
    private static final double HIGH_LOADING_PERCENT = 85;

    private static final double MIN_INCREASE_PERCENT = 5;
    private static final double MIN_OVERLOAD_INCREASE_PERCENT = 0.5;

    /** If the sources take over less of the transfer, the command has changed no island's balance. */
    private static final double MIN_SOURCE_SHARE = 0.5;

    private StabilityRisks() {}

    /** {@code sides} are the terminals on each side of an opened switch, or empty. */
    static @Nullable Risk findRisk(CommandFlows flows, List<IntList> sides) {
        FlowChange change = flows.after.change;
        FlowNetwork network = change.present.network;
        GridModel model = network.model;
        double increaseMw = 0;
        double reserveMw = 0;
        for (int source : network.sources) {
            double changeMw = -change.getChangeMw(source);
            if (changeMw > 1e-7 * network.capacitiesMw[source]) {
                Double maxPowerMw = model.getDefinition()
                        .sources()
                        .get(model.getPowerPoints().getElement(network.points[source]))
                        .maxPowerMw();
                double outputMw = -change.present.findKnownFlowMw(source);
                increaseMw += changeMw;
                reserveMw += maxPowerMw == null
                        ? Double.POSITIVE_INFINITY
                        : Math.max(0, maxPowerMw - (Double.isNaN(outputMw) ? 0 : outputMw));
            }
        }
        if (increaseMw > MIN_SOURCE_SHARE * flows.transferMw) {
            return increaseMw > reserveMw ? new Risk(RiskKind.MISSING_CAPACITY, increaseMw - reserveMw) : null;
        } else if (sides.isEmpty() || !change.lostTerminals.isEmpty()) {
            return null;
        }
        double angle = Math.abs(change.getAngleChange(sides.get(0).getInt(0))
                - change.getAngleChange(sides.get(1).getInt(0)));
        return Math.toDegrees(angle) > MAX_ANGLE_DEGREES || angle * flows.transferMw > MAX_REACTIVE_LOSS_MVAR
                ? new Risk(RiskKind.WIDE_ANGLE, Math.toDegrees(angle))
                : null;
    }

    /** Returns the highest loading that is no violation, but that reactive power can make one; or null. */
    static @Nullable BranchLoading findHighLoading(CommandFlows flows, DataQuality quality) {
        return flows.changedEdges
                .intStream()
                .filter(edge -> quality.findUnknownPower(edge) == null)
                .mapToObj(flows::getLoading)
                .filter(loading -> loading.getAfterPercent() > HIGH_LOADING_PERCENT
                        && loading.getAfterPercent() - loading.getBeforePercent()
                                > (loading.getAfterPercent() > 100
                                        ? MIN_OVERLOAD_INCREASE_PERCENT
                                        : MIN_INCREASE_PERCENT))
                .max(Comparator.comparingDouble(BranchLoading::getAfterPercent))
                .orElse(null);
    }
}
