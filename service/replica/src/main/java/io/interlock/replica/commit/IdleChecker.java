package io.interlock.replica.commit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.Decision;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.CommitListener;
import io.interlock.transport.EventLoop;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks random commands on the real state while no user sends any, and discards the verdicts. The search caches are
 * repaired lazily and the JIT compiler specializes on what it has seen, so the first commands of a storm would
 * otherwise pay for both. See journal/cold-start.md.
 */
public final class IdleChecker implements CommitListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(IdleChecker.class);
    private static final long IDLE_DELAY_NS = SECONDS.toNanos(1);

    /** The pause after a check, as a multiple of its duration. */
    private static final int PAUSE_FACTOR = 20;

    /** On a mostly unknown grid checks are slow, and telemetry needs the state thread. */
    private static final double MIN_FRESH_SHARE = 0.9;

    private final EventLoop loop;
    private final RandomGenerator random = new SplittableRandom(1);
    private long nextCheckNs;

    public IdleChecker(EventLoop loop) {
        this.loop = loop;
        nextCheckNs = loop.getMonotonicTimeNs();
    }

    @Override
    public void onCommit(long networkVersion, Effects effects) {
        if (effects.receipt() != null && effects.receipt().reply() instanceof Decision) {
            nextCheckNs = loop.getMonotonicTimeNs() + IDLE_DELAY_NS;
        }
    }

    @Override
    public void onSnapshotInstalled(long networkVersion) {}

    /** Runs one check if it is due, and returns whether it did. */
    public boolean tryRunCheck(InterlockState state, int freshStationCount) {
        long startNs = loop.getMonotonicTimeNs();
        if (startNs - nextCheckNs < 0
                || !state.isBootstrapped()
                || state.getModel().getSwitchCount() == 0
                || freshStationCount
                        < MIN_FRESH_SHARE * state.getModel().getStations().size()) {
            return false;
        }
        int device = random.nextInt(state.getModel().getSwitchCount());
        Action action = state.getTopology().getReading(device).isActive() ? Action.OPEN : Action.CLOSE;
        try {
            var unused = state.createChecker(state.getTopology()).checkCommand(new Command(device, action, false));
        } catch (RuntimeException e) {
            LOGGER.error(
                    "The check of {} {} failed",
                    action,
                    state.getModel().getPoints().getId(device),
                    e);
        }
        long endNs = loop.getMonotonicTimeNs();
        nextCheckNs = endNs + PAUSE_FACTOR * (endNs - startNs);
        return true;
    }
}
