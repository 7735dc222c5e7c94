package io.interlock.core.topology.search;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.Features;
import java.util.ArrayList;
import java.util.List;

/** Cheap supersets of the features that a node can reach in any world, which let searches be skipped. */
public final class PossibleFeatures {

    private PossibleFeatures() {}

    /** Returns the features of the smaller side of {@code device} if no other switch can connect it, or else all. */
    public static int findForDeadEnd(ContractedGraph graph, int device) {
        GridModel model = graph.getWhatIf().getModel();
        Component side = graph.completeSmaller(
                graph.getComponent(model.getNode1(device)), graph.getComponent(model.getNode2(device)));
        if (side == null) {
            return Features.ALL;
        }
        int[] boundary = graph.getBoundary(side);
        for (int index = 0; index < boundary.length; index += 2) {
            if (boundary[index] != device && boundary[index + 1] != IdIndex.ABSENT) {
                return Features.ALL;
            }
        }
        return getOwnFeatures(graph, side);
    }

    /** Explores the possible graph once from a complete component whose boundary is too large to scan repeatedly. */
    static int findForComponent(ContractedGraph graph, Component component) {
        if (!component.hasPossibleFeatures
                && graph.getOuterBoundary(component).length > ContractedGraph.LARGE_BOUNDARY_LENGTH) {
            List<Component> members = new ArrayList<>(List.of(component));
            component.hasPossibleFeatures = true;
            int features = collectMembers(graph, members, (component.features & Features.SOURCE) == 0);
            members.forEach(member -> member.possibleFeatures = features);
        }
        return component.possibleFeatures;
    }

    /** The search of a dead area aborts at a source, instead of traversing the live grid as well. */
    private static int collectMembers(ContractedGraph graph, List<Component> members, boolean stopAtSource) {
        int features = Features.NONE;
        for (int head = 0; head < members.size(); head++) {
            features |= getOwnFeatures(graph, members.get(head));
            int[] boundary = graph.getOuterBoundary(members.get(head));
            members.get(head).possibleFeatures = Features.NONE;
            for (int index = 1; index < boundary.length; index += 2) {
                if (boundary[index] == IdIndex.ABSENT) {
                    continue;
                }
                Component neighbor = graph.getComponent(boundary[index]);
                if (stopAtSource && graph.hasFeature(neighbor, Features.SOURCE)) {
                    return Features.ALL;
                }
                neighbor = graph.getCompleteComponent(boundary[index]);
                if (!neighbor.hasPossibleFeatures) {
                    neighbor.hasPossibleFeatures = true;
                    neighbor.possibleFeatures = Features.NONE;
                    members.add(neighbor);
                }
                // Non-zero only for a member of an earlier exploration that was aborted.
                features |= neighbor.possibleFeatures;
            }
        }
        return features;
    }

    private static int getOwnFeatures(ContractedGraph graph, Component component) {
        int features = component.features;
        int[] boundary = graph.getOuterBoundary(component);
        for (int index = 0; index < boundary.length; index += 2) {
            if (boundary[index + 1] == IdIndex.ABSENT) {
                features |= graph.getWhatIf().getState().getShuntFeatures(boundary[index]);
            }
        }
        return features;
    }
}
