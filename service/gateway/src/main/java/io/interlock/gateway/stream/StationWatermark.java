package io.interlock.gateway.stream;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Combines the polls of a station's common addresses into the watermark of one stream: the oldest of their send times.
 *
 * <p>An address that lags far behind another, or has no point in the model, is excluded, so that it cannot take the whole
 * station out of service. The watermark proves nothing about an excluded address, whose points must be reported as unknown.
 */
public final class StationWatermark {
    /** Until then the station is stale, so that the other gateway takes over if it reaches the address. */
    private static final long MAX_LAG_NS = SECONDS.toNanos(8);

    /** Shorter than {@link #MAX_LAG_NS}, because a stream carries no command before its first watermark. */
    private static final long MAX_INITIAL_LAG_NS = SECONDS.toNanos(1);

    private final List<Integer> commonAddresses;
    private final IntPredicate isInModel;
    private final IntConsumer exclusionListener;

    /** The send time of the last complete poll of each address that limits the watermark. */
    private final Map<Integer, Long> pollTimesNsByAddress = new HashMap<>();

    private final Set<Integer> excludedAddresses = new HashSet<>();
    private @Nullable Long firstPollTimeNs;
    private @Nullable Long timeNs;

    /** {@code exclusionListener} takes each common address for which {@link #isExcluded} has changed. */
    public StationWatermark(List<Integer> commonAddresses, IntPredicate isInModel, IntConsumer exclusionListener) {
        this.commonAddresses = commonAddresses;
        this.isInModel = isInModel;
        this.exclusionListener = exclusionListener;
    }

    /** Returns null until each common address is polled or excluded. */
    public @Nullable Long getTimeNs() {
        return timeNs;
    }

    public boolean isExcluded(int commonAddress) {
        return excludedAddresses.contains(commonAddress);
    }

    public void recordPoll(int commonAddress, long sendTimeNs) {
        if (isIgnored(commonAddress)) {
            return;
        }
        pollTimesNsByAddress.put(commonAddress, sendTimeNs);
        // An older poll only stops the watermark, so that the next poll of this address is not older.
        if ((timeNs == null || sendTimeNs - timeNs >= 0) && excludedAddresses.remove(commonAddress)) {
            exclusionListener.accept(commonAddress);
        }
        if (firstPollTimeNs == null) {
            firstPollTimeNs = sendTimeNs;
        }
        boolean isComplete = true;
        long oldestNs = sendTimeNs;
        for (int address : commonAddresses) {
            Long pollTimeNs = pollTimesNsByAddress.get(address);
            boolean isOverdue = pollTimeNs == null
                    ? sendTimeNs - firstPollTimeNs >= MAX_INITIAL_LAG_NS
                    : sendTimeNs - pollTimeNs > MAX_LAG_NS;
            if (isOverdue || isIgnored(address)) {
                excludeAddress(address);
            } else if (pollTimeNs == null) {
                isComplete &= isExcluded(address);
            } else if (pollTimeNs - oldestNs < 0) {
                oldestNs = pollTimeNs;
            }
        }
        if (isComplete && (timeNs == null || oldestNs - timeNs > 0)) {
            timeNs = oldestNs;
        }
    }

    private boolean isIgnored(int commonAddress) {
        return commonAddresses.size() > 1
                && !isInModel.test(commonAddress)
                && commonAddresses.stream().anyMatch(isInModel::test);
    }

    private void excludeAddress(int commonAddress) {
        pollTimesNsByAddress.remove(commonAddress);
        if (excludedAddresses.add(commonAddress)) {
            exclusionListener.accept(commonAddress);
        }
    }
}
