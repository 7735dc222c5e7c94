package io.interlock.core.kernel;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.rules.RuleScope;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that a verdict depends on besides the {@link NetworkState}.
 *
 * @param permitId a permit of the same device that this decision dispatches or voids, and which is therefore ignored
 * @param waivers the rules that an approved override covers, each with its {@link RuleScope#waivedElements}
 */
public record CommandRequest(
        Command command, @Nullable String permitId, Map<ReasonCode, IntSet> waivers, RuleModes modes) {}
