package io.interlock.core.analysis.modelreview;

import io.interlock.core.analysis.modelreview.ModelDiff.Change;
import io.interlock.core.analysis.modelreview.ModelDiff.FieldChange;
import io.interlock.core.analysis.modelreview.ModelDiff.Kind;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compares one list of two model files field by field. The order of elements and of a branch's nodes is ignored. */
final class ElementComparator<T> {
    private final String elementType;
    private final Function<ModelDefinition, List<T>> elementsAccessor;
    private final Function<T, String> idAccessor;
    private final Map<String, FieldAccessor<T>> fields = new LinkedHashMap<>();

    private interface FieldAccessor<T> {
        @Nullable
        Object getValue(T element);
    }

    private ElementComparator(
            String elementType, Function<ModelDefinition, List<T>> elementsAccessor, Function<T, String> idAccessor) {
        this.elementType = elementType;
        this.elementsAccessor = elementsAccessor;
        this.idAccessor = idAccessor;
    }

    static List<Change> findChanges(ModelDefinition before, ModelDefinition after) {
        List<ElementComparator<?>> comparators = List.of(
                new ElementComparator<>("station", ModelDefinition::stations, Station::id)
                        .addField("name", Station::name),
                new ElementComparator<>("node", ModelDefinition::nodes, Node::id)
                        .addField("name", Node::name)
                        .addField("station", Node::station)
                        .addField("nominalKv", Node::nominalKv),
                new ElementComparator<>("switch", ModelDefinition::switches, Switch::id)
                        .addField("name", Switch::name)
                        .addField("station", Switch::station)
                        .addField("kind", Switch::kind)
                        .addField("node1", Switch::node1)
                        .addField("node2", Switch::node2)
                        .addField("normalPosition", Switch::normalPosition)
                        .addField("synchroCheck", Switch::synchroCheck)
                        .addField("kindUnconfirmed", Switch::kindUnconfirmed)
                        .addField("autoRecloseMs", Switch::autoRecloseMs),
                createBranchComparator("line", ModelDefinition::lines),
                createBranchComparator("transformer", ModelDefinition::transformers),
                new ElementComparator<>("source", ModelDefinition::sources, Source::id)
                        .addField("name", Source::name)
                        .addField("node", Source::node)
                        .addField("externalNetwork", Source::externalNetwork)
                        .addField("gridFollowing", Source::gridFollowing)
                        .addField("maxPowerMw", Source::maxPowerMw)
                        .addField("activePowerMw", Source::activePowerMw),
                new ElementComparator<>("load", ModelDefinition::loads, Load::id)
                        .addField("name", Load::name)
                        .addField("node", Load::node)
                        .addField("shunt", Load::shunt)
                        .addField("activePowerMw", Load::activePowerMw)
                        .addField("priority", Load::priority),
                new ElementComparator<>("sensor", ModelDefinition::voltageSensors, VoltageSensor::id)
                        .addField("name", VoltageSensor::name)
                        .addField("node", VoltageSensor::node)
                        .addField("phaseToEarth", VoltageSensor::phaseToEarth));
        return comparators.stream()
                .flatMap(comparator -> comparator.compareElements(before, after).stream())
                .toList();
    }

    private static ElementComparator<Branch> createBranchComparator(
            String elementType, Function<ModelDefinition, List<Branch>> accessor) {
        return new ElementComparator<>(elementType, accessor, Branch::id)
                .addField("name", Branch::name)
                .addField("nodes", branch -> new TreeSet<>(branch.nodes()))
                .addField("reactanceOhm", Branch::reactanceOhm)
                .addField("ratingMw", Branch::ratingMw)
                .addField("ends", Branch::ends);
    }

    private ElementComparator<T> addField(String name, FieldAccessor<T> accessor) {
        fields.put(name, accessor);
        return this;
    }

    private List<Change> compareElements(ModelDefinition before, ModelDefinition after) {
        Map<String, T> unmatched = new LinkedHashMap<>();
        elementsAccessor.apply(before).forEach(element -> unmatched.put(idAccessor.apply(element), element));
        List<Change> changes = new ArrayList<>();
        for (T element : elementsAccessor.apply(after)) {
            String id = idAccessor.apply(element);
            T previous = unmatched.remove(id);
            List<FieldChange> fieldChanges = previous == null ? List.of() : compareFields(previous, element);
            if (previous == null || !fieldChanges.isEmpty()) {
                changes.add(new Change(previous == null ? Kind.ADDED : Kind.CHANGED, elementType, id, fieldChanges));
            }
        }
        unmatched.keySet().forEach(id -> changes.add(new Change(Kind.REMOVED, elementType, id, List.of())));
        return changes;
    }

    private List<FieldChange> compareFields(T before, T after) {
        List<FieldChange> changes = new ArrayList<>();
        fields.forEach((name, accessor) -> {
            Object oldValue = accessor.getValue(before);
            Object newValue = accessor.getValue(after);
            if (!Objects.equals(oldValue, newValue)) {
                changes.add(new FieldChange(name, Objects.toString(oldValue, null), Objects.toString(newValue, null)));
            }
        });
        return List.copyOf(changes);
    }
}
