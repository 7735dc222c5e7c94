package io.interlock.generator;

import static io.interlock.core.Ranges.checkRange;
import static io.interlock.core.model.SwitchKind.BREAKER;
import static io.interlock.core.model.SwitchKind.DISCONNECTOR;
import static io.interlock.core.model.SwitchKind.EARTHING_SWITCH;
import static io.interlock.core.model.SwitchKind.LOAD_BREAK_SWITCH;

import io.interlock.core.model.ModelBuilder;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Branch;
import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Station;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Generates a distribution grid. Each primary station has an infeed from one transmission network, and eight radial
 * feeders. A feeder is a series of ring main units, and meets a feeder of the next primary at a normally open point.
 *
 * <pre>
 * P1.BB -Q1-Q0- line -Q1- BB -Q2- line ... -Q1- BB -Q2 (open)- line -Q2- BB ... -Q0-Q1- P2.BB
 *                         |Q0: load
 * </pre>
 *
 * A feeder and its units form one station, as they do behind one data concentrator.
 */
public final class RadialGridGenerator {
    /** Gives about 100,000 switches. */
    public static final int LARGE_PRIMARY_COUNT = 82;

    private static final int MAX_PRIMARY_COUNT = 1000;
    private static final int FEEDERS_PER_PRIMARY = 8;
    private static final int MIN_UNIT_COUNT = 10;
    private static final int MAX_UNIT_COUNT = 50;
    private static final int NOMINAL_KV = 11;

    private final ModelBuilder model = new ModelBuilder();
    private final Random random;
    private final PlaceNames names;
    private int lineCount;

    private RadialGridGenerator(long seed) {
        random = new Random(seed);
        names = new PlaceNames(random);
    }

    /** Generates about 1,220 switches and nine stations for each primary. Equal arguments give equal models. */
    public static ModelDefinition generate(int primaryCount, long seed) {
        checkRange("the number of primary stations", primaryCount, 1, MAX_PRIMARY_COUNT);
        RadialGridGenerator generator = new RadialGridGenerator(seed);
        List<String> feederEnds = new ArrayList<>();
        for (int index = 0; index < primaryCount; index++) {
            feederEnds.addAll(generator.addPrimary("P" + (index + 1), generator.names.getName(index)));
        }
        for (int index = 1; index < feederEnds.size(); index += 2) {
            generator.addLine(
                    feederEnds.get(index), feederEnds.get((index + FEEDERS_PER_PRIMARY - 1) % feederEnds.size()));
        }
        return generator.model.build();
    }

    /** Returns the last node of each feeder. Every second feeder is open there. */
    private List<String> addPrimary(String station, String name) {
        model.addStation(new Station(station, name));
        String busbar = addBusbar(station, "BB");
        String infeed = addNode(station, "G");
        model.addSource(new Source(station + ".G1", name + " infeed", infeed, "Transmission"));
        addSwitch(station, "G.Q0", BREAKER, infeed, busbar, true);
        List<String> feederEnds = new ArrayList<>();
        for (int number = 1; number <= FEEDERS_PER_PRIMARY; number++) {
            String bay = "F" + number;
            String inner = addNode(station, bay + ".n1");
            String end = addNode(station, bay + ".n2");
            addSwitch(station, bay + ".Q1", DISCONNECTOR, busbar, inner, true);
            addSwitch(station, bay + ".Q0", BREAKER, inner, end, true);
            addSwitch(station, bay + ".Q8", EARTHING_SWITCH, end, null, false);
            model.addStation(new Station(station + bay, name + " feeder " + number));
            int unitCount = MIN_UNIT_COUNT + random.nextInt(MAX_UNIT_COUNT - MIN_UNIT_COUNT + 1);
            for (int unit = 1; unit <= unitCount; unit++) {
                end = addRingMainUnit(station + bay, "U" + unit, end, unit < unitCount || number % 2 == 1);
            }
            feederEnds.add(end);
        }
        return feederEnds;
    }

    /** Returns the outgoing node. */
    private String addRingMainUnit(String station, String unit, String previousEnd, boolean isOutputClosed) {
        String input = addNode(station, unit + ".in");
        String busbar = addBusbar(station, unit + ".BB");
        String output = addNode(station, unit + ".out");
        String terminal = addNode(station, unit + ".T");
        addLine(previousEnd, input);
        addSwitch(station, unit + ".Q1", LOAD_BREAK_SWITCH, input, busbar, true);
        addSwitch(station, unit + ".Q2", LOAD_BREAK_SWITCH, busbar, output, isOutputClosed);
        addSwitch(station, unit + ".Q0", BREAKER, busbar, terminal, true);
        addSwitch(station, unit + ".Q81", EARTHING_SWITCH, input, null, false);
        addSwitch(station, unit + ".Q82", EARTHING_SWITCH, output, null, false);
        model.addLoad(new Load(station + "." + unit + ".F", null, terminal));
        return output;
    }

    private void addLine(String firstNode, String secondNode) {
        model.addLine(new Branch("L" + ++lineCount, null, List.of(firstNode, secondNode)));
    }

    private String addBusbar(String station, String localId) {
        String busbar = addNode(station, localId);
        model.addSensor(new VoltageSensor(busbar + ".VT", null, busbar));
        return busbar;
    }

    private String addNode(String station, String localId) {
        model.addNode(new Node(station + "." + localId, null, station, NOMINAL_KV));
        return station + "." + localId;
    }

    private void addSwitch(
            String station, String localId, SwitchKind kind, String node1, @Nullable String node2, boolean closed) {
        model.addSwitch(new Switch(
                station + "." + localId,
                localId.replace('.', '-'),
                station,
                kind,
                node1,
                node2,
                closed ? Position.CLOSED : Position.OPEN,
                false));
    }
}
