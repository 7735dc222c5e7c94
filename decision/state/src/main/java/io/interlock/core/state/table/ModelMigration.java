package io.interlock.core.state.table;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.PowerPoints;
import io.interlock.core.model.SectionSet;
import io.interlock.core.state.table.EquipmentIndex.Equipment;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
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
    private final IntList newSections;
    private final int[] nextPoints;
    private final int[] nextSections;
    private final BitSet sectionsNearChanges = new BitSet();
    private final BitSet sectionsWithOtherBranches = new BitSet();
    private final int[] unmovedPoints;
    private final Int2ObjectMap<Equipment> lostEquipmentByPoint = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Equipment> gainedEquipmentByPoint = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Equipment> lostEquipmentBySection = new Int2ObjectOpenHashMap<>();
    private final int[] previousStations;
    private final int[] previousPowerPoints;
    private final IntList newPoints;
    private final IntList changedPoints;
    private final BitSet stationsWithNewPoints = new BitSet();
    private final SortedSet<String> changedStations = new TreeSet<>();
    private final NetworkTables blankTables;

    ModelMigration(CompiledModel previous, CompiledModel next) {
        previousModelHash = previous.getHash();
        previousPoints = new int[next.getGrid().getPoints().size()];
        Arrays.setAll(previousPoints, point -> next.findEqualPoint(point, previous));
        int[] previousSections = new int[next.getGrid().getSectionCount()];
        Arrays.setAll(previousSections, section -> next.findEqualSection(section, previous));
        newSections = IntImmutableList.toList(IntStream.range(0, previousSections.length)
                .filter(section -> previousSections[section] == IdIndex.ABSENT));
        nextPoints =
                invertMapping(previousPoints, previous.getGrid().getPoints().size());
        nextSections = invertMapping(previousSections, previous.getGrid().getSectionCount());
        previousStations = new int[next.getGrid().getStations().size()];
        Arrays.setAll(
                previousStations,
                station -> previous.getGrid()
                        .getStations()
                        .findIndex(next.getGrid().getStations().getId(station)));
        previousPowerPoints = matchPowerPoints(
                previous.getGrid().getPowerPoints(), next.getGrid().getPowerPoints());
        newPoints = IntImmutableList.toList(
                IntStream.range(0, previousPoints.length).filter(point -> previousPoints[point] == IdIndex.ABSENT));
        newPoints.forEach(point -> stationsWithNewPoints.set(next.getGrid().getPointStation(point)));
        blankTables = NetworkTables.createEmpty(next).publishVersion();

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
        changedPoints =
                IntImmutableList.toList(IntStream.range(0, nextPoints.length).filter(point -> !isSameEquipment(point)));
        IntStream.concat(
                        changedPoints.intStream(),
                        gainedEquipmentByPoint.keySet().intStream())
                .forEach(point -> changedStations.add(previous.getGrid()
                        .getStations()
                        .getId(previous.getGrid().getPointStation(point))));
        stationsWithNewPoints.stream()
                .forEach(station ->
                        changedStations.add(next.getGrid().getStations().getId(station)));
        lostEquipmentByPoint.forEach((point, lost) -> equipment
                .listTerminalSections(point)
                .intStream()
                .filter(section -> equipment.streamSeriesSwitches(section).allMatch(lostEquipmentByPoint::containsKey))
                .forEach(section -> lostEquipmentBySection.put(section, lost)));
    }

    private int[] matchPowerPoints(PowerPoints previous, PowerPoints next) {
        return IntStream.range(0, next.size())
                .map(point -> {
                    int match = previous.getIds().findIndex(next.getIds().getId(point));
                    return match != IdIndex.ABSENT
                                    && previous.getStation(match) == previousStations[next.getStation(point)]
                            ? match
                            : IdIndex.ABSENT;
                })
                .toArray();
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
                    Equipment gained =
                            unmovedPoints[point] == IdIndex.ABSENT ? null : locations.findGainedEquipment(point);
                    if (gained != null) {
                        gainedEquipmentByPoint.put(point, gained);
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

    /**
     * Returns, for each point of a bay that was empty, equipment that the next model has at its end. The update has either
     * connected that bay, or given its ids to another one.
     */
    public Int2ObjectMap<Equipment> getGainedEquipment() {
        return Int2ObjectMaps.unmodifiable(gainedEquipmentByPoint);
    }

    /** Returns equipment from which the update moves the section away, together with all its switches, or null. */
    public @Nullable Equipment findLostEquipmentOfSection(int previousSection) {
        return lostEquipmentBySection.get(previousSection);
    }

    /** Returns whether an authorization for the point survives the activation in {@code transaction}. */
    boolean keepsAuthorization(int previousPoint, Transaction transaction) {
        return transaction.getFormatLevel() < LOCATION_LEVEL || isSameEquipment(previousPoint);
    }

    /** Returns the equal sections of the next model, or null if the activation in {@code transaction} changes one. */
    @Nullable
    SectionSet migrateSections(SectionSet previousSections, Transaction transaction) {
        int[] sections = previousSections.toArray();
        for (int index = 0; index < sections.length; index++) {
            if (!keepsSection(sections[index], transaction)) {
                return null;
            }
            sections[index] = nextSections[sections[index]];
        }
        return SectionSet.of(sections);
    }

    private boolean keepsSection(int previousSection, Transaction transaction) {
        return nextSections[previousSection] != IdIndex.ABSENT
                && (transaction.getFormatLevel() < LOCATION_LEVEL || !sectionsWithOtherBranches.get(previousSection));
    }

    boolean startsFrom(CompiledModel model) {
        return previousModelHash.equals(model.getHash());
    }

    /** Returns the equal point of the previous model, or {@link IdIndex#ABSENT}. */
    public int getPreviousPoint(int point) {
        return previousPoints[point];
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

    /** Returns the points of the previous model for which {@link #isSameEquipment} is false, in ascending order. */
    public IntList getChangedPoints() {
        return changedPoints;
    }

    /** Returns the ids of the stations with a point that is changed or new, or gains equipment. */
    public SortedSet<String> getChangedStations() {
        return Collections.unmodifiableSortedSet(changedStations);
    }

    /** Returns the points of the next model without an equal point in the previous one. */
    public IntList getNewPoints() {
        return newPoints;
    }

    /** Returns the sections of the next model without an equal section in the previous one. */
    IntList getNewSections() {
        return newSections;
    }

    /** Returns the sections of the previous model that are near a change, or lose their equipment. */
    IntStream streamAffectedSections() {
        return IntStream.concat(
                        sectionsNearChanges.stream(),
                        lostEquipmentBySection.keySet().intStream())
                .distinct();
    }

    /** Returns the station of the previous model with the same id, or {@link IdIndex#ABSENT}. */
    int getPreviousStation(int station) {
        return previousStations[station];
    }

    /** Returns the power point of the previous model with the same id and station, or {@link IdIndex#ABSENT}. */
    int getPreviousPowerPoint(int point) {
        return previousPowerPoints[point];
    }

    boolean hasNewPoints(int station) {
        return stationsWithNewPoints.get(station);
    }

    /** Returns the published tables of the next model before any entry. */
    NetworkTables getBlankTables() {
        return blankTables;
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
