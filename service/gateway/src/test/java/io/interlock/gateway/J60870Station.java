package io.interlock.gateway;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.ASduType;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.Connection;
import org.openmuc.j60870.ConnectionEventListener;
import org.openmuc.j60870.Server;
import org.openmuc.j60870.ServerEventListener;
import org.openmuc.j60870.ie.IeDoubleCommand;
import org.openmuc.j60870.ie.IeDoublePointWithQuality;
import org.openmuc.j60870.ie.IeDoublePointWithQuality.DoublePointInformation;
import org.openmuc.j60870.ie.IeQuality;
import org.openmuc.j60870.ie.IeShortFloat;
import org.openmuc.j60870.ie.IeSinglePointWithQuality;
import org.openmuc.j60870.ie.IeTime56;
import org.openmuc.j60870.ie.InformationElement;
import org.openmuc.j60870.ie.InformationObject;

/** The station of {@link FakeOutstation#POINT_LIST} on OpenMUC's j60870, which shares no code with the driver. */
final class J60870Station implements ServerEventListener, ConnectionEventListener, AutoCloseable {
    final List<InformationElement[]> commands = new CopyOnWriteArrayList<>();

    private final Server server;
    private volatile Connection connection;
    private volatile DoublePointInformation position = DoublePointInformation.OFF;

    J60870Station(int port) throws IOException {
        server = Server.builder()
                .setBindAddr(InetAddress.getLoopbackAddress())
                .setPort(port)
                .build();
        server.start(this);
    }

    @Override
    public void connectionIndication(Connection acceptedConnection) {
        connection = acceptedConnection;
        connection.setConnectionListener(this);
    }

    @Override
    public void newASdu(ASdu request) {
        try {
            connection.sendConfirmation(request);
            if (request.getTypeIdentification() == ASduType.C_IC_NA_1) {
                answerInterrogation(request);
            } else {
                answerCommand(request);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void answerInterrogation(ASdu request) throws IOException {
        CauseOfTransmission cause = CauseOfTransmission.INTERROGATED_BY_STATION;
        sendReading(ASduType.M_DP_NA_1, cause, 1, new IeDoublePointWithQuality(position, false, false, false, false));
        sendReading(ASduType.M_SP_NA_1, cause, 2, new IeSinglePointWithQuality(true, false, false, false, true));
        sendReading(
                ASduType.M_ME_NC_1, cause, 3, new IeShortFloat(132), new IeQuality(false, false, false, false, false));
        connection.sendActivationTermination(request);
    }

    private void answerCommand(ASdu request) throws IOException {
        InformationElement[] elements = request.getInformationObjects()[0].getInformationElements()[0];
        commands.add(elements);
        if (elements[0] instanceof IeDoubleCommand command
                && !command.isSelect()
                && command.getCommandState() == IeDoubleCommand.DoubleCommandState.ON) {
            position = DoublePointInformation.ON;
            sendReading(
                    ASduType.M_DP_TB_1,
                    CauseOfTransmission.RETURN_INFO_REMOTE,
                    1,
                    new IeDoublePointWithQuality(position, false, false, false, false),
                    new IeTime56(System.currentTimeMillis()));
            connection.sendActivationTermination(request);
        }
    }

    private void sendReading(ASduType type, CauseOfTransmission cause, int address, InformationElement... elements)
            throws IOException {
        connection.send(new ASdu(
                type,
                false,
                cause,
                false,
                false,
                0,
                FakeOutstation.COMMON_ADDRESS,
                new InformationObject(address, elements)));
    }

    @Override
    public void connectionClosed(IOException cause) {}

    @Override
    public void connectionAttemptFailed(IOException cause) {}

    @Override
    public void serverStoppedListeningIndication(IOException cause) {}

    @Override
    public void dataTransferStateChanged(boolean isStopped) {}

    @Override
    public void close() {
        server.stop();
    }
}
