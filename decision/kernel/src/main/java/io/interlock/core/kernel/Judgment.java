package io.interlock.core.kernel;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.logic.Truth;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The kernel's result for one command.
 *
 * @param deviceRefusal why the device's own state excludes the command, so that no rule was checked
 * @param violations the rules that the command was not proven to pass, overridden ones included
 * @param unprovenRules the overridable rules of an opening that have no proof and do not count, each with the value of its violation on the plain bounds
 * @param conflicts for some of the permits that the command may endanger, one claim without a proof. It is empty after a refusal by a tag or a LOCKED rule
 * @param authorization null if the command is refused
 */
public record Judgment(
        @Nullable ReasonCode deviceRefusal,
        List<Claim> violations,
        Map<ReasonCode, Truth> unprovenRules,
        List<Claim> conflicts,
        @Nullable Authorization authorization) {}
