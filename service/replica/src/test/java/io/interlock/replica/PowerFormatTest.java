package io.interlock.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.PowerPoints;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateSnapshot;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.ModelCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pins the stored form of power at format level 5, which includes the order of {@link PowerPoints}. The fixture never changes. */
class PowerFormatTest {
    private static List<String> describeReadings(InterlockState state) {
        PowerPoints points = state.getModel().getPowerPoints();
        return IntStream.range(0, points.size())
                .mapToObj(point -> points.getIds().getId(point) + " "
                        + state.getPowerReadings().getQuality(point) + " "
                        + state.getPowerReadings().getPowerMw(point))
                .toList();
    }

    @Test
    void readsASnapshotAndAppliesTheNextEntry() throws IOException {
        List<byte[]> records = Files.readAllLines(Path.of("src/test/fixtures/format-level-5-power.txt")).stream()
                .map(Base64.getDecoder()::decode)
                .toList();
        InterlockState state = InterlockState.fromSnapshot(
                BinaryCodec.decode(records.getFirst(), StateSnapshot.class), new ModelCache(ModelCodec::decodeModel));
        assertThat(describeReadings(state))
                .containsExactly(
                        "line:L@A.1 GOOD 1.0",
                        "transformer:T@A.2 GOOD -2.0",
                        "transformer:T@A.1 BAD_QUALITY NaN",
                        "load:E NOT_CONFIGURED NaN",
                        "source:G GOOD -5.0",
                        "line:L@B.1 STALE NaN",
                        "load:D STALE NaN");

        LogEntry entry = BinaryCodec.decode(records.getLast(), LogEntry.class);
        assertThat(BinaryCodec.encode(entry)).isEqualTo(records.getLast());
        state.applyEntry(entry, entry.term());

        assertThat(describeReadings(state))
                .contains(
                        "line:L@A.1 GOOD 1.0", "transformer:T@A.1 GOOD 3.0", "line:L@B.1 GOOD 6.0", "load:D GOOD 8.5");
        assertThat(state.getLogTimeMs() - state.getPowerReadings().getMeasuredLogTimeMs(1))
                .isEqualTo(30);
    }
}
