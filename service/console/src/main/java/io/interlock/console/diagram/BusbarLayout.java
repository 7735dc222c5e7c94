package io.interlock.console.diagram;

import static java.util.Objects.requireNonNull;

import io.interlock.console.diagram.Bay.Leg;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Draws any switchyard as horizontal busbars with vertical bays: infeeds above, other feeders below,
 * and bus-section switches in line with their busbars.
 */
final class BusbarLayout {
    private static final int ROW_PITCH = 34;
    private static final int BAY_CLEARANCE = 18;
    private static final int LABEL_OVERHANG = 52;
    private static final int END_OVERHANG = 20;

    /** A bay moves to the other side of the busbars once its usual side is longer by this much. */
    private static final int MAX_IMBALANCE = 420;

    /** The extent of a busbar. Busbars that bus-section switches join in line share their {@code strand}. */
    private static final class Bar {
        final IntSummaryStatistics xRange = new IntSummaryStatistics();
        List<Bar> strand = new ArrayList<>(List.of(this));
        int row = -1;

        int getY() {
            return row * ROW_PITCH;
        }

        /** Reserves space for the label of a busbar without bays, which starts at {@code defaultX} if it has no position. */
        void ensureMinimumLength(int defaultX) {
            if (xRange.getCount() == 0) {
                xRange.accept(defaultX);
            }
            xRange.accept(xRange.getMin() + LABEL_OVERHANG);
        }

        boolean overlapsStrand(Bar other) {
            return strand.getFirst().xRange.getMin()
                            <= other.strand.getLast().xRange.getMax()
                    && other.strand.getFirst().xRange.getMin()
                            <= strand.getLast().xRange.getMax();
        }
    }

    private record BusSection(Bar leftBar, int x, Chain chain) {}

    private final Canvas canvas = new Canvas();
    private final Map<Vertex, Bar> bars = new LinkedHashMap<>();
    private final List<Bay> upperBays = new ArrayList<>();
    private final List<Bay> lowerBays = new ArrayList<>();
    private final List<BusSection> busSections = new ArrayList<>();
    private int upperX;
    private int lowerX;

    /** The end of the last bay. Bus sections that follow it start here, one above the other. */
    private int bayEndX;

    private BusbarLayout() {}

    static Canvas draw(List<Vertex> switchyard) {
        Set<Vertex> busbars = BusbarDetector.findBusbars(switchyard);
        BusbarLayout layout = new BusbarLayout();
        for (Vertex busbar : busbars) {
            layout.bars.put(busbar, new Bar());
            busbar.moveShuntsToStub();
            List.copyOf(busbar.edges).stream()
                    .filter(edge -> busbars.contains(edge.getOpposite(busbar)))
                    .forEach(busbar::moveEdgeToStub);
        }
        layout.positionBays(BayOrder.groupAndSort(Bay.findBays(switchyard, busbars)));
        layout.drawAll(layout.assignRows());
        return layout.canvas;
    }

    private void positionBays(List<List<Bay>> groups) {
        Set<Bay> remaining = new HashSet<>();
        groups.forEach(remaining::addAll);
        for (List<Bay> group : groups) {
            if (group.getFirst().getRoots().stream()
                    .anyMatch(root -> getBar(root).xRange.getCount() == 0)) {
                upperX = Math.max(upperX, lowerX);
                lowerX = upperX;
            }
            for (Bay bay : interleaveSides(group)) {
                remaining.remove(bay);
                Chain chain = findBusSection(bay, remaining);
                if (chain == null) {
                    positionBay(bay);
                } else {
                    positionBusSection(chain);
                }
            }
        }
    }

    private static List<Bay> interleaveSides(List<Bay> group) {
        List<Bay> ordered =
                new ArrayList<>(group.stream().filter(bay -> !bay.hasInfeed()).toList());
        List<Bay> infeeds = group.stream().filter(Bay::hasInfeed).toList();
        for (int index = 0; index < infeeds.size(); index++) {
            ordered.add(Math.min(2 * index, ordered.size()), infeeds.get(index));
        }
        return ordered;
    }

    /** Returns the switches of {@code bay} if they lead in series from the end of one busbar to the start of another. */
    private @Nullable Chain findBusSection(Bay bay, Set<Bay> remaining) {
        if (bay.getRoots().size() != 2
                || !bay.getVertices().stream()
                        .allMatch(vertex ->
                                vertex.edges.size() == 2 && vertex.terminals.isEmpty() && vertex.shunts.isEmpty())) {
            return null;
        }
        for (Leg leg : bay.getLegs()) {
            Chain chain = Chain.trace(leg.root(), leg.edge(), Set.copyOf(bay.getVertices()), bars.keySet());
            if (getBar(chain.vertices().getLast()).xRange.getCount() == 0
                    && remaining.stream().noneMatch(other -> other.getRoots().contains(leg.root()))) {
                return chain;
            }
        }
        return null;
    }

    private void positionBay(Bay bay) {
        int preference = 0;
        if (!bay.getTerminals().isEmpty()) {
            preference = bay.hasInfeed() ? MAX_IMBALANCE : -MAX_IMBALANCE;
        }
        if (upperX - lowerX < preference) {
            upperX = bay.moveTo(upperX);
            upperBays.add(bay);
        } else {
            lowerX = bay.moveTo(lowerX + Bay.GRID_PITCH / 2) - Bay.GRID_PITCH / 2;
            lowerBays.add(bay);
        }
        for (Leg leg : bay.getLegs()) {
            getBar(leg.root()).xRange.accept(bay.getLegX(leg) - LABEL_OVERHANG);
            getBar(leg.root()).xRange.accept(bay.getLegX(leg) + END_OVERHANG);
            bayEndX = Math.max(bayEndX, bay.getLegX(leg) + LABEL_OVERHANG);
        }
    }

    private void positionBusSection(Chain chain) {
        Bar left = getBar(chain.vertices().getFirst());
        Bar right = getBar(chain.vertices().getLast());
        left.ensureMinimumLength(bayEndX);
        int startX = Math.max(left.xRange.getMax(), bayEndX);
        int endX = drawBusSection(new Canvas(), chain, startX, 0);
        left.xRange.accept(startX);
        right.xRange.accept(endX);
        left.strand.add(right);
        right.strand = left.strand;
        busSections.add(new BusSection(left, startX, chain));
        upperX = Math.max(
                Math.max(upperX, lowerX), Math.ceilDiv(endX + LABEL_OVERHANG, Bay.GRID_PITCH) * Bay.GRID_PITCH);
        lowerX = upperX;
    }

    /** Gives each strand the first row in which it overlaps no other. Returns the y of the last row. */
    private int assignRows() {
        int lastY = 0;
        bars.values().forEach(bar -> bar.ensureMinimumLength(0));
        for (Bar bar : bars.values()) {
            if (bar.row < 0) {
                List<Integer> usedRows = bars.values().stream()
                        .filter(bar::overlapsStrand)
                        .map(other -> other.row)
                        .toList();
                int row = 0;
                while (usedRows.contains(row)) {
                    row++;
                }
                for (Bar member : bar.strand) {
                    member.row = row;
                }
                lastY = Math.max(lastY, bar.getY());
            }
        }
        return lastY;
    }

    /** Extends the outermost busbars of each row to the same ends, if they are close, which also aligns their labels. */
    private void alignBusbarEnds() {
        IntSummaryStatistics total = new IntSummaryStatistics();
        bars.values().forEach(bar -> total.combine(bar.xRange));
        for (List<Bar> row : bars.values().stream()
                .collect(Collectors.groupingBy(bar -> bar.row))
                .values()) {
            List<Bar> sorted = row.stream()
                    .sorted(Comparator.comparingInt(bar -> bar.xRange.getMin()))
                    .toList();
            if (sorted.getFirst().xRange.getMin() - total.getMin() < MAX_IMBALANCE) {
                sorted.getFirst().xRange.accept(total.getMin());
            }
            if (total.getMax() - sorted.getLast().xRange.getMax() < MAX_IMBALANCE) {
                sorted.getLast().xRange.accept(total.getMax());
            }
        }
    }

    private void drawAll(int lastRowY) {
        alignBusbarEnds();
        bars.forEach((vertex, bar) -> canvas.addBusbar(vertex, bar.xRange.getMin(), bar.xRange.getMax(), bar.getY()));
        for (BusSection section : busSections) {
            drawBusSection(
                    canvas, section.chain(), section.x(), section.leftBar().getY());
        }
        drawBays(upperBays, -BAY_CLEARANCE, Direction.UP);
        drawBays(lowerBays, lastRowY + BAY_CLEARANCE, Direction.DOWN);
    }

    private void drawBays(List<Bay> bays, int baseY, Direction direction) {
        for (Bay bay : bays) {
            for (Leg leg : bay.getLegs()) {
                int x = bay.getLegX(leg);
                canvas.addJunction(leg.root(), x, getBar(leg.root()).getY());
                canvas.addWire(leg.root(), x, getBar(leg.root()).getY(), x, baseY);
            }
        }
        Bay.drawRow(canvas, bays, baseY, direction);
    }

    /** Returns the x at which the chain ends. */
    private static int drawBusSection(Canvas target, Chain chain, int startX, int y) {
        int x = startX;
        for (int index = 0; index < chain.edges().size(); index++) {
            Vertex vertex = chain.vertices().get(index);
            if (chain.edges().get(index).device() != null) {
                x += target.addConductor(vertex, x, y, Direction.RIGHT, Direction.UP);
                target.addEdge(chain.edges().get(index), vertex, x, y, Direction.RIGHT);
                x += Canvas.SWITCH_LENGTH;
            }
        }
        return x + target.addConductor(chain.vertices().getLast(), x, y, Direction.RIGHT, Direction.UP);
    }

    private Bar getBar(Vertex busbar) {
        return requireNonNull(bars.get(busbar));
    }
}
