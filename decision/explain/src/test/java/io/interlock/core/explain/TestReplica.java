package io.interlock.core.explain;

import io.interlock.core.api.RuleModes;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.NetworkVersion;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.prover.topology.TopologyState;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Three contexts that share their caches with each other, and with no other replica. A random one serves each call. */
final class TestReplica {
    private final List<TopologyState> contexts;
    private final RuleModes modes;
    private final SplittableRandom random;

    TestReplica(GridModel model, RuleModes modes, int nodeStepLimit, SplittableRandom random) {
        this.modes = modes;
        this.random = random;
        TopologyState first = new TopologyState(model);
        contexts = List.of(first, first.copy(), first.copy());
        contexts.forEach(context -> context.getKernel().getGraphs().setNodeStepLimit(nodeStepLimit));
    }

    Verdict checkCommand(NetworkVersion version, Command command) {
        return createEvaluator(selectContext(version)).checkCommand(command);
    }

    /** Checks {@code command} as a follower does, with the proofs of its own rules from {@code approval}. */
    Verdict verifyCommand(NetworkVersion version, Command command, Verdict.Approval approval) {
        return createEvaluator(selectContext(version))
                .withLoggedProofs(approval.proofs())
                .checkCommand(command);
    }

    /** Starts a check that a timeout or the hard work limit may end at any step, and discards its result. */
    void abandonCheck(NetworkVersion version, Command command) {
        TopologyState context = selectContext(version);
        int limit = random.nextInt(1 << random.nextInt(1, 13));
        AtomicInteger pollCount = new AtomicInteger();
        try {
            var unused = random.nextBoolean()
                    ? context.getWorkMeter()
                            .runWithin(limit, () -> createEvaluator(context).checkCommand(command))
                    : context.getWorkspace()
                            .runInterruptibly(
                                    () -> pollCount.incrementAndGet() > limit / 16,
                                    () -> createEvaluator(context).checkCommand(command));
        } catch (WorkMeter.LimitExceededException e) {
            // The caches must be valid after it.
        }
    }

    private TopologyState selectContext(NetworkVersion version) {
        TopologyState context = contexts.get(random.nextInt(contexts.size()));
        context.moveToNetwork(version);
        return context;
    }

    private CommandEvaluator createEvaluator(TopologyState context) {
        return new CommandEvaluator(context, modes, ReadingAges.UNAVAILABLE);
    }
}
