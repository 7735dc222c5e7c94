package io.interlock.gateway;

import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.InformationObject;
import java.util.List;
import java.util.Map;

class Iec104ConformanceTest extends AbstractDriverConformanceTest {
    private final FakeOutstation station = new FakeOutstation(world.startProcess("A"));
    private int eventFrameCount;

    @Override
    void dialStation(Map<String, ?> settings, boolean measuresPower) {
        String pointList = measuresPower
                ? addPowerRow(FakeOutstation.POINT_LIST, "A,load:D,scaled,5,4,,,,")
                : FakeOutstation.POINT_LIST;
        Iec104Station configured = Iec104Station.of("A", "A:2404")
                .withSettings(FakeOutstation.PROFILE)
                .withSettings(settings);
        startGateway(new Iec104Configuration(writePointList(pointList), List.of(configured), null, null), null);
    }

    @Override
    void setPosition(boolean isClosed, boolean hasGoodQuality) {
        station.setReply(
                AsduType.M_DP_NA_1, 1, encodePosition(isClosed) | (hasGoodQuality ? 0 : InformationObject.INVALID), 0);
    }

    @Override
    void setPowerValue(Integer value, boolean hasGoodQuality) {
        station.repliesByAddress.remove(4);
        if (value != null) {
            station.setReply(AsduType.M_ME_NB_1, 4, value & 0xFFFF, hasGoodQuality ? 0 : InformationObject.INVALID);
        }
    }

    @Override
    void addPowerEvent(int value) {
        if (station.isWindowOpen()) {
            station.sendEvent(AsduType.M_ME_NB_1, 4, value & 0xFFFF);
        }
    }

    @Override
    void omitPosition() {
        station.repliesByAddress.remove(1);
    }

    @Override
    void addEvent(boolean isClosed) {
        station.sendEvent(AsduType.M_DP_NA_1, 1, encodePosition(isClosed));
        eventFrameCount = station.sentCount;
    }

    @Override
    void signalOverflow() {
        station.sendEvent(AsduType.M_SP_NA_1, 9, 1);
    }

    @Override
    void signalRestart() {
        station.sendAsdu(FakeOutstation.createReading(AsduType.M_EI_NA_1, 4, 0, 0, 0));
    }

    @Override
    void setLagMs(long lagMs) {
        station.lagMs = lagMs;
    }

    @Override
    void closeConnection() {
        station.closeConnection();
    }

    @Override
    boolean hasUnacknowledgedEvent() {
        return station.acknowledgedCount < eventFrameCount;
    }

    @Override
    void rejectControls(boolean rejectsSelect) {
        station.commandHandler = request -> station.sendAsdu(request.createReply(
                request.cause() + 1, request.objects().getFirst().isSelect() == rejectsSelect));
    }

    @Override
    void ignoreControls() {
        station.commandHandler = request -> {};
    }

    @Override
    int countOperations() {
        return station.getExecutes().size();
    }

    private static int encodePosition(boolean isClosed) {
        return isClosed ? InformationObject.DOUBLE_ON : InformationObject.DOUBLE_OFF;
    }
}
