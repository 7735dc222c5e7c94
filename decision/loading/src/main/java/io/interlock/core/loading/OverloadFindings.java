package io.interlock.core.loading;

import io.interlock.core.loading.LoadingVerdict.Doubt;
import io.interlock.core.loading.LoadingVerdict.DoubtKind;
import io.interlock.core.loading.LoadingVerdict.Overload;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Judges the cases of one command, each with bounds for what is unknown in it, and keeps the decisive finding of each branch. */
final class OverloadFindings {
    /** The share of a rating by which two computations of one flow are allowed to differ. Rounding stays far below it. */
    static final double TOLERANCE = 5e-4;

    /** A branch whose flow is unknown may be at its rating already. It counts only if the command changes this share of that. */
    private static final double MIN_UNKNOWN_INCREASE = 0.0213;

    private static final Comparator<Overload> HIGHEST_FIRST =
            Comparator.comparingDouble(overload -> -Math.rint(overload.loading().getAfterPercent() * 100));

    /** A finding without doubt, and then one with fewer permits, is the plainer reason. */
    private static final Comparator<Overload> MOST_DECISIVE_FIRST = Comparator.comparing(
                    (Overload overload) -> overload.doubt() != null)
            .thenComparingInt(overload -> overload.permitDevices().size())
            .thenComparing(HIGHEST_FIRST);

    private final double minExcess;
    private final Map<Integer, Overload> overloadsByBranch = new TreeMap<>();
    private @Nullable BranchLoading marginalLoading;

    OverloadFindings(boolean isLenient) {
        minExcess = isLenient ? TOLERANCE : 0;
    }

    /** The bounds on the error of a case. Each doubt is that with the greatest effect. */
    private static final class Errors {
        /** The greatest change at a yard with an unknown switch, all of which may take other paths. */
        double reroutedMw;

        /** The share by which unknown flows along a loop can change the angle that a close removes. */
        double angleErrorShare;

        /** Whether an unknown switch may keep a part of the picked-up load off. */
        boolean isPickUpUnknown;

        double mismatchMw;

        @Nullable
        Doubt doubt;

        private double doubtWeightMw;

        void addDoubt(Doubt newDoubt, double weightMw) {
            if (weightMw > doubtWeightMw) {
                doubt = newDoubt;
                doubtWeightMw = weightMw;
            }
        }
    }

    /** {@code premise} is null unless the whole case holds only for some value of the data that it names. */
    void addCase(
            CommandFlows flows, DataQuality quality, boolean isClose, IntList permitDevices, @Nullable Doubt premise) {
        FlowChange change = flows.after.change;
        FlowNetwork network = change.present.network;
        Errors errors = computeErrors(flows, quality, isClose);
        for (int edge : flows.changedEdges) {
            if (change.lostTerminals.get(edge) || Double.isInfinite(network.ratingsMw[edge])) {
                continue;
            }
            double changeMw = flows.getChangeMw(edge);
            double commonErrorMw = errors.angleErrorShare * changeMw
                    + (network.yards[edge] == flows.yard || network.yards[network.partners[edge]] == flows.yard
                            ? errors.mismatchMw
                            : 0);
            // The remaining paths share the rerouted power as they share their own.
            double reroutedShare = Math.min(errors.reroutedMw / flows.transferMw, 1 - 1e-9);
            double upperErrorMw = commonErrorMw
                    + Math.max(
                            0, Math.min(changeMw * reroutedShare / (1 - reroutedShare), flows.transferMw - changeMw));
            double lowerErrorMw =
                    commonErrorMw + (errors.isPickUpUnknown ? changeMw : Math.min(errors.reroutedMw, changeMw));
            double ratingMw = network.ratingsMw[edge];
            Doubt unknownPower = quality.findUnknownPower(edge);
            if (unknownPower != null) {
                if (changeMw > MIN_UNKNOWN_INCREASE * ratingMw) {
                    double boundMw = quality.computeFlowBoundMw(edge);
                    addLoading(
                            new BranchLoading(
                                    network.getBranch(edge), boundMw, boundMw + changeMw + upperErrorMw, ratingMw),
                            permitDevices,
                            unknownPower);
                }
                continue;
            }
            BranchLoading loading = flows.getLoading(edge);
            if (premise != null || !addLoading(loading, -lowerErrorMw, permitDevices, null)) {
                Doubt doubt = premise != null ? premise : errors.doubt;
                if (doubt != null) {
                    addLoading(
                            loading.addFlow(changeMw > CommandFlows.MIN_SHARE * flows.transferMw ? upperErrorMw : 0),
                            permitDevices,
                            doubt);
                }
            }
        }
    }

    private static Errors computeErrors(CommandFlows flows, DataQuality quality, boolean isClose) {
        FlowChange change = flows.after.change;
        FlowNetwork network = change.present.network;
        Errors errors = new Errors();
        double energy = 0;
        double unknownEnergy = 0;
        for (int edge : flows.changedEdges) {
            double changeMw = flows.getChangeMw(edge);
            if (change.lostTerminals.get(edge) || changeMw <= CommandFlows.MIN_SHARE * flows.transferMw) {
                continue;
            }
            for (int end : new int[] {edge, network.partners[edge]}) {
                Doubt unknownSwitch = quality.findUnknownSwitch(network.yards[end]);
                if (unknownSwitch != null) {
                    errors.addDoubt(unknownSwitch, changeMw);
                    errors.isPickUpUnknown |= change.gainedTerminals.get(edge);
                    errors.reroutedMw = Math.max(errors.reroutedMw, change.gainedTerminals.get(edge) ? 0 : changeMw);
                }
            }
            double reactance = Math.abs(1 / network.susceptances[edge]);
            energy += reactance * changeMw * changeMw;
            Doubt unknownPower = isClose && change.closesLoop ? quality.findUnknownPower(edge) : null;
            if (unknownPower != null) {
                double boundMw = quality.computeFlowBoundMw(edge);

                unknownEnergy += reactance
                        * changeMw
                        * (Double.isInfinite(boundMw) ? Math.abs(change.present.getFlowMw(edge)) : boundMw);
                errors.addDoubt(unknownPower, changeMw);
            }
        }
        errors.angleErrorShare = unknownEnergy == 0 ? 0 : unknownEnergy / energy;
        YardBuses partition = change.present.topology.getBuses(flows.yard);
        Doubt ownSwitch = quality.findUnknownSwitch(flows.yard);
        if (ownSwitch != null) {
            errors.addDoubt(ownSwitch, flows.transferMw);
            errors.isPickUpUnknown |= !change.gainedTerminals.isEmpty();
        }
        for (int bus = 0; isClose && bus < partition.busCount; bus++) {
            IntList terminals = partition.listTerminals(network, bus);
            double mismatchMw = Math.abs(quality.computeMismatchMw(terminals));
            errors.mismatchMw = Math.max(errors.mismatchMw, mismatchMw);
            errors.addDoubt(new Doubt(DoubtKind.INCONSISTENT_POWER, network.points[terminals.getInt(0)]), mismatchMw);
        }
        return errors;
    }

    private void addLoading(BranchLoading loading, IntList permitDevices, Doubt doubt) {
        var unused = addLoading(loading, 0, permitDevices, doubt);
    }

    /** Returns whether {@code loading} is a violation even with {@code errorMw} added. */
    private boolean addLoading(BranchLoading loading, double errorMw, IntList permitDevices, @Nullable Doubt doubt) {
        double excess = loading.addFlow(errorMw).computeExcess();
        if (Math.abs(excess) < 2 * TOLERANCE) {
            marginalLoading = loading;
        }
        if (excess > minExcess) {
            overloadsByBranch.merge(
                    loading.branch(),
                    new Overload(loading, permitDevices, doubt),
                    BinaryOperator.minBy(MOST_DECISIVE_FIRST));
        }
        return excess > minExcess;
    }

    boolean hasDoubt() {
        return overloadsByBranch.values().stream().anyMatch(overload -> overload.doubt() != null);
    }

    List<Overload> listOverloads() {
        return overloadsByBranch.values().stream().sorted(HIGHEST_FIRST).toList();
    }

    @Nullable
    BranchLoading findMarginalLoading() {
        return marginalLoading;
    }
}
