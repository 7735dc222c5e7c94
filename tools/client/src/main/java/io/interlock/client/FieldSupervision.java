package io.interlock.client;

import static io.interlock.client.Caller.encodeQuery;
import static io.interlock.protocol.http.PathSegments.encodeSegment;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.AlarmList;
import io.interlock.core.api.MovementPage;
import io.interlock.core.api.ObservationPage;
import io.interlock.core.api.OpenSwitchList;
import io.interlock.core.api.PilotReport;
import io.interlock.core.api.PointStatus;
import io.interlock.core.api.PointVerification;
import io.interlock.core.api.Request;
import io.interlock.core.api.SourceMark;
import io.interlock.core.api.StationCommissioning;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.api.schedule.SourceStatus;
import io.vertx.core.http.HttpMethod;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The API for alarms, movements, commissioning and shadow mode, for one user. */
public final class FieldSupervision {
    private final Caller caller;

    FieldSupervision(Caller caller) {
        this.caller = caller;
    }

    /** {@code filters} are the query parameters of {@code GET /v1/alarms}. */
    public CompletableFuture<List<Alarm>> listAlarms(Map<String, String> filters) {
        return caller.getList("/v1/alarms" + encodeQuery(filters), Alarm[].class);
    }

    /** As {@link #listAlarms}, with the system alarms and the unacknowledged ones that have returned to normal. */
    public CompletableFuture<List<Alarm>> listAlarmSummary(Map<String, String> filters) {
        return caller.getList("/v1/alarm-summary" + encodeQuery(filters), Alarm[].class);
    }

    public CompletableFuture<Alarm> acknowledgeAlarm(String alarmId) {
        return caller.sendAction(HttpMethod.POST, "/v1/alarms/" + encodeSegment(alarmId) + "/acknowledge", Alarm.class);
    }

    /** Acknowledges at most {@link Request.AcknowledgeAlarms#MAX_ALARM_COUNT} alarms. A null filter matches all. */
    public CompletableFuture<List<Alarm>> acknowledgeAlarms(
            @Nullable AlarmCode code, @Nullable String station, @Nullable Long networkVersion) {
        Request request = new Request.AcknowledgeAlarms(
                caller.createRequestId(), code, station, networkVersion, /* includeSystem= */ true);
        return caller.postJson("/v1/alarm-acknowledgements", request, AlarmList.class)
                .thenApply(AlarmList::alarms);
    }

    /** Signs the clearing of an alarm. The second user's call clears it. */
    public CompletableFuture<Alarm> clearAlarm(String alarmId, String justification) {
        Request request = new Request.ClearAlarm(caller.createRequestId(), alarmId, justification, null);
        return caller.postJson("/v1/alarms/" + encodeSegment(alarmId) + "/clear", request, Alarm.class);
    }

    /** Returns one page, newest first. {@code filters} are the query parameters of {@code GET /v1/movements}. */
    public CompletableFuture<MovementPage> searchMovements(Map<String, String> filters) {
        return caller.getLargeResource("/v1/movements" + encodeQuery(filters), MovementPage.class);
    }

    /** Returns one page, newest first. {@code filters} are the query parameters of {@code GET /v1/observations}. */
    public CompletableFuture<ObservationPage> searchObservations(Map<String, String> filters) {
        return caller.getLargeResource("/v1/observations" + encodeQuery(filters), ObservationPage.class);
    }

    /** Returns the tripped and switched-off devices of {@code station}, or of all stations if it is null. */
    public CompletableFuture<OpenSwitchList> listOpenSwitches(@Nullable String station) {
        return caller.getLargeResource(
                "/v1/open-switches" + encodeQuery(station == null ? Map.of() : Map.of("station", station)),
                OpenSwitchList.class);
    }

    public CompletableFuture<SwitchRelease> releaseSwitches(Request.ReleaseSwitches request) {
        return caller.postJson("/v1/switch-releases", request, SwitchRelease.class);
    }

    /** Returns the sources of {@code station}, or of all stations if it is null. */
    public CompletableFuture<List<SourceStatus>> listSources(@Nullable String station) {
        return caller.getList(
                "/v1/sources" + encodeQuery(station == null ? Map.of() : Map.of("station", station)),
                SourceStatus[].class);
    }

    public CompletableFuture<SourceMark> markSource(Request.MarkSource request) {
        return caller.postJson("/v1/source-marks", request, SourceMark.class);
    }

    public CompletableFuture<PilotReport> getPilotReport() {
        return caller.getLargeResource("/v1/pilot-report", PilotReport.class);
    }

    public CompletableFuture<PointStatus> getPoint(String pointId) {
        return caller.getResource("/v1/points/" + encodeSegment(pointId), PointStatus.class);
    }

    /** Attests the addresses of a point. The second user's call verifies it. */
    public CompletableFuture<PointVerification> verifyPoint(String pointId, String justification) {
        Request request = new Request.VerifyPoint(caller.createRequestId(), pointId, justification);
        return caller.postJson("/v1/points/" + encodeSegment(pointId) + "/verify", request, PointVerification.class);
    }

    /** As {@link #verifyPoint}, for every listed point of {@code station}. */
    public CompletableFuture<StationCommissioning> verifyStation(String station, String justification) {
        Request request = new Request.VerifyStation(caller.createRequestId(), station, justification);
        return caller.postJson(
                "/v1/stations/" + encodeSegment(station) + "/verify", request, StationCommissioning.class);
    }

    /** Returns the progress of each IEC 60870-5-104 station, without its points. */
    public CompletableFuture<List<StationCommissioning>> listCommissioning() {
        return caller.getLargeResource("/v1/commissioning", StationCommissioning[].class)
                .thenApply(List::of);
    }

    public CompletableFuture<StationCommissioning> getCommissioning(String station) {
        return caller.getResource("/v1/commissioning/" + encodeSegment(station), StationCommissioning.class);
    }

    /** Writes the pilot report as CSV. */
    public CompletableFuture<Void> exportPilotReport(OutputStream output) {
        return caller.downloadTo("/v1/pilot-export", output);
    }
}
