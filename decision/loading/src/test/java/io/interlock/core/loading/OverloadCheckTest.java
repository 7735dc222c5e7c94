package io.interlock.core.loading;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.loading.LoadingVerdict.Overload;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.PowerPoints;
import io.interlock.core.model.PowerReadings;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random commands on random grids, against a {@link DenseLoadFlow} of every subset of the permits. */
class OverloadCheckTest {
    private static final int SEED_COUNT = Integer.getInteger("loading.seeds", 30);
    private static final OverloadCheck.Options ALL_PERMITS =
            new OverloadCheck.Options(device -> false, IntSets.emptySet(), true, false);

    /** The oracle's margin on each side of a limit, as a share of the rating. It covers the shunts of the sources. */
    private static final double MARGIN = 0.004;

    private static final class Trial {
        final GridModel model;
        final NetworkState state;
        final BitSet closedDevices = new BitSet();
        final double[] presentMw;
        final int device;
        final int[] permitDevices;

        Trial(GridModel model, Random random, int permitCount) {
            this.model = model;
            state = RandomGrids.createState(model);
            IntStream.range(0, model.getSwitchCount())
                    .forEach(other -> closedDevices.set(other, state.getReading(other) == Reading.CLOSED));
            presentMw = DenseLoadFlow.computePowers(model, closedDevices::get);
            int[] devices = random.ints(0, model.getSwitchCount())
                    .filter(other -> !closedDevices.get(other) || random.nextInt(4) == 0)
                    .distinct()
                    .limit(permitCount + 1L)
                    .toArray();
            device = devices[0];
            permitDevices = IntStream.of(devices).skip(1).toArray();
            for (int other : permitDevices) {
                state.putOutstanding(new OutstandingCommand(
                        "p" + other, "bob", createCommand(other), OutstandingCommand.Phase.ISSUED, 0, 0));
            }
        }

        Command createCommand(int target) {
            return new Command(target, closedDevices.get(target) ? Action.OPEN : Action.CLOSE, false);
        }

        LoadingVerdict checkCommand(double[] measuredMw, OverloadCheck.Options options) {
            return OverloadCheck.checkCommand(
                    state, () -> DcLoadFlow.of(state, PowerReadings.of(measuredMw)), createCommand(device), options);
        }

        Set<Integer> listOverloadedBranches(double margin) {
            Set<Integer> branches = new TreeSet<>();
            for (int mask = 0; mask < 1 << permitDevices.length; mask++) {
                BitSet positions = (BitSet) closedDevices.clone();
                BitSet.valueOf(new long[] {mask}).stream().forEach(index -> positions.flip(permitDevices[index]));
                double[] beforeMw = DenseLoadFlow.computePowers(model, positions::get, presentMw);
                positions.flip(device);
                double[] afterMw = DenseLoadFlow.computePowers(model, positions::get, presentMw);
                PowerPoints points = model.getPowerPoints();
                int lineCount = model.getDefinition().lines().size();
                for (int index = 0; index < lineCount + 3; index++) {
                    int point = index < lineCount
                            ? points.getLinePoint(index, 0)
                            : points.getTransformerPoint(0, index - lineCount);
                    double ratingMw = index < lineCount
                            ? model.getDefinition().lines().get(index).ratingMw()
                            : model.getDefinition()
                                    .transformers()
                                    .getFirst()
                                    .ends()
                                    .get(index - lineCount)
                                    .ratingMw();
                    double loading = Math.abs(afterMw[point]) / ratingMw;
                    if (loading > 1 + margin && loading - Math.abs(beforeMw[point]) / ratingMw > 0.01 + margin) {
                        branches.add(Math.min(index, lineCount));
                    }
                }
            }
            return branches;
        }
    }

    private static List<Integer> listBranches(LoadingVerdict verdict) {
        return verdict.overloads().stream()
                .map(overload -> overload.loading().branch())
                .toList();
    }

    @Test
    void findsExactlyTheOverloadsOfUpToThreePermits() {
        int refusalCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            GridModel model = RandomGrids.createModel(random, 8);
            for (int step = 0; step < 12; step++) {
                Trial trial = new Trial(model, random, step % 4);

                LoadingVerdict verdict = trial.checkCommand(trial.presentMw, ALL_PERMITS);

                assertThat(verdict.doubt()).isNull();
                assertThat(verdict.overloads()).extracting(Overload::doubt).allMatch(doubt -> doubt == null);
                assertThat(listBranches(verdict))
                        .as("seed %d, step %d", seed, step)
                        .containsAll(trial.listOverloadedBranches(MARGIN))
                        .isSubsetOf(trial.listOverloadedBranches(-MARGIN));
                refusalCount += verdict.overloads().isEmpty() ? 0 : 1;
            }
        }
        assertThat(refusalCount).isBetween(SEED_COUNT, 11 * SEED_COUNT);
    }

    /** The bounds are approximate, so this counts the closes that pass although some value of the unknown data is an overload. */
    @Test
    void rarelyMissesAnOverloadBehindASilentStation() {
        int overloadCount = 0;
        int missCount = 0;
        int safeCount = 0;
        int needlessCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            GridModel model = RandomGrids.createModel(random, 8);
            for (int step = 0; step < 30; step++) {
                Trial trial = new Trial(model, random, 0);
                double[] measuredMw = trial.presentMw.clone();
                int station = random.nextInt(model.getStations().size());
                model.getStationPoints(station).forEach(point -> trial.state.setReading(point, Reading.STALE));
                IntStream.range(0, measuredMw.length)
                        .filter(point -> model.getPowerPoints().getStation(point) == station)
                        .forEach(point -> measuredMw[point] = Double.NaN);

                LoadingVerdict verdict = trial.checkCommand(measuredMw, ALL_PERMITS);

                if (model.getPointStation(trial.device) != station && !trial.closedDevices.get(trial.device)) {
                    boolean isOverload = !trial.listOverloadedBranches(0.05).isEmpty();
                    overloadCount += isOverload ? 1 : 0;
                    missCount += isOverload && verdict.overloads().isEmpty() ? 1 : 0;
                    boolean isSafe = trial.listOverloadedBranches(-MARGIN).isEmpty();
                    safeCount += isSafe ? 1 : 0;
                    needlessCount += isSafe && !verdict.overloads().isEmpty() ? 1 : 0;
                }
            }
        }
        System.out.printf(
                "%d of %d overloads missed; %d of %d safe closes refused%n",
                missCount, overloadCount, needlessCount, safeCount);
        assertThat(overloadCount).isGreaterThan(SEED_COUNT / 2);
        assertThat(missCount).isLessThanOrEqualTo(overloadCount / 50);
        assertThat(needlessCount).isLessThan(safeCount / 8);
    }

    /** An exception would keep an opening from being decided. */
    @Test
    void decidesOnAnyReadingsAsAnotherReplicaDoes() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            GridModel model = RandomGrids.createModel(random, 8);
            for (int step = 0; step < 30; step++) {
                Trial trial = new Trial(model, random, random.nextInt(10));
                random.ints(random.nextInt(20), 0, model.getSwitchCount())
                        .forEach(device -> trial.state.setReading(device, Reading.STALE));
                double[] measuredMw = trial.presentMw.clone();
                random.ints(random.nextInt(60), 0, measuredMw.length)
                        .forEach(point -> measuredMw[point] =
                                random.nextInt(4) > 0 ? Double.NaN : random.nextInt(3) * random.nextDouble(-50, 50));
                int movedRemainder = random.nextInt(6);
                OverloadCheck.Options options = new OverloadCheck.Options(
                        device -> device % 5 == movedRemainder, IntSets.emptySet(), random.nextBoolean(), false);

                LoadingVerdict verdict = trial.checkCommand(measuredMw, options);

                SharedFactorization.getSnapshot(trial.state, 0);
                LoadingVerdict repeated = trial.checkCommand(measuredMw, options);
                assertThat(repeated.doubt()).isEqualTo(verdict.doubt());
                assertThat(verdict.overloads())
                        .allMatch(overload -> Double.isFinite(overload.loading().afterMw()));
                if (verdict.marginalLoading() == null && repeated.marginalLoading() == null) {
                    assertThat(listBranches(repeated))
                            .as("seed %d, step %d", seed, step)
                            .containsExactlyInAnyOrderElementsOf(listBranches(verdict));
                }
            }
        }
    }
}
