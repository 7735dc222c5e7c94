package io.interlock.core.state;

import io.interlock.core.api.GridSettings;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.SourceMark;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.User;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.state.order.SwitchMark;
import io.interlock.core.state.ownership.OwnershipTable;
import io.interlock.core.state.supervision.Supervision;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.ProxyTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The complete replicated state as an immutable value.
 *
 * @param network null before the bootstrap entry
 * @param formatLevel null for level 1
 * @param modelVersion a network version since which the model is unchanged
 * @param restoreLogTimeMs when the latest restore or forced recovery started this incarnation
 */
public record StateSnapshot(
        long version,
        long term,
        long logTimeMs,
        long incarnation,
        RuleModes ruleModes,
        List<User> users,
        List<UserDirectory.Credential> credentials,
        List<RuleOverride> overrides,
        List<Proposal> proposals,
        NetworkTables.@Nullable Snapshot network,
        @SinceLevel(2) @Nullable Integer formatLevel,
        @SinceLevel(2) Supervision.@Nullable Snapshot supervision,
        @SinceLevel(2) @Nullable GridSettings settings,
        @SinceLevel(2) List<SwitchingOrder> orders,
        @SinceLevel(3) List<SwitchMark> switchMarks,
        @SinceLevel(2) List<ProxyTable.Selection> proxySelections,
        @SinceLevel(2) List<ProxyTable.RecentDispatch> recentDispatches,
        @SinceLevel(value = 4, omittable = true) long modelVersion,
        @SinceLevel(value = 4, omittable = true) @Nullable Long restoreLogTimeMs,
        @SinceLevel(value = 5, omittable = true) OwnershipTable.@Nullable Snapshot ownership,
        @SinceLevel(5) List<SourceMark> sourceMarks) {}
