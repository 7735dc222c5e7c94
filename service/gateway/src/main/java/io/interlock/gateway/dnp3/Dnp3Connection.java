package io.interlock.gateway.dnp3;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.link.DataLinkCodec;
import io.interlock.dnp3.link.DataLinkFrame;
import io.interlock.dnp3.master.MasterRequest;
import io.interlock.gateway.driver.CommandResponse;
import io.interlock.gateway.driver.OutstationSession;
import io.interlock.gateway.driver.StationListener;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import io.interlock.transport.Connection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The master's end of one DNP3 connection, which serves all stations of a {@link Dnp3Outstation}. A standby only requests the link
 * status. The connection has started once an outstation has answered a request.
 */
final class Dnp3Connection extends OutstationSession implements Dnp3Channel {
    private static final long KEEPALIVE_INTERVAL_NS = SECONDS.toNanos(20);

    /** Exceeds the errors of one frame with a wrong header. */
    private static final int MAX_LINK_ERRORS = 300;

    private final Dnp3SessionFactory factory;
    private final Dnp3Outstation outstation;
    private final long timeoutNs;
    private final DataLinkCodec codec = new DataLinkCodec();
    private final Map<Integer, Dnp3Association> associationsByAddress = new LinkedHashMap<>();

    /** Ordered by the last request, oldest first, so that a half-duplex line starves no outstation. */
    private final List<Dnp3Association> requestQueue = new ArrayList<>();

    private final Map<String, StationListener> listenersByStation = new LinkedHashMap<>();

    private boolean isStartRequested;
    private boolean isStarted;
    private boolean isReceiving;
    private long frameCount;
    private long releasedFrameCount;
    private long lastFrameNs;
    private long lastDataNs;
    private @Nullable LinkTest linkTest;

    /** The addresses of the latest frame that no association has accepted. */
    private @Nullable String foreignAddresses;

    /** Since the latest valid frame. */
    private int linkErrorCount;

    private record LinkTest(long sendTimeNs, LongConsumer roundTripListener) {}

    Dnp3Connection(Dnp3SessionFactory factory) {
        super(factory.context(), factory.controller());
        this.factory = factory;
        outstation = factory.outstation();
        timeoutNs = 2 * outstation.getSettings().resolveResponseTimeoutNs();
        lastFrameNs = loop.getMonotonicTimeNs();
        for (int address : outstation.listOutstationAddresses()) {
            requestQueue.add(new Dnp3Association(this, factory.context(), outstation, address));
            associationsByAddress.put(address, requestQueue.getLast());
        }
    }

    @Override
    protected void handleOpen(Connection connection, long nowNs) {
        interpreter.onConnect(this);
        factory.controller().onConnect(this);
    }

    @Override
    protected void handleTimer(long nowNs) {
        checkCluster(nowNs);
        interpreter.onTimer(nowNs);
        checkLink(nowNs);
        requestQueue.forEach(association -> association.checkTimeouts(nowNs));
        sendDueRequests();
        if (isListening() && isStarted) {
            setProblem(null);
        } else if (isStarted) {
            listenersByStation.forEach((station, listener) -> reportProblem(station, listener, nowNs));
        } else {
            checkStart(describeSilence(), nowNs);
        }
    }

    @Override
    protected void handleFrame(byte[] payload, long nowNs) {
        isReceiving = true;
        codec.decodeBytes(payload, frame -> runIfOpen(() -> receiveFrame(frame, nowNs)), this::recordLinkError);
        isReceiving = false;
        runIfOpen(this::sendDueRequests);
    }

    @Override
    protected void submitCommand(DeliverCommand delivery, long nowNs) {
        FieldCommand command = delivery.command();
        StationListener listener = listenersByStation.get(command.station());
        if (listener != null) {
            ConfiguredDnp3Station station =
                    outstation.stations().get(outstation.listStationIds().indexOf(command.station()));
            listener.onCommand(
                    command,
                    delivery.getOperatingTimeBoundMs(),
                    new Dnp3CommandChannel(
                            command,
                            station,
                            delivery.isFromApi() ? null : factory.observer().onCommand(command),
                            this));
        }
    }

    @Override
    protected void sendStartRequest(long nowNs) {
        isStartRequested = true;
        lastDataNs = nowNs;
        sendDueRequests();
    }

    @Override
    protected boolean isStarted() {
        return isStarted;
    }

    @Override
    protected void addStation(int stationIndex, StationListener listener, long nowNs) {
        String stationId = outstation.stations().get(stationIndex).getId();
        listenersByStation.put(stationId, listener);
        for (Dnp3Association association : requestQueue) {
            Dnp3Poller poller = association.getPoller();
            poller.getInputs().setListener(stationId, listener);
            poller.restartDiagnosis(nowNs);
            poller.getSchedule().scheduleEarlyPoll(nowNs);
        }
    }

    @Override
    protected boolean hasStation(String stationId) {
        return listenersByStation.containsKey(stationId);
    }

    @Override
    protected void removeStation(String stationId) {
        StationListener listener = listenersByStation.remove(stationId);
        if (listener != null) {
            requestQueue.forEach(
                    association -> association.getPoller().getInputs().setListener(stationId, null));
            listener.onRemoval();
        }
    }

    @Override
    public void sendDueRequests() {
        if (!isStartRequested) {
            return;
        }
        interpreter.getCommandListener().advanceCommands(getStationClockMs());
        long nowNs = loop.getMonotonicTimeNs();
        List<Dnp3Association> associations = new ArrayList<>(requestQueue);
        associations.sort(Comparator.comparing(association -> !association.hasWaitingCommand(nowNs)));
        for (Dnp3Association association : associations) {
            if (isLineFree(association, nowNs) && association.sendDueRequest(nowNs)) {
                requestQueue.remove(association);
                requestQueue.add(association);
            }
        }
    }

    @Override
    public boolean isAcknowledgementDue() {
        return releasedFrameCount < frameCount;
    }

    @Override
    public void acknowledgeThrough(long newReleasedCount) {
        if (newReleasedCount > releasedFrameCount) {
            releasedFrameCount = newReleasedCount;
            requestQueue.forEach(
                    association -> association.releaseFragments(newReleasedCount, loop.getMonotonicTimeNs()));
            if (!isReceiving) {
                scheduleTimer(0);
            }
        }
    }

    @Override
    public void testLink(LongConsumer roundTripListener) {
        if (linkTest == null || loop.getMonotonicTimeNs() - linkTest.sendTimeNs() > timeoutNs / 2) {
            linkTest = new LinkTest(loop.getMonotonicTimeNs(), roundTripListener);
            requestQueue.forEach(association -> association.getChannel().requestLinkStatus());
        }
    }

    @Override
    public boolean isAwaitingRepetitions() {
        return false;
    }

    @Override
    public void relayRequest(int outstationAddress, MasterRequest request, long deadlineMs, ResponseListener listener) {
        getAssociation(outstationAddress).relayRequest(request, deadlineMs, listener);
        scheduleTimer(0);
    }

    Dnp3Association getAssociation(int outstationAddress) {
        return requireNonNull(associationsByAddress.get(outstationAddress));
    }

    boolean isLineFree(Dnp3Association sender, long nowNs) {
        return !outstation.getSettings().usesHalfDuplex()
                || requestQueue.stream().noneMatch(other -> !other.equals(sender) && other.isUsingLine(nowNs));
    }

    void sendBytes(byte[] bytes) {
        sendFrame(bytes);
    }

    /** Returns the number of a new fragment, from 1. {@link #endFrame} must follow. */
    long countFrame(int inputCount) {
        countUpdates(inputCount);
        return ++frameCount;
    }

    void endFrame(boolean isFirst, long nowNs) {
        interpreter.onFrameEnd(nowNs);
        if (isFirst) {
            List.copyOf(requestQueue).forEach(association -> association.receiveEarlyUnsolicited(nowNs));
        }
    }

    void startIfNeeded(long nowNs) {
        if (!isStarted) {
            isStarted = true;
            confirmStart(nowNs);
        }
    }

    /** Records that a response makes progress. */
    void recordData(long nowNs) {
        lastDataNs = nowNs;
        if (isStarted && !isListening()) {
            factory.controller().onData();
        }
    }

    void observeFragment(int outstationAddress, ApplicationFragment fragment, List<ObjectBlock> blocks) {
        if (!isListening()) {
            factory.observer().onFragment(outstationAddress, fragment, blocks);
        }
    }

    void reportResponse(CommandResponse response) {
        interpreter.getCommandListener().onResponse(response, getStationClockMs());
    }

    private void receiveFrame(DataLinkFrame frame, long nowNs) {
        Dnp3Association association = associationsByAddress.get(frame.source());
        if (association == null || !association.getChannel().acceptsFrame(frame)) {
            foreignAddresses = "from address " + frame.source() + " to address " + frame.destination();
            return;
        }
        lastFrameNs = nowNs;
        linkErrorCount = 0;
        LinkTest test = linkTest;
        if (test != null && frame.isLinkStatus()) {
            linkTest = null;
            test.roundTripListener().accept(nowNs - test.sendTimeNs());
        }
        association.receiveFrame(frame, nowNs);
    }

    /** Noise on a serial line costs one response, which stays unconfirmed. Closing the connection would cost a quarantine. */
    private void recordLinkError(InvalidInputException error) {
        context.metrics().stationErrors().increment();
        requestQueue.forEach(association -> association.getChannel().discardPartialFragment());
        if (++linkErrorCount > MAX_LINK_ERRORS) {
            throw error;
        }
    }

    private void checkLink(long nowNs) {
        if (isAcknowledgementDue()) {
            lastDataNs = nowNs;
        }
        if (isStartRequested
                ? nowNs - lastDataNs > timeoutNs
                : nowNs - lastFrameNs > KEEPALIVE_INTERVAL_NS + timeoutNs) {
            throw new InvalidInputException(describeSilence());
        }
        if (!isStartRequested && nowNs - lastFrameNs > KEEPALIVE_INTERVAL_NS) {
            testLink(roundTripNs -> {});
        }
    }

    private String describeSilence() {
        return "the outstation does not answer"
                + (foreignAddresses == null ? "" : ", but has sent a frame " + foreignAddresses)
                + "; check the network, outstation_address and masterAddress";
    }

    private void reportProblem(String station, StationListener listener, long nowNs) {
        String problem = null;
        for (Dnp3Association association : associationsByAddress.values()) {
            Dnp3Poller poller = association.getPoller();
            if (problem == null && poller.getInputs().hasStation(station)) {
                problem = poller.describeProblem(nowNs);
                problem = problem == null ? poller.getInputs().describeMissingPoint(station) : problem;
            }
        }
        // The problem of an earlier connection stands until this one has proved itself.
        if (problem != null || listener.hasWatermark()) {
            interpreter.onProblem(station, problem);
        }
    }
}
