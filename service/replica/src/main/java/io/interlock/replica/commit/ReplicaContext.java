package io.interlock.replica.commit;

import io.interlock.replica.ReplicaEnvironment;
import io.interlock.replica.ReplicaMetrics;
import io.interlock.replica.ReplicaSettings;
import io.interlock.replica.tracing.RequestTracer;
import io.interlock.transport.EventLoop;

/** The parts that the components of one replica share. */
public record ReplicaContext(
        ReplicaSettings settings,
        ReplicaEnvironment environment,
        CommittedState committed,
        ReadBarrier readBarrier,
        ReplicaMetrics metrics) {
    public static ReplicaContext create(
            ReplicaSettings settings, ReplicaEnvironment environment, PreloadedState preloaded) {
        return new ReplicaContext(
                settings,
                environment,
                new CommittedState(environment, preloaded),
                new ReadBarrier(environment.stateLoop(), environment.log(), settings.requestTimeoutMs()),
                ReplicaMetrics.registerMeters(environment.meterRegistry()));
    }

    public RequestTracer getTracer() {
        return environment.tracer();
    }

    public EventLoop getLoop() {
        return environment.stateLoop();
    }
}
