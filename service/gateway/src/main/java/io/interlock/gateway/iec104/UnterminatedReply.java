package io.interlock.gateway.iec104;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the end of each interrogation reply of a station that sends no termination.
 *
 * <p>A timeout does not prove that the station has omitted an object. If the object arrives later, it may answer any
 * poll that ended without it, so its age is unknown until the connection is replaced.
 */
final class UnterminatedReply {
    private static final long SILENCE_TIMEOUT_NS = SECONDS.toNanos(1);

    private final Set<Key> awaitedObjects = new HashSet<>();
    private final Map<Key, Long> omissionCounts = new HashMap<>();

    /** An object that a group omits may still be part of a relayed general interrogation. */
    private record Key(int qualifier, int address) {}

    void startReply(int qualifier, Collection<Integer> addresses) {
        awaitedObjects.clear();
        addresses.forEach(address -> awaitedObjects.add(new Key(qualifier, address)));
    }

    /**
     * Records an object whose cause is {@code qualifier}, and throws if it may be the late reply to an earlier poll.
     *
     * @param isPollConfirmed false if the object cannot belong to the outstanding poll
     */
    void acceptObject(int qualifier, int address, boolean isPollConfirmed) {
        Key key = new Key(qualifier, address);
        if (isPollConfirmed) {
            awaitedObjects.remove(key);
        } else {
            omissionCounts.remove(key, 1L);
        }
        if (omissionCounts.containsKey(key)) {
            throw new InvalidInputException(
                    "address " + address
                            + " arrived after a poll had ended without it, so its age is unknown; if that persists, the station's replies are too slow");
        }
    }

    void removeObject(int address) {
        awaitedObjects.removeIf(key -> key.address() == address);
    }

    /** Objects that an earlier reply has omitted are not awaited. */
    boolean isComplete(long silenceNs) {
        return silenceNs > SILENCE_TIMEOUT_NS || omissionCounts.keySet().containsAll(awaitedObjects);
    }

    void endReply() {
        awaitedObjects.forEach(key -> omissionCounts.merge(key, 1L, Long::sum));
        awaitedObjects.clear();
    }
}
