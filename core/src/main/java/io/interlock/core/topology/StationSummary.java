package io.interlock.core.topology;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * One station in one view, with every set of certainly connected nodes contracted to a <em>group</em>. A search that
 * crosses the station visits one group instead of its dozens of nodes. Immutable, so copies of a state share it.
 */
public final class StationSummary {
    private static final int REPRESENTATIVE = 0;
    private static final int FEATURES = 1;
    private static final int EXIT_COUNT = 2;
    private static final int BORDER_COUNT = 3;
    private static final int HEADER_LENGTH = 4;

    private final int firstNode;
    /** The group of each node, then the groups: header, exits, border nodes. A group is the offset of its header. */
    private final int[] words;

    StationSummary(TopologyState state, int station, View view) {
        firstNode = state.getModel().getFirstNode(station);
        words = new Builder(state, view, firstNode, state.getModel().getFirstNode(station + 1)).buildWords();
    }

    public int getGroup(int node) {
        return words[node - firstNode];
    }

    /** Returns the lowest node of {@code group}. */
    public int getRepresentative(int group) {
        return words[group + REPRESENTATIVE];
    }

    public int getFeatures(int group) {
        return words[group + FEATURES];
    }

    public int getExitCount(int group) {
        return words[group + EXIT_COUNT];
    }

    /** Returns a node of another station that is certainly connected to {@code group}. */
    public int getExit(int group, int index) {
        return words[group + HEADER_LENGTH + index];
    }

    public int getBorderCount(int group) {
        return words[group + BORDER_COUNT];
    }

    /** Returns a node of {@code group} that has an uncertain point. */
    public int getBorderNode(int group, int index) {
        return words[group + HEADER_LENGTH + getExitCount(group) + index];
    }

    private static final class Builder {
        private final TopologyState state;
        private final View view;
        private final int firstNode;
        private final int endNode;
        private final IntArrayList words;
        private final IntArrayList borderNodes = new IntArrayList();
        private final int[] stack;

        Builder(TopologyState state, View view, int firstNode, int endNode) {
            this.state = state;
            this.view = view;
            this.firstNode = firstNode;
            this.endNode = endNode;
            stack = new int[endNode - firstNode];
            words = new IntArrayList(3 * stack.length);
            words.size(stack.length);
        }

        int[] buildWords() {
            for (int node = firstNode; node < endNode; node++) {
                if (words.getInt(node - firstNode) == 0) {
                    appendGroup(node);
                }
            }
            return words.toIntArray();
        }

        private void appendGroup(int representative) {
            Adjacency adjacency = state.getModel().getAdjacency();
            int group = words.size();
            words.size(group + HEADER_LENGTH);
            borderNodes.clear();
            int features = Features.NONE;
            words.set(representative - firstNode, group);
            stack[0] = representative;
            for (int depth = 1; depth > 0; ) {
                int node = stack[--depth];
                features |= state.getNodeFeatures(node);
                boolean isBorder = (state.getNodeFeatures(node) & Features.UNCERTAIN_SHUNT) != 0;
                for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                    PointState edgeState = state.getEdgeState(edge, view, IdIndex.ABSENT);
                    int target = adjacency.getTarget(edge);
                    if (edgeState != PointState.ACTIVE) {
                        isBorder |= edgeState == PointState.UNCERTAIN;
                    } else if (target < firstNode || target >= endNode) {
                        words.add(target);
                    } else if (words.getInt(target - firstNode) == 0) {
                        words.set(target - firstNode, group);
                        stack[depth++] = target;
                    }
                }
                if (isBorder) {
                    borderNodes.add(node);
                }
            }
            words.set(group + REPRESENTATIVE, representative);
            words.set(group + FEATURES, features);
            words.set(group + EXIT_COUNT, words.size() - group - HEADER_LENGTH);
            words.set(group + BORDER_COUNT, borderNodes.size());
            words.addAll(borderNodes);
        }
    }
}
