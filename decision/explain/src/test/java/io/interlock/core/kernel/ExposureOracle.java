package io.interlock.core.kernel;

import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.InseparableNodes;
import io.interlock.core.model.SwitchKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Evaluates the definition of an {@link Exposure} of one permit to one command, with flood fills in every world. */
final class ExposureOracle {
    private final Facts facts;
    private final GridModel model;
    private final SwitchMovement command;
    private final SwitchMovement permit;
    private final List<WorldSet> worlds;

    ExposureOracle(Facts facts, SwitchMovement command, SwitchMovement permit) {
        this.facts = facts;
        this.command = command;
        this.permit = permit;
        model = facts.getModel();
        Stream<WorldSet> assigned = Stream.of(new WorldSet(facts));
        for (int point = 0; point < model.getPoints().size(); point++) {
            if (facts.hasAnyFlag(point, Status.UNKNOWN | Status.PERMITS)) {
                IntList points = IntList.of(point);
                assigned = assigned.flatMap(
                        world -> Stream.of(world.withValues(points, false), world.withValues(points, true)));
            }
        }
        worlds = assigned.toList();
    }

    boolean isExposed(Exposure exposure) {
        return worlds.stream().anyMatch(world -> isExposedIn(world, exposure));
    }

    private boolean isExposedIn(WorldSet world, Exposure exposure) {
        Frame open = Frame.CONDUCTING.withView(exposure.view()).withPosition(command.device(), false);
        IntList side1 = listComponent(world, open, command.node1());
        if (command.isEarthingSwitch()) {
            return command.isClose()
                    && (exposure.supplied() & Feature.EARTH) != 0
                    && isNearSide(world, open, exposure, side1);
        }
        if (exposure.extent() == Exposure.Extent.ADJACENT) {
            return isNearSide(world, open, exposure, side1)
                    || isNearSide(world, open, exposure, listComponent(world, open, command.node2()));
        }
        if (side1.contains(command.node2())
                || !listComponent(world, open.withPosition(command.device(), true), command.node1())
                        .contains(command.node2())) {
            return false;
        }
        IntList side2 = listComponent(world, open, command.node2());
        return (isNearSide(world, open, exposure, side1) && isFarSide(world, open, exposure, side2))
                || (isNearSide(world, open, exposure, side2) && isFarSide(world, open, exposure, side1));
    }

    private boolean isNearSide(WorldSet world, Frame open, Exposure exposure, IntList side) {
        boolean isSymmetric = exposure.lacking() == Feature.NONE && exposure.extent() == Exposure.Extent.BOTH_SIDES;
        return (isSymmetric
                        ? isFarSide(world, open, exposure, side)
                        : !hasFeature(world, open, side, exposure.lacking()))
                && ((exposure.lacking() & Feature.UNHELD_LOAD) == 0 || hasHoldWithInseparableLoads(world, open, side))
                && (exposure.extent() != Exposure.Extent.CERTAINLY_LACKING
                        || !hasFeature(
                                world,
                                open.withMode(Mode.UNCOMMANDED_ACTIVE),
                                listComponent(world, open.withMode(Mode.UNCOMMANDED_ACTIVE), side.getInt(0)),
                                exposure.lacking()))
                && hasPermit(world, exposure.extent(), side);
    }

    private boolean isFarSide(WorldSet world, Frame open, Exposure exposure, IntList side) {
        if (exposure.supplied() == Feature.NONE) {
            return listComponent(world, open.withMode(Mode.POSSIBLE), command.node1())
                            .contains(command.node2())
                    && hasPermit(world, exposure.extent(), side);
        }
        return hasFeature(world, open, side, exposure.supplied())
                && (exposure.extent() != Exposure.Extent.BOTH_LACKING
                        || !hasFeature(world, open, side, exposure.lacking()))
                && (exposure.extent() != Exposure.Extent.BOTH_SIDES || hasTerminal(side));
    }

    private boolean hasHoldWithInseparableLoads(WorldSet world, Frame open, IntList zone) {
        IntList loads = IntArrayList.toList(
                zone.intStream().filter(node -> !model.getNodeLoads(node).isEmpty()));
        return hasFeature(world, open, zone, Feature.HOLD)
                && loads.intStream()
                        .allMatch(
                                node -> InseparableNodes.findAround(model, node).containsAll(loads));
    }

    private boolean hasPermit(WorldSet world, Exposure.Extent extent, IntList side) {
        Frame after = command.getFrameAfter();
        Frame bay = after.withView(View.WITHOUT_BREAKERS).withPosition(command.device(), true);
        return hasTerminal(side)
                || switch (extent) {
                    case TERMINAL, CERTAINLY_LACKING, BOTH_LACKING, BOTH_SIDES, ADJACENT -> false;
                    case TRAVELING ->
                        streamDisconnectorTerminals(side, Status.IN_TRAVEL)
                                .mapToObj(node -> listComponent(world, after, node))
                                .anyMatch(nodes ->
                                        hasTerminal(nodes) && !hasFeature(world, after, nodes, Feature.SOURCE));
                    case BAY ->
                        streamDisconnectorTerminals(side, Status.UNKNOWN)
                                .anyMatch(node -> hasTerminal(listComponent(world, bay, node)));
                };
    }

    /** Returns both terminals of each disconnector at {@code side} that has {@code statusFlag}. */
    private IntStream streamDisconnectorTerminals(IntList side, int statusFlag) {
        return IntStream.range(0, model.getSwitchCount())
                .filter(device ->
                        model.getSwitchKind(device) == SwitchKind.DISCONNECTOR && facts.hasAnyFlag(device, statusFlag))
                .filter(this::mayCarryCurrent)
                .filter(device -> side.contains(model.getNode1(device)) || side.contains(model.getNode2(device)))
                .flatMap(device -> IntStream.of(model.getNode1(device), model.getNode2(device)));
    }

    /** With every uncertain switch and that of the command closed, each terminal has an infeed or a further node. */
    private boolean mayCarryCurrent(int disconnector) {
        Frame widest = Frame.CONDUCTING
                .withMode(Mode.POSSIBLE)
                .withPosition(command.device(), true)
                .withPosition(disconnector, false);
        WorldSet world = new WorldSet(facts);
        return IntStream.of(model.getNode1(disconnector), model.getNode2(disconnector))
                .mapToObj(node -> listComponent(world, widest, node))
                .allMatch(nodes -> nodes.size() > 1
                        || hasFeature(world, widest, nodes, Feature.INFEED | Feature.FOLLOWING_SOURCE));
    }

    private boolean hasTerminal(IntList nodes) {
        return nodes.contains(permit.node1()) || nodes.contains(permit.node2());
    }

    private static boolean hasFeature(WorldSet world, Frame frame, IntList nodes, int features) {
        return nodes.intStream().anyMatch(node -> world.hasFeature(frame, node, features, Truth.TRUE));
    }

    private IntList listComponent(WorldSet world, Frame frame, int start) {
        Adjacency adjacency = model.getAdjacency();
        IntList nodes = IntArrayList.of(start);
        for (int index = 0; index < nodes.size(); index++) {
            int node = nodes.getInt(index);
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                if (world.getEdgeValue(frame, edge) == Truth.TRUE && !nodes.contains(adjacency.getTarget(edge))) {
                    nodes.add(adjacency.getTarget(edge));
                }
            }
        }
        return nodes;
    }
}
