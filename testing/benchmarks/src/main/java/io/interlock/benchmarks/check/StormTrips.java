package io.interlock.benchmarks.check;

import io.interlock.core.api.Reading;
import io.interlock.core.kernel.network.RecentTrips;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.LineEndBreakers;
import io.interlock.core.model.Position;
import io.interlock.core.prover.topology.TopologyState;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/** The trips of line breakers during a {@link StormTraffic}: one for each 700 breakers in a second, which is 60 requests. */
final class StormTrips {
    /** What the checks know about the trips. Each includes the previous one. */
    enum Mode {
        NONE,
        /** They change only the readings. */
        READINGS,
        /** They count for the disconnectors that were dispatched before. */
        AFTER_DISPATCH,
        /** Each breaker has an auto-reclose of 30 s. */
        AUTO_RECLOSE,
        /** The storm's own line breakers have tripped just before the first request. */
        BLACKOUT
    }

    private static final int REQUESTS_PER_SECOND = 60;
    private static final int WINDOW_REQUEST_COUNT = 32 * REQUESTS_PER_SECOND;
    private static final int BREAKERS_PER_TRIP_AND_SECOND = 700;
    private static final double LOCKOUT_PROBABILITY = 0.1;

    private final StormTraffic traffic;
    private final TopologyState state;
    private final Mode mode;
    private final Random random;
    private final int[] breakers;
    private final Map<Integer, Long> recloseVersions = new TreeMap<>();
    private final Map<Integer, Long> windowEndVersions = new TreeMap<>();

    StormTrips(StormTraffic traffic, Mode mode, long seed) {
        this.traffic = traffic;
        this.mode = mode;
        state = traffic.getState();
        random = new Random(seed);
        GridModel model = state.getModel();
        breakers = LineEndBreakers.findBreakers(model, node -> false).stream()
                .mapToInt(model.getPoints()::requireIndex)
                .sorted()
                .toArray();
        for (int breaker : mode == Mode.BLACKOUT ? breakers : new int[0]) {
            if (state.getReading(breaker) == Reading.OPEN
                    && model.getSwitch(breaker).normalPosition() == Position.CLOSED) {
                startWindow(breaker);
            }
        }
    }

    /** Applies the trips, recloses and ends of windows that precede the next request. */
    void applyDueChanges() {
        long version = traffic.getVersion();
        removeDue(recloseVersions, version, breaker -> {
            if (state.getReading(breaker) == Reading.OPEN) {
                traffic.moveSwitch(breaker, Reading.CLOSED);
            }
        });
        removeDue(windowEndVersions, version, breaker -> state.setReclosing(breaker, false));
        if (mode == Mode.NONE
                || random.nextInt(REQUESTS_PER_SECOND * BREAKERS_PER_TRIP_AND_SECOND) >= breakers.length) {
            return;
        }
        int breaker = breakers[random.nextInt(breakers.length)];
        boolean locksOut = random.nextDouble() < LOCKOUT_PROBABILITY;
        if (state.getStatus(breaker) == Status.ACTIVE) {
            traffic.moveSwitch(breaker, Reading.OPEN);
            if (!locksOut) {
                recloseVersions.put(breaker, version + REQUESTS_PER_SECOND);
            }
            if (mode != Mode.READINGS) {
                state.getRecentTrips().addTrip(new RecentTrips.Trip(breaker, version + 1));
            }
            if (mode.compareTo(Mode.AUTO_RECLOSE) >= 0) {
                startWindow(breaker);
            }
        }
    }

    private void startWindow(int breaker) {
        state.setReclosing(breaker, true);
        windowEndVersions.put(breaker, traffic.getVersion() + WINDOW_REQUEST_COUNT);
    }

    private static void removeDue(Map<Integer, Long> versionsByBreaker, long version, IntConsumer action) {
        versionsByBreaker.entrySet().removeIf(entry -> {
            boolean isDue = entry.getValue() <= version;
            if (isDue) {
                action.accept(entry.getKey());
            }
            return isDue;
        });
    }
}
