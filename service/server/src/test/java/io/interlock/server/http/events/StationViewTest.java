package io.interlock.server.http.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.console.view.GridView;
import io.interlock.console.view.StationView;
import io.interlock.core.api.Request;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.http.StationColoring;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * The local view of a station against the tables and colors of the whole grid.
 *
 * <pre>
 * G - A.bus - A.Q0 - A.end ==L1== B.end - B.Q0 - B.bus - D
 *                     A.Q8                        B.Q8
 * </pre>
 */
class StationViewTest {
    private static final List<String> DEVICES = List.of("A.Q0", "A.Q8", "B.Q0", "B.Q8");
    private static final List<PointValue> VALUES =
            List.of(PointValue.OPEN, PointValue.OPEN, PointValue.CLOSED, PointValue.INTERMEDIATE);

    private final Random random = new Random(1);
    private final TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
            .addSource("G", "A.bus")
            .addBreaker("A.Q0", "A.bus", "A.end", Position.CLOSED)
            .addEarthingSwitch("A.Q8", "A.end", Position.OPEN)
            .selectStation("B")
            .addLoad("D", "B.bus")
            .addBreaker("B.Q0", "B.bus", "B.end", Position.CLOSED)
            .addEarthingSwitch("B.Q8", "B.bus", Position.OPEN)
            .addLine("L1", "A.end", "B.end")
            .buildDefinition());

    @Test
    void reusedContextAgreesWithWholeGrid() {
        interlock.connectStations();
        InterlockState reader = interlock.getState().copy();
        Set<Object> shownValues = new HashSet<>();
        for (int round = 0; round < 300; round++) {
            changeState(round);
            reader.moveToVersion(interlock.getState().publishVersion());
            for (String station : List.of("A", "B")) {
                StationColoring view = StationView.describeStation(reader, station);

                assertThat(new GridView(reader).getColoring(null).sections()).containsAllEntriesOf(view.sections());
                assertThat(view.permits())
                        .isEqualTo(reader.getOutstandingPermits().stream()
                                .filter(permit -> permit.station().equals(station))
                                .toList());
                assertThat(view.tags())
                        .containsExactlyInAnyOrderElementsOf(reader.getTags().stream()
                                .filter(tag -> tag.stations().contains(station))
                                .toList());
                shownValues.addAll(view.sections().values());
                view.permits().forEach(permit -> shownValues.add(permit.state()));
                view.tags().forEach(tag -> shownValues.add(tag.kind()));
            }
        }
        assertThat(shownValues).hasSizeGreaterThan(9).contains(TagKind.HOLD, TagKind.DO_NOT_OPERATE);
    }

    private void changeState(int round) {
        String device = DEVICES.get(random.nextInt(DEVICES.size()));
        Action action = random.nextBoolean() ? Action.OPEN : Action.CLOSE;
        if (round > 250 && round % 10 == 0) {
            boolean isHold = round % 20 == 0;
            interlock.submitRequest(
                    "alice",
                    new Request.AddTag(
                            null,
                            isHold ? TagKind.HOLD : TagKind.DO_NOT_OPERATE,
                            isHold ? null : device,
                            null,
                            isHold ? "L1" : null,
                            "work"));
        } else if (round % 3 == 0) {
            interlock.requestPermit("alice", device, action);
        } else {
            interlock.changePoint(device, VALUES.get(random.nextInt(VALUES.size())));
        }
    }
}
