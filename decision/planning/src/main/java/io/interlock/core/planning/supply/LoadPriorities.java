package io.interlock.core.planning.supply;

import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The {@code priority} of the loads by node. A lower number comes first, and a load without one last. */
final class LoadPriorities {
    static final int LAST = Integer.MAX_VALUE;

    /** Each stage needs its own searches of the grid, and its own orders. */
    private static final int MAX_STAGE_COUNT = 6;

    private LoadPriorities() {}

    /** Returns the first priority among the customers at {@code node}. */
    static int getPriority(GridModel model, int node) {
        int priority = LAST;
        for (int load : model.getNodeCustomers(node)) {
            priority = Math.min(
                    priority,
                    Objects.requireNonNullElse(
                            model.getDefinition().loads().get(load).priority(), LAST));
        }
        return priority;
    }

    /** Groups {@code nodes} by priority, in its order. If there are too many priorities, adjacent ones share a stage. */
    static List<IntList> splitIntoStages(GridModel model, IntList nodes) {
        int[] priorities = nodes.intStream()
                .map(node -> getPriority(model, node))
                .distinct()
                .sorted()
                .toArray();
        int stageCount = Math.min(priorities.length, MAX_STAGE_COUNT);
        List<IntList> stages =
                Stream.<IntList>generate(IntArrayList::new).limit(stageCount).toList();
        nodes.forEach(node -> stages.get(
                        Arrays.binarySearch(priorities, getPriority(model, node)) * stageCount / priorities.length)
                .add(node));
        return stages;
    }
}
