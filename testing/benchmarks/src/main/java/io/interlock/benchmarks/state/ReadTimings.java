package io.interlock.benchmarks.state;

import io.interlock.console.view.ElementResolver;
import io.interlock.console.view.GridView;
import io.interlock.console.view.ModelSearch;
import io.interlock.console.view.StationView;
import io.interlock.core.analysis.GridScanner;
import io.interlock.core.api.Request;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.core.planning.Risks;
import io.interlock.core.planning.outage.Planner;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.generator.GridGenerator;
import io.interlock.generator.GridLoading;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.protocol.http.SearchHit;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.HdrHistogram.Histogram;

/**
 * Times the reads of a console, as thread CPU time and allocation. The state has a permit and two tags for each station, and
 * changes between the reads. Arguments: the station count, and optionally a regular expression for the reads to time.
 * {@code -Dloading=true} adds ratings, but no measurements.
 */
public final class ReadTimings {
    private static final com.sun.management.ThreadMXBean THREADS =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final Random random = new Random(1);
    private final ModelDefinition model;
    private final InProcessLeader leader;
    private final InterlockState reader;
    private final String selection;

    private ReadTimings(int stationCount, String selection) {
        this.selection = selection;
        ModelDefinition plain = GridGenerator.generate(stationCount, 1);
        model = Boolean.getBoolean("loading") ? GridLoading.addToModel(plain) : plain;
        leader = new InProcessLeader(ModelCodec.encodeModel(model), new ModelCache(ModelCodec::decodeModel));
        for (int index = 0; index < 2 * stationCount; index++) {
            String device = drawElement(model.switches()).id();
            leader.submitRequest(
                    "first", new Request.AddTag(null, TagKind.DO_NOT_OPERATE, device, null, null, "timing"));
        }
        while (leader.getState().getOutstandingPermitCount() < stationCount) {
            requestPermit();
        }
        reader = leader.getState().copy();
    }

    public static void main(String[] arguments) {
        new ReadTimings(Integer.parseInt(arguments[0]), arguments.length > 1 ? arguments[1] : ".*").timeReads();
    }

    private void timeReads() {
        timeRead("preview", 300, state -> {
            Switch device = drawElement(model.switches());
            return Risks.previewCommand(
                    state, new WhatIfRequest(device.id(), selectAction(device), false, null, false));
        });
        timeRead("station view", 100, state -> StationView.describeStation(state, drawStation()));
        timeRead("search for a switch", 50, state -> {
            Switch device = drawElement(model.switches());
            return ModelSearch.findElements(state.getModel(), Objects.requireNonNull(device.name()));
        });
        timeRead("search for a station", 50, state -> {
            String name = Objects.requireNonNull(drawElement(model.stations()).name());
            return ModelSearch.findElements(state.getModel(), name.substring(0, 1 + random.nextInt(name.length())));
        });
        timeRead("line plan", 200, state -> {
            String line = drawElement(model.lines()).id();
            return Planner.createPlan(
                    state, new PlanRequest(PlanRequest.Goal.ISOLATE_AND_EARTH, PlanRequest.Equipment.LINE, line));
        });
        timeRead("round of 90 station streams", 20, state -> {
            GridView view = new GridView(state);
            return model.stations().stream()
                    .limit(90)
                    .map(station -> view.getStation(station.id()))
                    .toList();
        });
        GridScanner scanner = new GridScanner();
        timeRead("alarm scan", 20, state -> Optional.ofNullable(scanner.scanGrid(state)));
        timeRead("name resolution", 20, state -> {
            int device = random.nextInt(state.getModel().getSwitchCount());
            return ElementResolver.findElements(
                    state.getModel(),
                    Set.of(SearchHit.Kind.SWITCH),
                    List.of(state.getModel().describePoint(device)),
                    null);
        });
        timeRead("round of an overview stream", 20, state -> new GridView(state).getOverview(null));
    }

    /** The first {@code count} calls are the warm-up. */
    private void timeRead(String label, int count, Function<InterlockState, ?> read) {
        if (!label.matches(selection)) {
            return;
        }
        Histogram durationsUs = new Histogram(3);
        long allocatedBytes = 0;
        long firstUs = 0;
        for (int index = -count; index < count; index++) {
            requestPermit();
            long startBytes = THREADS.getCurrentThreadAllocatedBytes();
            long startNs = THREADS.getCurrentThreadCpuTime();
            reader.moveToVersion(leader.getState().publishVersion());
            Objects.requireNonNull(read.apply(reader));
            long durationUs = (THREADS.getCurrentThreadCpuTime() - startNs) / 1000;
            firstUs = index == -count ? durationUs : firstUs;
            if (index >= 0) {
                durationsUs.recordValue(durationUs);
                allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
            }
        }
        System.out.printf(
                "%-28s first %8.1f ms, p50 %7.2f, p90 %7.2f, max %7.2f; %,9d kB each%n",
                label,
                firstUs / 1e3,
                durationsUs.getValueAtPercentile(50) / 1e3,
                durationsUs.getValueAtPercentile(90) / 1e3,
                durationsUs.getMaxValue() / 1e3,
                allocatedBytes / count / 1000);
    }

    private void requestPermit() {
        Switch device = drawElement(model.switches());
        leader.submitRequest(
                "first", new Request.Command("timing", device.id(), selectAction(device), false, null, false));
    }

    private static Action selectAction(Switch device) {
        return device.normalPosition() == Position.OPEN ? Action.CLOSE : Action.OPEN;
    }

    private String drawStation() {
        return drawElement(model.stations()).id();
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
