package io.interlock.faultharness.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.grid.Value;
import io.interlock.faultharness.recording.JsonFiles;
import io.interlock.faultharness.recording.RecordDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The simulator's record: the true and reported value of each point over time, and each movement of a drive. */
final class FieldHistory {
    static final long MAX_READING_AGE_NS = TimeUnit.SECONDS.toNanos(2);

    /** How long a reporting station can take to show a position: its cache, and the age of a reading. */
    static final long MAX_REPORT_DELAY_NS = TimeUnit.SECONDS.toNanos(5) + MAX_READING_AGE_NS;

    static final long MAX_HIDDEN_TRAVEL_NS = TimeUnit.SECONDS.toNanos(15);
    private static final long REPLY_CACHE_LIFETIME_NS = TimeUnit.MILLISECONDS.toNanos(700);
    private static final long SLOW_LINK_TRANSIT_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /**
     * One run of a drive. {@code endNs} equals {@code startNs} if it did not finish.
     *
     * @param operationId the permit id or, over IEC 104, an id that the station chose
     */
    record Movement(
            String operationId, Grid.Point device, boolean isClose, long acceptedNs, long startNs, long endNs) {}

    /** {@code isHidden} marks commanded travel that the station's RTU withholds from its masters. */
    private record Sample(boolean isOn, Value report, boolean isInTravel, boolean isHidden) {}

    private record Poll(long arrivalNs, long replyNs) {}

    private final Grid grid;
    private final FreshnessProofs proofs;
    private final List<NavigableMap<Long, Sample>> samplesByPoint = new ArrayList<>();
    private final List<NavigableSet<Long>> tripTimesByPoint = new ArrayList<>();
    private final Map<String, Long> acceptTimesNs = new HashMap<>();
    private final Map<String, Long> endTimesNs = new HashMap<>();
    private final Map<String, NavigableSet<Long>> rejectionTimesByDevice = new HashMap<>();
    private final Map<String, NavigableSet<Long>> overflowTimesByStation = new HashMap<>();
    private final Set<String> dialedStations;
    private final Set<String> unterminatedStations = new HashSet<>();
    private final Set<String> hiddenTravelStations;
    private final Set<String> cachingStations = new HashSet<>();
    private final Set<String> cachedReplyStations;
    private final Set<String> batchedReplyStations;
    private final Set<String> slowLinkStations;
    private final Set<String> hiddenAcceptanceStations;

    /** For each station, maps the arrival time of a poll to the time of its reply. */
    private final Map<String, NavigableMap<Long, Long>> replyTimesByStation = new HashMap<>();

    private final Set<String> slowInterrogationStations;
    private final Set<String> singleFrameStations = new HashSet<>();
    private final Set<String> startingDevices = new HashSet<>();
    private final Map<String, List<Poll>> firstPollsByStation = new HashMap<>();
    private final List<JsonNode> starts = new ArrayList<>();
    private final List<JsonNode> accidents = new ArrayList<>();

    /** Reads the records in {@code directory}, and keeps the movements and accidents between the two times. */
    FieldHistory(Path directory, Grid grid, FreshnessProofs proofs, long startNs, long endNs) {
        this.grid = grid;
        this.proofs = proofs;
        dialedStations = readStations(directory, Set.of());
        unterminatedStations.addAll(readStations(directory, Set.of("NO_COMMAND_TERMINATION")));
        unterminatedStations.addAll(readStations(directory, station -> station.hasNonNull("dnp3")));
        hiddenTravelStations = readStations(directory, Set.of("HIDDEN_TRAVEL"));
        cachingStations.addAll(readStations(directory, Set.of("STATION_WIDE_CACHE")));
        cachingStations.addAll(readStations(directory, Set.of("LAGGING_IMAGE")));
        cachedReplyStations = readStations(directory, Set.of("CACHED_REPLIES"));
        batchedReplyStations = readStations(directory, Set.of("BATCHED_REPLIES"));
        hiddenAcceptanceStations = readStations(directory, Set.of("OPERATE_ON_SELECT", "NO_COMMAND_TERMINATION"));
        slowLinkStations = readStations(directory, Set.of("SLOW_LINK"));
        singleFrameStations.addAll(readStations(directory, Set.of("OPERATE_ON_SELECT")));
        singleFrameStations.addAll(readStations(directory, Set.of("DIRECT_EXECUTE")));
        slowInterrogationStations = readStations(directory, Set.of("SLOW_LINK", "UNLISTED_POINTS"));
        grid.listPoints().forEach(point -> samplesByPoint.add(new TreeMap<>()));
        grid.listPoints().forEach(point -> tripTimesByPoint.add(new TreeSet<>()));
        RecordDirectory.listJsonLinesFiles(directory).forEach(file -> JsonFiles.readLines(file, this::addEvent));
        if (samplesByPoint.stream().anyMatch(Map::isEmpty)) {
            throw new IllegalArgumentException(
                    "the simulator's records in " + directory + " do not cover every point of the model");
        }
        Predicate<JsonNode> isOutsideRun = event ->
                event.path("timeNs").asLong() < startNs || event.path("timeNs").asLong() > endNs;
        starts.removeIf(isOutsideRun);
        accidents.removeIf(isOutsideRun);
    }

    /** Returns the IEC 104 and DNP3 stations that have all of {@code behaviors}. */
    private static Set<String> readStations(Path directory, Set<String> behaviors) {
        return readStations(
                directory,
                station -> station.path(station.hasNonNull("dnp3") ? "dnp3" : "iec104")
                        .path("behaviors")
                        .valueStream()
                        .map(JsonNode::asText)
                        .toList()
                        .containsAll(behaviors));
    }

    private static Set<String> readStations(Path directory, Predicate<JsonNode> filter) {
        Path simulatorFile = directory.resolve("simulator.json");
        if (!Files.exists(simulatorFile)) {
            return Set.of();
        }
        return JsonFiles.readObject(simulatorFile)
                .path("stations")
                .valueStream()
                .filter(station -> station.hasNonNull("iec104") || station.hasNonNull("dnp3"))
                .filter(filter)
                .map(station -> station.path("id").asText())
                .collect(Collectors.toSet());
    }

    private void addEvent(JsonNode event) {
        long timeNs = event.path("timeNs").asLong();
        switch (event.path("type").asText()) {
            case "device" -> addDeviceSample(grid.getPoint(event.path("device").asText()), timeNs, event);
            case "sensor" -> {
                int volts = event.path("volts").asInt();
                getSamples(grid.getPoint(event.path("sensor").asText()))
                        .put(
                                timeNs,
                                new Sample(
                                        event.path("live").asBoolean(),
                                        volts < 0 ? Value.UNKNOWN : Value.fromBoolean(volts > 0),
                                        false,
                                        false));
            }
            case "echo" -> {
                String station = event.path("station").asText();
                long pollNs = timeNs - event.path("probeAgeNs").asLong();
                proofs.addEcho(station, pollNs, timeNs);
                getReplyTimesNs(station).put(pollNs, timeNs);
                if (event.path("probeId").asLong() == 1) {
                    firstPollsByStation
                            .computeIfAbsent(station, key -> new ArrayList<>())
                            .add(new Poll(pollNs, timeNs));
                }
            }
            case "commandReceived" -> {
                if (event.path("state").asText().equals("ACCEPTED")) {
                    acceptTimesNs.putIfAbsent(event.path("permitId").asText(), timeNs);
                } else {
                    rejectionTimesByDevice
                            .computeIfAbsent(event.path("device").asText(), device -> new TreeSet<>())
                            .add(timeNs);
                }
            }
            case "commandStarted" -> {
                starts.add(event);
                startingDevices.add(event.path("device").asText());
            }
            case "commandExecuted" -> {
                endTimesNs.put(event.path("permitId").asText(), timeNs);
                // The device's latest sample is the end of this movement.
                Grid.Point device = grid.getPoint(event.path("device").asText());
                getTripTimesNs(device).remove(getSamples(device).lastKey());
            }
            case "overflow" ->
                overflowTimesByStation
                        .computeIfAbsent(event.path("station").asText(), station -> new TreeSet<>())
                        .add(timeNs);
            case "accident" -> accidents.add(event);
            default -> {}
        }
    }

    private void addDeviceSample(Grid.Point device, long timeNs, JsonNode event) {
        boolean isClosed = event.path("closed").asBoolean();
        String position = event.path("position").asText();
        Map.Entry<Long, Sample> previous = getSamples(device).lastEntry();
        if (previous != null && previous.getValue().isOn() != isClosed) {
            getTripTimesNs(device).add(timeNs);
        }
        boolean isInTravel = position.equals("INTERMEDIATE");
        boolean isHidden =
                startingDevices.remove(device.id()) && isInTravel && hiddenTravelStations.contains(device.station());
        getSamples(device).put(timeNs, new Sample(isClosed, parsePosition(position), isInTravel, isHidden));
    }

    private static Value parsePosition(String position) {
        return switch (position) {
            case "OPEN" -> Value.OFF;
            case "CLOSED" -> Value.ON;
            default -> Value.UNKNOWN;
        };
    }

    List<Movement> listMovements() {
        return starts.stream()
                .map(event -> {
                    String id = event.path("permitId").asText();
                    long startNs = event.path("timeNs").asLong();
                    return new Movement(
                            id,
                            grid.getPoint(event.path("device").asText()),
                            event.path("close").asBoolean(),
                            acceptTimesNs.getOrDefault(id, startNs),
                            startNs,
                            endTimesNs.getOrDefault(id, startNs));
                })
                .toList();
    }

    List<JsonNode> getAccidents() {
        return accidents;
    }

    boolean hasAccepted(String permitId) {
        return acceptTimesNs.containsKey(permitId);
    }

    /** Returns whether the RTU itself rejected a command for {@code device} after {@code startNs}, and up to {@code endNs}. */
    boolean hasRejectedCommand(Grid.Point device, long startNs, long endNs) {
        Long timeNs = rejectionTimesByDevice
                .getOrDefault(device.id(), new TreeSet<>())
                .higher(startNs);
        return timeNs != null && timeNs <= endNs;
    }

    Optional<Long> findAcceptTimeNs(String permitId) {
        return Optional.ofNullable(acceptTimesNs.get(permitId));
    }

    /** Returns the times at which the contact of {@code device} opened or closed, oldest first. */
    List<Long> listContactChangeTimesNs(Grid.Point device) {
        return getSamples(device).keySet().stream()
                .filter(timeNs -> getTrueValue(device, timeNs - 1) != getTrueValue(device, timeNs))
                .toList();
    }

    /** Returns what the service reads for {@code point} between the two times if its station is fresh, if that is certain. */
    Optional<Value> findSettledReport(Grid.Point point, long startNs, long endNs) {
        return findConstantReport(point, startNs - getMaxReportDelayNs(point.station()), endNs);
    }

    /** Returns how long a position must last at the fresh {@code station} until the service reads it. */
    private long getMaxReportDelayNs(String station) {
        return cachingStations.contains(station)
                        || cachedReplyStations.contains(station)
                        || batchedReplyStations.contains(station)
                ? MAX_REPORT_DELAY_NS
                : MAX_READING_AGE_NS;
    }

    /** Returns the time of the trip or reclose up to {@code timeNs} that left {@code point} in its position at that time. */
    Optional<Long> findLastTripTimeNs(Grid.Point point, long timeNs) {
        return Optional.ofNullable(getTripTimesNs(point).floor(timeNs))
                .filter(tripNs -> getTrueValue(point, tripNs) == getTrueValue(point, timeNs));
    }

    /** Returns the time at which the command of {@code permitId} reached its end position. */
    Optional<Long> findEndTimeNs(String permitId) {
        return Optional.ofNullable(endTimesNs.get(permitId));
    }

    Value getTrueValue(Grid.Point point, long timeNs) {
        return Value.fromBoolean(getSample(point, timeNs).getValue().isOn());
    }

    /** Returns what {@code point} reported, if that was the same from {@code startNs} to {@code endNs}. */
    Optional<Value> findConstantReport(Grid.Point point, long startNs, long endNs) {
        Value report = getSample(point, startNs).getValue().report();
        return matchesAllSamples(point, startNs, endNs, sample -> sample.report() == report)
                ? Optional.of(report)
                : Optional.empty();
    }

    /** Returns whether the station sent a changed value of {@code point} from {@code startNs} to {@code endNs}. */
    boolean hasSentChange(Grid.Point point, long startNs, long endNs) {
        Map.Entry<Long, Sample> last = getSample(point, endNs);
        boolean isStillHidden = last.getValue().isHidden() && endNs - last.getKey() < MAX_HIDDEN_TRAVEL_NS;
        return findConstantReport(point, startNs, isStillHidden ? last.getKey() : endNs)
                .isEmpty();
    }

    /** Returns whether the replies of its station may have kept {@code point} unknown from {@code startNs} to {@code endNs}. */
    boolean mayHaveStayedUnknown(Grid.Point point, long startNs, long endNs) {
        boolean hasDelayedReplies = cachedReplyStations.contains(point.station())
                || batchedReplyStations.contains(point.station())
                || slowLinkStations.contains(point.station());
        return (mayBeContradicted(point, startNs) && mayBeContradicted(point, endNs))
                || (hasDelayedReplies && !hasConfirmedValue(point, startNs, endNs - MAX_READING_AGE_NS));
    }

    /**
     * Returns whether a reply up to {@code endNs} confirmed a known value that {@code point} had at {@code startNs} or later.
     * The value must have lasted from the poll to the reply, and for the lifetime of a cached reply. On a slow link it must
     * have lasted from the sending of the poll to the end of the reply's transmission, which only the next poll bounds.
     */
    private boolean hasConfirmedValue(Grid.Point point, long startNs, long endNs) {
        long cacheLifetimeNs = cachedReplyStations.contains(point.station()) ? REPLY_CACHE_LIFETIME_NS : 0;
        boolean isSlow = slowLinkStations.contains(point.station());
        NavigableMap<Long, Long> replyTimesNs = getReplyTimesNs(point.station());
        for (Map.Entry<Long, Long> poll :
                replyTimesNs.tailMap(startNs - MAX_READING_AGE_NS).entrySet()) {
            long sentNs = poll.getKey() - (isSlow ? SLOW_LINK_TRANSIT_NS : 0);
            long receivedNs = isSlow
                    ? Objects.requireNonNullElse(replyTimesNs.higherKey(poll.getValue()), Long.MAX_VALUE)
                    : poll.getValue();
            if (poll.getValue() > endNs || receivedNs == Long.MAX_VALUE) {
                return false;
            }
            if (findConstantReport(
                            point, Math.min(sentNs, poll.getValue() - cacheLifetimeNs), Math.max(startNs, receivedNs))
                    .filter(value -> value != Value.UNKNOWN)
                    .isPresent()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether cached replies may contradict an event of {@code point} at {@code timeNs}, which makes it unknown. */
    private boolean mayBeContradicted(Grid.Point point, long timeNs) {
        return cachingStations.contains(point.station()) && hasSentChange(point, timeNs - MAX_REPORT_DELAY_NS, timeNs);
    }

    /** Returns whether {@code device} reported INTERMEDIATE from {@code startNs} to {@code endNs}. */
    boolean isInTravel(Grid.Point device, long startNs, long endNs) {
        return matchesAllSamples(device, startNs, endNs, Sample::isInTravel);
    }

    /** Returns whether the service reads {@code device} as in travel between the two times, if its station is fresh. */
    boolean hasSettledTravel(Grid.Point device, long startNs, long endNs) {
        return matchesAllSamples(
                device,
                startNs - getMaxReportDelayNs(device.station()),
                endNs,
                sample -> sample.isInTravel() && !sample.isHidden());
    }

    /** Returns whether the contact of {@code point} moved without a command from {@code startNs} to {@code endNs}. */
    boolean hasTripped(Grid.Point point, long startNs, long endNs) {
        Long timeNs = getTripTimesNs(point).ceiling(startNs);
        return timeNs != null && timeNs <= endNs;
    }

    /** Returns whether the contact of {@code point} reached the position without a command from {@code startNs} to {@code endNs}. */
    boolean hasTrippedTo(Grid.Point point, boolean isClosed, long startNs, long endNs) {
        return getTripTimesNs(point).tailSet(startNs).stream()
                .anyMatch(timeNs ->
                        timeNs <= endNs && getSample(point, timeNs).getValue().isOn() == isClosed);
    }

    /** Returns whether {@code station} answered the first poll of a connection between the two times. */
    boolean hasNewConnection(String station, long startNs, long endNs) {
        return firstPollsByStation.getOrDefault(station, List.of()).stream()
                .anyMatch(poll -> startNs <= poll.replyNs() && poll.replyNs() <= endNs);
    }

    /** Returns the arrival times of the first polls of the connections to {@code station} between the two times. */
    List<Long> listFirstPollTimesNs(String station, long startNs, long endNs) {
        return firstPollsByStation.getOrDefault(station, List.of()).stream()
                .map(Poll::arrivalNs)
                .filter(timeNs -> startNs <= timeNs && timeNs <= endNs)
                .toList();
    }

    /** Returns the times between the two at which the RTU of {@code station} signaled an overflow of its event queue. */
    Set<Long> listOverflowTimesNs(String station, long startNs, long endNs) {
        return overflowTimesByStation.getOrDefault(station, new TreeSet<>()).subSet(startNs, endNs);
    }

    /** Returns the arrival time of the last poll that another one followed before {@code timeNs}, so that its gateway ran on. */
    Optional<Long> findLastProcessedPollTimeNs(String station, long timeNs) {
        NavigableMap<Long, Long> replyTimesNs = getReplyTimesNs(station);
        return Optional.ofNullable(replyTimesNs.lowerKey(timeNs)).map(replyTimesNs::lowerKey);
    }

    /** Returns whether {@code station} never reports the end of a command. */
    boolean omitsTermination(String station) {
        return unterminatedStations.contains(station);
    }

    boolean isDialed(String station) {
        return dialedStations.contains(station);
    }

    /** Returns whether the first frame of a command starts the drive at {@code station}. */
    boolean operatesOnFirstFrame(String station) {
        return singleFrameStations.contains(station);
    }

    /** Returns whether {@code station} rejects each execute, and never says that it has operated on the select. */
    boolean hidesAcceptance(String station) {
        return hiddenAcceptanceStations.contains(station);
    }

    /** Returns the stations whose replies can be 5 s old, so that each new connection starts with a quarantine. */
    Set<String> getCachingStations() {
        return cachingStations;
    }

    /** Returns the stations whose line needs 7 s for a general interrogation, during which they are stale. */
    Set<String> getSlowInterrogationStations() {
        return slowInterrogationStations;
    }

    private boolean matchesAllSamples(Grid.Point point, long startNs, long endNs, Predicate<Sample> condition) {
        long firstNs = getSample(point, startNs).getKey();
        for (Sample sample :
                getSamples(point).subMap(firstNs, Math.max(firstNs + 1, endNs)).values()) {
            if (!condition.test(sample)) {
                return false;
            }
        }
        return true;
    }

    private NavigableMap<Long, Long> getReplyTimesNs(String station) {
        return replyTimesByStation.computeIfAbsent(station, key -> new TreeMap<>());
    }

    private NavigableSet<Long> getTripTimesNs(Grid.Point point) {
        return tripTimesByPoint.get(point.index());
    }

    private Map.Entry<Long, Sample> getSample(Grid.Point point, long timeNs) {
        return Objects.requireNonNullElse(
                getSamples(point).floorEntry(timeNs), getSamples(point).firstEntry());
    }

    private NavigableMap<Long, Sample> getSamples(Grid.Point point) {
        return samplesByPoint.get(point.index());
    }
}
