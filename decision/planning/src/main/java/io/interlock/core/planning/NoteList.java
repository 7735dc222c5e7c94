package io.interlock.core.planning;

import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Collects notes that each list some elements of the model. A note without elements is left out. */
public final class NoteList {
    private static final int MAX_NAME_COUNT = 10;

    private final GridModel model;
    private final List<PlanNote> notes = new ArrayList<>();

    /** The id of a model element, and its name for an operator. */
    record Element(String id, String name) {}

    public NoteList(GridModel model) {
        this.model = model;
    }

    public List<PlanNote> getNotes() {
        return List.copyOf(notes);
    }

    public NoteList addPoints(PlanNote.Kind kind, String subject, IntStream points) {
        return addElements(
                kind,
                subject,
                points.mapToObj(point -> new Element(model.getPoints().getId(point), model.describePoint(point))));
    }

    public NoteList addNodes(PlanNote.Kind kind, String subject, IntStream nodes) {
        return addElements(kind, subject, nodes.mapToObj(this::describeNode));
    }

    NoteList addLoads(PlanNote.Kind kind, String subject, IntStream loads) {
        IdIndex index = model.getLoads();
        return addElements(kind, subject, loads.mapToObj(load -> new Element(index.getId(load), index.getName(load))));
    }

    NoteList addElements(PlanNote.Kind kind, String subject, Stream<Element> stream) {
        List<Element> elements = stream.toList();
        if (!elements.isEmpty()) {
            notes.add(new PlanNote(
                    kind,
                    subject + ": " + joinNames(elements.stream().map(Element::name), elements.size()) + ".",
                    elements.stream().map(Element::id).toList()));
        }
        return this;
    }

    Element describeNode(int node) {
        return new Element(
                model.getNodes().getId(node),
                model.getNodes().getName(node) + " at " + model.getStations().getName(model.getNodeStation(node)));
    }

    /** Joins the first ten of {@code count} names. */
    static String joinNames(Stream<String> names, int count) {
        return names.limit(MAX_NAME_COUNT).collect(Collectors.joining(", "))
                + (count > MAX_NAME_COUNT ? " and " + (count - MAX_NAME_COUNT) + " more" : "");
    }
}
