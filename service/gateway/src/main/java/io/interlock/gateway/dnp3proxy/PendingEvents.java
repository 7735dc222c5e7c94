package io.interlock.gateway.dnp3proxy;

import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.outstation.ReadRequest;
import io.interlock.dnp3.outstation.ResponsePacker;
import io.interlock.dnp3.outstation.ResponsePart;
import io.interlock.gateway.relay.EventBuffer;
import io.interlock.gateway.relay.EventBuffer.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events of one outstation address that one SCADA connection has not confirmed. The gateway reads all classes at once, and a response
 * does not name the class of an event, so each event counts as a member of every class.
 */
final class PendingEvents {
    /** No fragment holds more. */
    private static final int MAX_EVENTS_PER_FRAGMENT = ResponsePacker.DEFAULT_FRAGMENT_BYTES / 2;

    private final EventBuffer<BufferedEvent> sharedBuffer;
    private final EventBuffer<BufferedEvent> ownBuffer = new EventBuffer<>(() -> {});
    private final OutstationStatus status;
    private long lastSequence = Long.MIN_VALUE;
    private long takenSequence = Long.MIN_VALUE;
    private long confirmedSequence = Long.MIN_VALUE;
    private long reportedLossCount;

    PendingEvents(EventBuffer<BufferedEvent> sharedBuffer, int outstationAddress, OutstationStatus status) {
        this.sharedBuffer = sharedBuffer;
        this.status = status;
        reportedLossCount = status.getReportedLossCount();
        sharedBuffer.listEntries().stream()
                .filter(entry -> entry.frame().outstationAddress() == outstationAddress)
                .forEach(this::addEntry);
    }

    void addEntry(Entry<BufferedEvent> entry) {
        ownBuffer.addEntry(entry, entry.frame().isStatus());
        lastSequence = entry.sequence();
        if (ownBuffer.dropExcessEntries() > 0) {
            status.recordLoss();
        }
    }

    int getIndications() {
        return (lastSequence > takenSequence ? ReadRequest.ALL_CLASSES : 0)
                | (hasUnreportedLoss() ? InternalIndication.EVENT_BUFFER_OVERFLOW.getMask() : 0);
    }

    /** Returns the parts of a response with the oldest {@code maxEventCount} events, followed by {@code blocks}. */
    List<ResponsePart> packResponse(long maxEventCount, List<ObjectBlock> blocks) {
        ResponsePacker packer = new ResponsePacker(ResponsePacker.DEFAULT_FRAGMENT_BYTES);
        List<Entry<BufferedEvent>> entries = ownBuffer.listEntries(maxEventCount);
        entries.forEach(entry -> packer.addEvent(entry.frame().event()));
        blocks.forEach(packer::addBlock);
        return createParts(packer, entries);
    }

    /** Returns one fragment of events, or null if there are none. */
    @Nullable
    ResponsePart packUnsolicitedResponse() {
        ResponsePacker packer = new ResponsePacker(ResponsePacker.DEFAULT_FRAGMENT_BYTES);
        List<Entry<BufferedEvent>> entries = new ArrayList<>();
        for (Entry<BufferedEvent> entry : ownBuffer.listEntries(MAX_EVENTS_PER_FRAGMENT)) {
            if (!packer.hasRoom(entry.frame().event())) {
                break;
            }
            packer.addEvent(entry.frame().event());
            entries.add(entry);
        }
        return entries.isEmpty() ? null : createParts(packer, entries).getFirst();
    }

    void releaseEvents() {
        takenSequence = confirmedSequence;
    }

    private List<ResponsePart> createParts(ResponsePacker packer, List<Entry<BufferedEvent>> entries) {
        if (!entries.isEmpty()) {
            takenSequence = entries.getLast().sequence();
        }
        long lossCount = status.getLossCount();
        List<ResponsePart> parts = new ArrayList<>();
        for (ResponsePacker.PackedFragment fragment : packer.finishFragments()) {
            Entry<BufferedEvent> lastEntry = fragment.hasEvents() ? entries.get(fragment.totalEventCount() - 1) : null;
            parts.add(new ResponsePart(
                    fragment.objects(),
                    0,
                    lastEntry != null || hasUnreportedLoss() ? () -> confirmEvents(lastEntry, lossCount) : null));
        }
        return parts;
    }

    private void confirmEvents(@Nullable Entry<BufferedEvent> lastEntry, long lossCount) {
        reportedLossCount = Math.max(reportedLossCount, lossCount);
        status.markLossReported(lossCount);
        if (lastEntry != null) {
            confirmedSequence = lastEntry.sequence();
            ownBuffer.acknowledgeEntry(lastEntry);
            sharedBuffer.acknowledgeEntry(lastEntry);
        }
    }

    private boolean hasUnreportedLoss() {
        return status.getLossCount() > reportedLossCount;
    }
}
