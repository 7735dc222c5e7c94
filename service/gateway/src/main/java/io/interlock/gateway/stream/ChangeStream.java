package io.interlock.gateway.stream;

import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.api.telemetry.StationReport.PointChange;
import io.interlock.core.api.telemetry.StationReport.Snapshot;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One gap-free run of a station's events, reduced to the changes that affect decisions. A driver appends on its event
 * loop and the uplink drains on another, so the methods are synchronized.
 *
 * <p>Every change is kept in order, so a change and a change back are both reported. When too many wait, they are
 * replaced by a snapshot, and the resulting gap in the sequence ranges tells the replicas that anything may have changed.
 * Nothing is reported before the first watermark, by which replicas order the snapshots of different epochs. The first
 * report has the snapshot from which the stream started, and the changes since.
 */
public final class ChangeStream {
    private static final int MIN_EVENT_CAPACITY = 4096;
    private static final int MAX_NAMED_POINTS = 5;

    private final Header header;
    private final PointImage image;
    private final StationSession session;
    private final StreamQueue queue;
    private final CommandTable commands = new CommandTable();
    private final List<PointChange> unsentChanges = new ArrayList<>();
    private final List<CommandReport> unsentCommands = new ArrayList<>();

    /** Until the first report or a gap, the value that each point of {@link #unsentChanges} had before them. */
    private @Nullable Map<String, PointValue> initialValues = new HashMap<>();

    private List<String> reportedPendingDevices = List.of();
    private @Nullable StationPoints catalogEntry;
    private long sequence;
    private long nextFromSequence;
    private long copiedSequence;
    private long freshAtNs;
    private long stationClockMs;
    private boolean hasWatermark;
    private boolean isWatermarkUnsent;
    private boolean isSnapshotRequested;
    private boolean hasPendingDeviceEnded;
    private boolean hasGap = true;
    private boolean isQueuedAsUrgent;
    private boolean isActivated;
    private boolean isEnded;

    /** The constant properties of a stream. */
    public record Header(String station, long epoch, long incarnation) {}

    /** Creates a stream whose {@code image} is the state after event {@code sequence}. */
    public ChangeStream(Header header, long sequence, PointImage image, StationSession session, StreamQueue queue) {
        this.header = header;
        this.sequence = sequence;
        nextFromSequence = sequence;
        this.image = image;
        this.session = session;
        this.queue = queue;
    }

    public Header getHeader() {
        return header;
    }

    public PointImage getImage() {
        return image;
    }

    public StationSession getSession() {
        return session;
    }

    public synchronized long getSequence() {
        return sequence;
    }

    /** Appends the event that sets point {@code index} to a {@link RawValue}, and returns true if it is a change. */
    public synchronized boolean appendUpdate(int index, int rawValue) {
        sequence++;
        int previousRawValue = image.getRawValue(index);
        boolean isChange = image.setRawValue(index, rawValue);
        if (isChange) {
            addChange(
                    new PointChange(sequence, image.getId(index), image.getValue(index)),
                    image.classifyValue(index, previousRawValue));
        }
        return isChange;
    }

    private void addChange(PointChange change, PointValue previous) {
        if (reserveCapacity()) {
            unsentChanges.add(change);
            if (initialValues != null) {
                initialValues.putIfAbsent(change.point(), previous);
            }
        }
    }

    /** Takes the raw values of a station's snapshot and returns true, if that snapshot only repeats this stream's state. */
    public synchronized boolean tryRefreshImage(Header newHeader, long newSequence, PointImage newImage) {
        return header.equals(newHeader) && sequence == newSequence && image.tryCopyEquivalentValues(newImage);
    }

    /** Appends the event that sets the status of a command. {@code report} must have the next sequence number. */
    public synchronized void appendCommandStatus(CommandReport report, String device) {
        commands.putStatus(report, device);
        sequence++;
        if (reserveCapacity()) {
            unsentCommands.add(report);
        }
        hasPendingDeviceEnded |= !Boolean.TRUE.equals(report.isPending()) && reportedPendingDevices.contains(device);
    }

    /** Records the status of a command from before the start of this stream. */
    public synchronized void restoreCommandStatus(CommandReport report, String device) {
        commands.putStatus(report, device);
    }

    /** Records that the stream holds every change that occurred before {@code freshAtNs} on the gateway's clock. */
    public synchronized void advanceWatermark(long freshAtNs, long stationClockMs) {
        this.freshAtNs = freshAtNs;
        this.stationClockMs = stationClockMs;
        hasWatermark = true;
        // Only a snapshot tells the replicas that a device is no longer pending. Waiting until now limits their rate.
        isSnapshotRequested |= hasPendingDeviceEnded;
        hasPendingDeviceEnded = false;
        enqueueWatermark();
    }

    /** Repeats the watermark, which may be old, for a new leader. */
    public synchronized void resendWatermark() {

        enqueueWatermark();
    }

    private void enqueueWatermark() {
        isWatermarkUnsent = true;
        enqueueStream(hasGap);
    }

    public synchronized void requestSnapshot() {
        isSnapshotRequested = true;
        enqueueStream(true);
    }

    /**
     * Sets the station's points and thresholds. If they differ from the previous ones, a snapshot follows the
     * unsent changes that are still valid.
     */
    public synchronized void applyCatalog(StationPoints newEntry) {
        if (!newEntry.equals(catalogEntry)) {
            if (catalogEntry != null) {
                CatalogUpdate update = new CatalogUpdate(catalogEntry, newEntry);
                unsentChanges.removeIf(change -> !update.retainsPoint(change.point()));
                if (initialValues != null) {
                    initialValues.keySet().removeIf(point -> !update.retainsPoint(point));
                }
            }
            catalogEntry = newEntry;
            List<String> ignoredIds = image.applyCatalog(newEntry);
            if (!ignoredIds.isEmpty()) {
                session.reportProblem("ignoring " + ignoredIds.size() + " point(s) that the model does not give this"
                        + " station with that kind, starting with "
                        + ignoredIds.subList(0, Math.min(ignoredIds.size(), MAX_NAMED_POINTS)));
            }
            requestSnapshot();
        }
    }

    /** Ends the stream. If the uplink has seen it, the remaining changes and the loss of the link are reported. */
    public synchronized void endStream() {
        if (isActivated) {
            enqueueStream(true);
        } else {
            queue.removeStream(this);
        }
        isEnded = true;
    }

    /** Returns true on the first call, by which the uplink takes charge of the stream, unless the stream has ended. */
    public synchronized boolean tryActivate() {
        boolean isFirstCall = !isActivated && !isEnded;
        isActivated |= isFirstCall;
        return isFirstCall;
    }

    /** Adds everything unsent to {@code reports}, and returns false if the stream has ended. */
    public synchronized boolean drainReports(LogClock clock, List<StationReport> reports) {
        boolean needsSnapshot = hasGap || isSnapshotRequested;
        Watermark watermark = isWatermarkUnsent || needsSnapshot
                ? new Watermark(clock.getTerm(), clock.toLogTimeMs(freshAtNs), stationClockMs, null)
                : null;
        if (!hasGap) {
            reports.add(new StationReport(
                    header.station(),
                    header.epoch(),
                    nextFromSequence,
                    sequence,
                    null,
                    List.copyOf(unsentChanges),
                    List.copyOf(unsentCommands),
                    needsSnapshot ? null : watermark));
        }
        if (needsSnapshot) {
            reportedPendingDevices = commands.getPendingDevices();
            Snapshot snapshot = new Snapshot(
                    image.getReadings(initialValues == null ? Map.of() : initialValues),
                    header.incarnation(),
                    reportedPendingDevices,
                    0L);
            reports.add(new StationReport(
                    header.station(),
                    header.epoch(),
                    initialValues == null ? sequence : nextFromSequence,
                    sequence,
                    snapshot,
                    initialValues == null ? List.of() : List.copyOf(unsentChanges),
                    initialValues == null ? commands.getReports() : listAllCommandReports(),
                    watermark));
        }
        // The range of a report without data is repeated in the next one, so that the leader may skip it.
        if (needsSnapshot || !unsentChanges.isEmpty() || !unsentCommands.isEmpty()) {
            nextFromSequence = sequence;
        }
        unsentChanges.clear();
        unsentCommands.clear();
        initialValues = null;
        hasGap = false;
        isSnapshotRequested = false;
        isWatermarkUnsent = false;

        isQueuedAsUrgent = false;
        return !isEnded;
    }

    /** Returns the unsent events since the last call, which remain unsent. Returns null if they have no change, or follow a gap. */
    public synchronized @Nullable StationReport copyUnsentEvents() {
        long fromSequence = Math.max(nextFromSequence, copiedSequence);
        if (hasGap || unsentChanges.isEmpty() || unsentChanges.getLast().sequence() <= fromSequence) {
            return null;
        }
        copiedSequence = sequence;
        return new StationReport(
                header.station(),
                header.epoch(),
                fromSequence,
                sequence,
                null,
                unsentChanges.stream()
                        .filter(change -> change.sequence() > fromSequence)
                        .toList(),
                unsentCommands.stream()
                        .filter(command -> command.sequence() > fromSequence)
                        .toList(),
                null);
    }

    private List<CommandReport> listAllCommandReports() {
        return Stream.concat(commands.getReports().stream(), unsentCommands.stream())
                .distinct()
                .sorted(Comparator.comparingLong(CommandReport::sequence))
                .toList();
    }

    /** Returns true if one more event can be buffered, and false if the next snapshot stands for it. */
    private boolean reserveCapacity() {
        enqueueStream(true);
        if (unsentChanges.size() + unsentCommands.size() >= Math.max(MIN_EVENT_CAPACITY, image.getPointCount())) {
            discardUnsentEvents();
        }
        return !hasGap || initialValues != null;
    }

    private void discardUnsentEvents() {
        unsentChanges.clear();
        unsentCommands.clear();
        initialValues = null;
        hasGap = true;
    }

    private void enqueueStream(boolean isUrgent) {
        if (hasWatermark && !isEnded && !isQueuedAsUrgent) {
            isQueuedAsUrgent = isUrgent;
            queue.addStream(this, isUrgent);
        }
    }
}
