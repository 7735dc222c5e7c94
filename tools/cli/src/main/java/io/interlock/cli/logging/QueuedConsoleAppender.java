package io.interlock.cli.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes through the {@link LogQueue}, and drops lines while that is full. Logback's {@code AsyncAppender} neither reports
 * what it drops, nor flushes without stopping, which loses the lines of a concurrent shutdown hook.
 */
public final class QueuedConsoleAppender extends ConsoleAppender<ILoggingEvent> {
    private final AtomicLong droppedCount = new AtomicLong();

    @Override
    protected void append(ILoggingEvent event) {
        event.prepareForDeferredProcessing();
        if (!LogQueue.offerWrite(() -> writeEvent(event))) {
            droppedCount.incrementAndGet();
        }
    }

    private void writeEvent(ILoggingEvent event) {
        try {
            super.append(event);
            long lineCount = droppedCount.getAndSet(0);
            if (lineCount > 0) {
                super.append(new LoggingEvent(
                        getClass().getName(),
                        ((LoggerContext) getContext()).getLogger(getClass()),
                        Level.WARN,
                        "Dropped " + lineCount + " log lines, because standard error was too slow",
                        null,
                        null));
            }
        } catch (RuntimeException e) {
            addError("Cannot write a log line", e);
        }
    }
}
