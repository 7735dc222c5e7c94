package io.interlock.simulator.dnp3;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.application.ObjectQualifier;
import io.interlock.dnp3.application.ObjectVariation;
import io.interlock.dnp3.link.DataLinkFrame;
import io.interlock.dnp3.outstation.OutstationAssociation;
import io.interlock.dnp3.outstation.OutstationAssociation.Response;
import io.interlock.dnp3.outstation.ReadRequest;
import io.interlock.dnp3.outstation.ResponsePacker;
import io.interlock.dnp3.outstation.ResponsePacker.PackedFragment;
import io.interlock.dnp3.outstation.ResponsePart;
import io.interlock.simulator.dnp3.InputEncoder.QueuedEvent;
import io.interlock.simulator.rtu.EventQueue;
import io.interlock.simulator.rtu.OutstationBehavior;
import io.interlock.simulator.station.Station;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers one connection's requests to one outstation address. A read takes its events and static values at one instant. */
final class MasterSession implements OutstationAssociation.Application {
    private static final long REPLY_BATCH_PERIOD_NS = MILLISECONDS.toNanos(800);
    private static final int SMALL_FRAGMENT_BYTES = DataLinkFrame.MAX_USER_DATA_BYTES - 1;

    private final Dnp3StationDriver rtu;
    private final Dnp3MasterConnection connection;
    private final SimulatedOutstation outstation;
    private final EventQueue<QueuedEvent> events;
    private final OutstationAssociation association;
    private long takenEventCount;
    private boolean hasReceivedFragment;
    private boolean isUnsolicitedScheduled;

    MasterSession(
            Dnp3StationDriver rtu,
            Dnp3MasterConnection connection,
            SimulatedOutstation outstation,
            Consumer<byte[]> fragmentSender) {
        this.rtu = rtu;
        this.connection = connection;
        this.outstation = outstation;
        events = connection.getEvents();
        association = new OutstationAssociation(this, fragmentSender, connection::getTimeNs);
    }

    OutstationAssociation getAssociation() {
        return association;
    }

    void receiveFragment(ApplicationFragment fragment) {
        if (!hasReceivedFragment) {
            hasReceivedFragment = true;
            if (outstation.isRestartIndicated()) {
                association.announceIndications();
            }
            association.setUnsolicitedClasses(
                    rtu.hasBehavior(OutstationBehavior.UNSOLICITED_EVENTS) ? ReadRequest.ALL_CLASSES : 0, true);
        }
        association.receiveFragment(fragment);
    }

    /** A broadcast operates outputs too, as it does on real devices. */
    void executeBroadcast(ApplicationFragment request) {
        executeRequest(request, ObjectCodec.decodeBlocks(request));
    }

    /** Waits for the other events of the current task, so that they share a response. */
    void scheduleUnsolicitedEvents() {
        if (association.sendsUnsolicitedResponses() && !isUnsolicitedScheduled) {
            isUnsolicitedScheduled = true;
            rtu.getStation().getLoop().execute(() -> {
                isUnsolicitedScheduled = false;
                association.sendUnsolicitedEvents();
            });
        }
    }

    @Override
    public void onRequest(Response response) {
        ApplicationFragment request = response.getRequest();
        List<ObjectBlock> blocks;
        try {
            blocks = ObjectCodec.decodeBlocks(request);
        } catch (InvalidInputException exception) {
            response.send(ResponsePart.ofError(InternalIndication.PARAMETER_ERROR));
            return;
        }
        if (!FunctionCode.isControl(request.function())) {
            outstation.cancelSelection();
        }
        if (request.function() == FunctionCode.READ) {
            scheduleRead(response, ReadRequest.parseBlocks(blocks));
            return;
        }
        ResponsePart part = executeRequest(request, blocks);
        if (part == null || !FunctionCode.hasResponse(request.function())) {
            response.omit();
        } else if (rtu.hasBehavior(OutstationBehavior.CONFIRMED_RESPONSES)) {
            response.send(new ResponsePart(part.objects(), part.indications(), () -> {}));
        } else {
            response.send(part);
        }
    }

    @Override
    public int getIndications() {
        int indications = outstation.getIndications()
                | (signalsOverflow() ? InternalIndication.EVENT_BUFFER_OVERFLOW.getMask() : 0);
        for (int classNumber = 1; classNumber <= 3; classNumber++) {
            int classMask = ReadRequest.getClassMask(classNumber);
            indications |= events.hasUnsentEvent(selectClasses(classMask)) ? classMask : 0;
        }
        return indications;
    }

    @Override
    public @Nullable ResponsePart takeUnsolicitedEvents(int classMask) {
        if (!events.hasUnsentEvent(selectClasses(classMask))) {
            return null;
        }
        ResponsePacker packer = createPacker();
        long firstEventNumber = takenEventCount;
        for (QueuedEvent event = events.findUnsentEvent(selectClasses(classMask));
                event != null && packer.hasRoom(event.event());
                event = events.findUnsentEvent(selectClasses(classMask))) {
            takeEvents(packer, classMask, 1);
        }
        return createPart(packer.finishFragments().getFirst(), firstEventNumber);
    }

    @Override
    public void releaseEvents() {
        events.requeueUnacknowledgedEvents(this);
    }

    private @Nullable ResponsePart executeRequest(ApplicationFragment request, List<ObjectBlock> blocks) {
        int function = request.function();
        if (FunctionCode.isControl(function)) {
            return outstation.executeControls(connection, request, blocks);
        }
        if (function == FunctionCode.WRITE) {
            return outstation.writeObjects(blocks);
        }
        if ((function == FunctionCode.ENABLE_UNSOLICITED || function == FunctionCode.DISABLE_UNSOLICITED)
                && !rtu.hasBehavior(OutstationBehavior.UNSOLICITED_EVENTS)) {
            association.setUnsolicitedClasses(
                    ReadRequest.parseBlocks(blocks).classMask(), function == FunctionCode.ENABLE_UNSOLICITED);
            return ResponsePart.EMPTY;
        }
        if (function == FunctionCode.DELAY_MEASUREMENT) {
            var delay = ObjectBlock.ofObjects(
                    new ObjectVariation(52, 2),
                    ObjectQualifier.COUNT_8,
                    List.of(new ObjectBlock.EncodedObject(ObjectBlock.NO_INDEX, new byte[Short.BYTES])));
            return ResponsePart.ofObjects(ObjectCodec.encodeBlocks(FunctionCode.RESPONSE, List.of(delay)));
        }
        return function == FunctionCode.RECORD_CURRENT_TIME
                ? ResponsePart.EMPTY
                : ResponsePart.ofError(InternalIndication.FUNCTION_NOT_SUPPORTED);
    }

    private void scheduleRead(Response response, ReadRequest read) {
        Station station = rtu.getStation();
        long arrivalNs = connection.getTimeNs();
        Runnable reply = () -> station.runWhenCurrent(() -> answerRead(response, read, arrivalNs));
        if (rtu.hasBehavior(OutstationBehavior.BATCHED_REPLIES)) {
            station.getLoop().schedule(REPLY_BATCH_PERIOD_NS - Math.floorMod(arrivalNs, REPLY_BATCH_PERIOD_NS), reply);
        } else {
            reply.run();
        }
    }

    private void answerRead(Response response, ReadRequest read, long arrivalNs) {
        if (!response.isOpen()) {
            return;
        }
        ResponsePacker packer = createPacker();
        long firstEventNumber = takenEventCount;
        takeEvents(packer, read.classMask(), read.maxEventCount());
        if (events.hasUnsentEvent(selectClasses(ReadRequest.ALL_CLASSES))
                || events.hasUnreportedLoss(outstation.getAddress())) {
            connection.clearCache();
        }
        boolean isKnown = true;
        for (ObjectBlock header : read.staticBlocks()) {
            isKnown &= rtu.getEncoder()
                    .addStaticValues(packer, outstation.getAddress(), header, connection::getReplyValue);
        }
        int errorMask = isKnown ? 0 : InternalIndication.OBJECT_UNKNOWN.getMask();
        response.addParts(
                packer.finishFragments().stream()
                        .map(fragment -> createPart(fragment, firstEventNumber).withIndications(errorMask))
                        .toList(),
                true);
        if (read.staticBlocks().stream().anyMatch(header -> header.variation().equals(ObjectVariation.ofClass(0)))) {
            connection.recordPollReply(arrivalNs);
        }
    }

    private void takeEvents(ResponsePacker packer, int classMask, long maxCount) {
        for (long count = 0; count < maxCount; count++) {
            QueuedEvent event = events.takeEvent(this, takenEventCount, selectClasses(classMask));
            if (event == null) {
                return;
            }
            takenEventCount++;
            packer.addEvent(event.event());
        }
    }

    /** The overflow indication ends when a fragment that has it is confirmed. */
    private ResponsePart createPart(PackedFragment fragment, long firstEventNumber) {
        if (signalsOverflow()) {
            rtu.recordOverflowSignal();
        }
        long lossCount = events.getLossCount();
        Runnable confirmationListener = () -> {
            events.acknowledgeFrames(this, firstEventNumber + fragment.totalEventCount());
            events.markLossReported(outstation.getAddress(), lossCount);
        };
        boolean needsConfirmation = fragment.hasEvents()
                || events.hasUnreportedLoss(outstation.getAddress())
                || rtu.hasBehavior(OutstationBehavior.CONFIRMED_RESPONSES);
        return new ResponsePart(fragment.objects(), 0, needsConfirmation ? confirmationListener : null);
    }

    private boolean signalsOverflow() {
        return events.hasUnreportedLoss(outstation.getAddress())
                && !rtu.hasBehavior(OutstationBehavior.SILENT_OVERFLOW);
    }

    private Predicate<QueuedEvent> selectClasses(int classMask) {
        return event -> event.outstationAddress() == outstation.getAddress() && (event.classMask() & classMask) != 0;
    }

    private ResponsePacker createPacker() {
        return new ResponsePacker(
                rtu.hasBehavior(OutstationBehavior.SMALL_FRAGMENTS)
                        ? SMALL_FRAGMENT_BYTES
                        : ResponsePacker.DEFAULT_FRAGMENT_BYTES);
    }
}
