package io.interlock.core.kernel;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Support;
import java.util.List;

/** The kernel's consent to issue or dispatch a permit, on the state that it checked. Only the kernel creates one. */
public final class Authorization {
    private final Command command;
    private final List<Claim> preemptions;
    private final Support support;

    Authorization(Command command, List<Claim> preemptions, Support support) {
        this.command = command;
        this.preemptions = List.copyOf(preemptions);
        this.support = support;
    }

    public Command getCommand() {
        return command;
    }

    /** Returns the conflicts with ISSUED permits. The consent holds only if the same log entry voids those permits. */
    public List<Claim> getPreemptions() {
        return preemptions;
    }

    /** Returns what the proofs of the command's own rules read. */
    public Support getSupport() {
        return support;
    }
}
