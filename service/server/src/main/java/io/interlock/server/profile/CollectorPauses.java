package io.interlock.server.profile;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.GcInfo;
import io.interlock.protocol.http.ReplicaProfile.SpanKind;
import io.interlock.replica.tracing.RequestTracer;
import java.lang.management.ManagementFactory;
import java.util.List;
import javax.management.ListenerNotFoundException;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.NotificationListener;
import javax.management.openmbean.CompositeData;

/** Records each pause of the garbage collector as a span, until it is closed. */
public final class CollectorPauses implements NotificationListener, AutoCloseable {
    private final RequestTracer tracer;

    /** ZGC and Shenandoah report their concurrent work through further beans, named "... Cycles". */
    private final List<NotificationEmitter> collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .map(NotificationEmitter.class::cast)
            .toList();

    /** The collector's clock has its own origin. A notification follows its pause, so the least difference is the closest. */
    private long clockOffsetNs = Long.MAX_VALUE;

    private CollectorPauses(RequestTracer tracer) {
        this.tracer = tracer;
    }

    public static CollectorPauses startRecording(RequestTracer tracer) {
        CollectorPauses pauses = new CollectorPauses(tracer);
        pauses.collectors.forEach(collector -> collector.addNotificationListener(pauses, null, null));
        return pauses;
    }

    @Override
    public void handleNotification(Notification notification, Object handback) {
        long nowNs = tracer.getUptimeNs();
        GcInfo pause = GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData())
                .getGcInfo();
        long endNs = MILLISECONDS.toNanos(pause.getEndTime());
        clockOffsetNs = Math.min(clockOffsetNs, nowNs - endNs);
        tracer.recordSpan(SpanKind.COLLECTOR_PAUSE, MILLISECONDS.toNanos(pause.getDuration()), endNs + clockOffsetNs);
    }

    @Override
    public void close() throws ListenerNotFoundException {
        for (NotificationEmitter collector : collectors) {
            collector.removeNotificationListener(this);
        }
    }
}
