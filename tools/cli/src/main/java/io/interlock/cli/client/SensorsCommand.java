package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.SensorOutage;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Takes failed voltage sensors out of service. */
@AutoService(Subcommand.class)
@Command(name = "sensors", description = "List the voltage sensors that are out of service, or propose a change.")
public final class SensorsCommand extends ClientCommand {
    @Override
    public Integer call() {
        return printTable(
                session -> session.getAdministration().listSensorOutages(),
                new Table<SensorOutage>()
                        .addColumn("SENSOR", SensorOutage::sensor)
                        .addColumn("CHANGE", SensorOutage::changeId));
    }

    @Command(name = "suspend", description = "Propose that the rules ignore a sensor for a limited time.")
    int suspendSensor(
            @Parameters(paramLabel = "SENSOR") String sensor,
            @Option(
                            names = "--minutes",
                            required = true,
                            paramLabel = "N",
                            description = "The duration, from the approval.")
                    int minutes,
            @Mixin Justification justification) {
        return proposeChange(
                new AdminAction.SuspendSensor(sensor, TimeUnit.MINUTES.toSeconds(minutes)), justification.text);
    }

    @Command(name = "resume", description = "Propose to return a sensor to service early.")
    int resumeSensor(@Parameters(paramLabel = "SENSOR") String sensor, @Mixin Justification justification) {
        return proposeChange(new AdminAction.ResumeSensor(sensor), justification.text);
    }

    @Command(name = "threshold", description = "Show the share of nominal voltage from which a sensor is live.")
    int showThreshold() {
        return printReply(
                session -> session.getAdministration().getSettings(),
                settings -> Stream.of(settings.liveVoltagePercent() + "%"));
    }

    @Command(name = "set-threshold", description = "Propose another such share.")
    int setThreshold(@Parameters(paramLabel = "PERCENT") double percent, @Mixin Justification justification) {
        return proposeChange(new AdminAction.SetLiveVoltage(percent), justification.text);
    }
}
