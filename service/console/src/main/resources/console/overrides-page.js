// The open overrides.

import { encodePath, getResource, submitRequest } from "./api.js";
import { createCountdown } from "./countdown.js";
import { createConfirmedButton } from "./dialog.js";
import { createBadge } from "./dom.js";
import { COMMAND_COLUMNS, createLiveTable, createTablePage } from "./live-table.js";
import { createReasons } from "./reasons.js";

export function createOverridesPage({ user }) {
  const columns = {
    State: (override) => createBadge(override.state),
    ...COMMAND_COLUMNS,
    "Overridden reasons": createReasons,
    "Requested by": (override) => override.requestedBy,
    Justification: (override) => override.justification,
    "Expires in": (override) => createCountdown(override.expiresAtLogTimeMs),
    Approval: (override) =>
      override.approvedBy ??
      (override.requestedBy !== user.name &&
        createConfirmedButton("Approve", `${override.action} ${override.device}`, () =>
          submitRequest("POST", encodePath`/v1/overrides/${override.id}/approve`),
        )),
  };
  return createTablePage("override", [createLiveTable("Overrides", columns, () => getResource("/v1/overrides"))]);
}
