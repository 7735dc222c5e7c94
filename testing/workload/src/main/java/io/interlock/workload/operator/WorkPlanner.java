package io.interlock.workload.operator;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.workload.operator.Procedure.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Draws procedures from stations with Zipf-like frequencies, and never assigns one bay to two operators. */
final class WorkPlanner {
    private static final int MAX_DRAW_COUNT = 20;
    private static final int HOT_STATION_COUNT = 5;
    private static final double HOT_STATION_FRACTION = 0.9;

    private final RandomGenerator random;
    private final Map<String, List<Procedure>> sequencesByStation;
    private final Map<String, List<Procedure>> singleOperationsByStation;
    /** The stations that have a switch, busiest first. */
    private final List<String> stations;

    private final Set<String> reservedNodes = new HashSet<>();
    private List<String> hotStations = List.of();

    WorkPlanner(ModelDefinition model, Set<String> closedDevices, RandomGenerator random) {
        if (model.switches().isEmpty()) {
            throw new InvalidInputException("the model has no switch to operate");
        }
        this.random = random;
        ProcedureFinder finder = new ProcedureFinder(model, closedDevices);
        sequencesByStation = finder.findSequences().stream().collect(Collectors.groupingBy(Procedure::getStation));
        singleOperationsByStation =
                finder.findSingleOperations().stream().collect(Collectors.groupingBy(Procedure::getStation));
        stations = new ArrayList<>(singleOperationsByStation.keySet());
        Collections.sort(stations);
        Collections.shuffle(stations, random);
    }

    /** From now on, the stations with the most switches get most of the work. */
    void selectHotStations() {
        hotStations = stations.stream()
                .sorted(Comparator.comparingInt(
                        station -> -getSingleOperations(station).size()))
                .limit(HOT_STATION_COUNT)
                .toList();
    }

    int getStationCount() {
        return stations.size();
    }

    @Nullable
    Procedure reserveSequence() {
        return reserveProcedure(() -> drawSequence(drawBusyStation()));
    }

    @Nullable
    Procedure reserveSequenceAtAnyStation() {
        return reserveProcedure(() -> drawSequence(drawElement(stations)));
    }

    @Nullable
    Procedure reserveWrongDevice() {
        return reserveProcedure(() -> drawElement(getSingleOperations(drawBusyStation())));
    }

    void releaseProcedure(Procedure procedure) {
        procedure.workArea().forEach(reservedNodes::remove);
    }

    /** Returns any step of any sequence, and reserves nothing. */
    Step drawStep() {
        return drawElement(drawSequence(drawBusyStation()).steps());
    }

    Step drawStepAtAnyStation() {
        return drawElement(drawSequence(drawElement(stations)).steps());
    }

    private @Nullable Procedure reserveProcedure(Supplier<Procedure> candidates) {
        for (int draw = 0; draw < MAX_DRAW_COUNT; draw++) {
            Procedure procedure = candidates.get();
            if (procedure.workArea().stream().noneMatch(reservedNodes::contains)) {
                reservedNodes.addAll(procedure.workArea());
                return procedure;
            }
        }
        return null;
    }

    /** The rank is log-uniform, so the frequency of an element is about inversely proportional to its rank. */
    static <T> T drawByRank(List<T> elements, RandomGenerator random) {
        return elements.get(Math.min((int) Math.pow(elements.size() + 1, random.nextDouble()), elements.size()) - 1);
    }

    private String drawBusyStation() {
        return !hotStations.isEmpty() && random.nextDouble() < HOT_STATION_FRACTION
                ? drawElement(hotStations)
                : drawByRank(stations, random);
    }

    private Procedure drawSequence(String station) {
        return drawElement(sequencesByStation.getOrDefault(station, getSingleOperations(station)));
    }

    private List<Procedure> getSingleOperations(String station) {
        return Objects.requireNonNull(singleOperationsByStation.get(station));
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
