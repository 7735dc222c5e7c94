package io.interlock.gateway.iec104;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reads (type 102) the objects that a poll omitted. A reply carries no request id, so the first one after a timeout has
 * no known age, and polls do not wait for that object until it has arrived. An overdue read is repeated in case it was
 * lost; a reply after that ends the connection, because another one may still follow.
 */
final class MissingPointReader {
    /** Leaves room for commands in a window of the default size. */
    private static final int MAX_OUTSTANDING_READS = 8;

    private static final long TIMEOUT_NS = SECONDS.toNanos(1);
    private static final long OVERDUE_RETRY_INTERVAL_NS = SECONDS.toNanos(8);

    private final RequestSender sender;
    private final int commonAddress;
    private final int originatorAddress;
    private final Deque<Integer> unsentAddresses = new ArrayDeque<>();
    private final Set<Integer> outstandingAddresses = new LinkedHashSet<>();
    private final Map<Integer, Long> overdueSendTimesNs = new HashMap<>();
    private final Set<Integer> repeatedAddresses = new HashSet<>();
    private final Map<Integer, Integer> relayedCountsByAddress = new HashMap<>();
    private long lastProgressNs;

    MissingPointReader(RequestSender sender, int commonAddress, int originatorAddress) {
        this.originatorAddress = originatorAddress;
        this.sender = sender;
        this.commonAddress = commonAddress;
    }

    void addRead(int address, long nowNs) {
        lastProgressNs = nowNs;
        Long overdueSendTimeNs = overdueSendTimesNs.get(address);
        if (overdueSendTimeNs == null || nowNs - overdueSendTimeNs > OVERDUE_RETRY_INTERVAL_NS) {
            unsentAddresses.add(address);
        }
    }

    void addRelayedRead(int address) {
        relayedCountsByAddress.merge(address, 1, Integer::sum);
    }

    /** Returns true if a response for {@code address} may answer a read of the SCADA, which may be older than the poll. */
    boolean acceptRelayedResponse(int address) {
        boolean isRelayed = relayedCountsByAddress.containsKey(address);
        relayedCountsByAddress.computeIfPresent(address, (key, count) -> count == 1 ? null : count - 1);
        return isRelayed;
    }

    /** Sends the reads that fit in the window, and returns true once none is awaited. */
    boolean advanceReads(long nowNs) {
        if (nowNs - lastProgressNs > TIMEOUT_NS) {
            outstandingAddresses.forEach(address -> overdueSendTimesNs.put(address, nowNs));
            outstandingAddresses.clear();
            unsentAddresses.clear();
        }
        while (!unsentAddresses.isEmpty()
                && outstandingAddresses.size() < MAX_OUTSTANDING_READS
                && sender.isWindowOpen()) {
            int address = unsentAddresses.removeFirst();
            if (overdueSendTimesNs.replace(address, nowNs) == null) {
                outstandingAddresses.add(address);
            } else {
                repeatedAddresses.add(address);
            }
            sender.sendAsdu(Asdu.of(
                            AsduType.C_RD_NA_1,
                            Cause.REQUESTED,
                            commonAddress,
                            List.of(new InformationObject(address, 0, 0, 0)))
                    .withOriginatorAddress(originatorAddress));
        }
        return unsentAddresses.isEmpty() && outstandingAddresses.isEmpty();
    }

    /** Records a value or rejection, and returns true if it answers a read of the current poll. */
    boolean acceptResponse(int address, long nowNs) {
        boolean isOutstanding = outstandingAddresses.remove(address);
        if (isOutstanding) {
            lastProgressNs = nowNs;
        }
        return isOutstanding;
    }

    /** Returns true if a response for {@code address} answers a read that has timed out. */
    boolean acceptOverdueResponse(int address) {
        if (repeatedAddresses.contains(address)) {
            throw new InvalidInputException(
                    "the read of address " + address + " was answered only after it was repeated");
        }
        return overdueSendTimesNs.remove(address) != null;
    }
}
