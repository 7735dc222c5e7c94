package io.interlock.core.decider.request;

import io.interlock.core.api.Permit;
import io.interlock.core.api.Reason;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.User;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.decider.check.SafetyChecker;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.IdType;
import io.interlock.core.state.table.EquipmentIndex;
import io.interlock.core.state.table.TagTable;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides requests on tags. A tag is rejected while a dispatched command could violate it, since that command cannot be
 * recalled. An ISSUED permit is no obstacle to a tag or hold: its dispatch checks the tags again.
 */
final class TagDecider {
    private static final int MAX_TAGS_PER_TARGET = 100;

    /** No other limit applies to a user's first applied earths, so only that user's own earths can prevent a record. */
    private static final int RESERVED_EARTH_COUNT = 1_000;

    private static final int MAX_OWNER_COUNT = 100;
    private static final int MAX_NAMED_SENSOR_COUNT = 4;
    private static final String HOLD_VIOLATION = "energize the section, or remove its isolation or an earth";

    private final DecisionContext context;
    private final GridModel model;

    /** The results of all searches for a new tag. */
    private record Findings(
            List<String> obstacles, @Nullable String liveWarning) {}

    TagDecider(DecisionContext context) {
        this.context = context;
        model = context.state().getModel();
    }

    Tag addTag(User user, Request.AddTag request) {
        DecisionContext.validateText("note", request.note(), DecisionContext.MAX_TEXT_LENGTH);
        String node = findNode(request);
        List<String> targetIds = Stream.of(request.device(), node, request.line())
                .filter(Objects::nonNull)
                .toList();
        boolean isOnDevice = request.kind() == TagKind.DO_NOT_OPERATE;
        if (targetIds.size() != 1 || isOnDevice != (request.device() != null)) {
            throw RejectedException.createInvalid("A " + request.kind() + " tag must name "
                    + (isOnDevice
                            ? "a device, and no node, line or transformer"
                            : "either a node, a line or a transformer, and no device"));
        }
        if (request.alreadyApplied() && request.kind() != TagKind.PORTABLE_EARTH) {
            throw RejectedException.createInvalid(
                    "alreadyApplied is true, but kind is " + request.kind() + "; expected PORTABLE_EARTH");
        }
        int target = TagTable.findTarget(
                createTag(user, request, node, List.of(), null, null),
                context.getTables().grid().getCompiledModel());
        if (target == IdIndex.ABSENT) {
            String sectionType = request.line() == null ? "node" : "line";
            throw RejectedException.createNotFound(isOnDevice ? "switch" : sectionType, targetIds.getFirst());
        }
        List<String> stations = isOnDevice
                ? List.of(model.getSwitch(target).station())
                : model.getSectionNodes(model.getNodeSection(target))
                        .intStream()
                        .mapToObj(member -> model.getNode(member).station())
                        .distinct()
                        .toList();
        DecisionContext.requireAuthority(user, stations);
        requireCapacity(user, request, target);
        Findings findings = isOnDevice
                ? searchFindings(request.kind(), target)
                : context.searchResults()
                        .getResult(
                                Findings.class,
                                List.of(target, context.getTables().stations().listPendingDevices()),
                                () -> searchFindings(request.kind(), target));
        List<String> obstacles = findings.obstacles();
        if (!obstacles.isEmpty() && !request.alreadyApplied()) {
            String advice = request.kind() == TagKind.PORTABLE_EARTH
                    ? " If a crew has already applied it, record it with alreadyApplied (--already-applied)."
                    : "";
            throw RejectedException.createConflict(
                    "The " + request.kind() + " tag cannot be added. " + String.join(" ", obstacles) + advice);
        }
        return createTag(
                user,
                request,
                node,
                stations,
                obstacles.isEmpty() ? null : obstacles.getFirst(),
                findings.liveWarning());
    }

    private Findings searchFindings(TagKind kind, int target) {
        return new Findings(findObstacles(kind, target), findLiveWarning(kind, target));
    }

    private @Nullable String findLiveWarning(TagKind kind, int target) {
        return switch (kind) {
            case DO_NOT_OPERATE -> null;
            case HOLD -> LiveSectionWarning.findWarning(context.state().getTopology(), target);
            case PORTABLE_EARTH ->
                context.createChecker().getEvaluator().listIgnoredSensors(target).stream()
                        .limit(MAX_NAMED_SENSOR_COUNT)
                        .reduce((text, note) -> text + " " + note)
                        .orElse(null);
        };
    }

    Tag joinTag(User user, Request.JoinTag request) {
        Tag tag = requireTag(request.tagId());
        DecisionContext.requireAuthority(user, tag.stations());
        DecisionContext.requireCapacity("owners of a tag", tag.owners().size(), MAX_OWNER_COUNT);
        context.getTables().tags().requireCapacity(user.name());
        return tag.withOwner(user.name());
    }

    Tag removeTag(User user, Request.RemoveTag request) {
        Tag tag = requireTag(request.tagId());
        if (!tag.owners().contains(user.name())) {
            throw RejectedException.createForbidden("User '" + user.name() + "' is not an owner of tag " + tag.id()
                    + "; its owners are " + tag.owners());
        }
        DecisionContext.requireAuthority(user, tag.stations());
        return tag.withoutOwner(user.name());
    }

    Tag requireTag(String tagId) {
        Tag tag = context.getTables().tags().findTag(tagId);
        if (tag == null) {
            throw RejectedException.createNotFound("tag", tagId);
        }
        return tag;
    }

    private void requireCapacity(User user, Request.AddTag request, int target) {
        TagTable tags = context.getTables().tags();
        if (request.alreadyApplied() && tags.getPortableEarthCount(user.name()) < RESERVED_EARTH_COUNT) {
            return;
        }
        tags.requireCapacity(user.name());
        List<Tag> targetTags = tags.getTargetTags(request.kind(), target);
        if (targetTags.stream().anyMatch(tag -> tag.owners().contains(user.name()))) {
            DecisionContext.requireCapacity(
                    request.kind() + " tags on one switch or section", targetTags.size(), MAX_TAGS_PER_TARGET);
        }
    }

    /** A hold on any winding protects the whole transformer, because the rules of a hold follow paths through it. */
    private @Nullable String findNode(Request.AddTag request) {
        String transformer = request.transformer();
        if (transformer == null) {
            return request.node();
        }
        ModelDefinition.Branch branch = context.getTables()
                .grid()
                .getCompiledModel()
                .getEquipment()
                .findBranch(EquipmentIndex.Type.TRANSFORMER, transformer);
        if (branch == null) {
            throw RejectedException.createNotFound("transformer", transformer);
        }
        List<String> windings = branch.nodes();
        String node = request.node() == null && request.kind() != TagKind.PORTABLE_EARTH
                ? windings.getFirst()
                : request.node();
        if (node == null || !windings.contains(node)) {
            throw RejectedException.createInvalid(
                    "node must select a winding of transformer '" + transformer + "': one of " + windings);
        }
        return node;
    }

    private List<String> findObstacles(TagKind kind, int target) {
        SafetyChecker checker = context.createChecker();
        return switch (kind) {
            case DO_NOT_OPERATE -> {
                List<String> pendingDevices = context.state()
                        .getStationLink(model.getPointStation(target))
                        .pendingDevices();
                yield pendingDevices.contains(model.getPoints().getId(target))
                        ? List.of("The station is still executing a command on the device.")
                        : context.getTables().permits().getPermitsInField(target).stream()
                                .limit(1)
                                .map(tracked -> describePermit(tracked.getPermit(), "move the device"))
                                .toList();
            }
            case HOLD -> findHoldObstacles(checker, model.getNodeSection(target));
            case PORTABLE_EARTH ->
                checker.checkPortableEarth(target).stream()
                        .limit(1)
                        .map(Reason::message)
                        .toList();
        };
    }

    private List<String> findHoldObstacles(SafetyChecker checker, int section) {
        OutstandingCommand violator = checker.getEvaluator().findHoldViolator(section);
        if (violator != null) {
            return List.of(describePermit(context.requirePermit(violator.permitId()), HOLD_VIOLATION));
        }
        // The direction of a pending command is unknown.
        return context.getTables().stations().listPendingDevices().stream()
                .mapToInt(model.getPoints()::requireIndex)
                .filter(device -> model.isSwitch(device)
                        && Stream.of(Action.values())
                                .anyMatch(action -> checker.getEvaluator()
                                        .violatesHold(new Command(device, action, false), section)))
                .mapToObj(device ->
                        "A command pending on " + model.describePoint(device) + " may still " + HOLD_VIOLATION + ".")
                .toList();
    }

    private static String describePermit(Permit permit, String effect) {
        return "Permit %s of %s on device '%s' is %s and may still %s."
                .formatted(permit.id(), permit.holder(), permit.device(), permit.state(), effect);
    }

    private Tag createTag(
            User user,
            Request.AddTag request,
            @Nullable String node,
            List<String> stations,
            @Nullable String warning,
            @Nullable String liveWarning) {
        return new Tag(
                context.createId(IdType.TAG),
                request.kind(),
                request.device(),
                node,
                request.line(),
                stations,
                request.note(),
                context.wallTimeMs(),
                List.of(user.name()),
                warning,
                request.transformer(),
                liveWarning);
    }
}
