package io.interlock.core.loading;

import static io.interlock.core.model.IdIndex.ABSENT;

import io.interlock.core.kernel.network.Status;
import io.interlock.core.loading.LoadingVerdict.Doubt;
import io.interlock.core.loading.LoadingVerdict.DoubtKind;
import io.interlock.core.model.PowerPoints;
import io.interlock.core.model.PowerReadings.Quality;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Says where the data of a {@link DcLoadFlow} is unknown or inconsistent. A point that its station never measures is estimated, not unknown. */
final class DataQuality {
    /** Losses and errors of transducers may leave this share of the power through a bus unexplained, beside the deadbands. */
    private static final double MAX_MISMATCH_SHARE = 0.05;

    /** Resolution and noise add to the deadband of a gateway. */
    private static final double DEADBAND_FACTOR = 1.5;

    private final DcLoadFlow flow;
    private final FlowNetwork network;
    private final PresentFlows present;
    private final PowerPoints points;

    DataQuality(DcLoadFlow flow) {
        this.flow = flow;
        network = flow.network;
        present = flow.present;
        points = network.model.getPowerPoints();
    }

    /** Returns null unless an unknown switch of {@code yard} decides which of its terminals are connected. */
    @Nullable
    Doubt findUnknownSwitch(int yard) {
        if (!present.topology.getBuses(yard).isUncertain) {
            return null;
        }
        return IntStream.of(network.yardSwitches[yard])
                .filter(device -> YardBuses.getPosition(flow.state, device) == Status.UNKNOWN)
                .mapToObj(device -> new Doubt(DoubtKind.UNKNOWN_SWITCH, device))
                .findFirst()
                .orElse(null);
    }

    /** Returns null unless a failed measurement leaves the flow at {@code terminal} unknown. */
    @Nullable
    Doubt findUnknownPower(int terminal) {
        if (!Double.isNaN(present.findKnownFlowMw(terminal))) {
            return null;
        }
        int end = hasFailed(terminal) ? terminal : network.partners[terminal];
        return end != ABSENT && hasFailed(end) ? new Doubt(DoubtKind.UNKNOWN_POWER, network.points[end]) : null;
    }

    private boolean hasFailed(int terminal) {
        Quality quality = network.points[terminal] == ABSENT
                ? Quality.NOT_CONFIGURED
                : flow.readings.getQuality(network.points[terminal]);
        return quality == Quality.STALE || quality == Quality.BAD_QUALITY;
    }

    /** Returns the sum of the measurements of a bus, or 0 if that is within their errors or one is missing. */
    double computeMismatchMw(IntList terminals) {
        double sumMw = 0;
        double toleranceMw = 0;
        for (int index = 0; index < terminals.size(); index++) {
            int terminal = terminals.getInt(index);
            double powerMw = present.findEdgeMeasurementMw(terminal);
            sumMw += powerMw;
            toleranceMw += getDeadbandMw(terminal) + MAX_MISMATCH_SHARE * Math.abs(powerMw) / 2;
        }
        return Math.abs(sumMw) > toleranceMw ? sumMw : 0;
    }

    /** Returns whether both ends of the edge of {@code terminal} are measured, and differ by more than their errors and the losses. */
    boolean hasEndMismatch(int terminal) {
        double powerMw = present.measurements.applyAsDouble(terminal);
        return Math.abs(powerMw + present.measurements.applyAsDouble(network.partners[terminal]))
                > 2 * getDeadbandMw(terminal) + MAX_MISMATCH_SHARE * Math.abs(powerMw);
    }

    /** Returns whether the measurements of either of two {@code sides} show that nothing flows between them. */
    boolean showsNoFlow(List<IntList> sides) {
        int minSize = Math.min(sides.get(0).size(), sides.get(1).size());
        // A larger side has a larger error.
        return sides.stream()
                .filter(side -> side.size() == minSize)
                .anyMatch(side -> Math.abs(side.intStream()
                                .mapToDouble(present::findEdgeMeasurementMw)
                                .sum())
                        <= side.intStream().mapToDouble(this::getDeadbandMw).sum());
    }

    /** Returns whether a measurement shows that {@code terminal} is energized. */
    boolean carriesPower(int terminal) {
        return Math.abs(present.findEdgeMeasurementMw(terminal)) > getDeadbandMw(terminal);
    }

    private double getDeadbandMw(int terminal) {
        return DEADBAND_FACTOR
                * points.getDeadbandMw(
                        network.points[network.points[terminal] == ABSENT ? network.partners[terminal] : terminal]);
    }

    /** Returns the most that {@code edge} can carry now: its rating, or what the other equipment at one of its ends can. */
    double computeFlowBoundMw(int edge) {
        return Math.min(
                network.ratingsMw[edge], Math.min(sumOtherBoundsMw(edge), sumOtherBoundsMw(network.partners[edge])));
    }

    private double sumOtherBoundsMw(int member) {
        return present.listBusTerminals(member)
                .intStream()
                .filter(terminal -> terminal != member)
                .mapToDouble(this::getBoundMw)
                .sum();
    }

    private double getBoundMw(int terminal) {
        double measuredMw = present.findEdgeMeasurementMw(terminal);
        if (!Double.isNaN(measuredMw)) {
            return Math.abs(measuredMw);
        } else if (network.partners[terminal] != ABSENT) {
            return network.ratingsMw[terminal];
        }
        int element = points.getElement(network.points[terminal]);
        Double limitMw = points.getKind(network.points[terminal]) == PowerPoints.Kind.LOAD
                ? network.model.getDefinition().loads().get(element).activePowerMw()
                : network.model.getDefinition().sources().get(element).maxPowerMw();
        return Math.abs(Objects.requireNonNullElse(limitMw, Double.POSITIVE_INFINITY));
    }
}
