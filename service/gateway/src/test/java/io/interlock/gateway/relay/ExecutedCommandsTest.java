package io.interlock.gateway.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Request;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.model.Action;
import org.junit.jupiter.api.Test;

class ExecutedCommandsTest {
    private static final long DEADLINE_MS = 2_000;
    private static final int COMMAND_ADDRESS = 17;
    private static final int SYNCHRONIZE_ADDRESS = 33;

    private final ExecutedCommands<Frame> commands = new ExecutedCommands<>();

    private record Frame(int address) implements RelayFrame {
        @Override
        public byte[] getBytes() {
            return new byte[] {(byte) address};
        }

        @Override
        public int countObjects() {
            return 1;
        }
    }

    @Test
    void executesOfOneMillisecondKeepTheirOwnFrames() {
        long plainDeadlineMs = addClose(COMMAND_ADDRESS).deadlineStationClockMs();
        long synchronizedDeadlineMs = addClose(SYNCHRONIZE_ADDRESS).deadlineStationClockMs();

        assertThat(synchronizedDeadlineMs).isEqualTo(DEADLINE_MS - 1);
        assertThat(findFrameAddress(false, plainDeadlineMs)).isEqualTo(COMMAND_ADDRESS);
        assertThat(findFrameAddress(true, synchronizedDeadlineMs)).isEqualTo(SYNCHRONIZE_ADDRESS);
    }

    @Test
    void synchronizedCloseNeverGetsFramesAtTheCommandAddress() {
        addClose(COMMAND_ADDRESS);

        assertThat(findFrameAddress(true, DEADLINE_MS)).isNull();
    }

    @Test
    void removedExecuteHasNoFrames() {
        commands.removeCommand(addClose(COMMAND_ADDRESS));

        assertThat(findFrameAddress(false, DEADLINE_MS)).isNull();
    }

    private Request.ProxyCommand addClose(int address) {
        long deadlineMs = commands.findUnusedDeadlineMs("TIE", Action.CLOSE, DEADLINE_MS);
        var request = new Request.ProxyCommand(
                "request-" + address, "TIE", Action.CLOSE, address == SYNCHRONIZE_ADDRESS, true, null, 1, deadlineMs);
        commands.addCommand(request, null, new ExecutedCommands.TimedFrame<>(new Frame(address), 0));
        return request;
    }

    private Integer findFrameAddress(boolean synchronize, long deadlineMs) {
        var execute = commands.findExecute(
                new FieldCommand("permit", 1, "A", "TIE", Action.CLOSE, synchronize, 1, deadlineMs));
        return execute == null ? null : execute.operate().frame().address();
    }
}
