// Describes a proposed change completely, so that the second administrator knows what they approve.

import { createBadge, formatConstant } from "./dom.js";

function describeUser({ name, roles, allStations, stations, disabled }) {
  const roleNames = roles.map(formatConstant).join(", ");
  const area = allStations ? "all" : `[${stations.join(", ")}]`;
  return `user ${name} (roles: ${roleNames}; stations: ${area}; ${disabled ? "disabled" : "enabled"})`;
}

function describeSetting({ rule, mode, station, device }) {
  const area = station ? `station ${station}` : "the grid";
  return `Set ${rule} to ${mode ?? "its inherited mode"} for ${device ? `device ${device}` : area}`;
}

const FORMATTERS_BY_TYPE = {
  setRuleMode: describeSetting,
  createUser: ({ user }) => `Create ${describeUser(user)}`,
  updateUser: ({ user }) => `Update ${describeUser(user)}`,
  issueToken: ({ user, label }) => `Issue the token '${label}' for ${user}`,
  suspendSensor: ({ sensor, durationSeconds }) =>
    `Take sensor ${sensor} out of service for ${Math.ceil(durationSeconds / 60)} min`,
  setLiveVoltage: ({ liveVoltagePercent }) => `Count a sensor as live from ${liveVoltagePercent}% of nominal voltage`,
  resumeSensor: ({ sensor }) => `Return sensor ${sensor} to service`,
  removeTagOwner: ({ tagId, owner }) => `Remove ${owner} from tag ${tagId}`,
  activateModel: ({ modelHash, replacedModelHash }) => `Replace model ${replacedModelHash} with ${modelHash}`,
};

const EXPIRY_TEXTS = {
  TIMEOUT: "because nobody approved it in time",
  UNKNOWN_ELAPSED_TIME: "because the elapsed time became unknown, as after a restart of all replicas",
  RESTORE: "because the cluster was restored",
};

export function createChangeResult({ state, proposedBy, decidedBy, expiryCause }) {
  return [
    createBadge(state === "REJECTED" && decidedBy === proposedBy ? "WITHDRAWN" : state),
    decidedBy && ` by ${decidedBy}`,
    expiryCause && ` ${EXPIRY_TEXTS[expiryCause]}`,
  ];
}

export function describeAction(action) {
  return FORMATTERS_BY_TYPE[action.type](action);
}
