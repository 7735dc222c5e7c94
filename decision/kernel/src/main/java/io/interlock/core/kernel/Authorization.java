package io.interlock.core.kernel;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.network.Support;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** The kernel's consent to issue or dispatch a permit, on the state that it checked. Only the kernel creates one. */
public final class Authorization {

    private final CommandRequest request;
    private final List<Claim> preemptions;
    private final Map<ReasonCode, Support> supports;

    Authorization(CommandRequest request, List<Claim> preemptions, Map<ReasonCode, Support> supports) {
        this.request = request;
        this.preemptions = List.copyOf(preemptions);
        this.supports = Collections.unmodifiableMap(supports);
    }

    /** The consent holds only for the modes and the override of this request. */
    public CommandRequest getRequest() {
        return request;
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
