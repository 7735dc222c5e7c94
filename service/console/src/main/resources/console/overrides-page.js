// The open overrides.

import { getResource } from "./api.js";
import { createActions, findStationObstacle } from "./authority.js";
import { createCountdown } from "./countdown.js";
import { createBadge, createElement } from "./dom.js";
import { COMMAND_COLUMNS, createLiveTable, createTablePage } from "./live-table.js";
import { createApproveOverrideButton, createCancelOverrideButton } from "./override-actions.js";
import { createReasons } from "./reasons.js";

function createOverrideActions(override, user) {
  const isOwn = override.requestedBy === user.name;
  return createActions(
    !isOwn && findStationObstacle(override.station),
    !isOwn && override.state === "REQUESTED" && createApproveOverrideButton(override),
    createCancelOverrideButton(override),
  );
}

export function createOverridesPage({ user }) {
  const columns = {
    State: ({ state, approvedBy }) => [createBadge(state), approvedBy && createElement("p", {}, `by ${approvedBy}`)],
    ...COMMAND_COLUMNS,
    "Overridden reasons": createReasons,
    "Requested by": ({ requestedBy, refusedUser, justification }) => [
      requestedBy,
      refusedUser && refusedUser !== requestedBy && ` for ${refusedUser}`,
      createElement("p", { class: "muted" }, justification),
    ],
    "Expires in": (override) => createCountdown(override.expiresAtLogTimeMs),
    "": (override) => createOverrideActions(override, user),
  };
  return createTablePage("override", [createLiveTable("Overrides", columns, () => getResource("/v1/overrides"))]);
}
