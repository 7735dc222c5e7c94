package io.interlock.core.state.table;

import io.interlock.core.api.RejectedException;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * Counts the elements of one table and their size, for each user and in total. All users together get
 * {@link #TOTAL_FACTOR} times one user's limits, and beyond that each still gets {@link #RESERVED_COUNT} elements, so no
 * group of users can lock out another user.
 */
public final class Quota {
    public static final int TOTAL_FACTOR = 3;
    public static final int RESERVED_COUNT = 10;

    private final Limits limits;
    private PMap<String, Usage> usageByUser = HashTreePMap.empty();
    private Usage totalUsage = Usage.NONE;

    /** The limits of one user. {@code elements} is the plural noun for error messages. */
    public record Limits(String elements, int maxCount, int maxMebibytes) {}

    private record Usage(int count, long bytes) {
        static final Usage NONE = new Usage(0, 0);

        Usage add(Usage other) {
            return new Usage(count + other.count, bytes + other.bytes);
        }
    }

    public Quota(Limits limits) {
        this.limits = limits;
    }

    public Quota copy() {
        Quota copy = new Quota(limits);
        copy.usageByUser = usageByUser;
        copy.totalUsage = totalUsage;
        return copy;
    }

    public void addElement(String user, long bytes) {
        changeUsage(user, new Usage(1, bytes));
    }

    public void removeElement(String user, long bytes) {
        changeUsage(user, new Usage(-1, -bytes));
    }

    /** Throws {@link RejectedException} unless {@code user} may add an element. The last one may cross the byte limit. */
    public void requireCapacity(String user) {
        Usage usage = usageByUser.getOrDefault(user, Usage.NONE);
        if (isExhausted(usage, 1)) {
            throw createRejection("of user '" + user + "'", 1);
        }
        if (usage.count() >= RESERVED_COUNT && isExhausted(totalUsage, TOTAL_FACTOR)) {
            throw createRejection("of all users", TOTAL_FACTOR);
        }
    }

    private boolean isExhausted(Usage usage, int factor) {
        return usage.count() >= factor * limits.maxCount()
                || usage.bytes() >> 20 >= (long) factor * limits.maxMebibytes();
    }

    private RejectedException createRejection(String owner, int factor) {
        return RejectedException.createConflict("The %s %s have reached the limit of %d or %d MiB"
                .formatted(limits.elements(), owner, factor * limits.maxCount(), factor * limits.maxMebibytes()));
    }

    private void changeUsage(String user, Usage change) {
        totalUsage = totalUsage.add(change);
        Usage usage = usageByUser.getOrDefault(user, Usage.NONE).add(change);
        usageByUser = usage.count() == 0 ? usageByUser.minus(user) : usageByUser.plus(user, usage);
    }
}
