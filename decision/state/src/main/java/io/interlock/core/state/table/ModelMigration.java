package io.interlock.core.state.table;

import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.prover.topology.TopologyVersion;
import io.interlock.core.state.table.EquipmentIndex.Equipment;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The part of a model's activation that depends on the two models alone, so that a worker can compute it while the
 * proposal awaits approval. Immutable.
 */
public final class ModelMigration {
    /** The first format level at which an activation compares the locations of points, and the branches of sections. */
    public static final int LOCATION_LEVEL = 4;

    private final String previousModelHash;
    private final int[] previousPoints;
    private final int[] previousSections;
    private final int[] nextPoints;
    private final int[] nextSections;
    private final BitSet sectionsNearChanges = new BitSet();
    private final BitSet sectionsWithOtherBranches = new BitSet();
    private final int[] unmovedPoints;
    private final Int2ObjectMap<Equipment> lostEquipmentByPoint = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Equipment> lostEquipmentBySection = new Int2ObjectOpenHashMap<>();
    private final TopologyVersion initialTopology;

    ModelMigration(CompiledModel previous, CompiledModel next) {
        previousModelHash = previous.getEncoded().hash();
        previousPoints = new int[next.getGrid().getPoints().size()];
        Arrays.setAll(previousPoints, point -> next.findEqualPoint(point, previous));
        previousSections = new int[next.getGrid().getSectionCount()];
        Arrays.setAll(previousSections, section -> next.findEqualSection(section, previous));
        nextPoints =
                invertMapping(previousPoints, previous.getGrid().getPoints().size());
        nextSections = invertMapping(previousSections, previous.getGrid().getSectionCount());
        initialTopology = createNormalTopology(next.getGrid()).publishVersion();
        EquipmentIndex equipment = previous.getEquipment();
        for (int section = 0; section < nextSections.length; section++) {
            sectionsWithOtherBranches.set(section, !equipment.hasEqualBranches(section, next.getEquipment()));
            if (nextSections[section] == IdIndex.ABSENT || sectionsWithOtherBranches.get(section)) {
                equipment.listCoupledSections(section).forEach(sectionsNearChanges::set);
                equipment.listNeighborSections(section).forEach(sectionsNearChanges::set);
            }
        }
        unmovedPoints = nextPoints.clone();
        compareLocations(previous.getGrid(), new PointLocations(previous, next));
        lostEquipmentByPoint.forEach((point, lost) -> equipment
                .listTerminalSections(point)
                .intStream()
                .filter(section -> equipment.streamSeriesSwitches(section).allMatch(lostEquipmentByPoint::containsKey))
                .forEach(section -> lostEquipmentBySection.put(section, lost)));
    }

    private void compareLocations(GridModel model, PointLocations locations) {
        sectionsNearChanges.stream()
                .flatMap(section -> model.getSectionNodes(section).intStream())
                .map(model::getNodeStation)
                .distinct()
                .flatMap(station -> model.getStationPoints(station).intStream())
                .forEach(point -> {
                    unmovedPoints[point] = locations.findNextPoint(point);
                    Equipment lost = unmovedPoints[point] == IdIndex.ABSENT ? null : locations.findLostEquipment(point);
                    if (lost != null) {
                        unmovedPoints[point] = IdIndex.ABSENT;
                        lostEquipmentByPoint.put(point, lost);
                    }
                });
    }

    /** Returns the point of the next model with the same id and location, of any kind, or {@link IdIndex#ABSENT}. */
    public int getUnmovedPoint(int previousPoint) {
        return unmovedPoints[previousPoint];
    }

    /** Returns whether the point's id names equipment of the same kind and location in the next model. */
    public boolean isSameEquipment(int previousPoint) {
        return nextPoints[previousPoint] != IdIndex.ABSENT && unmovedPoints[previousPoint] != IdIndex.ABSENT;
    }

    /** Returns equipment from which the update moves the point away, or null. */
    public @Nullable Equipment findLostEquipment(int previousPoint) {
        return lostEquipmentByPoint.get(previousPoint);
    }

    /** Returns equipment from which the update moves the section away, together with all its switches, or null. */
    public @Nullable Equipment findLostEquipmentOfSection(int previousSection) {
        return lostEquipmentBySection.get(previousSection);
    }

    /** Returns whether an authorization for the point survives the activation in {@code transaction}. */
    boolean keepsAuthorization(int previousPoint, Transaction transaction) {
        return transaction.getFormatLevel() < LOCATION_LEVEL || isSameEquipment(previousPoint);
    }

    /** Returns whether the activation in {@code transaction} counts the section as unchanged. */
    boolean keepsSection(int previousSection, Transaction transaction) {
        return nextSections[previousSection] != IdIndex.ABSENT
                && (transaction.getFormatLevel() < LOCATION_LEVEL || !sectionsWithOtherBranches.get(previousSection));
    }

    boolean startsFrom(CompiledModel model) {
        return previousModelHash.equals(model.getEncoded().hash());
    }

    /** Returns the equal point of the previous model, or {@link IdIndex#ABSENT}. */
    public int getPreviousPoint(int point) {
        return previousPoints[point];
    }

    /** Returns the equal section of the previous model, or {@link IdIndex#ABSENT}. */
    int getPreviousSection(int section) {
        return previousSections[section];
    }

    /** Returns the equal point of the next model, or {@link IdIndex#ABSENT}. */
    public int getNextPoint(int previousPoint) {
        return nextPoints[previousPoint];
    }

    /** Returns the equal section of the next model, or {@link IdIndex#ABSENT}. */
    int getNextSection(int previousSection) {
        return nextSections[previousSection];
    }

    /** Returns false if the section, its neighbors and all that transformers join to it are the same in both models. */
    public boolean isNearChange(int previousSection) {
        return sectionsNearChanges.get(previousSection);
    }

    /** Returns a topology of the next model. The caller must set the reading of every point. */
    TopologyState createTopology() {
        return new TopologyState(initialTopology);
    }

    /** Setting a reading is cheapest if it does not change, and most switches are in their normal position. */
    private static TopologyState createNormalTopology(GridModel model) {
        TopologyState topology = new TopologyState(model);
        for (int point = 0; point < model.getPoints().size(); point++) {
            if (model.isSwitch(point)) {
                topology.setReading(
                        point,
                        model.getSwitch(point).normalPosition() == Position.CLOSED ? Reading.CLOSED : Reading.OPEN);
            } else {
                topology.setReading(point, Reading.LIVE);
            }
        }
        return topology;
    }

    private static int[] invertMapping(int[] mapping, int size) {
        int[] inverse = new int[size];
        Arrays.fill(inverse, IdIndex.ABSENT);
        for (int index = 0; index < mapping.length; index++) {
            if (mapping[index] != IdIndex.ABSENT) {
                inverse[mapping[index]] = index;
            }
        }
        return inverse;
    }
}
