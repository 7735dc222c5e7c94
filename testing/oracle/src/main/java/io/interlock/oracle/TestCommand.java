package io.interlock.oracle;

/** A command that names its device by id. */
public record TestCommand(String device, boolean isClose, boolean synchronize) {
    public static TestCommand openDevice(String device) {
        return new TestCommand(device, false, false);
    }

    public static TestCommand closeDevice(String device) {
        return new TestCommand(device, true, false);
    }
}
