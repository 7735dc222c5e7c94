package io.interlock.deployment;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets the user of {@code up} inject faults between its simulated sites, by writing {@code network.json}. */
public final class NetworkConditionsFile {
    public static final String FILE_NAME = "network.json";

    private final Path file;
    private final ProxyNetwork network;
    private final Set<String> processNames;
    private final Consumer<String> reporter;
    private Conditions appliedConditions = Conditions.NONE;
    private String reportedError = "";

    /**
     * The content of the file.
     *
     * @param isolatedSiteOf a process, whose site is cut off
     * @param delayMs by process, the delay of all that it sends and receives
     */
    record Conditions(@Nullable String isolatedSiteOf, Map<String, Integer> delayMs) {
        static final Conditions NONE = new Conditions(null, Map.of());
    }

    public NetworkConditionsFile(Path directory, ProxyNetwork network, Consumer<String> reporter) {
        this.network = network;
        this.reporter = reporter;
        file = directory.resolve(FILE_NAME);
        processNames = network.listProcesses();
    }

    /** Applies a changed file. Invalid content is reported once, and changes nothing. */
    public void applyChanges() {
        try {
            Conditions conditions = Files.exists(file) ? Json.read(file, Conditions.class) : Conditions.NONE;
            if (!conditions.equals(appliedConditions)) {
                checkConditions(conditions);
                network.replaceDelays(conditions.delayMs(), conditions.isolatedSiteOf());
                appliedConditions = conditions;
                reporter.accept("Applied " + FILE_NAME + ".");
            }
            reportedError = "";
        } catch (InvalidInputException e) {
            String error = "Ignored " + FILE_NAME + ": " + e.getMessage();
            if (!error.equals(reportedError)) {
                reporter.accept(error);
            }
            reportedError = error;
        }
    }

    private void checkConditions(Conditions conditions) {
        if (processNames.isEmpty()) {
            throw new InvalidInputException("it needs --site-round-trip-ms");
        }
        Set<String> unknownNames = new TreeSet<>(conditions.delayMs().keySet());
        if (conditions.isolatedSiteOf() != null) {
            unknownNames.add(conditions.isolatedSiteOf());
        }
        unknownNames.removeAll(processNames);
        if (!unknownNames.isEmpty()) {
            throw new InvalidInputException("it names " + unknownNames + ", expected some of " + processNames);
        }
        if (conditions.delayMs().values().stream().anyMatch(delayMs -> delayMs < 0)) {
            throw new InvalidInputException("delayMs is " + conditions.delayMs() + ", expected no negative value");
        }
    }
}
