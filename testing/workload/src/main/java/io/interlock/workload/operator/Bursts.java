package io.interlock.workload.operator;

import io.interlock.core.api.Request;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.workload.operator.Procedure.Step;
import io.interlock.workload.operator.TimedExchange.Purpose;
import io.interlock.workload.operator.TrafficSettings.Kind;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** Sends the commands of an automaton, from one account. With both kinds of bursts, they alternate. */
final class Bursts {
    static final int ACCOUNT_INDEX = 59;
    static final String ACCOUNT = OperatorContext.getOperatorName(ACCOUNT_INDEX);

    private static final long DURATION_NS = TimeUnit.SECONDS.toNanos(1);
    private static final double RECLOSING_FRACTION = 0.3;
    private static final long PERMIT_AGE_MS = 1000;

    private final OperatorContext context;
    private final TrafficSettings settings;
    private final List<Switch> feederBreakers;
    private final List<Step> closings;
    private Action nextSheddingAction = Action.OPEN;
    private boolean wasMixed = true;

    /** A burst that is larger than {@code feederBreakers} repeats them. */
    Bursts(OperatorContext context, TrafficSettings settings, List<Switch> feederBreakers, List<Step> closings) {
        this.context = context;
        this.settings = settings;
        this.feederBreakers = feederBreakers;
        this.closings = closings;
    }

    void scheduleBurst() {
        wasMixed = settings.hasKind(Kind.MIXED_BURST) && !(wasMixed && settings.hasKind(Kind.LOAD_SHEDDING));
        if (wasMixed) {
            scheduleCommands(index -> drawMixedStep(), false);
        } else {
            Action action = nextSheddingAction;
            nextSheddingAction = action == Action.OPEN ? Action.CLOSE : Action.OPEN;
            scheduleCommands(index -> new Step(feederBreakers.get(index % feederBreakers.size()), action), true);
        }
    }

    private Step drawMixedStep() {
        return !closings.isEmpty() && context.random().nextDouble() < RECLOSING_FRACTION
                ? context.drawElement(closings)
                : context.planner().drawStepAtAnyStation();
    }

    private void scheduleCommands(IntFunction<Step> steps, boolean dispatch) {
        long startNs = System.nanoTime();
        for (int index = 0; index < settings.burstSize(); index++) {
            int commandIndex = index;
            long timeNs = startNs + DURATION_NS * index / settings.burstSize();
            context.scheduler().scheduleAt(timeNs, () -> sendCommand(steps.apply(commandIndex), dispatch, timeNs));
        }
    }

    private void sendCommand(Step step, boolean dispatch, long scheduledTimeNs) {
        RequestScheduler scheduler = context.scheduler();
        Request command = new Request.Command(
                scheduler.createRequestId(), step.device().id(), step.action(), false, null, dispatch);
        scheduler.sendRequest(
                Purpose.BURST,
                ACCOUNT,
                command,
                scheduledTimeNs,
                exchange ->
                        scheduler.cancelIssuedPermit(Purpose.BURST_CANCELLATION, exchange, PERMIT_AGE_MS, () -> {}));
    }
}
