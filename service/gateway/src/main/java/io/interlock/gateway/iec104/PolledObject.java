package io.interlock.gateway.iec104;

import io.interlock.gateway.driver.ObjectListener;
import io.interlock.gateway.stream.RawValue;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import org.jspecify.annotations.Nullable;

/** Decodes one listed information object for its listener, and tracks whether the outstanding poll has returned it. */
final class PolledObject {
    private final PointAddress point;
    private final int address;
    private final Iec104Station settings;
    private final ObjectListener listener;
    private final int badQuality;
    private boolean isAwaitingReply;
    private boolean isMissing;

    /** The name of the type in which the object last arrived, if that is not the listed one. */
    private @Nullable String unexpectedType;

    /** After data of an unsupported type, the earliest poll that ends the problem. */
    private @Nullable Long problemEndNs;

    PolledObject(PointAddress point, int address, Iec104Station settings, ObjectListener listener) {
        this.point = point;
        this.address = address;
        this.settings = settings;
        this.listener = listener;
        badQuality = RawValue.getBadQuality(point);
    }

    int getCommonAddress() {
        return point.commonAddress();
    }

    int getAddress() {
        return address;
    }

    boolean isAwaitingReply() {
        return isAwaitingReply;
    }

    int decodeValue(AsduType type, InformationObject object) {
        boolean isExpected = point.type().isReportedAs(type);
        if (!isExpected || problemEndNs == null) {
            unexpectedType = isExpected ? null : type.name();
        }
        return isExpected ? ValueDecoder.decodeValue(point, type, object) : badQuality;
    }

    void startPoll() {
        isAwaitingReply = true;
        listener.onPollStart();
    }

    /** This and the other methods that take data return true if a poll should follow at once. */
    boolean acceptReply(int value, long sendTimeNs, long nowNs) {
        if (!isAwaitingReply) {
            return acceptUndatedValue(value);
        }
        isAwaitingReply = false;
        isMissing = false;
        if (problemEndNs != null && sendTimeNs - problemEndNs >= 0) {
            problemEndNs = null;
        }
        return listener.onPollValue(value, sendTimeNs, nowNs);
    }

    boolean acceptEvent(int value, Asdu asdu, InformationObject object, RequestSender clock, long nowNs) {
        return listener.onEvent(
                value,
                listener.needsEventDetails(value, nowNs)
                        ? decodeDetails(asdu, object, settings, clock)
                        : ObjectListener.EventDetails.NONE,
                nowNs);
    }

    static ObjectListener.EventDetails decodeDetails(
            Asdu asdu, InformationObject object, Iec104Station settings, RequestSender clock) {
        return new ObjectListener.EventDetails(
                asdu.type().hasTimeTag() ? clock.decodeTimeTag(object.timeTag(), settings.getZone()) : null,
                asdu.cause() == Cause.REMOTE_COMMAND,
                null);
    }

    boolean acceptUndatedValue(int value) {
        return listener.onUndatedValue(value);
    }

    boolean acceptUnsupportedType(int typeId, long nowNs) {
        unexpectedType = "the unsupported type " + typeId;
        problemEndNs = nowNs + settings.getProfile().getMaxCacheAgeNs();
        return listener.onUndecodableValue(nowNs);
    }

    void finishPoll() {
        if (isAwaitingReply) {
            isAwaitingReply = false;
            isMissing = true;
            listener.onOmission();
        }
    }

    @Nullable
    String describeProblem() {
        if (!isMissing && unexpectedType == null) {
            return null;
        }
        return "point '" + point.point() + "' at address " + address
                + (isMissing && problemEndNs == null
                        ? " is missing from the reply to the poll; check its address and interrogationGroup, or set readMissingPoints"
                        : " arrived as " + unexpectedType + ", but has type "
                                + point.type().getName() + " in the point list");
    }
}
