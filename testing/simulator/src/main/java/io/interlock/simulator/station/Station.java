package io.interlock.simulator.station;

import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.simulator.link.GridToHost;
import io.interlock.simulator.link.GridToHost.Conditions;
import io.interlock.simulator.link.GridToHost.Point;
import io.interlock.simulator.link.HostToGrid;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One run of a substation's telecontrol unit, from start to stop: its point image, epoch and clock, and the voltage
 * noise and position refreshes that it emits. A {@link ProtocolDriver} supplies the protocol.
 */
public final class Station {
    private static final long NOISE_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_NOISE_BACKLOG_NS = TimeUnit.SECONDS.toNanos(1);
    /** Noise is at most 1/200 of the nominal voltage. */
    private static final int NOISE_DIVISOR = 200;

    /** The noise of a power is at most this part of its deadband. */
    private static final int POWER_NOISE_DIVISOR = 5;

    private final String id;
    private final SimulatorEnvironment environment;
    private final GridLink gridLink;
    private final List<Point> points;
    private final int[] values;
    private final int[] nominalVolts;
    private final int[] sensorIndexes;

    /** The number of switches and sensors, which precede the power points. */
    private final int eventPointCount;

    private final long epoch;
    private final long clockOriginNs;
    private final ProtocolDriver driver;
    private Conditions conditions;
    private Cancellable noiseTimer = () -> {};
    private long lastNoiseTimeNs;
    private double dueUpdateCount;
    private int queuedUpdateCount;
    private boolean hasQueuedPower;

    Station(
            String id,
            GridToHost.Start start,
            SimulatorEnvironment environment,
            GridLink gridLink,
            Function<Station, ProtocolDriver> driverFactory) {
        this.id = id;
        this.environment = environment;
        this.gridLink = gridLink;
        points = start.points();
        conditions = start.conditions();
        values = points.stream().mapToInt(Point::value).toArray();
        nominalVolts = points.stream().mapToInt(Point::nominalVolts).toArray();
        eventPointCount =
                (int) points.stream().filter(point -> !point.isPower()).count();
        sensorIndexes = IntStream.range(0, eventPointCount)
                .filter(index -> start.points().get(index).isSensor())
                .toArray();
        RandomGenerator random = environment.random();
        epoch = random.nextLong();
        lastNoiseTimeNs = environment.loop().getMonotonicTimeNs();
        clockOriginNs = lastNoiseTimeNs - random.nextLong(TimeUnit.DAYS.toNanos(1));
        driver = driverFactory.apply(this);
        noiseTimer = environment.loop().schedule(random.nextLong(NOISE_PERIOD_NS), this::emitNoise);
        recordEvent(new FieldEvent.StationChanged(id, epoch, true));
    }

    public String getId() {
        return id;
    }

    public EventLoop getLoop() {
        return environment.loop();
    }

    public long getEpoch() {
        return epoch;
    }

    /** Returns the monotonic clock of this epoch, whose origin no other station shares. */
    public long getClockMs() {
        return TimeUnit.NANOSECONDS.toMillis(getLoop().getMonotonicTimeNs() - clockOriginNs);
    }

    /** Returns the points with their values at start. {@link #getValue} returns the current value. */
    public List<Point> getPoints() {
        return points;
    }

    public int getValue(int pointIndex) {
        return values[pointIndex];
    }

    /**
     * Runs {@code task} once the point image includes every physical change up to now. A driver must pass any proof of
     * freshness through it: changes from the grid process can be waiting in a socket, for example after a pause. The
     * task also runs if the driver has been closed meanwhile.
     */
    public void runWhenCurrent(Runnable task) {
        gridLink.runAfterBarrier(task);
    }

    /** Starts a drive. A protocol without permit ids passes any id that is unique in this station. */
    public void operateDevice(String permitId, String deviceId, boolean close, boolean synchronize) {
        gridLink.send(new HostToGrid.Operate(permitId, deviceId, close, synchronize));
    }

    public void recordEvent(FieldEvent event) {
        environment.eventListener().accept(event);
    }

    /** Returns the index of the first power point. */
    int getEventPointCount() {
        return eventPointCount;
    }

    /** Returns the value of a power point, with noise unless it is 0 or invalid. */
    int measurePowerKw(int pointIndex) {
        int valueKw = values[pointIndex];
        int amplitudeKw = points.get(pointIndex).powerDeadbandKw() / POWER_NOISE_DIVISOR;
        return valueKw == 0 || !PowerReport.isPower(valueKw)
                ? valueKw
                : valueKw + environment.random().nextInt(-amplitudeKw, amplitudeKw + 1);
    }

    ProtocolDriver getDriver() {
        return driver;
    }

    Conditions getConditions() {
        return conditions;
    }

    void setConditions(Conditions conditions) {
        this.conditions = conditions;
    }

    void applyChange(int pointIndex, int value) {
        values[pointIndex] = value;
        driver.queueUpdate(pointIndex, value);
        if (pointIndex < eventPointCount) {
            queuedUpdateCount++;
        } else {
            hasQueuedPower = true;
        }
    }

    void flushUpdates() {
        if ((queuedUpdateCount > 0 || hasQueuedPower) && driver.flushUpdates() && !conditions.silent()) {
            gridLink.countSentUpdates(queuedUpdateCount);
        }
        queuedUpdateCount = 0;
        hasQueuedPower = false;
    }

    void stop() {
        noiseTimer.cancel();
        driver.close();
        recordEvent(new FieldEvent.StationChanged(id, epoch, false));
    }

    private void emitNoise() {
        noiseTimer = getLoop().schedule(NOISE_PERIOD_NS, this::emitNoise);
        long nowNs = getLoop().getMonotonicTimeNs();
        dueUpdateCount += conditions.updateRate() * Math.min(nowNs - lastNoiseTimeNs, MAX_NOISE_BACKLOG_NS) / 1e9;
        lastNoiseTimeNs = nowNs;
        RandomGenerator random = environment.random();
        for (; dueUpdateCount >= 1; dueUpdateCount--) {
            int pointIndex = sensorIndexes.length > 0 && random.nextBoolean()
                    ? sensorIndexes[random.nextInt(sensorIndexes.length)]
                    : random.nextInt(eventPointCount);
            int value = values[pointIndex];
            // Any other voltage may be next to the checker's threshold, so it is repeated exactly.
            int amplitude = value == nominalVolts[pointIndex] ? value / NOISE_DIVISOR : 0;
            driver.queueUpdate(pointIndex, amplitude == 0 ? value : value + random.nextInt(-amplitude, amplitude));
            queuedUpdateCount++;
        }
        flushUpdates();
    }
}
