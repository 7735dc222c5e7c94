package io.interlock.core.rules.sat;

import java.util.Arrays;

/** A binary heap of variables, ordered by how often they took part in recent conflicts (VSIDS). */
final class VariableOrder {
    private static final int ABSENT = -1;
    private static final double DECAY = 0.9;
    private static final double MAX_INCREMENT = 1e100;

    private double[] activities = new double[0];
    private int[] heap = new int[0];
    private int[] heapIndices = new int[0];
    private int size;
    private double increment = 1;

    /** Variables must be added in ascending order. */
    void addVariable(int variable, double activity) {
        if (variable == heap.length) {
            int capacity = Math.max(64, 4 * variable);
            activities = Arrays.copyOf(activities, capacity);
            heap = Arrays.copyOf(heap, capacity);
            heapIndices = Arrays.copyOf(heapIndices, capacity);
        }
        activities[variable] = activity;
        siftUp(variable, size++);
    }

    void insertVariable(int variable) {
        if (heapIndices[variable] == ABSENT) {
            siftUp(variable, size++);
        }
    }

    int removeMostActive() {
        int first = heap[0];
        int last = heap[--size];
        int index = 0;
        for (int child = 1; child < size; child = 2 * index + 1) {
            if (child + 1 < size && activities[heap[child + 1]] > activities[heap[child]]) {
                child++;
            }
            if (activities[heap[child]] <= activities[last]) {
                break;
            }
            storeVariable(heap[child], index);
            index = child;
        }
        storeVariable(last, index);
        heapIndices[first] = ABSENT;
        return first;
    }

    void increaseActivity(int variable) {
        activities[variable] += increment;
        if (heapIndices[variable] != ABSENT) {
            siftUp(variable, heapIndices[variable]);
        }
    }

    void decayActivities() {
        increment /= DECAY;
        if (increment > MAX_INCREMENT) {
            Arrays.setAll(activities, variable -> activities[variable] / MAX_INCREMENT);
            increment /= MAX_INCREMENT;
        }
    }

    private void siftUp(int variable, int startIndex) {
        int index = startIndex;
        while (index > 0 && activities[heap[(index - 1) / 2]] < activities[variable]) {
            storeVariable(heap[(index - 1) / 2], index);
            index = (index - 1) / 2;
        }
        storeVariable(variable, index);
    }

    private void storeVariable(int variable, int index) {
        heap[index] = variable;
        heapIndices[variable] = index;
    }
}
