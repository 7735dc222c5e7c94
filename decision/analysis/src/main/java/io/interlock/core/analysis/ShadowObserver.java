package io.interlock.core.analysis;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Movement;
import io.interlock.core.api.Observation;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.decider.StateQueries;
import io.interlock.core.decider.check.SafetyChecker;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.AppliedEntry;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.supervision.AwaitedCommand;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks each movement at a station in shadow mode as a command, on the version before it. It may run on any thread, at
 * any distance behind the log.
 */
public final class ShadowObserver {
    /** Exceeds the number of changes in one entry. */
    private static final long SEQUENCES_PER_VERSION = 1 << 22;

    private static final Set<Reading> TRAVEL_READINGS =
            EnumSet.of(Reading.INTERMEDIATE, Reading.FAULTY, Reading.UNCONFIRMED);

    private final InterlockState state;
    private final Map<String, Departure> departureByDevice = new HashMap<>();

    /** {@code sequence} orders the movements, and is equal on all replicas. */
    public record Result(long sequence, Observation observation) {}

    /** {@code isCertain} is false until travel is reported, because other unknown readings only suggest a departure. */
    private record Departure(
            Action action, List<Reason> reasons, long networkVersion, long logTimeMs, boolean isCertain) {
        Departure markCertain() {
            return new Departure(action, reasons, networkVersion, logTimeMs, true);
        }
    }

    private record Arrival(int device, int indexInEntry, Departure departure) {}

    /** Creates an observer that owns {@code state}, and moves it to the versions that it reads. */
    public ShadowObserver(InterlockState state) {
        this.state = state;
    }

    /** Returns false if {@link #observeEntry} would ignore {@code applied}. */
    public static boolean mayReportMovement(AppliedEntry applied) {
        EntryContent content = applied.entry().content();
        return (content instanceof EntryContent.Telemetry || content instanceof EntryContent.Streams)
                && !applied.effects().reportedChanges().isEmpty();
    }

    /** Takes the next entry. The movements that start in it beyond {@code maxCheckCount} stay unobserved. */
    public List<Result> observeEntry(AppliedEntry applied, int maxCheckCount) {
        if (!mayReportMovement(applied)) {
            return List.of();
        }
        state.moveToVersion(applied.predecessor());
        EntryScan scan = new EntryScan(maxCheckCount);
        applied.effects().reportedChanges().forEach(change -> scan.scanValue(change.point(), change.current()));
        state.moveToVersion(applied.successor());
        return scan.arrivals.stream().map(this::createResult).toList();
    }

    private Result createResult(Arrival arrival) {
        Departure departure = arrival.departure();
        Movement last = requireNonNull(state.findLastMovement(arrival.device()));
        return new Result(
                state.getVersion() * SEQUENCES_PER_VERSION + arrival.indexInEntry(),
                new Observation(
                        last.device(),
                        last.station(),
                        departure.action(),
                        departure.reasons().isEmpty() ? Outcome.PERMITTED : Outcome.REFUSED,
                        departure.reasons(),
                        departure.networkVersion(),
                        last.action() == departure.action() ? last.cause() : Movement.Cause.UNCOMMANDED,
                        last.networkVersion(),
                        last.wallTimeMs()));
    }

    /** Finds the movements in one entry while the state is still that before it. */
    private final class EntryScan {
        final List<Arrival> arrivals = new ArrayList<>();
        private final GridModel model = state.getModel();
        private final Map<Integer, SwitchState> switchStates = new HashMap<>();
        private int remainingCheckCount;
        private int movementCount;

        /** {@code mayBeTravelling} is false after a known position, and after a reading that says nothing about the position. */
        private record SwitchState(@Nullable Reading lastKnown, boolean mayBeTravelling) {}

        EntryScan(int maxCheckCount) {
            remainingCheckCount = maxCheckCount;
        }

        void scanValue(int point, Reading value) {
            if (!model.isSwitch(point)
                    || !state.getSupervision()
                            .getPilot()
                            .isShadow(model.getSwitch(point).station())) {
                return;
            }
            SwitchState previous = switchStates.computeIfAbsent(
                    point,
                    key -> new SwitchState(
                            state.getSupervision().findKnownValue(point, state.getTables()),
                            TRAVEL_READINGS.contains(
                                    state.getTables().stations().getReported(point))));
            Reading origin = previous.lastKnown();
            boolean isKnown = !value.isUnknown();
            boolean mayBeTravelling = TRAVEL_READINGS.contains(value);
            switchStates.put(point, new SwitchState(isKnown ? value : origin, mayBeTravelling));
            String device = model.getPoints().getId(point);
            if (origin == null || value == origin) {
                departureByDevice.remove(device);
                return;
            }
            Departure earlier = departureByDevice.get(device);
            boolean needsCheck = earlier == null ? !previous.mayBeTravelling() : isOutdated(earlier, point, value);
            if (needsCheck) {
                departureByDevice.compute(
                        device,
                        (key, outdated) -> (isKnown || mayBeTravelling) && remainingCheckCount-- > 0
                                ? checkDeparture(point, origin)
                                : null);
            }
            if (value == Reading.INTERMEDIATE) {
                departureByDevice.computeIfPresent(device, (key, departure) -> departure.markCertain());
            }
            if (isKnown) {
                Departure departure = departureByDevice.remove(device);
                if (departure != null) {
                    arrivals.add(new Arrival(point, movementCount, departure));
                }
                movementCount++;
            }
        }

        /** Returns whether {@code value} shows that {@code device} had not started to move at {@code departure}. */
        private boolean isOutdated(Departure departure, int device, Reading value) {
            if (departure.isCertain()) {
                return false;
            }
            long maxAgeMs = value == Reading.INTERMEDIATE
                    ? StationLink.MAX_AGE_MS
                    : OperatingTimes.computeOperatingTimeMs(model.getSwitchKind(device), false);
            return value == Reading.NEVER_REPORTED
                    || value == Reading.BAD_QUALITY
                    || state.getLogTimeMs() - departure.logTimeMs() > maxAgeMs;
        }

        private Departure checkDeparture(int device, Reading origin) {
            ModelDefinition.Switch definition = model.getSwitch(device);
            Action action = origin == Reading.OPEN ? Action.CLOSE : Action.OPEN;
            boolean synchronize =
                    state.getSupervision().getAwaitedCommands(definition.station(), state.getLogTimeMs()).stream()
                            .filter(command -> command.device().equals(definition.id()) && command.action() == action)
                            .map(AwaitedCommand::synchronize)
                            .reduce(false, (earlier, later) -> later);
            TopologyState topology = state.getTopology();
            Reading reading = topology.getReading(device);
            boolean isFresh =
                    state.getStationLink(model.getPointStation(device)).status() == StationLink.Status.FRESH;
            // The two differ if the switch reached its origin in this entry, as a reclosing breaker may.
            topology.setReading(device, isFresh ? origin : reading);
            SafetyChecker checker = StateQueries.createChecker(state, topology);
            List<Reason> reasons =
                    checker
                            .checkCommand(checker.resolveCommand(definition.id(), action, synchronize))
                            .reasons()
                            .stream()
                            .filter(reason -> reason.code() != ReasonCode.ADDRESS_UNVERIFIED)
                            .toList();
            topology.setReading(device, reading);
            return new Departure(action, reasons, state.getVersion(), state.getLogTimeMs(), false);
        }
    }
}
