package io.interlock.core.planning.remedy;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Tag;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.api.schedule.PlanNote.Kind;
import io.interlock.core.model.GridModel;
import io.interlock.core.planning.NoteList;
import io.interlock.core.planning.PlanBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The actions other than switching that a refusal needs. */
final class RemedyAdvice {
    private static final Pattern WORD_SEPARATOR = Pattern.compile("[^\\w-]+");

    private RemedyAdvice() {}

    /** Returns advice on a {@code refusal}, and on the {@code obstacle} that its clearing steps met. */
    static List<PlanNote> listAdvice(PlanBuilder plan, List<Reason> refusal, PlanBuilder.Obstacle obstacle) {
        List<Reason> reasons =
                Stream.concat(refusal.stream(), obstacle.reasons().stream()).toList();
        Set<PlanNote> advice = new LinkedHashSet<>();
        if (!obstacle.message().isEmpty()
                && refusal.stream().noneMatch(reason -> reason.message().equals(obstacle.message()))) {
            advice.add(new PlanNote(
                    Kind.OBSTACLE,
                    "The standard switching does not clear the refusal. " + obstacle.message(),
                    List.of()));
        }
        if (refusal.stream().allMatch(Reason::allowsOverride)) {
            advice.add(new PlanNote(
                    Kind.ALTERNATIVE,
                    "No switching was found that avoids this. Two users can override it.",
                    List.of()));
        }
        findTags(plan, reasons).map(plan.getRestrictions()::createTagNote).forEach(advice::add);
        for (Reason reason : reasons) {
            Reason.Conflict conflict = reason.conflict();
            if (conflict != null) {
                advice.add(new PlanNote(
                        Kind.PERMIT,
                        "Permit %s of %s must end first: by completion, by cancellation while it is issued, or by release if it is in doubt."
                                .formatted(conflict.permitId(), conflict.holder()),
                        List.of(conflict.permitId())));
            }
        }
        advice.addAll(adviseOnUnknownPoints(plan, reasons));
        return List.copyOf(advice);
    }

    /** Returns the tags that {@code reasons} cite. A TAGGED reason has the id only in its message. */
    private static Stream<Tag> findTags(PlanBuilder plan, List<Reason> reasons) {
        Set<String> words = reasons.stream()
                .flatMap(reason -> reason.code() == ReasonCode.TAGGED
                        ? WORD_SEPARATOR.splitAsStream(reason.message())
                        : reason.path().stream()
                                .filter(element -> element.type() == Reason.ElementType.PORTABLE_EARTH)
                                .map(Reason.PathElement::id))
                .collect(Collectors.toSet());
        return plan.getRestrictions().getTags().stream().filter(tag -> words.contains(tag.id()));
    }

    private static List<PlanNote> adviseOnUnknownPoints(PlanBuilder plan, List<Reason> reasons) {
        GridModel model = plan.getModel();
        IntList points = IntArrayList.toList(reasons.stream()
                .flatMap(reason -> reason.unknownDevices().stream())
                .mapToInt(unknown -> model.getPoints().requireIndex(unknown.device()))
                .distinct());
        IntPredicate isSilent = point -> plan.getRestrictions().isSilent(model.getPointStation(point));
        return new NoteList(model)
                .addPoints(
                        Kind.UNKNOWN_READING,
                        "The station's link must return, or a crew must switch on site and record any earth that it has applied, for",
                        points.intStream().filter(isSilent))
                .addPoints(
                        Kind.UNKNOWN_READING,
                        "Unless it is still moving, have the position indication repaired on",
                        points.intStream().filter(isSilent.negate()).filter(model::isSwitch))
                .addPoints(
                        Kind.UNKNOWN_READING,
                        "If it has failed, two users can take out of service",
                        points.intStream().filter(isSilent.negate()).filter(point -> !model.isSwitch(point)))
                .getNotes();
    }
}
