package io.interlock.cli.client;

import io.interlock.core.api.schedule.Schedule;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.codec.ScheduleFiles;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name a schedule: a file and, for a supply plan, one of its orders. */
final class ScheduleFile {
    /** A supply plan is far larger than any of its orders. */
    private static final int MAX_BYTES = 64 << 20;

    @Parameters(paramLabel = "FILE")
    Path path;

    @Option(names = "--order", paramLabel = "N", description = "Only this order of a supply plan.")
    private @Nullable Integer orderNumber;

    Schedule readSchedule() {
        return ScheduleFiles.parseSchedule(FileAccess.readBytes(path, MAX_BYTES), orderNumber);
    }
}
