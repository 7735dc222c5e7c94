package io.interlock.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.gateway.iec104.Iec104Station;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gateway that starts before any replica leads. */
class Iec104ColdStartTest extends SimulatedGatewayTest {
    private static final byte[] TEST_FRAME = {0x43, 0, 0, 0};

    private final FakeOutstation station = new FakeOutstation(world.startProcess("A"));

    @BeforeEach
    void startWithoutLeader(@TempDir Path directory) throws IOException {
        leader.term = 0;
        Path pointList = Files.writeString(directory.resolve("points.csv"), FakeOutstation.POINT_LIST);
        startGateway(
                new Iec104Configuration(
                        pointList,
                        List.of(Iec104Station.of("A", "A:2404").withSettings(FakeOutstation.PROFILE)),
                        null,
                        null),
                null);
        runForMs(3000);
    }

    @Test
    void connectsEarlyAndStartsTransferOnceTheCatalogArrives() {
        assertThat(station.connectionCount).isEqualTo(1);
        assertThat(station.isStarted()).isFalse();

        leader.term = 1;
        runForMs(700);
        assertThat(leader.getWatermarks("A")).isNotEmpty();
        assertThat(station.connectionCount).isEqualTo(1);
    }

    @Test
    void reconnectsInsteadOfIgnoringAFrame() {
        station.sendFrame(TEST_FRAME);
        runUntil(() -> station.connectionCount == 2);

        leader.term = 1;
        runUntil(() -> leader.hasReadings("A"));
    }
}
