package io.interlock.core.state;

import io.interlock.core.api.Permit;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Tag;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.model.Action;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.rules.CommandChecker;
import io.interlock.core.rules.ReadingAges;
import io.interlock.core.rules.Reason;
import io.interlock.core.rules.Remedies;
import io.interlock.core.rules.Verdict;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.TagTable;
import io.interlock.core.state.table.TrackedPermit;
import io.interlock.core.topology.Certainty;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.OutstandingCommand;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.SectionSet;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.ContractedGraph;
import io.interlock.core.topology.search.WhatIf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks a command against the rules, the outstanding permits and the safety tags. */
public final class SafetyChecker {
    private final NetworkTables tables;
    private final GridModel model;
    private final TopologyState topology;
    private final RuleModes modes;
    private final CommandChecker rules;

    SafetyChecker(NetworkTables tables, TopologyState topology, RuleModes modes, long logTimeMs) {
        this.tables = tables;
        this.model = topology.getModel();
        this.topology = topology;
        this.modes = modes;
        rules = new CommandChecker(
                topology,
                modes,
                point -> tables.stations()
                        .getStream(topology.getModel().getPointStation(point))
                        .getAgeMs(logTimeMs));
    }

    /** Returns the command on the switch {@code deviceId}, or throws {@link RejectedException}. */
    public Command resolveCommand(String deviceId, Action action, boolean synchronize) {
        int device = model.getPoints().findIndex(deviceId);
        if (device == IdIndex.ABSENT) {
            throw RejectedException.createNotFound("device", deviceId);
        }
        if (!model.isSwitch(device)) {
            throw RejectedException.createInvalid(
                    "device '" + deviceId + "' is a voltage sensor and cannot be switched");
        }
        return new Command(
                device,
                action,
                synchronize && action == Action.CLOSE && model.getSwitch(device).synchroCheck());
    }

    public Verdict checkCommand(Command command) {
        return addTagReasons(command, rules.checkCommand(command));
    }

    Verdict recheckPermit(Permit permit) {
        Command command = tables.permits().getCommand(permit);
        return addTagReasons(command, rules.recheckPermit(command, permit.id()));
    }

    CommandChecker getRuleChecker() {
        return rules;
    }

    /** Returns a dispatched command that may still energize one of {@code sections}, or null. */
    @Nullable
    Permit findEnergizingPermit(int... sections) {
        return findEnergizingPermit(topology, sections, tracked -> true);
    }

    private @Nullable Permit findEnergizingPermit(TopologyState view, int[] sections, Predicate<TrackedPermit> filter) {
        CommandChecker checker = new CommandChecker(view, modes, ReadingAges.UNAVAILABLE);
        return findFeedingSwitches(view, sections)
                .intStream()
                .boxed()
                .flatMap(device -> tables.permits().getPermitsInField(device).stream())
                .filter(filter)
                .map(TrackedPermit::getPermit)
                .filter(permit -> permit.action() == Action.CLOSE
                        && checker.findEnergizedSections(tables.permits().getCommand(permit), sections).length > 0)
                .findFirst()
                .orElse(null);
    }

    /** Returns the switches at the nodes that {@code sections} possibly reach without a certain source. */
    private IntSet findFeedingSwitches(TopologyState view, int[] sections) {
        ContractedGraph graph = new WhatIf(view, IdIndex.ABSENT).getGraph(View.CONDUCTING);
        Adjacency adjacency = model.getAdjacency();
        IntSet switches = new IntLinkedOpenHashSet();
        IntSet visited = new IntOpenHashSet();
        IntArrayList stack = IntArrayList.toList(IntStream.of(sections)
                .map(section -> model.getSectionNodes(section).getInt(0)));
        while (!stack.isEmpty()) {
            int node = stack.popInt();
            if (!visited.add(node) || graph.reachesFeature(Overlay.ALL_INACTIVE, node, Features.SOURCE)) {
                continue;
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                boolean mayConduct = adjacency.getKind(edge) != EdgeKind.EXTERNAL;
                if (adjacency.getKind(edge).isSwitch()) {
                    int device = adjacency.getElement(edge);
                    switches.add(device);
                    mayConduct = view.getReading(device) != Reading.OPEN
                            || !view.getOutstanding(device).isEmpty();
                }
                if (mayConduct) {
                    stack.push(adjacency.getTarget(edge));
                }
            }
        }
        return switches;
    }

    private Verdict addTagReasons(Command command, Verdict verdict) {
        TagTable tags = tables.tags();
        if (tags.size() == 0) {
            return verdict;
        }
        List<Reason> reasons = new ArrayList<>();
        for (Tag tag : tags.getDeviceTags(command.device())) {
            reasons.add(createReason(ReasonCode.TAGGED, command, "it has the do-not-operate " + describeTag(tag)));
        }
        if (command.isClose() && tags.getHeldSections().length > 0) {
            for (int section : rules.findEnergizedSections(command, tags.getHeldSections())) {
                String cause = "it could energize " + model.describeSection(section) + ", which has the hold "
                        + describeTag(tags.getHolds(section).getFirst());
                reasons.add(createReason(ReasonCode.TAGGED, command, cause));
            }
        } else if (!command.isClose()) {
            reasons.addAll(findHoldConflict(command, verdict.affectedSections()));
        }
        reasons.addAll(verdict.reasons());
        return new Verdict(List.copyOf(reasons), verdict.affectedSections(), verdict.ignoredSensors());
    }

    /** A close onto a held section passes while that section is live, so an opening must not overtake the close. */
    private List<Reason> findHoldConflict(Command opening, SectionSet affectedSections) {
        int[] held = Arrays.stream(affectedSections.toArray())
                .filter(section -> !tables.tags().getHolds(section).isEmpty())
                .toArray();
        if (held.length == 0) {
            return List.of();
        }
        TopologyState withOpening = topology.copy();
        withOpening.putOutstanding(new OutstandingCommand("", "", opening, false, false));
        Permit permit = findEnergizingPermit(withOpening, held, tracked -> {
            Command other = tables.permits().getCommand(tracked.getPermit());
            return other.isClose() && !tracked.unprotected() && rules.findEnergizedSections(other, held).length == 0;
        });
        if (permit == null) {
            return List.of();
        }
        String cause = "permit %s of %s closes %s, which could then energize %s in spite of its hold"
                .formatted(
                        permit.id(),
                        permit.holder(),
                        model.describePoint(model.getPoints().requireIndex(permit.device())),
                        model.describeSection(held[0]));
        return List.of(new Reason(
                ReasonCode.PERMIT_CONFLICT,
                RuleMode.LOCKED,
                Certainty.POSSIBLE,
                formatRefusal(ReasonCode.PERMIT_CONFLICT, opening, cause),
                List.of(),
                List.of(),
                new Reason.Conflict(permit.id(), permit.holder(), permit.device()),
                List.of(),
                false));
    }

    Reason createReason(ReasonCode code, Command command, String cause) {
        return Reason.of(code, formatRefusal(code, command, cause));
    }

    private String formatRefusal(ReasonCode code, Command command, String cause) {
        return "Cannot " + (command.isClose() ? "close " : "open ") + model.describePoint(command.device()) + ": "
                + cause + Remedies.getClause(code) + ".";
    }

    private static String describeTag(Tag tag) {
        return "tag " + tag.id() + " of " + String.join(", ", tag.owners()) + " (" + tag.note() + ")";
    }
}
