// The outstanding commands.

import { encodePath, getResource, submitRequest } from "./api.js";
import { createCountdown } from "./countdown.js";
import { createConfirmedButton, JUSTIFICATION_FIELD } from "./dialog.js";
import { createBadge, createElement } from "./dom.js";
import { COMMAND_COLUMNS, createLiveTable, createTablePage } from "./live-table.js";

const RELEASE_FIELDS = [
  { name: "driveDisabled", label: "I attest that the device's drive is disabled", type: "checkbox", required: true },
  JUSTIFICATION_FIELD,
];

async function dispatchPermit(path) {
  const decision = await submitRequest("POST", `${path}/dispatch`);
  if (decision.outcome === "REFUSED") {
    throw new Error(decision.reasons.map((reason) => reason.message).join(" "));
  }
}

function createPermitActions(permit, user) {
  const path = encodePath`/v1/permits/${permit.id}`;
  const subject = `${permit.action} ${permit.device}`;
  const releasePermit = ({ justification }) =>
    submitRequest("POST", `${path}/release`, { justification, driveDisabled: true });
  return createElement(
    "div",
    { class: "actions" },
    permit.state === "ISSUED" && [
      permit.holder === user.name && createConfirmedButton("Dispatch", subject, () => dispatchPermit(path)),
      createConfirmedButton("Cancel permit", subject, () => submitRequest("DELETE", path)),
    ],
    permit.state === "IN_DOUBT" && createConfirmedButton("Sign release", subject, releasePermit, RELEASE_FIELDS),
  );
}

export function createPermitsPage({ user }) {
  const getPriority = (permit) => 2 * (permit.state === "IN_DOUBT") + (permit.holder === user.name);
  const columns = {
    State: (permit) => createBadge(permit.state),
    ...COMMAND_COLUMNS,
    Holder: (permit) => permit.holder,
    "Expires in": (permit) => permit.state === "ISSUED" && createCountdown(permit.expiresAtLogTimeMs),
    Detail: (permit) => [
      permit.detail,
      permit.attestations.map((attestation) => ` Release signed by ${attestation.user}.`),
    ],
    "": (permit) => createPermitActions(permit, user),
  };
  const loadPermits = async () =>
    (await getResource("/v1/permits")).sort((first, second) => getPriority(second) - getPriority(first));
  return createTablePage("permit", [createLiveTable("Outstanding commands", columns, loadPermits)]);
}
