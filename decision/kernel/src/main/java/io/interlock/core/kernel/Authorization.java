package io.interlock.core.kernel;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.ReasonCode;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** The kernel's consent to issue or dispatch a permit, on the state that it checked. Only the kernel creates one. */
public final class Authorization {
    private final Command command;
    private final List<Claim> preemptions;
    private final Map<ReasonCode, Support> supports;

    Authorization(Command command, List<Claim> preemptions, Map<ReasonCode, Support> supports) {
        this.command = command;
        this.preemptions = List.copyOf(preemptions);
        this.supports = Collections.unmodifiableMap(supports);
    }

    public Command getCommand() {
        return command;
    }

    /** Returns the conflicts with ISSUED permits. The consent holds only if the same log entry voids those permits. */
    public List<Claim> getPreemptions() {
        return preemptions;
    }

    /** Returns what the proofs of the command's own rules read. */
    public Map<ReasonCode, Support> getSupports() {
        return supports;
    }
}
