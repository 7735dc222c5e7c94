package io.interlock.client;

import static io.interlock.client.Caller.createRequestId;
import static io.interlock.client.Caller.encodeQuery;
import static io.interlock.protocol.http.PathSegments.encodeSegment;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.AlarmList;
import io.interlock.core.api.Request;
import io.vertx.core.http.HttpMethod;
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

    public CompletableFuture<Alarm> acknowledgeAlarm(String alarmId) {
        return caller.sendAction(HttpMethod.POST, "/v1/alarms/" + encodeSegment(alarmId) + "/acknowledge", Alarm.class);
    }

    /** Acknowledges at most {@link Request.AcknowledgeAlarms#MAX_ALARM_COUNT} alarms. A null filter matches all. */
    public CompletableFuture<List<Alarm>> acknowledgeAlarms(
            @Nullable AlarmCode code, @Nullable String station, @Nullable Long networkVersion) {
        Request request = new Request.AcknowledgeAlarms(createRequestId(), code, station, networkVersion);
        return caller.postJson("/v1/alarm-acknowledgements", request, AlarmList.class)
                .thenApply(AlarmList::alarms);
    }

    /** Signs the clearing of an alarm. The second user's call clears it. */
    public CompletableFuture<Alarm> clearAlarm(String alarmId, String justification) {
        Request request = new Request.ClearAlarm(createRequestId(), alarmId, justification, null);
        return caller.postJson("/v1/alarms/" + encodeSegment(alarmId) + "/clear", request, Alarm.class);
    }
}
