package io.interlock.core.rules;

import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.rules.condition.WitnessSearch;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.NodeSearch;
import io.interlock.core.topology.search.WhatIf;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks one movement against its own rules, on the current readings. */
final class CommandRules {
    private static final int MAX_HOLD_REASON_COUNT = 8;
    private static final int MAX_OVERDUE_NOTE_COUNT = 8;

    private final WhatIf whatIf;
    private final GridModel model;
    private final Movement movement;
    private final ReasonTexts texts;
    private final WitnessSearch search;
    private final HazardRules hazards;
    private final List<Reason> reasons = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();

    record Result(List<Reason> reasons, List<String> notes) {}

    CommandRules(WhatIf whatIf, Movement movement, ReasonTexts texts, WitnessSearch search) {
        this.whatIf = whatIf;
        this.model = whatIf.getModel();
        this.movement = movement;
        this.texts = texts;
        this.search = search;
        hazards = new HazardRules(whatIf, movement);
    }

    Result checkRules(RuleModes modes) {
        for (ReasonCode rule : ApplicableRules.listRules(movement)) {
            RuleMode mode = movement.device() == IdIndex.ABSENT
                    ? modes.getStationMode(rule, model, model.getNodeStation(movement.node1()))
                    : modes.getMode(rule, model, movement.device());
            if (mode == RuleMode.DO_NOT_CHECK) {
                continue;
            }
            switch (rule) {
                case UNDEFINED_AREA -> checkUndefinedArea(mode);
                case TAGGED -> checkHolds();
                case BYPASS_REMOVAL -> checkBypasses(mode);
                default -> checkRule(rule, mode);
            }
        }
        if (movement.isLoadBreakingOpen()) {
            addOverdueNotes();
        }
        return new Result(List.copyOf(reasons), List.copyOf(notes));
    }

    /** Returns how the movement violates a hold on one of {@code sections}, or null. */
    @Nullable
    Finding findHoldViolation(int... sections) {
        ReasonCode rule = ReasonCode.TAGGED;
        return movement.isLoadBreakingOpen()
                ? HazardRules.findOpeningViolation(
                        whatIf, movement, rule, sections, new CommandSubsets(whatIf.getState(), null), search)
                : Finding.searchAny(rule, List.of(hazards.createAnyViolation(rule, sections)), search);
    }

    private void checkRule(ReasonCode rule, RuleMode mode) {
        List<Condition> violations = rule.isSupplyRule()
                ? List.of(new SupplyRules(whatIf, movement, null).createViolation(rule))
                : hazards.listViolations(rule);
        Finding finding = Finding.searchAny(rule, violations, search);
        if (finding != null) {
            reasons.add(createFactory().explainViolation(finding, mode));
        }
    }

    private void checkUndefinedArea(RuleMode mode) {
        UndefinedAreaRule.Violation violation = UndefinedAreaRule.findViolation(whatIf, movement, Overlay.EMPTY);
        if (violation != null) {
            reasons.add(createFactory().explainUndefinedArea(violation, mode));
        }
    }

    private void checkHolds() {
        int[] sections = hazards.listTargets(ReasonCode.TAGGED);
        // An opening may violate a different hold for each value of the unknown readings, and no single one for all.
        Finding combined = movement.isLoadBreakingOpen() ? findHoldViolation(sections) : null;
        if (movement.isLoadBreakingOpen() && combined == null) {
            return;
        }
        int reasonCount = 0;
        for (int section : sections) {
            Finding finding = findHoldViolation(section);
            if (finding != null) {
                reasons.add(createFactory().explainHold(finding, section));
                if (++reasonCount == MAX_HOLD_REASON_COUNT || search.isBudgetSpent()) {
                    break;
                }
            }
        }
        if (reasonCount == 0 && combined != null) {
            reasons.add(createFactory().explainHold(combined, sections[0]));
        }
    }

    private void checkBypasses(RuleMode mode) {
        ReasonCode rule = ReasonCode.BYPASS_REMOVAL;
        for (int disconnector : hazards.listTargets(rule)) {
            if (search.findWitness(hazards.createViolation(rule, disconnector)) == null) {
                continue;
            }
            CommandSubsets subsets = new CommandSubsets(whatIf.getState(), null);
            Finding finding =
                    HazardRules.findOpeningViolation(whatIf, movement, rule, new int[] {disconnector}, subsets, search);
            if (finding != null
                    && (finding.witness().isProven() || mode == RuleMode.LOCKED || !subsets.hasSearchedUnknowns())) {
                reasons.add(createFactory().explainBypassRemoval(finding, disconnector, mode));
            } else {
                notes.add(
                        MessageTemplate.BYPASS_WARNING.formatText(Map.of("device", model.describePoint(disconnector))));
            }
        }
    }

    /** Names the overdue commands in the opening's station, and in those at the far ends of the lines that it may feed. */
    private void addOverdueNotes() {
        List<OutstandingCommand> overdue = whatIf.getState().listOutstanding();
        overdue.removeIf(permit -> permit.phase() != OutstandingCommand.Phase.OVERDUE);
        if (overdue.isEmpty()) {
            return;
        }
        IntSet stations = IntOpenHashSet.toSet(
                NodeSearch.inView(whatIf, View.SWITCHES_ONLY, Overlay.ALL_ACTIVE, movement.getTerminals())
                        .listNodes()
                        .intStream()
                        .flatMap(node -> model.getSectionNodes(model.getNodeSection(node))
                                .intStream())
                        .map(model::getNodeStation));
        overdue.stream()
                .filter(permit ->
                        stations.contains(model.getPointStation(permit.command().device())))
                .limit(MAX_OVERDUE_NOTE_COUNT)
                .forEach(permit -> notes.add(
                        texts.formatPermit(MessageTemplate.OVERDUE_NOTE, permit, ReasonCode.PERMIT_CONFLICT)));
    }

    private ReasonFactory createFactory() {
        return new ReasonFactory(whatIf, movement, texts);
    }
}
