package io.interlock.replica.supervision;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Event;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Observation;
import io.interlock.core.api.Outcome;
import io.interlock.core.state.Effects;
import io.interlock.protocol.codec.ExtensibleCodes;
import io.interlock.replica.CommitListener;
import io.interlock.replica.commit.ReplicaContext;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts committed alarms, movements and observations. */
public final class SupervisionMetrics implements CommitListener {
    private final ReplicaContext context;
    private final Map<Movement.Cause, Counter> movements = new EnumMap<>(Movement.Cause.class);
    private final Map<Outcome, Counter> observations = new EnumMap<>(Outcome.class);
    private final Map<String, AlarmCode> activeCodeByAlarm = new ConcurrentHashMap<>();

    public SupervisionMetrics(ReplicaContext context) {
        this.context = context;
        MeterRegistry registry = context.environment().meterRegistry();
        for (AlarmCode code : ExtensibleCodes.listSentCodes(AlarmCode.class)) {
            Gauge.builder("interlock.alarms.active", () -> Collections.frequency(activeCodeByAlarm.values(), code))
                    .description("Stations with an active alarm")
                    .tag("code", code.name())
                    .register(registry);
        }
        for (Movement.Cause cause : Movement.Cause.values()) {
            movements.put(
                    cause,
                    Counter.builder("interlock.movements")
                            .description("Archived movements of switches")
                            .tag("cause", cause.name())
                            .register(registry));
        }
        for (Outcome outcome : List.of(Outcome.PERMITTED, Outcome.REFUSED)) {
            observations.put(
                    outcome,
                    Counter.builder("interlock.observations")
                            .description("Movements checked in shadow mode")
                            .tag("outcome", outcome.name())
                            .register(registry));
        }
    }

    @Override
    public void onCommit(long networkVersion, Effects effects) {
        for (Event event : effects.events()) {
            switch (event.resource()) {
                case Alarm alarm -> trackAlarm(alarm);
                case Movement movement ->
                    requireNonNull(movements.get(movement.cause())).increment();
                case Observation observation ->
                    requireNonNull(observations.get(observation.outcome())).increment();
                default -> {}
            }
        }
    }

    @Override
    public void onSnapshotInstalled(long networkVersion) {
        activeCodeByAlarm.clear();
        context.committed().getState().getAlarms().forEach(this::trackAlarm);
    }

    private void trackAlarm(Alarm alarm) {
        activeCodeByAlarm.compute(alarm.id(), (id, code) -> alarm.state() == Alarm.State.ACTIVE ? alarm.code() : null);
    }
}
