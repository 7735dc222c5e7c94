package io.interlock.workload.operator;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.workload.operator.TimedExchange.Purpose;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Opens closed load-breaking devices anywhere in the grid, with the check and the dispatch in one request. A supervisor
 * approves an override at once. An opening that other permits block is repeated until they no longer do.
 */
final class EmergencyOpenings {
    private static final String SUPERVISOR = "supervisor1";

    private static final int MAX_DRAW_COUNT = 20;
    private static final int MAX_BLOCKED_OPENING_COUNT = 1000;

    private final OperatorContext context;
    private final RequestScheduler scheduler;
    private final FieldView view;
    private final List<String> devices;
    private final Queue<Opening> blockedOpenings = new ArrayDeque<>();
    private final Set<String> devicesInProgress = new HashSet<>();

    private record Opening(
            String device, String operator, @Nullable String overrideId, long overrideTimeNs) {
        /** Leaves half of the override's lifetime as a margin, because an expired one is an error. */
        @Nullable
        String findValidOverrideId(long nowNs) {
            return TimeUnit.NANOSECONDS.toMillis(nowNs - overrideTimeNs) < RuleOverride.LIFETIME_MS / 2
                    ? overrideId
                    : null;
        }
    }

    EmergencyOpenings(OperatorContext context, FieldView view) {
        this.context = context;
        this.view = view;
        scheduler = context.scheduler();
        devices = view.getModel().switches().stream()
                .filter(device -> device.kind().isLoadBreaking())
                .map(Switch::id)
                .toList();
    }

    /** Repetitions have the same rate as new openings, so that the load does not depend on how many are blocked. */
    void scheduleOpenings(double ratePerSecond) {
        if (!devices.isEmpty()) {
            context.scheduleRampedArrivals(ratePerSecond, this::openRandomDevice);
            context.scheduleArrivals(ratePerSecond, this::repeatBlockedOpening);
        }
    }

    private void openRandomDevice(long scheduledTimeNs) {
        for (int draw = 1; draw <= MAX_DRAW_COUNT; draw++) {
            String device = context.drawElement(devices);
            if ((view.isClosed(device) || draw == MAX_DRAW_COUNT) && devicesInProgress.add(device)) {
                sendOpening(
                        Purpose.EMERGENCY_OPENING,
                        new Opening(device, context.drawOperator(), null, 0),
                        scheduledTimeNs);
                return;
            }
        }
    }

    private void repeatBlockedOpening(long scheduledTimeNs) {
        Opening opening = blockedOpenings.poll();
        if (opening != null) {
            sendOpening(Purpose.REPEATED_OPENING, opening, scheduledTimeNs);
        }
    }

    private void sendOpening(Purpose purpose, Opening opening, long scheduledTimeNs) {
        String overrideId = opening.findValidOverrideId(scheduledTimeNs);
        Request command = new Request.Command(
                scheduler.createRequestId(), opening.device(), Action.OPEN, false, overrideId, true);
        scheduler.sendRequest(purpose, opening.operator(), command, scheduledTimeNs, exchange -> {
            OpeningResult result = OpeningResult.classifyExchange(exchange);
            if (result == OpeningResult.BLOCKED && blockedOpenings.size() < MAX_BLOCKED_OPENING_COUNT) {
                blockedOpenings.add(opening);
            } else if (result == OpeningResult.OVERRIDABLE
                    && overrideId == null
                    && exchange.reply() instanceof Decision refusal) {
                requestOverride(opening, refusal, exchange.answerTimeNs());
            } else {
                devicesInProgress.remove(opening.device());
                if (result == OpeningResult.DISPATCHED) {
                    view.recordOutage(opening.device());
                }
            }
        });
    }

    private void requestOverride(Opening opening, Decision refusal, long scheduledTimeNs) {
        Request request = new Request.RequestOverride(
                scheduler.createRequestId(), refusal.decisionId(), "Conductor on the ground");
        sendOverrideRequest(opening, opening.operator(), request, scheduledTimeNs);
    }

    private void sendOverrideRequest(Opening opening, String user, Request request, long scheduledTimeNs) {
        scheduler.sendRequest(Purpose.OVERRIDE, user, request, scheduledTimeNs, exchange -> {
            long timeNs = exchange.answerTimeNs();
            if (!(exchange.reply() instanceof RuleOverride override)) {
                devicesInProgress.remove(opening.device());
            } else if (override.state() == RuleOverride.State.REQUESTED) {
                sendOverrideRequest(
                        opening,
                        SUPERVISOR,
                        new Request.ApproveOverride(scheduler.createRequestId(), override.id()),
                        timeNs);
            } else {
                sendOpening(
                        Purpose.REPEATED_OPENING,
                        new Opening(opening.device(), opening.operator(), override.id(), timeNs),
                        timeNs);
            }
        });
    }
}
