package io.interlock.core.kernel.logic;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.NetworkVersion;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A dead chain of stations, each with two nodes and a closed breaker.
 *
 * <pre>
 * source G -- FEED (open) -- a0 -- B0 -- b0 == line == a1 -- B1 -- b1 == ... b999 -- EARTH (open)
 * </pre>
 */
class ContractionTest {
    private static final int STATION_COUNT = 1_000;

    private final GridModel model = createModel();
    private final NetworkState state = new NetworkState(model);
    private final CountingMeter meter = new CountingMeter();
    private final Traversal traversal = new Traversal(model, meter);
    private final Atom reachesEarth = new Atom(Frame.CONDUCTING, getNode("a0"), Feature.EARTH, IdIndex.ABSENT, null);

    ContractionTest() {
        IntStream.range(0, model.getSwitchCount())
                .forEach(device -> state.setReading(
                        device,
                        model.getSwitch(device).normalPosition() == Position.CLOSED ? Reading.CLOSED : Reading.OPEN));
    }

    /** bus -[Q]- farm. On its retained reading, the silent breaker may reclose, although it has neither a permit nor a qualifier. */
    @Test
    void listsASilentBreakerThatMayRecloseAsARecentClosing() {
        GridModel farmModel = new TestNetworkBuilder()
                .addBreaker("Q", "bus", "farm", Position.CLOSED)
                .addFollowingSource("W", "farm")
                .buildModel();
        NetworkState farmState = new NetworkState(farmModel);
        farmState.changeReading(0, Reading.OPEN, 1);
        farmState.setReclosing(0, true);
        farmState.changeReading(0, Reading.STALE, 3);
        Facts retained = new Facts(farmState)
                .withRetainedReadings(new OutstandingCommand(
                        "P", "operator", new Command(0, Action.CLOSE, false), OutstandingCommand.Phase.ISSUED, 2, 0));
        Domain domain = new Domain(
                Frame.CONDUCTING, farmModel.getNodes().requireIndex("bus"), Feature.RECENT_CLOSING, Feature.SOURCE);

        assertThat(domain.listGridWideElements(retained, new Traversal(farmModel, new CountingMeter()))
                        .toIntArray())
                .containsExactly(0);
    }

    @Test
    void checksACutInFewerStepsThanItHasStations() {
        assertThat(acceptsCut(new Facts(state), reachesEarth)).isTrue();
        assertThat(meter.getStepCount()).isLessThan(STATION_COUNT);
    }

    /** Each silent station has a bus of its own between its two lines. */
    @Test
    void visitsNeighboringSilentStationsAsOneVertex() {
        TestNetworkBuilder builder = new TestNetworkBuilder();
        for (int index = 0; index < STATION_COUNT; index++) {
            builder.selectStation("S" + index)
                    .addBreaker("A" + index, "a" + index, "bus" + index, Position.CLOSED)
                    .addBreaker("B" + index, "bus" + index, "b" + index, Position.CLOSED);
            if (index > 0) {
                builder.addLine("L" + index, "b" + (index - 1), "a" + index);
            }
        }
        GridModel chain = builder.buildModel();
        IntList vertices = new IntArrayList();

        new Traversal(chain, meter)
                .visitLevel(
                        Level.AREA,
                        new WorldSet(new Facts(new NetworkState(chain))),
                        Frame.CONDUCTING,
                        IntList.of(chain.getNodes().requireIndex("bus0")),
                        Barrier.NONE,
                        Long.MAX_VALUE,
                        (graph, worlds, vertex) -> vertices.add(vertex));

        assertThat(vertices.size()).isOne();
    }

    @Test
    void rejectsTheCutAfterADistantChange() {
        assertThat(acceptsCut(new Facts(state), reachesEarth)).isTrue();

        state.setReading(getPoint("EARTH"), Reading.STALE);

        assertThat(acceptsCut(new Facts(state), reachesEarth)).isFalse();
    }

    @Test
    void rejectsTheCutAfterMoreChangesThanTheLogHolds() {
        assertThat(acceptsCut(new Facts(state), reachesEarth)).isTrue();
        long changeCount = state.getChangeCount();

        state.setReading(getPoint("EARTH"), Reading.CLOSED);
        IntStream.range(0, 100_000).forEach(index -> state.setReading(getPoint("FEED"), Reading.OPEN));

        assertThat(state.replayChanges(changeCount, key -> {})).isFalse();
        assertThat(acceptsCut(new Facts(state), reachesEarth)).isFalse();
    }

    @Test
    void forgetsTheOpeningOfADiscardedVersion() {
        state.setReading(getPoint("EARTH"), Reading.CLOSED);
        NetworkVersion committed = state.publishNetwork();
        state.setReading(getPoint("B900"), Reading.OPEN);
        assertThat(acceptsCut(new Facts(state), reachesEarth)).isTrue();

        state.moveToNetwork(committed);

        assertThat(acceptsCut(new Facts(state), reachesEarth)).isFalse();
    }

    @Test
    void followsAPlainSwitchThatTheFactsReplaceOrTheFrameFixes() {
        int earth = getPoint("EARTH");
        assertThat(acceptsCut(new Facts(state), reachesEarth)).isTrue();

        assertThat(acceptsCut(
                        new Facts(state),
                        reachesEarth.withStart(Frame.CONDUCTING.withPosition(earth, true), getNode("a0"))))
                .isFalse();
        assertThat(acceptsCut(new Facts(state).withStatus(earth, Status.CLOSE_PERMIT), reachesEarth))
                .isFalse();
    }

    @Test
    void leavesNoSupportThatAnyFactsAgreeWith() {
        Support.Recorder recorder = new Support.Recorder();

        assertThat(acceptsCut(new Facts(state).withRecorder(recorder), reachesEarth))
                .isTrue();

        assertThat(new Support(recorder).agreesWith(new Facts(state))).isFalse();
    }

    @Test
    void splitsAComponentAtThePinnedSwitch() {
        Graph whole = traversal.getGraphs().selectGraph(new Facts(state), Frame.CONDUCTING, Level.GRID);
        assertThat(whole.findVertex(getNode("a0"))).isEqualTo(whole.findVertex(getNode("b999")));

        Facts pinned = new Facts(state).withStatus(getPoint("B500"), Status.ACTIVE);
        Graph split = traversal.getGraphs().selectGraph(pinned, Frame.CONDUCTING, Level.GRID);

        assertThat(split.findVertex(getNode("a0")))
                .isEqualTo(split.findVertex(getNode("a500")))
                .isNotEqualTo(split.findVertex(getNode("b999")));
    }

    private boolean acceptsCut(Facts facts, Atom atom) {
        return ProofChecker.checkCut(
                new WorldSet(facts), List.of(), new Step.Cut(atom, false), traversal, Long.MAX_VALUE);
    }

    private int getNode(String id) {
        return model.getNodes().requireIndex(id);
    }

    private int getPoint(String id) {
        return model.getPoints().requireIndex(id);
    }

    private static GridModel createModel() {
        TestNetworkBuilder builder = new TestNetworkBuilder();
        for (int index = 0; index < STATION_COUNT; index++) {
            builder.selectStation("S" + index).addBreaker("B" + index, "a" + index, "b" + index, Position.CLOSED);
            if (index > 0) {
                builder.addLine("L" + index, "b" + (index - 1), "a" + index);
            }
        }
        return builder.addEarthingSwitch("EARTH", "b" + (STATION_COUNT - 1), Position.OPEN)
                .selectStation("S0")
                .addBreaker("FEED", "grid", "a0", Position.OPEN)
                .addSource("G", "grid")
                .buildModel();
    }
}
