package io.interlock.gateway.driver;

import io.interlock.gateway.uplink.DiagnosisReporter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and reports why one station cannot be fully read, whenever that changes. */
public final class ProblemReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProblemReporter.class);

    private final String station;
    private final DiagnosisReporter reporter;
    private @Nullable String problem;

    public ProblemReporter(String station, DiagnosisReporter reporter) {
        this.station = station;
        this.reporter = reporter;
    }

    public void setProblem(@Nullable String newProblem) {
        if (Objects.equals(newProblem, problem)) {
            return;
        }
        problem = newProblem;
        String text = newProblem == null ? null : DriverSession.sanitizeText(newProblem);
        if (text != null) {
            LOGGER.warn("Station {}: {}", station, text);
        }
        reporter.reportProblem(station, text);
    }
}
