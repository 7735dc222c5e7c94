package io.interlock.dnp3.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.dnp3.RecordedConnection;
import io.interlock.dnp3.RecordedConnection.Segment;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InputCodec;
import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.application.InputValue.Kind;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.dnp3.link.DataLinkCodec;
import io.interlock.dnp3.link.FragmentChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All layers must send exactly what another implementation has accepted, and read the values that it was given. */
class RecordedOutstationTest {
    private static final long EPOCH_MS = 1_800_000_000_000L;
    private static final RelayControl TRIP =
            new RelayControl(300, RelayControl.PULSE_ON | RelayControl.TRIP, 1, 500, 0, 0);

    private final Deque<Segment> segments = new ArrayDeque<>(RecordedConnection.readSegments());
    private final DataLinkCodec codec = new DataLinkCodec();
    private final FragmentChannel channel = FragmentChannel.createMasterEnd(
            1, 10, bytes -> assertThat(bytes).isEqualTo(segments.remove().bytes()));
    private final MasterAssociation association = new MasterAssociation(13, channel::sendFragment);

    @Test
    void startsPollsAndOperates() {
        assertThat(receiveFragments())
                .singleElement()
                .matches(fragment -> fragment.hasFlag(ApplicationFragment.UNSOLICITED));
        assertThat(listIndications(MasterRequest.DISABLE_UNSOLICITED))
                .contains(InternalIndication.DEVICE_RESTART, InternalIndication.NEED_TIME);
        assertThat(listIndications(MasterRequest.CLEAR_RESTART))
                .containsExactly(InternalIndication.CLASS_1_EVENTS, InternalIndication.NEED_TIME);
        assertThat(listIndications(MasterRequest.createTimeWrite(EPOCH_MS)))
                .containsExactly(InternalIndication.CLASS_1_EVENTS);

        List<ApplicationFragment> response = sendRequest(MasterRequest.INTEGRITY_POLL);
        assertThat(response).hasSize(2);
        assertInputs(response.stream()
                .flatMap(fragment -> InputCodec.decodeInputs(ObjectCodec.decodeBlocks(fragment)).stream())
                .toList());

        assertThat(sendControl(FunctionCode.SELECT, TRIP)).isEqualTo(TRIP);
        assertThat(sendControl(FunctionCode.OPERATE, TRIP)).isEqualTo(TRIP);
        assertThat(sendControl(FunctionCode.SELECT, TRIP)).isEqualTo(TRIP);
        assertThat(listIndications(MasterRequest.INTEGRITY_POLL))
                .containsExactly(InternalIndication.EVENT_BUFFER_OVERFLOW);
        assertThat(sendControl(FunctionCode.OPERATE, TRIP).describeStatus())
                .as("a poll ends a selection")
                .isEqualTo("status 2 (NO_SELECT)");
        RelayControl latch = new RelayControl(1, RelayControl.LATCH_ON, 1, 0, 0, 0);
        assertThat(sendControl(FunctionCode.DIRECT_OPERATE, latch)).isEqualTo(latch);
        channel.requestLinkStatus();
        assertThat(receiveFragments()).isEmpty();
        assertThat(segments).isEmpty();
    }

    private static void assertInputs(List<InputValue> inputs) {
        for (boolean isEvent : List.of(true, false)) {
            assertThat(listValues(inputs, Kind.BINARY, isEvent)).containsExactly(1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1);
            assertThat(listValues(inputs, Kind.DOUBLE_BIT, isEvent)).containsExactly(0, 1, 2, 3);
        }
        assertThat(listValues(inputs, Kind.ANALOG, true))
                .containsExactly(-100, -101, -102, -103, 136.5, 137.5, 138.5, 139.5);
        assertThat(listValues(inputs, Kind.ANALOG, false))
                .containsExactly(-100, -101, -102, -103, 136.5, 137.5, 138, 139);
        assertThat(inputs.stream().filter(input -> input.epochMs().isPresent()))
                .hasSize(13)
                .allMatch(input -> input.epochMs().getAsLong() == EPOCH_MS + input.index());
        assertThat(inputs.stream().filter(input -> input.flags() != InputValue.ONLINE))
                .hasSize(2)
                .allMatch(input ->
                        input.index() == 10 && input.flags() == (InputValue.ONLINE | InputValue.COMMUNICATION_LOST));
        assertThat(inputs.stream()
                        .filter(input -> input.kind() == Kind.DOUBLE_BIT)
                        .map(InputValue::index))
                .containsExactly(0L, 1L, 2L, 300L, 0L, 1L, 2L, 300L);
    }

    private static double[] listValues(List<InputValue> inputs, Kind kind, boolean isEvent) {
        return inputs.stream()
                .filter(input -> input.kind() == kind && input.isEvent() == isEvent)
                .mapToDouble(InputValue::value)
                .toArray();
    }

    private RelayControl sendControl(int function, RelayControl control) {
        return RelayControl.decodeOnlyControl(ObjectCodec.decodeBlocks(
                sendRequest(MasterRequest.createControl(function, control)).getFirst()));
    }

    private List<InternalIndication> listIndications(MasterRequest request) {
        ApplicationFragment response = sendRequest(request).getFirst();
        return List.of(InternalIndication.values()).stream()
                .filter(response::hasIndication)
                .toList();
    }

    private List<ApplicationFragment> sendRequest(MasterRequest request) {
        association.sendRequest(request);
        return receiveFragments();
    }

    private List<ApplicationFragment> receiveFragments() {
        List<ApplicationFragment> fragments = new ArrayList<>();
        while (!segments.isEmpty() && !segments.peek().isFromMaster()) {
            codec.decodeBytes(segments.remove().bytes(), frame -> {
                assertThat(channel.acceptsFrame(frame)).isTrue();
                byte[] bytes = channel.receiveFrame(frame);
                if (bytes != null) {
                    fragments.add(ApplicationFragment.decodeFragment(bytes));
                    association.receiveFragment(fragments.getLast());
                    association.confirmThrough(association.getReceivedCount());
                }
            });
        }
        return fragments;
    }
}
