package io.interlock.core.rules;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.ProofSearch;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Frame;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.rules.condition.WitnessSearch;
import io.interlock.core.topology.Certainty;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.Preview;
import io.interlock.core.topology.SectionSet;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.CommandEffect;
import io.interlock.core.topology.search.WhatIf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of the decision engine. Cheap to construct. Results depend only on the logical state, the modes and
 * the command, and no method changes the logical state.
 */
public final class CommandChecker {
    /** The graph steps for one condition. See journal/exactness.md. */
    public static final long DEFAULT_STEP_BUDGET = 300_000;

    /** The graph steps for one check. */
    private static final long TOTAL_STEP_BUDGET = 800_000;

    /** The graph steps for a result that cannot change the outcome. */
    private static final long DETAIL_STEP_BUDGET = 200_000;

    private final TopologyState state;
    private final GridModel model;
    private final RuleModes modes;
    private final ReasonTexts texts;
    private final long stepBudget;

    public CommandChecker(TopologyState state, RuleModes modes, ReadingAges ages) {
        this(state, modes, ages, DEFAULT_STEP_BUDGET);
    }

    /** For measurements: {@code stepBudget} limits {@link WitnessSearch}, and 0 leaves only the reachability bounds. */
    public CommandChecker(TopologyState state, RuleModes modes, ReadingAges ages, long stepBudget) {
        this.state = state;
        this.model = state.getModel();
        this.modes = modes;
        this.texts = new ReasonTexts(state, ages);
        this.stepBudget = stepBudget;
    }

    /** Checks a new command: own position, reservation, all rules and conflicts with outstanding permits. */
    public Verdict checkCommand(Command command) {
        Movement movement = Movement.of(model, command);
        Reason deviceReason = checkDevice(movement);
        if (deviceReason != null) {
            return new Verdict(List.of(deviceReason), SectionSet.EMPTY, List.of(), List.of(), List.of());
        }
        WhatIf whatIf = new WhatIf(state, command.device());
        CommandRules.Result own = createRules(whatIf, movement).checkRules(modes);
        List<Reason> reasons = new ArrayList<>(own.reasons());
        // After a locked violation, a conflict only adds detail, so it is reported as undecided sooner.
        long totalSteps = hasLockedReason(reasons)
                ? DETAIL_STEP_BUDGET
                : TOTAL_STEP_BUDGET - whatIf.getPathSearch().getStepCount();
        ConflictTable.Result conflicts =
                new ConflictTable(whatIf, modes, texts, movement, stepBudget, totalSteps).checkPermits();
        if (conflicts.refusal() != null) {
            reasons.add(conflicts.refusal());
        }
        if (reasons.isEmpty() && !isAuthorized(command)) {
            String finding = MessageTemplate.SEARCH_INCOMPLETE.formatText(Map.of());
            ReasonCode code = ReasonCode.PERMIT_CONFLICT;
            reasons.add(new Reason(
                    code,
                    RuleMode.LOCKED,
                    Certainty.POSSIBLE,
                    texts.formatRefusal(movement, code, "", finding),
                    List.of(),
                    List.of(),
                    null,
                    List.of(),
                    false,
                    true,
                    null));
        }
        SectionSet affected = hasLockedReason(reasons)
                ? SectionSet.EMPTY
                : new CommandEffect(conflicts.whatIf(), command).getAffectedSections();
        return new Verdict(
                List.copyOf(reasons),
                affected,
                findIgnoredSensors(conflicts.whatIf(), movement),
                conflicts.preemptions(),
                own.notes());
    }

    /** Checks the command of the outstanding permit {@code permitId} again, as if that permit did not exist. */
    public Verdict recheckPermit(Command command, String permitId) {
        List<OutstandingCommand> outstanding = state.getOutstanding(command.device());
        state.removeOutstanding(command.device(), permitId);
        try {
            return checkCommand(command);
        } finally {
            outstanding.forEach(state::putOutstanding);
        }
    }

    /** Returns the rules that closing an earthing switch at {@code node} would violate. */
    public List<Reason> checkPortableEarth(int node) {
        return createRules(new WhatIf(state, IdIndex.ABSENT), Movement.ofPortableEarth(node))
                .checkRules(modes)
                .reasons();
    }

    /** Returns whether {@code command} would violate a hold on {@code section}. */
    public boolean violatesHold(Command command, int section) {
        Movement movement = Movement.of(model, command);
        return !movement.isEarthing()
                && createRules(new WhatIf(state, command.device()), movement).findHoldViolation(section) != null;
    }

    /** Returns a dispatched command that would violate a hold on {@code section}, or null. */
    public @Nullable OutstandingCommand findHoldViolator(int section) {
        return Arrays.stream(HoldRule.listPermitDevices(
                        new WhatIf(state, IdIndex.ABSENT),
                        model.getSectionNodes(section).getInt(0)))
                .mapToObj(state::getOutstanding)
                .flatMap(List::stream)
                .filter(permit -> permit.isDispatched() && violatesHold(permit.command(), section))
                .findFirst()
                .orElse(null);
    }

    /** Returns the color changes and the lost loads of {@code command}. */
    public Preview previewCommand(Command command) {
        if (state.getReading(command.device()) == (command.isClose() ? Reading.CLOSED : Reading.OPEN)) {
            return new Preview(List.of(), List.of());
        }
        return new CommandEffect(new WhatIf(state, command.device()), command).createPreview();
    }

    private @Nullable Reason checkDevice(Movement movement) {
        int device = movement.device();
        for (OutstandingCommand permit : state.getOutstanding(device)) {
            if (!(permit.isDispatched() && movement.isLoadBreakingOpen())) {
                String finding =
                        texts.formatPermit(MessageTemplate.DEVICE_RESERVED, permit, ReasonCode.DEVICE_RESERVED);
                return Reason.ofConflict(
                        ReasonCode.DEVICE_RESERVED,
                        Certainty.CERTAIN,
                        texts.formatRefusal(movement, ReasonCode.DEVICE_RESERVED, "", finding),
                        texts.createConflict(permit));
            }
        }
        Reading reading = state.getReading(device);
        if (reading == (movement.isClose() ? Reading.CLOSED : Reading.OPEN)) {
            String finding = MessageTemplate.ALREADY_IN_POSITION.formatText(Map.of());
            return Reason.of(
                    ReasonCode.ALREADY_IN_POSITION,
                    texts.formatRefusal(movement, ReasonCode.ALREADY_IN_POSITION, "", finding));
        }
        if (reading.isUnknown() && !movement.isLoadBreakingOpen()) {
            String finding = MessageTemplate.POSITION_UNKNOWN.formatText(Map.of("cause", texts.describeCause(device)));
            return new Reason(
                    ReasonCode.POSITION_UNKNOWN,
                    RuleMode.LOCKED,
                    Certainty.CERTAIN,
                    texts.formatRefusal(movement, ReasonCode.POSITION_UNKNOWN, "", finding),
                    List.of(),
                    List.of(texts.createUnknownDevice(device)),
                    null,
                    List.of(),
                    true,
                    false,
                    null);
        }
        if (movement.isClose() && model.getSwitch(device).kindUnconfirmed()) {
            String finding = MessageTemplate.KIND_UNCONFIRMED.formatText(Map.of());
            return Reason.of(
                    ReasonCode.KIND_UNCONFIRMED,
                    texts.formatRefusal(movement, ReasonCode.KIND_UNCONFIRMED, "", finding));
        }
        return null;
    }

    private CommandRules createRules(WhatIf whatIf, Movement movement) {
        return new CommandRules(whatIf, movement, texts, new WitnessSearch(whatIf, stepBudget, TOTAL_STEP_BUDGET));
    }

    private static boolean hasLockedReason(List<Reason> reasons) {
        return !reasons.isEmpty() && reasons.stream().anyMatch(reason -> reason.mode() == RuleMode.LOCKED);
    }

    /** A sensor can matter only if a terminal may reach it without reaching a source. */
    private List<String> findIgnoredSensors(WhatIf whatIf, Movement movement) {
        int[] sensors = state.getOutOfServiceSensors();
        if (sensors.length == 0) {
            return List.of();
        }
        WitnessSearch search = new WitnessSearch(whatIf, 0, DETAIL_STEP_BUDGET);
        return Arrays.stream(sensors)
                .filter(sensor -> !search.isRefutedByBounds(
                        reachesWithoutSource(whatIf, movement, model.getNode1(sensor)), DETAIL_STEP_BUDGET))
                .mapToObj(model.getPoints()::getId)
                .toList();
    }

    private static Condition reachesWithoutSource(WhatIf whatIf, Movement movement, int node) {
        List<Condition> paths = new ArrayList<>();
        for (View view : List.of(View.CONDUCTING, View.ISOLATION)) {
            Frame frame = new Frame(whatIf.getGraph(view), Overlay.EMPTY);
            if (movement.affectsView(view)) {
                movement.getTerminals()
                        .forEach(terminal -> paths.add(frame.connectsWithout(terminal, node, Features.SOURCE)));
            }
        }
        return Condition.anyOf(paths.toArray(Condition[]::new));
    }

    /** The second check: the kernel must accept a proof of every command that the searches permit. */
    private boolean isAuthorized(Command command) {
        ProofSearch search = new ProofSearch(state.getWorkspace(), TOTAL_STEP_BUDGET);
        search.startSecondRound();
        return state.getKernel()
                        .judgeCommand(command, null, Map.of(), modes, search)
                        .authorization()
                != null;
    }
}
