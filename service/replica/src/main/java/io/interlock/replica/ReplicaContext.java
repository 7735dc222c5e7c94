package io.interlock.replica;

import io.interlock.replica.commit.CommittedState;
import io.interlock.replica.monitoring.ReplicaMetrics;
import io.interlock.replica.reads.ReadBarrier;
import io.interlock.transport.EventLoop;

/** The parts that the components of one replica share. */
public record ReplicaContext(
        ReplicaSettings settings,
        ReplicaEnvironment environment,
        CommittedState committed,
        ReadBarrier readBarrier,
        ReplicaMetrics metrics) {
    public static ReplicaContext create(ReplicaSettings settings, ReplicaEnvironment environment) {
        return new ReplicaContext(
                settings,
                environment,
                new CommittedState(environment),
                new ReadBarrier(environment.stateLoop(), environment.log(), settings.requestTimeoutMs()),
                ReplicaMetrics.registerMeters(environment.meterRegistry()));
    }

    public EventLoop getLoop() {
        return environment.stateLoop();
    }
}
