package io.interlock.gateway.power;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.function.Consumer;

/** The power points that one station has on one connection. It belongs to the event loop of that connection. */
public final class PowerSource {
    /** A station without points says so this often, because it may have had some. */
    private static final long EMPTY_INTERVAL_NS = SECONDS.toNanos(5);

    private final PowerReporter reporter;
    private final String station;
    private final List<String> pointIds;
    private final Consumer<String> problemListener;
    private boolean hasPublished;
    private long lastPublishedNs;

    /** {@code problemListener} runs on another thread. */
    public PowerSource(
            PowerReporter reporter, String station, List<String> pointIds, Consumer<String> problemListener) {
        this.reporter = reporter;
        this.station = station;
        this.pointIds = List.copyOf(pointIds);
        this.problemListener = problemListener;
    }

    public List<String> getPointIds() {
        return pointIds;
    }

    String getStation() {
        return station;
    }

    void reportProblem(String message) {
        problemListener.accept(message);
    }

    /**
     * States that the station has measured {@code valuesKw}, one for each point, at or after {@code freshAtNs}. It takes over both arrays.
     *
     * @param eventValuesKw what recent events have shown instead. A value that is far from its event has bad quality
     */
    public void publishValues(int[] valuesKw, int[] eventValuesKw, long freshAtNs) {
        if (reporter.isEnabled()
                && (!pointIds.isEmpty() || !hasPublished || freshAtNs - lastPublishedNs >= EMPTY_INTERVAL_NS)) {
            hasPublished = true;
            lastPublishedNs = freshAtNs;
            reporter.addSample(new PowerSample(this, valuesKw, eventValuesKw, freshAtNs));
        }
    }
}
