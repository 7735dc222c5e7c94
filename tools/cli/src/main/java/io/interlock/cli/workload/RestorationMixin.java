package io.interlock.cli.workload;

import io.interlock.workload.operator.RestorationSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench --scenario restoration}. */
final class RestorationMixin {
    @Option(
            names = "--silent",
            paramLabel = "PERCENT",
            description = "Restoration: silent stations. Default: ${DEFAULT-VALUE}.")
    int silentPercent = RestorationSettings.DEFAULT.silentPercent();

    @Option(
            names = "--permits",
            paramLabel = "N",
            description = "Restoration: outstanding permits. Default: as many as the operators' work leaves.")
    @Nullable
    Integer permitCount;

    @Option(names = "--holds", paramLabel = "N", description = "Restoration: held sections. Default: ${DEFAULT-VALUE}.")
    int holdCount = RestorationSettings.DEFAULT.holdCount();

    @Option(names = "--tags", paramLabel = "N", description = "Restoration: tagged devices. Default: ${DEFAULT-VALUE}.")
    int tagCount = RestorationSettings.DEFAULT.tagCount();

    RestorationSettings createSettings() {
        return new RestorationSettings(silentPercent, permitCount, holdCount, tagCount);
    }
}
