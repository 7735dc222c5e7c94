package io.interlock.core.telemetry;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.PowerPoints;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.ownership.StationOwner;
import io.interlock.core.state.table.PowerTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reduces the {@link PowerReport}s of a gateway to their difference from the state. A station's logged values therefore always equal
 * one whole report, and have its time. It belongs to the leader of one term.
 */
public final class PowerFilter {
    /**
     * Two gateways hold different values within the deadband, so alternating between them would log noise. The other gateway takes over
     * once it is this far ahead, which exceeds the interval of the reports.
     */
    private static final long TAKEOVER_LEAD_MS = 600;

    /** Values of this age are replaced by any newer ones. */
    private static final long TAKEOVER_AGE_MS = 1_200;

    /** The gateway of each station's last logged report. After a model update an index may be wrong, which costs one takeover. */
    private final Int2ObjectMap<String> followedGateways = new Int2ObjectOpenHashMap<>();

    private final InterlockState state;

    public PowerFilter(InterlockState state) {
        this.state = state;
    }

    /**
     * Passes at most one entry to {@code sink}, and returns the stations whose reports have another layout than the model. The times of
     * {@code reports} must be those of the current term.
     */
    public IntList filterReports(
            String gateway, List<PowerReport> reports, long logTimeMs, Consumer<EntryContent> sink) {
        PowerPoints points = state.getModel().getPowerPoints();
        IntList outdatedStations = new IntArrayList();
        Int2ObjectMap<PowerReport> accepted = new Int2ObjectAVLTreeMap<>();
        for (PowerReport report : reports) {
            int station = state.getModel().getStations().findIndex(report.station());
            if (station == IdIndex.ABSENT) {
                continue;
            }
            int pointCount = points.getFirstPoint(station + 1) - points.getFirstPoint(station);
            if (report.valuesKw().length > 0
                    && (report.layoutHash() != points.getLayoutHash(station)
                            || report.valuesKw().length != pointCount)) {
                outdatedStations.add(station);
            } else if (shouldAccept(gateway, station, report, logTimeMs)) {
                accepted.put(station, report);
                followedGateways.put(station, gateway);
            }
        }
        if (!accepted.isEmpty()) {
            sink.accept(createEntry(accepted, logTimeMs));
        }
        return outdatedStations;
    }

    private boolean shouldAccept(String gateway, int station, PowerReport report, long logTimeMs) {
        PowerTable table = state.getTables().power();
        long appliedMs = table.getReportedLogTimeMs(station);
        if (report.logTimeMs() <= appliedMs
                || report.logTimeMs() > logTimeMs
                || report.logTimeMs() < logTimeMs - StationLink.MAX_AGE_MS
                || !(hasConfiguredValue(report) || table.hasConfiguredPoint(station))) {
            return false;
        }
        StationOwner owner = state.getOwnership().findOwner(report.station());
        if (owner != null) {
            return owner.gateway().equals(gateway);
        }
        return gateway.equals(followedGateways.getOrDefault(station, gateway))
                || report.logTimeMs() - TAKEOVER_LEAD_MS > appliedMs
                || logTimeMs - TAKEOVER_AGE_MS > appliedMs;
    }

    private static boolean hasConfiguredValue(PowerReport report) {
        for (int valueKw : report.valuesKw()) {
            if (valueKw != PowerReport.NOT_CONFIGURED) {
                return true;
            }
        }
        return false;
    }

    private EntryContent.Power createEntry(Int2ObjectMap<PowerReport> reportsByStation, long logTimeMs) {
        PowerPoints points = state.getModel().getPowerPoints();
        PowerTable table = state.getTables().power();
        var entry = new EntryContent.Power(
                logTimeMs, new IntArrayList(), new IntArrayList(), new IntArrayList(), new IntArrayList());
        int lastStation = 0;
        int lastPoint = 0;
        for (Int2ObjectMap.Entry<PowerReport> each : reportsByStation.int2ObjectEntrySet()) {
            int station = each.getIntKey();
            entry.stationSteps().add(station - lastStation);
            entry.agesMs().add((int) (logTimeMs - each.getValue().logTimeMs()));
            lastStation = station;
            int firstPoint = points.getFirstPoint(station);
            for (int point = firstPoint; point < points.getFirstPoint(station + 1); point++) {
                int valueKw = validateValue(each.getValue(), point - firstPoint);
                if (valueKw != table.getReportedKw(point)) {
                    entry.pointSteps().add(point - lastPoint);
                    entry.valuesKw().add(valueKw);
                    lastPoint = point;
                }
            }
        }
        return entry;
    }

    private static int validateValue(PowerReport report, int offset) {
        int valueKw = report.valuesKw().length == 0 ? PowerReport.NOT_CONFIGURED : report.valuesKw()[offset];
        return valueKw == PowerReport.NOT_CONFIGURED || PowerReport.isPower(valueKw)
                ? valueKw
                : PowerReport.BAD_QUALITY;
    }
}
