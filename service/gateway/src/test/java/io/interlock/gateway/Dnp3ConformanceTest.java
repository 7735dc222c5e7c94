package io.interlock.gateway;

import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectQualifier;
import io.interlock.dnp3.application.ObjectVariation;
import io.interlock.gateway.dnp3.Dnp3Station;
import java.util.List;
import java.util.Map;

class Dnp3ConformanceTest extends AbstractDriverConformanceTest {
    private static final int LOCAL_STATUS = 7;
    private static final int POWER_BLOCK_KEY = 31;

    private final FakeDnp3Outstation station = new FakeDnp3Outstation(world.startProcess("A"));

    @Override
    void dialStation(Map<String, ?> settings, boolean measuresPower) {
        dialDnp3Stations(
                measuresPower
                        ? addPowerRow(FakeDnp3Outstation.POINT_LIST, "A,load:D,analog,10,1,,,,,")
                        : FakeDnp3Outstation.POINT_LIST,
                Dnp3Station.of("A", "A:20000").withSettings(settings));
    }

    @Override
    void setPosition(boolean isClosed, boolean hasGoodQuality) {
        station.setPosition(isClosed, hasGoodQuality ? InputValue.ONLINE : InputValue.COMMUNICATION_LOST);
    }

    @Override
    void setPowerValue(Integer value, boolean hasGoodQuality) {
        station.image.compute(
                POWER_BLOCK_KEY,
                (key, previous) ->
                        value == null ? null : createPowerBlock(30, ObjectQualifier.RANGE_8, value, hasGoodQuality));
    }

    @Override
    void addPowerEvent(int value) {
        station.events.add(createPowerBlock(32, ObjectQualifier.INDEXED_8, value, true));
    }

    private static ObjectBlock createPowerBlock(
            int group, ObjectQualifier qualifier, int value, boolean hasGoodQuality) {
        int flags = hasGoodQuality ? InputValue.ONLINE : InputValue.COMMUNICATION_LOST;
        byte[] bytes = {(byte) flags, (byte) value, (byte) (value >> Byte.SIZE)};
        return ObjectBlock.ofObjects(
                new ObjectVariation(group, 2), qualifier, List.of(new ObjectBlock.EncodedObject(1, bytes)));
    }

    @Override
    void omitPosition() {
        station.image.remove(3);
    }

    @Override
    void addEvent(boolean isClosed) {
        station.events.add(FakeDnp3Outstation.createEvent(isClosed));
    }

    @Override
    void signalOverflow() {
        station.events.add(FakeDnp3Outstation.createBlock(32, 2, ObjectQualifier.INDEXED_8, InputValue.ONLINE, 132, 0));
        station.setIndication(InternalIndication.EVENT_BUFFER_OVERFLOW);
    }

    @Override
    void signalRestart() {
        station.setIndication(InternalIndication.DEVICE_RESTART);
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
        return !station.events.isEmpty();
    }

    @Override
    void rejectControls(boolean rejectsSelect) {
        station.selectStatus = rejectsSelect ? LOCAL_STATUS : 0;
        station.operateStatus = LOCAL_STATUS;
    }

    @Override
    void ignoreControls() {
        station.isIgnored = request -> request.function() == FunctionCode.SELECT;
    }

    @Override
    int countOperations() {
        return station.operations.size();
    }
}
