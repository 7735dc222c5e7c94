package io.interlock.server.http.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.console.view.GridView;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Changes that leave every station's summary as it was.
 *
 * <pre>
 * G - A.bus ------------ L1 ------------ B.bus - D
 *        '--- A.Q0 ----- L2 ----- B.Q0 ---'
 * </pre>
 */
class EventFrameTest {
    private final TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
            .addSource("G", "A.bus")
            .addBreaker("A.Q0", "A.bus", "A.end", Position.OPEN)
            .selectStation("B")
            .addLoad("D", "B.bus")
            .addBreaker("B.Q0", "B.bus", "B.end", Position.OPEN)
            .addLine("L1", "A.bus", "B.bus")
            .addLine("L2", "A.end", "B.end")
            .buildDefinition());

    @BeforeEach
    void connectStations() {
        interlock.connectStations();
    }

    @Test
    void sendsALineThatAloneTurnsEnergized() {
        assertThat(encodeChange(EventType.OVERVIEW, () -> interlock.changePoint("A.Q0", PointValue.CLOSED)))
                .contains("\"stations\":[]", "\"L2\":\"ENERGIZED\"");
    }

    @Test
    void sendsAChangeOfALinksPendingDevices() {
        assertThat(encodeChange(
                        EventType.LINK, () -> interlock.sendReports("g1", interlock.createSnapshotReport("A", "A.Q0"))))
                .contains("\"pendingDevices\":[\"A.Q0\"]");
    }

    @Test
    void sendsAChangeOfTheLastKnownValue() {
        interlock.changePoint("A.Q0", PointValue.INTERMEDIATE);

        assertThat(encodeChange(EventType.STATION, () -> {
                    interlock.changePoint("A.Q0", PointValue.CLOSED);
                    interlock.changePoint("A.Q0", PointValue.INTERMEDIATE);
                }))
                .contains("\"value\":\"CLOSED\"");
    }

    private String encodeChange(EventType type, Runnable change) {
        GridView previous = new GridView(interlock.getState());
        change.run();
        return new EventFrame(new GridView(interlock.getState()), previous)
                .getEvents(type, false, "A")
                .toString();
    }
}
