package io.interlock.core.state.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Quarantine;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.state.table.StationStream.Coverage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StreamArrayTest {
    private static final int STATION_COUNT = 3;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void behavesLikeAListWhoseCopiesAreIndependent() {
        List<StationStream> expected = new ArrayList<>(Collections.nCopies(STATION_COUNT, StationStream.INITIAL));
        StreamArray streams = new StreamArray(expected);
        for (int step = 0; step < 10_000; step++) {
            StreamArray copy = new StreamArray(streams);
            int station = random.nextInt(STATION_COUNT);
            StationStream stream = createRandomStream();

            streams.setStream(station, stream);

            assertThat(listStreams(copy)).isEqualTo(expected);
            expected.set(station, stream);
            assertThat(listStreams(streams)).isEqualTo(expected);
            assertThat(streams.getAgeMs(station, step)).isEqualTo(stream.getAgeMs(step));
        }
    }

    private static List<StationStream> listStreams(StreamArray streams) {
        return IntStream.range(0, streams.size()).mapToObj(streams::getStream).toList();
    }

    /** The shared fields have few values, so that some successive streams differ in only one of them. */
    private StationStream createRandomStream() {
        Watermark watermark = new Watermark(
                random.nextLong(),
                random.nextLong(),
                random.nextLong(),
                random.nextBoolean() ? null : random.nextLong());
        return new StationStream(
                random.nextBoolean() ? Coverage.COMPLETE : Coverage.PARTIAL,
                random.nextLong(),
                random.nextLong(),
                random.nextLong(),
                random.nextBoolean() ? null : watermark,
                random.nextBoolean() ? List.of("g1") : List.of("g1", "g2"),
                random.nextBoolean() ? List.of() : List.of("Q1"),
                random.nextBoolean() ? null : "g1",
                random.nextBoolean() ? null : random.nextLong(),
                random.nextInt(2),
                random.nextBoolean() ? Map.of() : Map.of("g1", "timeout"),
                random.nextBoolean() ? null : new Quarantine("a gap", null, random.nextInt(2), 0));
    }
}
