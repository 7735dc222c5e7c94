package io.interlock.systemtests.proxy;

import static io.interlock.core.testing.Polling.waitUntil;

import io.interlock.transport.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.ClientConnectionBuilder;
import org.openmuc.j60870.Connection;
import org.openmuc.j60870.ConnectionEventListener;
import org.openmuc.j60870.ie.IeDoubleCommand;
import org.openmuc.j60870.ie.IeQualifierOfCounterInterrogation;
import org.openmuc.j60870.ie.IeQualifierOfInterrogation;
import org.openmuc.j60870.ie.IeQualifierOfParameterOfMeasuredValues;
import org.openmuc.j60870.ie.IeQualifierOfSetPointCommand;
import org.openmuc.j60870.ie.IeRegulatingStepCommand;
import org.openmuc.j60870.ie.IeShortFloat;
import org.openmuc.j60870.ie.IeSingleCommand;
import org.openmuc.j60870.ie.IeTime56;

/** A SCADA on OpenMUC's j60870, which shares no code with the proxy, for a {@link SingleMasterOutstation}. */
final class ForeignMaster implements ConnectionEventListener, AutoCloseable {
    private static final int COMMON_ADDRESS = 5;
    private static final IeTime56 TIME_TAG = new IeTime56(1_800_000_000_000L);

    /** Every field of each received ASDU, as j60870 decodes it. */
    final List<String> received = new CopyOnWriteArrayList<>();

    final RecordingSocket socket = new RecordingSocket();
    private final Connection connection;
    private int expectedCount;

    ForeignMaster(String address) throws IOException {
        connection = new ClientConnectionBuilder(InetAddress.getLoopbackAddress())
                .setPort(Addresses.parse(address).getPort())
                .setSocketFactory(socket.createFactory())
                .build();
        connection.setOriginatorAddress(7);
        connection.startDataTransfer(this);
    }

    /** Sends each kind of request that the proxy permits, and waits for its responses. */
    void operateStation() throws IOException {
        connection.interrogation(COMMON_ADDRESS, CauseOfTransmission.ACTIVATION, new IeQualifierOfInterrogation(20));
        waitForAsdus(6);
        connection.synchronizeClocks(COMMON_ADDRESS, TIME_TAG);
        connection.counterInterrogation(
                COMMON_ADDRESS, CauseOfTransmission.ACTIVATION, new IeQualifierOfCounterInterrogation(5, 0));
        connection.regulatingStepCommand(
                COMMON_ADDRESS,
                CauseOfTransmission.ACTIVATION,
                32,
                new IeRegulatingStepCommand(IeRegulatingStepCommand.StepCommandState.NEXT_STEP_HIGHER, 0, false));
        connection.setShortFloatCommandWithTimeTag(
                COMMON_ADDRESS,
                CauseOfTransmission.ACTIVATION,
                32,
                new IeShortFloat(1.5f),
                new IeQualifierOfSetPointCommand(0, false),
                TIME_TAG);
        connection.parameterShortFloatCommand(
                COMMON_ADDRESS,
                100,
                new IeShortFloat(0.5f),
                new IeQualifierOfParameterOfMeasuredValues(1, false, false));
        waitForAsdus(5);
        selectClose(17);
        connection.doubleCommandWithTimeTag(
                COMMON_ADDRESS,
                CauseOfTransmission.ACTIVATION,
                17,
                new IeDoubleCommand(IeDoubleCommand.DoubleCommandState.ON, 2, false),
                TIME_TAG);
        waitForAsdus(3);
        connection.singleCommand(
                COMMON_ADDRESS, CauseOfTransmission.ACTIVATION, 17, new IeSingleCommand(false, 1, false));
        waitForAsdus(3);
    }

    void selectClose(int address) throws IOException {
        connection.doubleCommandWithTimeTag(
                COMMON_ADDRESS,
                CauseOfTransmission.ACTIVATION,
                address,
                new IeDoubleCommand(IeDoubleCommand.DoubleCommandState.ON, 2, true),
                TIME_TAG);
        waitForAsdus(1);
    }

    @Override
    public void newASdu(ASdu asdu) {
        received.add(asdu.toString());
    }

    @Override
    public void connectionClosed(IOException cause) {
        received.add("closed");
    }

    @Override
    public void dataTransferStateChanged(boolean isStopped) {}

    @Override
    public void close() {
        connection.close();
    }

    private void waitForAsdus(int count) {
        expectedCount += count;
        waitUntil(() -> List.copyOf(received), asdus -> asdus.size() >= expectedCount);
    }
}
