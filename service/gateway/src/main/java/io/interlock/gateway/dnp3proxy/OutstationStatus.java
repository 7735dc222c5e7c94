package io.interlock.gateway.dnp3proxy;

import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.outstation.ReadRequest;

/**
 * What an outstation would remember for the SCADA across its connections. It lasts as long as the gateway's connection to that outstation.
 * A new one indicates a restart, because the SCADA must then enable unsolicited responses again, and read the values that it has missed.
 */
final class OutstationStatus {
    /** The indications that pass unchanged. */
    private static final int DEVICE_MASK = ReadRequest.ALL_CLASSES
            | InternalIndication.NEED_TIME.getMask()
            | InternalIndication.LOCAL_CONTROL.getMask()
            | InternalIndication.DEVICE_TROUBLE.getMask()
            | InternalIndication.CONFIGURATION_CORRUPT.getMask();

    private int lastIndications;
    private int unsolicitedClassMask;
    private boolean isRestartIndicated = true;
    private long lossCount;
    private long reportedLossCount;

    /** Returns true if {@code fragment} is the first to indicate a restart. */
    boolean applyIndications(ApplicationFragment fragment) {
        int restartMask = InternalIndication.DEVICE_RESTART.getMask();
        boolean hasRestarted = (fragment.indications() & ~lastIndications & restartMask) != 0;
        isRestartIndicated |= hasRestarted;
        lastIndications = fragment.indications();
        if (fragment.hasIndication(InternalIndication.EVENT_BUFFER_OVERFLOW)) {
            recordLoss();
        }
        return hasRestarted;
    }

    int getIndications() {
        return (lastIndications & DEVICE_MASK) | (isRestartIndicated ? InternalIndication.DEVICE_RESTART.getMask() : 0);
    }

    void clearRestart() {
        isRestartIndicated = false;
    }

    void recordLoss() {
        lossCount++;
    }

    long getLossCount() {
        return lossCount;
    }

    /** Returns the highest {@link #getLossCount} whose overflow indication any SCADA connection has confirmed. */
    long getReportedLossCount() {
        return reportedLossCount;
    }

    void markLossReported(long confirmedLossCount) {
        reportedLossCount = Math.max(reportedLossCount, confirmedLossCount);
    }

    int getUnsolicitedClassMask() {
        return unsolicitedClassMask;
    }

    void setUnsolicitedClassMask(int classMask) {
        unsolicitedClassMask = classMask;
    }
}
