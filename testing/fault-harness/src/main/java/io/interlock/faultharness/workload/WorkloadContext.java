package io.interlock.faultharness.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.faultharness.client.FieldControl;
import io.interlock.faultharness.client.ServiceClient;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.Recorder;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the scenarios and the faults share. {@code random} is for the scenarios, whose threads interleave freely. */
public record WorkloadContext(
        ObjectNode model,
        Grid grid,
        Targets targets,
        ServiceClient client,
        FieldControl field,
        Recorder recorder,
        Random random) {
    private static final int OPERATOR_COUNT = 40;

    Operator pickOperator() {
        return new Operator(client, "operator" + random.nextInt(1, OPERATOR_COUNT + 1));
    }

    <T> T pickElement(List<T> elements) {
        return Targets.pickElement(elements, random);
    }

    /** Runs {@code action} on all {@code elements} at the same time, and waits for the results. */
    public static <T> void runConcurrently(List<T> elements, Consumer<T> action) {
        elements.stream()
                .map(element -> CompletableFuture.runAsync(() -> action.accept(element), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
