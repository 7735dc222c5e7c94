package io.interlock.core.rules;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.rules.ConflictFinder.PermitConflict;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Frame;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.rules.condition.WitnessSearch;
import io.interlock.core.topology.Certainty;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.OutstandingCommand;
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

    /** Returns whether {@code reason} only says that a search reached its step budget, so that it may be needless. */
    public static boolean isUndecided(Reason reason) {
        return reason.message().contains(MessageTemplate.SEARCH_INCOMPLETE.formatText(Map.of()));
    }

    /** Checks a new command: own position, reservation, all rules and conflicts with outstanding permits. */
    public Verdict checkCommand(Command command) {
        Movement movement = Movement.of(model, command);
        Reason deviceReason = checkDevice(movement);
        if (deviceReason != null) {
            return new Verdict(List.of(deviceReason), SectionSet.EMPTY, List.of());
        }
        WhatIf whatIf = new WhatIf(state, command.device());
        List<Reason> reasons = findReasons(whatIf, movement);
        SectionSet affected =
                hasLockedReason(reasons) ? SectionSet.EMPTY : new CommandEffect(whatIf, command).getAffectedSections();
        return new Verdict(reasons, affected, findIgnoredSensors(whatIf, movement));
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
        return findReasons(new WhatIf(state, IdIndex.ABSENT), Movement.ofPortableEarth(node));
    }

    /**
     * Returns those of {@code sections} that {@code command} newly energizes in some world. A live sensor does not make
     * a section count as energized already, so induced voltage cannot defeat a hold.
     */
    public int[] findEnergizedSections(Command command, int[] sections) {
        Movement movement = Movement.of(model, command);
        if (!movement.isConnecting() || sections.length == 0) {
            return new int[0];
        }
        WhatIf whatIf = new WhatIf(state, command.device());
        WitnessSearch search = new WitnessSearch(whatIf, stepBudget, TOTAL_STEP_BUDGET);
        Frame before = new Frame(whatIf.getGraph(View.CONDUCTING), Overlay.EMPTY.withPosition(command.device(), false));
        return Arrays.stream(sections)
                .filter(section -> {
                    int node = model.getSectionNodes(section).getInt(0);
                    Condition energizes = movement.matchEitherSide((near, far) -> Condition.allOf(
                            before.connectsWithout(far, node, Features.SOURCE),
                            before.reachesSeparately(near, Features.VOLTAGE, far)));
                    return search.findWitness(energizes) != null;
                })
                .toArray();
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
            if (!(permit.dispatched() && movement.isLoadBreakingOpen())) {
                String finding =
                        texts.formatPermit(MessageTemplate.DEVICE_RESERVED, permit, ReasonCode.DEVICE_RESERVED);
                return new Reason(
                        ReasonCode.DEVICE_RESERVED,
                        RuleMode.LOCKED,
                        Certainty.CERTAIN,
                        texts.formatRefusal(movement, ReasonCode.DEVICE_RESERVED, "", finding),
                        List.of(),
                        List.of(),
                        texts.createConflict(permit),
                        List.of(),
                        false);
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
                    true);
        }
        return null;
    }

    private List<Reason> findReasons(WhatIf whatIf, Movement movement) {
        WitnessSearch search = new WitnessSearch(whatIf, stepBudget, TOTAL_STEP_BUDGET);
        HazardRules hazards = new HazardRules(whatIf, movement);
        List<Reason> reasons = new ArrayList<>();
        for (ReasonCode rule : ApplicableRules.listRules(movement)) {
            RuleMode mode = movement.device() == IdIndex.ABSENT
                    ? modes.getStationMode(rule, model, model.getNodeStation(movement.node1()))
                    : modes.getMode(rule, model, movement.device());
            if (mode == RuleMode.DO_NOT_CHECK) {
                continue;
            }
            if (rule == ReasonCode.UNDEFINED_AREA) {
                UndefinedAreaRule.Violation violation =
                        UndefinedAreaRule.findViolation(whatIf, movement, Overlay.EMPTY);
                if (violation != null) {
                    reasons.add(new ReasonFactory(whatIf, movement, texts).explainUndefinedArea(violation, mode));
                }
                continue;
            }
            List<Condition> violations = rule.isSupplyRule()
                    ? List.of(new SupplyRules(whatIf, movement, null).createViolation(rule))
                    : hazards.listViolations(rule);
            Finding finding = Finding.searchAny(rule, violations, search);
            if (finding != null) {
                reasons.add(new ReasonFactory(whatIf, movement, texts).explainViolation(finding, mode));
            }
        }
        if (movement.device() != IdIndex.ABSENT) {
            // After a locked violation, a conflict only adds detail, so it is reported as undecided sooner.
            WitnessSearch conflictSearch =
                    hasLockedReason(reasons) ? new WitnessSearch(whatIf, stepBudget, DETAIL_STEP_BUDGET) : search;
            PermitConflict conflict = ConflictFinder.findConflict(whatIf, modes, movement, conflictSearch);
            if (conflict != null) {
                reasons.add(new ReasonFactory(whatIf, movement, texts).explainConflict(conflict));
            }
        }
        return List.copyOf(reasons);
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
}
