package io.interlock.generator;

import static io.interlock.core.model.SwitchKind.BREAKER;
import static io.interlock.core.model.SwitchKind.DISCONNECTOR;
import static io.interlock.core.model.SwitchKind.EARTHING_SWITCH;
import static io.interlock.core.model.SwitchKind.LOAD_BREAK_SWITCH;

import io.interlock.core.model.ModelBuilder;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One voltage level of a generated station. It collects circuits, then joins them in one of four layouts.
 *
 * <p>Ids are {@code STATION.KV.BAY.DEVICE}. Q0 is a breaker, Q1 and Q2 are the disconnectors toward the busbars, Q9 is
 * the outgoing disconnector, Q8 the circuit's earthing switch and Q15 a busbar's earthing switch.
 */
final class Switchyard {
    /** The busbar arrangement. */
    enum Layout {
        SINGLE_BUS,
        DOUBLE_BUSBAR,
        RING,
        BREAKER_AND_A_HALF
    }

    private static final int MIN_CIRCUITS_FOR_BUS_SECTIONS = 4;
    private static final int MIN_CIRCUITS_FOR_SHARED_BREAKERS = 3;
    private static final int MAX_RING_CIRCUITS = 6;

    private final ModelBuilder model;
    private final String station;
    private final int nominalKv;
    private final List<BayConnection> circuits = new ArrayList<>();

    Switchyard(ModelBuilder model, String station, int nominalKv) {
        this.model = model;
        this.station = station;
        this.nominalKv = nominalKv;
    }

    /** Adds a bay in service and returns the id of its new terminal node. */
    String addCircuit(String bay, BayConnection.Kind kind) {
        String terminal = addNode(bay, null);
        circuits.add(new BayConnection(bay, terminal, kind, BayConnection.State.IN_SERVICE));
        return terminal;
    }

    /** Adds a second bay that feeds the existing node {@code terminal}. */
    void addParallelCircuit(String bay, String terminal) {
        circuits.add(new BayConnection(bay, terminal, BayConnection.Kind.FEEDER, BayConnection.State.IN_SERVICE));
    }

    /** Adds a line bay with a voltage sensor and returns the id of its new terminal node. */
    String addLineEnd(String line, BayConnection.State state) {
        String terminal = addNode(line, null);
        addSensor(line, terminal);
        circuits.add(new BayConnection(line, terminal, BayConnection.Kind.FEEDER, state));
        return terminal;
    }

    /** Whether the circuits fit {@code layout}. A standby circuit needs a breaker of its own. */
    boolean supportsLayout(Layout layout) {
        boolean canShareBreakers = circuits.size() >= MIN_CIRCUITS_FOR_SHARED_BREAKERS
                && circuits.stream().noneMatch(circuit -> circuit.state() == BayConnection.State.STANDBY);
        return switch (layout) {
            case SINGLE_BUS, DOUBLE_BUSBAR -> true;
            case RING -> canShareBreakers && circuits.size() <= MAX_RING_CIRCUITS;
            case BREAKER_AND_A_HALF -> canShareBreakers;
        };
    }

    /** Adds the busbars and switches that join all circuits. Does nothing if there is no circuit. */
    void buildLayout(Layout layout) {
        if (circuits.isEmpty()) {
            return;
        }
        switch (layout) {
            case SINGLE_BUS -> buildSingleBus();
            case DOUBLE_BUSBAR -> buildDoubleBusbar();
            case RING -> buildRing();
            case BREAKER_AND_A_HALF -> buildBreakerAndAHalf();
        }
    }

    private void buildSingleBus() {
        String firstSection = addBusbar("BB1");
        String secondSection = firstSection;
        if (circuits.size() >= MIN_CIRCUITS_FOR_BUS_SECTIONS) {
            secondSection = addBusbar("BB2");
            addCoupler("BS", firstSection, secondSection);
        }
        for (int index = 0; index < circuits.size(); index++) {
            addFeederBay(circuits.get(index), List.of(index % 2 == 0 ? firstSection : secondSection), 0);
        }
    }

    private void buildDoubleBusbar() {
        List<String> busbars = List.of(addBusbar("BB1"), addBusbar("BB2"));
        addCoupler("BC", busbars.get(0), busbars.get(1));
        for (int index = 0; index < circuits.size(); index++) {
            addFeederBay(circuits.get(index), busbars, index % 2);
        }
    }

    private void buildRing() {
        List<String> junctions = circuits.stream().map(this::addJunction).toList();
        for (int index = 0; index < junctions.size(); index++) {
            addCoupler("R" + (index + 1), junctions.get(index), junctions.get((index + 1) % junctions.size()));
        }
    }

    /** Each diameter has two circuits between breakers A, B and C. An odd last circuit has only A and C. */
    private void buildBreakerAndAHalf() {
        String firstBusbar = addBusbar("BB1");
        String secondBusbar = addBusbar("BB2");
        for (int index = 0; index < circuits.size(); index += 2) {
            String diameter = "D" + (index / 2 + 1);
            String junction = addJunction(circuits.get(index));
            addCoupler(diameter + "A", firstBusbar, junction);
            if (index + 1 < circuits.size()) {
                String secondJunction = addJunction(circuits.get(index + 1));
                addCoupler(diameter + "B", junction, secondJunction);
                junction = secondJunction;
            }
            addCoupler(diameter + "C", junction, secondBusbar);
        }
    }

    private String addBusbar(String name) {
        String busbar = addNode(name, "busbar " + name);
        addSwitch(name, "Q15", EARTHING_SWITCH, busbar, null, false);
        addSensor(name, busbar);
        return busbar;
    }

    /** A closed breaker between two closed disconnectors. */
    private void addCoupler(String bay, String firstNode, String secondNode) {
        String firstInner = addNode(bay + ".n1", null);
        String secondInner = addNode(bay + ".n2", null);
        addSwitch(bay, "Q1", DISCONNECTOR, firstNode, firstInner, true);
        addSwitch(bay, "Q0", BREAKER, firstInner, secondInner, true);
        addSwitch(bay, "Q2", DISCONNECTOR, secondNode, secondInner, true);
    }

    private void addFeederBay(BayConnection circuit, List<String> busbars, int selectedBusbarIndex) {
        String bay = circuit.bay();
        String busbarSide = addNode(bay + ".n1", null);
        for (int index = 0; index < busbars.size(); index++) {
            boolean closed = index == selectedBusbarIndex && circuit.state() != BayConnection.State.EARTHED;
            addSwitch(bay, "Q" + (index + 1), DISCONNECTOR, busbars.get(index), busbarSide, closed);
        }
        SwitchKind kind = circuit.kind() == BayConnection.Kind.LOAD_BREAK_FEEDER ? LOAD_BREAK_SWITCH : BREAKER;
        addSwitch(bay, "Q0", kind, busbarSide, addJunction(circuit), circuit.state() == BayConnection.State.IN_SERVICE);
    }

    /** Adds the outgoing disconnector and earthing switch of {@code circuit}, and returns the node inside them. */
    private String addJunction(BayConnection circuit) {
        boolean earthed = circuit.state() == BayConnection.State.EARTHED;
        String junction = addNode(circuit.bay() + ".n2", null);
        addSwitch(circuit.bay(), "Q9", DISCONNECTOR, junction, circuit.terminalNode(), !earthed);
        if (circuit.kind() != BayConnection.Kind.INFEED) {
            addSwitch(circuit.bay(), "Q8", EARTHING_SWITCH, circuit.terminalNode(), null, earthed);
        }
        return junction;
    }

    private String addNode(String localId, @Nullable String name) {
        String id = qualifyId(localId);
        model.addNode(new Node(id, name, station, nominalKv));
        return id;
    }

    private void addSensor(String bay, String node) {
        model.addSensor(new VoltageSensor(qualifyId(bay + ".VT"), nominalKv + "-" + bay + "-VT", node));
    }

    /** Transmission breakers have a synchro-check relay, so that a split grid can be restored. */
    private void addSwitch(
            String bay, String device, SwitchKind kind, String node1, @Nullable String node2, boolean closed) {
        model.addSwitch(new Switch(
                qualifyId(bay + "." + device),
                nominalKv + "-" + bay + "-" + device,
                station,
                kind,
                node1,
                node2,
                closed ? Position.CLOSED : Position.OPEN,
                kind == BREAKER && nominalKv > GeneratedStation.DISTRIBUTION_KV));
    }

    private String qualifyId(String localId) {
        return station + "." + nominalKv + "." + localId;
    }
}
