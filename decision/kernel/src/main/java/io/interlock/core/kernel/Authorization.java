package io.interlock.core.kernel;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Support;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The kernel's consent to issue or dispatch a permit, on the state that it checked. Only the kernel creates one. */
public final class Authorization {

    private final CommandRequest request;
    private final List<Claim> preemptions;
    private final Map<ReasonCode, Support> supports;

    private final Set<ProvenViolation> provenViolations;

    /** For some positions of the permitted devices, {@code permit} violates {@code rule} on the readings of {@code checkVersion}. Null means the command. */
    public record ProvenViolation(ReasonCode rule, @Nullable OutstandingCommand permit, long checkVersion) {}

    Authorization(CommandRequest request, List<Claim> preemptions, RuleCheck check) {
        provenViolations = Set.copyOf(check.checker().provenViolations());
        this.request = request;
        this.preemptions = List.copyOf(preemptions);
        supports = Collections.unmodifiableMap(check.supports());
    }

    /** The consent holds only for the modes and the override of this request. */
    public CommandRequest getRequest() {
        return request;
    }

    /** Returns the conflicts with ISSUED permits. The consent holds only if the same log entry voids those permits. */
    public List<Claim> getPreemptions() {
        return preemptions;
    }

    /** Returns the violations on which the consent may rest. Without some other permits, it holds only if these do. */
    public Set<ProvenViolation> getProvenViolations() {
        return provenViolations;
    }

    /** Returns what the proofs of the command's own rules read. */
    public Map<ReasonCode, Support> getSupports() {
        return supports;
    }
}
