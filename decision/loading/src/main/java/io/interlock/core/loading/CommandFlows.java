package io.interlock.core.loading;

import static io.interlock.core.model.IdIndex.ABSENT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The difference that one command in {@code yard} makes: {@code after}, less {@code before} or, if that is null, the present flows. */
final class CommandFlows {
    /** An edge that carries less of the command's transfer is outside its surroundings. */
    static final double MIN_SHARE = 0.0213;

    /** An edge that carries less is on a spur, open or dead, so the yards behind it belong to the same surroundings. */
    private static final double SPUR_SHARE = 3.1e-4;

    /** An edge that carries more belongs to the surroundings, even if that is no violation of its rating. */
    private static final double MAIN_PATH_SHARE = 0.153;

    private static final int MAX_YARD_COUNT = 128;

    /** A smaller transfer is a rounding error. */
    private static final double MIN_TRANSFER_MW = 1e-3;

    final FlowCase after;
    final int yard;

    /** The greatest change at a terminal of {@link #yard}. With positive reactances, about the greatest anywhere. */
    final double transferMw;

    /** The edges that carry {@link #MIN_SHARE} of the transfer, or whose change can be a violation. */
    final IntList changedEdges;

    private final @Nullable FlowCase before;
    private final FlowNetwork network;

    CommandFlows(FlowCase after, @Nullable FlowCase before, int yard) {
        this.after = after;
        this.before = before;
        this.yard = yard;
        network = after.change.present.network;
        double maxChangeMw = MIN_TRANSFER_MW;
        for (int terminal = network.firstTerminals[yard]; terminal < network.firstTerminals[yard + 1]; terminal++) {
            maxChangeMw = Math.max(maxChangeMw, getChangeMw(terminal));
        }
        transferMw = maxChangeMw;
        // Half the limit includes the changes that rounding could take over it.
        changedEdges = after.change.listChangedEdges(
                before == null ? null : before.change,
                Math.max(MIN_TRANSFER_MW, MIN_SHARE * transferMw),
                BranchLoading.MIN_INCREASE / 2);
    }

    /** Returns the magnitude of the change at {@code terminal}. */
    double getChangeMw(int terminal) {
        return Math.abs(after.getChangeMw(terminal, before));
    }

    BranchLoading getLoading(int edge) {
        return after.getEdgeLoading(edge, before);
    }

    /** Returns whether the command only de-energizes equipment, and adds to no edge that then has half its rating or is unknown. */
    boolean isRelief(DataQuality quality) {
        return !after.change.lostTerminals.isEmpty()
                && changedEdges
                        .intStream()
                        .filter(edge -> !after.change.lostTerminals.get(edge))
                        .noneMatch(edge -> {
                            if (quality.findUnknownPower(edge) != null) {
                                return true;
                            }
                            BranchLoading loading = getLoading(edge);
                            return loading.getAfterPercent() > 50
                                    && loading.afterMw() - loading.beforeMw()
                                            > BranchLoading.MIN_INCREASE / 2 * loading.ratingMw();
                        });
    }

    /** Returns the yards at the ends of the edges that carry {@link #MIN_SHARE} of the transfer, by descending share. */
    IntStream streamPathYards() {
        return changedEdges
                .intStream()
                .boxed()
                .filter(edge -> getChangeMw(edge) > MIN_SHARE * transferMw)
                .sorted(Comparator.comparingLong(edge -> -Math.round(97 * getChangeMw(edge) / transferMw)))
                .flatMapToInt(edge -> IntStream.of(network.yards[edge], network.yards[network.partners[edge]]));
    }

    /** Returns the yards whose switches can change what the command does, nearest first: those on the paths of its transfer, and their neighbors. */
    IntSet listSurroundings() {
        IntSet yards = IntLinkedOpenHashSet.of(yard);
        IntList queue = IntArrayList.of(yard);
        IntSet queuedYards = IntOpenHashSet.of(yard);
        for (int head = 0; head < queue.size() && yards.size() < MAX_YARD_COUNT; head++) {
            int current = queue.getInt(head);
            for (int terminal = network.firstTerminals[current];
                    terminal < network.firstTerminals[current + 1];
                    terminal++) {
                if (network.partners[terminal] != ABSENT) {
                    int neighbor = network.yards[network.partners[terminal]];
                    double changeMw = getChangeMw(terminal);
                    yards.add(neighbor);
                    if ((changeMw
                                            > Math.min(
                                                    MAIN_PATH_SHARE * transferMw,
                                                    Math.max(
                                                            MIN_SHARE * transferMw,
                                                            BranchLoading.MIN_INCREASE * network.ratingsMw[terminal]))
                                    || changeMw < Math.max(SPUR_SHARE * transferMw, MIN_TRANSFER_MW))
                            && queuedYards.add(neighbor)) {
                        queue.add(neighbor);
                    }
                }
            }
        }
        return yards;
    }
}
