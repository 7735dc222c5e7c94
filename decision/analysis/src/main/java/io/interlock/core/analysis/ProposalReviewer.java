package io.interlock.core.analysis;

import static java.util.Objects.requireNonNull;

import io.interlock.core.analysis.modelreview.ModelDiff;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.ChangeReview;
import io.interlock.core.api.ChangeReview.Difference;
import io.interlock.core.api.GridSettings;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Tag;
import io.interlock.core.api.User;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares a proposal with the present state. It may review a whole model, so it must run on a copy of the state. */
public final class ProposalReviewer {
    private static final int MAX_MODEL_ENTRY_COUNT = 200;

    private final InterlockState state;
    private final List<Difference> differences = new ArrayList<>();
    private final List<String> sideEffects = new ArrayList<>();

    private ProposalReviewer(InterlockState state) {
        this.state = state;
    }

    public static ChangeReview reviewProposal(InterlockState state, String changeId) {
        Proposal proposal = state.getProposalTable().findValue(changeId);
        if (proposal == null) {
            throw RejectedException.createNotFound("proposed change", changeId);
        }
        ProposalReviewer reviewer = new ProposalReviewer(state);
        reviewer.compareAction(proposal);
        return new ChangeReview(proposal.change(), reviewer.differences, reviewer.sideEffects);
    }

    private void compareAction(Proposal proposal) {
        switch (proposal.change().action()) {
            case AdminAction.SetRuleMode setting -> compareRuleModes(setting);
            case AdminAction.CreateUser(User user) ->
                compareUsers(new User(user.name(), List.of(), false, List.of(), true), user);
            case AdminAction.UpdateUser update ->
                compareUsers(requireNonNull(state.findUser(update.user().name())), update.user());
            case AdminAction.IssueToken issue -> compareTokens(requireNonNull(state.findUser(issue.user())));
            case AdminAction.SuspendSensor suspension -> {
                addDifference(
                        suspension.sensor(),
                        describeSensor(suspension.sensor()),
                        "out of service for " + formatDuration(suspension.durationSeconds() * 1_000)
                                + " from the approval");
                sideEffects.add(
                        "The rules ignore the sensor, so a voltage that only it detects no longer prevents earthing.");
            }
            case AdminAction.ResumeSensor(String sensor) -> addDifference(sensor, describeSensor(sensor), "in service");
            case AdminAction.SetLiveVoltage(double percent) -> {
                GridSettings settings = state.findSettings();
                addDifference(
                        "live from", settings == null ? null : settings.liveVoltagePercent() + "%", percent + "%");
            }
            case AdminAction.RemoveTagOwner(String tagId, String owner) ->
                state.getTags().stream()
                        .filter(tag -> tag.id().equals(tagId))
                        .forEach(tag -> compareOwners(tag, owner));
            case AdminAction.ActivateModel ignored ->
                compareModels(state.models
                        .getCompiledModel(requireNonNull(proposal.model()))
                        .getGrid());
        }
    }

    /** Compares the mode that applies to each switch, because a more specific setting hides a general one. */
    private void compareRuleModes(AdminAction.SetRuleMode setting) {
        GridModel model = state.getModel();
        RuleModes newModes = setting.applyTo(state.getRuleModes());
        Map<RuleMode, Map<RuleMode, Integer>> switchCounts = new TreeMap<>();
        for (int device = 0; device < model.getSwitchCount(); device++) {
            switchCounts
                    .computeIfAbsent(
                            state.getRuleModes().getMode(setting.rule(), model, device), mode -> new TreeMap<>())
                    .merge(newModes.getMode(setting.rule(), model, device), 1, Integer::sum);
        }
        switchCounts.forEach((before, counts) -> counts.forEach((after, count) -> addDifference(
                "%s for %d %s".formatted(setting.rule(), count, count == 1 ? "switch" : "switches"), before, after)));
    }

    private void compareUsers(User before, User after) {
        addDifference("roles", joinValues(before.roles()), joinValues(after.roles()));
        addDifference("area", describeArea(before), describeArea(after));
        addDifference("can sign in", before.disabled() ? "no" : "yes", after.disabled() ? "no" : "yes");
        String name = after.name();
        if (state.getStationLinks().stream()
                .anyMatch(link -> before.hasAuthority(link.station()) && !after.hasAuthority(link.station()))) {
            sideEffects.add(
                    "%s loses authority. Their outstanding permits: %d; tags: %d; active orders that they run or approved: %d."
                            .formatted(
                                    name,
                                    state.getOutstandingPermits().stream()
                                            .filter(permit -> permit.holder().equals(name))
                                            .count(),
                                    state.getTags().stream()
                                            .filter(tag -> tag.owners().contains(name))
                                            .count(),
                                    state.getOrders().getOrders().stream()
                                            .filter(order -> order.state().isActive()
                                                    && (name.equals(order.operator()) || name.equals(order.approver())))
                                            .count()));
        }
    }

    private void compareTokens(User user) {
        long tokenCount = state.getTokens().stream()
                .filter(token -> token.user().equals(user.name()))
                .count();
        addDifference("tokens of " + user.name(), tokenCount, tokenCount + 1);
        sideEffects.add("The token acts as %s (roles: %s; area: %s)."
                .formatted(user.name(), joinValues(user.roles()), describeArea(user)));
    }

    private void compareOwners(Tag tag, String removedOwner) {
        String target = Stream.of(tag.device(), tag.line(), tag.transformer(), tag.node())
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
        String subject = "%s on %s (%s)".formatted(tag.kind(), target, tag.note());
        List<String> owners = tag.withoutOwner(removedOwner).owners();
        addDifference("owners of " + subject, joinValues(tag.owners()), joinValues(owners));
        if (owners.isEmpty()) {
            sideEffects.add("The tag has no other owner, so it is removed and no longer protects " + target + ".");
        }
    }

    private void compareModels(GridModel proposed) {
        ModelDiff diff = ModelDiff.compareModels(state.getModel(), proposed).limitEntries(MAX_MODEL_ENTRY_COUNT);
        for (ModelDiff.Change change : diff.changes()) {
            String subject = change.elementType() + " " + change.id();
            addDifference(
                    subject,
                    change.kind() == ModelDiff.Kind.ADDED ? null : "present",
                    change.kind() == ModelDiff.Kind.REMOVED ? null : "present");
            change.fields()
                    .forEach(field -> addDifference(subject + ": " + field.field(), field.before(), field.after()));
        }
        if (Math.max(diff.changeCount(), diff.findingCount()) > MAX_MODEL_ENTRY_COUNT) {
            sideEffects.add(
                    "There are %d changed elements and %d findings, of which at most %d each are listed. 'interlock model diff' lists all."
                            .formatted(diff.changeCount(), diff.findingCount(), MAX_MODEL_ENTRY_COUNT));
        }
        diff.findings().forEach(finding -> sideEffects.add(finding.message()));
        if (diff.powerChanges().count() > 0) {
            sideEffects.add(diff.powerChanges().describe());
        }
        state.getSourceMarks().stream()
                .limit(MAX_MODEL_ENTRY_COUNT)
                .forEach(mark -> sideEffects.add(
                        "%s has marked source %s as unavailable. The new model must keep its id and station, and the mark remains."
                                .formatted(mark.user(), mark.source())));
    }

    private String describeSensor(String sensor) {
        return state.getSensorOutages().stream()
                .filter(outage -> outage.sensor().equals(sensor))
                .map(outage -> "out of service for another "
                        + formatDuration(outage.expiresAtLogTimeMs() - state.getLogTimeMs()))
                .findFirst()
                .orElse("in service");
    }

    private static String formatDuration(long durationMs) {
        return durationMs < 60_000 ? Math.ceilDiv(durationMs, 1_000) + " s" : Math.ceilDiv(durationMs, 60_000) + " min";
    }

    private static String describeArea(User user) {
        return user.allStations() ? "all stations" : joinValues(user.stations());
    }

    private static String joinValues(List<?> values) {
        return values.isEmpty() ? "none" : values.stream().map(Object::toString).collect(Collectors.joining(", "));
    }

    private void addDifference(String subject, @Nullable Object before, @Nullable Object after) {
        if (!Objects.equals(before, after)) {
            differences.add(new Difference(subject, Objects.toString(before, "none"), Objects.toString(after, "none")));
        }
    }
}
