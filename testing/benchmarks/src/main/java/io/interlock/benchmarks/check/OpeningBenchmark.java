package io.interlock.benchmarks.check;

import io.interlock.benchmarks.state.InProcessLeader;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.decider.StateQueries;
import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.protocol.codec.ModelCodec;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Counts the openings of load-breaking devices that permits block, a few seconds after stations have fallen silent. All
 * dispatched commands are still within their operating window. Every row has the same permits and openings.
 */
@CommandLine.Command(name = "openings", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class OpeningBenchmark implements Runnable {
    private static final int OPENINGS_PER_STATE = 20;

    private final ModelCache models = new ModelCache(ModelCodec::decodeModel);

    @Option(names = "--grid", description = "A station count for the generator, or a model file.")
    String grid = "420";

    @Option(names = "--silent-percent", split = ",")
    List<Integer> silentPercentages = List.of(0, 10, 50, 90, 100);

    @Option(names = "--permits", split = ",")
    List<Integer> permitCounts = List.of(80);

    @Option(names = "--dispatched-percent", description = "The share of the permits that are dispatched.")
    int dispatchedPercentage = 50;

    @Option(names = "--states", description = "Random states for each row, each with 20 openings.")
    int stateCount = 30;

    @Option(names = "--seed")
    long seed = 1;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new OpeningBenchmark()).execute(arguments));
    }

    @Override
    public void run() {
        EncodedModel model = ModelCodec.encodeModel(Grids.loadModel(grid).getDefinition());
        for (int permitCount : permitCounts) {
            silentPercentages.forEach(silentPercentage -> measureRow(model, permitCount, silentPercentage));
        }
    }

    private void measureRow(EncodedModel model, int permitCount, int silentPercentage) {
        Random random = new Random(seed);
        Histogram latenciesNs = new Histogram(3);
        int blockedCount = 0;
        int undecidedCount = 0;
        int preemptionCount = 0;
        for (int stateIndex = 0; stateIndex < stateCount; stateIndex++) {
            InProcessLeader leader = new InProcessLeader(model, models);
            InterlockState state = leader.getState();
            issuePermits(leader, permitCount, random);
            int[] devices = drawDevices(state.getTopology(), random);
            Set<String> reportingStations = state.getModel().getDefinition().stations().stream()
                    .map(ModelDefinition.Station::id)
                    .filter(station -> random.nextInt(100) >= silentPercentage)
                    .collect(Collectors.toSet());
            for (int second = 0; second < 3; second++) {
                leader.advanceTime(1_000, reportingStations::contains);
            }
            for (int device : devices) {
                long startNs = System.nanoTime();
                Verdict verdict = StateQueries.createChecker(state, state.getTopology())
                        .checkCommand(new Command(device, Action.OPEN, false));
                latenciesNs.recordValue(System.nanoTime() - startNs);
                boolean isUndecided = verdict.reasons().stream().anyMatch(Reason::undecided);
                undecidedCount += isUndecided ? 1 : 0;
                blockedCount += isUndecided
                                || verdict.reasons().stream()
                                        .anyMatch(reason -> reason.code() == ReasonCode.PERMIT_CONFLICT)
                        ? 1
                        : 0;
                preemptionCount += verdict.preemptions().size();
            }
        }
        System.out.printf(
                Locale.ROOT,
                "%5d permits, %3d%% silent: %d openings, %4d blocked (%d undecided), %4d preemptions  %s%n",
                permitCount,
                silentPercentage,
                latenciesNs.getTotalCount(),
                blockedCount,
                undecidedCount,
                preemptionCount,
                CheckLatencyBenchmark.formatLatencies(latenciesNs));
    }

    private void issuePermits(InProcessLeader leader, int permitCount, Random random) {
        GridModel model = leader.getState().getModel();
        while (leader.getState().getOutstandingPermitCount() < permitCount) {
            ModelDefinition.Switch device = model.getSwitch(random.nextInt(model.getSwitchCount()));
            Action action = device.normalPosition() == Position.OPEN ? Action.CLOSE : Action.OPEN;
            leader.submitRequest(
                    "first",
                    new Request.Command(
                            "request", device.id(), action, false, null, random.nextInt(100) < dispatchedPercentage));
        }
    }

    private static int[] drawDevices(TopologyState state, Random random) {
        return random.ints(0, state.getModel().getSwitchCount())
                .filter(device -> state.getModel().getSwitchKind(device).isLoadBreaking()
                        && state.getReading(device) != Reading.OPEN)
                .limit(OPENINGS_PER_STATE)
                .toArray();
    }
}
