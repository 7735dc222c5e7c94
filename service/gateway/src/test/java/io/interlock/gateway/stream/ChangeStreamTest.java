package io.interlock.gateway.stream;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeStreamTest {
    private static final class IdleSession implements StationSession {
        @Override
        public void deliverCommand(DeliverCommand delivery) {}

        @Override
        public void reportProblem(String message) {}

        @Override
        public void close(String reason) {}
    }

    @Test
    void repeatsAnOldWatermarkWithoutAClockSample() {
        ChangeStream stream = new ChangeStream(
                new ChangeStream.Header("A", 1, 1), 0, new PointImage(List.of()), new IdleSession(), new StreamQueue());
        List<StationReport> reports = new ArrayList<>();
        stream.advanceWatermark(0, 100);
        stream.drainReports(new LogClock(1, 0, 0), reports);

        stream.resendWatermark();
        stream.drainReports(new LogClock(2, 50_000, SECONDS.toNanos(8)), reports);

        assertThat(reports.getLast().snapshot()).isNull();
        assertThat(reports.getLast().watermark()).isEqualTo(new Watermark(2, 41_992, 100, null));
    }
}
