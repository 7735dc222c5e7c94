package io.interlock.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.gateway.iec104.Iec104Station;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayConfigurationTest {
    @ParameterizedTest
    @CsvSource({"0, 1, 1", "420, 1, 1", "420, 4, 2", "420, 32, 4", "4200, 8, 8", "4200, 32, 11"})
    void eventLoopsGrowWithTheDialedStations(int stationCount, int coreCount, int expectedCount) {
        List<Iec104Station> stations = IntStream.range(0, stationCount)
                .mapToObj(index -> Iec104Station.of("S" + index, "rtu" + index + ":2404"))
                .toList();
        var configuration = new GatewayConfiguration(
                "g1",
                Path.of("tls"),
                null,
                "g1:7400",
                Map.of("r1", "r1:7300"),
                null,
                new Iec104Configuration(Path.of("points.csv"), stations, null, null),
                null,
                null);

        assertThat(configuration.computeEventLoopCount(coreCount)).isEqualTo(expectedCount);
    }
}
