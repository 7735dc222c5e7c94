package io.interlock.core.kernel.logic;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.Hold;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.NetworkVersion;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.network.RecentTrips;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.model.TestNetworkBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** A seeded network of several stations, with every kind of change and query. A few switches join two stations. */
final class RandomNetwork {
    private static final int FEATURE_COUNT = Integer.numberOfTrailingZeros(Feature.UNHELD_SOURCE) + 1;
    private static final List<Reading> UNKNOWN_READINGS = List.of(Reading.STALE, Reading.INTERMEDIATE);

    final GridModel model;
    final NetworkState state;
    private final Random random;
    private final int nodesPerStation;
    private final int nodeCount;
    private final List<NetworkVersion> versions = new ArrayList<>();
    private long version;

    RandomNetwork(long seed) {
        random = new Random(seed);
        nodesPerStation = 3 + random.nextInt(8);
        nodeCount = nodesPerStation * (1 + random.nextInt(8));
        model = createModel(seed % 2 == 1);
        state = new NetworkState(model);
        IntStream.range(0, model.getPoints().size()).forEach(this::reportKnownValue);
    }

    /** Changes a reading, a whole station, a permit, a trip or a tag; or moves to an earlier version. */
    void changeState() {
        version++;
        int point = random.nextInt(model.getPoints().size());
        int device = drawDevice();
        if (model.hasFollowingSources() && model.isSwitch(point)) {
            state.setRecentlyMoved(point, random.nextInt(3) == 0);
        } else if (model.hasFollowingSources()) {
            state.setOutOfService(point, random.nextInt(3) == 0);
        }
        switch (random.nextInt(13)) {
            case 0 -> setReading(point, UNKNOWN_READINGS.get(model.isSwitch(point) ? random.nextInt(2) : 0));
            case 1 ->
                model.getStationPoints(model.getPointStation(point)).forEach(other -> setReading(other, Reading.STALE));
            case 2, 3 -> model.getStationPoints(model.getPointStation(point)).forEach(this::reportKnownValue);
            case 4 -> state.putOutstanding(createPermit(device, version));
            case 5 -> state.removeOutstanding(device, "P");
            case 6 -> {
                if (model.getSwitchKind(device) == SwitchKind.BREAKER) {
                    state.getRecentTrips().addTrip(new RecentTrips.Trip(device, version));
                }
            }
            case 7 ->
                state.setHolds(
                        model.getNodeSection(drawNode()),
                        random.nextBoolean() ? List.of() : List.of(new Hold("H", List.of("crew"), "")));
            case 8 -> {
                state.getEarthedNodes().forEach(node -> state.removePortableEarth(node, "E"));
                state.addPortableEarth(drawNode(), "E");
            }
            case 9 -> {
                versions.add(state.publishNetwork());
                state.moveToNetwork(versions.get(random.nextInt(versions.size())));
            }
            case 10 -> setReading(device, Reading.INTERMEDIATE);
            default -> reportKnownValue(point);
        }
    }

    WorldSet drawWorlds() {
        Facts facts = new Facts(state);
        facts = switch (random.nextInt(8)) {
            case 0 -> facts;
            case 1 -> facts.withStatus(state.getNodeKey(drawNode()), Feature.EARTH);
            default ->
                facts.withStatus(
                        drawDevice(), random.nextInt(2) * Status.ACTIVE + random.nextInt(2) * Status.OPEN_PERMIT);
        };
        facts = random.nextBoolean()
                ? facts
                : facts.withRetainedReadings(createPermit(0, random.nextLong(version + 1)));
        facts = facts.withSubstitution(drawElement(Facts.Substitution.values()));
        facts = random.nextBoolean() ? facts : facts.withTripsAfter(random.nextLong(version + 1));
        Step.Selection selection = switch (random.nextInt(6)) {
            case 0 -> new Step.PermitPositions(new IntOpenHashSet(drawPoints()));
            case 1 -> new Step.UnknownValues(new IntOpenHashSet(drawPoints()));
            default -> null;
        };
        WorldSet worlds = WorldSet.ofSelection(facts, selection);
        return random.nextBoolean()
                ? worlds
                : worlds.withValues(drawPoints(), true).withValues(drawPoints(), false);
    }

    /** Most frames are those of a check: with a view that the contraction serves, and the replaced device fixed. */
    Frame drawFrame(Facts facts) {
        View view = random.nextInt(8) == 0 ? drawElement(View.values()) : View.values()[random.nextInt(3)];
        Frame frame = new Frame(view, random.nextBoolean() ? Mode.WORLD : drawElement(Mode.values()), null);
        if (facts.replacedKey() < model.getSwitchCount() && random.nextBoolean()) {
            frame = frame.withPosition(facts.replacedKey(), random.nextBoolean());
        }
        return random.nextInt(3) == 0 ? frame.withPosition(drawDevice(), random.nextBoolean()) : frame;
    }

    Atom drawAtom(Frame frame) {
        if (random.nextInt(3) == 0) {
            return new Atom(frame, drawNode(), Feature.NONE, drawNode(), null);
        }
        IntSet ignoredNodes = random.nextInt(3) == 0 ? new IntOpenHashSet(drawIndices(nodeCount)) : null;
        return new Atom(
                frame,
                drawNode(),
                drawFeature() | (random.nextBoolean() ? drawFeature() : 0),
                IdIndex.ABSENT,
                ignoredNodes);
    }

    Barrier drawBarrier(Frame frame) {
        return new Barrier(
                random.nextBoolean() ? Feature.NONE : drawFeature(),
                random.nextBoolean() ? IntSet.of() : IntSet.of(drawNode()),
                random.nextInt(4) == 0 ? List.of(drawAtom(frame)) : List.of());
    }

    int drawIndex(int count) {
        return random.nextInt(count);
    }

    int drawNode() {
        return random.nextInt(nodeCount);
    }

    private int drawFeature() {
        return 1 << random.nextInt(FEATURE_COUNT);
    }

    int drawDevice() {
        return random.nextInt(model.getSwitchCount());
    }

    private IntList drawPoints() {
        return drawIndices(model.getPoints().size());
    }

    private IntList drawIndices(int count) {
        return IntArrayList.toList(IntStream.range(0, count).filter(index -> random.nextInt(4) == 0));
    }

    private <T> T drawElement(T[] values) {
        return values[random.nextInt(values.length)];
    }

    private OutstandingCommand createPermit(int device, long checkVersion) {
        return new OutstandingCommand(
                "P",
                "operator",
                new Command(device, drawElement(Action.values()), false),
                Phase.DISPATCHED,
                checkVersion,
                0);
    }

    private void reportKnownValue(int point) {
        boolean isEarth = model.isSwitch(point) && model.getNode2(point) == IdIndex.ABSENT;
        boolean isActive = random.nextInt(4) < (isEarth ? 1 : 3);
        Reading position = isActive ? Reading.CLOSED : Reading.OPEN;
        Reading voltage = isActive ? Reading.LIVE : Reading.DEAD;
        setReading(point, model.isSwitch(point) ? position : voltage);
    }

    private void setReading(int point, Reading reading) {
        state.changeReading(point, reading, version);
    }

    private GridModel createModel(boolean hasFollowingSources) {
        TestNetworkBuilder builder = new TestNetworkBuilder();
        for (int node = 0; node < nodeCount; node++) {
            builder.selectStation("S" + node / nodesPerStation).addNodes("n" + node);
        }
        for (int index = 0; index < nodeCount; index++) {
            int first = index - index % nodesPerStation;
            String node = "n" + index;
            String near = "n" + (first + (index + 1 + random.nextInt(nodesPerStation - 1)) % nodesPerStation);
            String far = "n" + (index + 1 + random.nextInt(nodeCount - 1)) % nodeCount;
            builder.selectStation("S" + index / nodesPerStation);
            switch (random.nextInt(3)) {
                case 0 -> builder.addBreaker("Q" + index, node, random.nextInt(8) == 0 ? far : near, Position.CLOSED);
                case 1 ->
                    builder.addDisconnector("Q" + index, node, random.nextInt(8) == 0 ? far : near, Position.CLOSED);
                default -> builder.addLoadBreakSwitch("Q" + index, node, near, Position.CLOSED);
            }
            switch (random.nextInt(16)) {
                case 0, 1 -> builder.addLine("L" + index, node, far);
                case 2 -> builder.addLine("L" + index, node, far, "n" + drawNode());
                case 3 -> builder.addTransformer("T" + index, node, random.nextBoolean() ? far : near);
                case 4 -> builder.addSource("G" + index, node, random.nextBoolean() ? "neighbor" : null);
                case 5, 6 -> builder.addLoad("D" + index, node, random.nextBoolean());
                case 7, 8 -> builder.addSensor("V" + index, node);
                case 9 -> builder.addEarthingSwitch("E" + index, node, Position.OPEN);
                default -> {}
            }
            if (hasFollowingSources && random.nextInt(4) == 0) {
                builder.addFollowingSource("W" + index, node);
            }
        }
        return builder.buildModel();
    }
}
