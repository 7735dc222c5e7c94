// The pages of outstanding commands, overrides and tags.

import { encodePath, getResource, submitRequest } from "./api.js";
import { createCountdown } from "./countdown.js";
import { JUSTIFICATION_FIELD, openDialog } from "./dialog.js";
import { createBadge, createButton, createElement, createStationLink, formatConstant } from "./dom.js";
import { COMMAND_COLUMNS, createLiveTable, createTablePage } from "./live-table.js";
import { createReasons } from "./reasons.js";
import { getStationName } from "./station-names.js";

const RELEASE_FIELDS = [
  { name: "driveDisabled", label: "I attest that the device's drive is disabled", type: "checkbox", required: true },
  JUSTIFICATION_FIELD,
];

/** Returns a button that asks for confirmation, under a title that names `subject`, before it calls `submit`. */
export function createConfirmedButton(label, subject, submit, fields = []) {
  return createButton(`${label}…`, () => openDialog(`${label}: ${subject}`, fields, label, submit));
}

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

function getTagTarget(tag) {
  return tag.device ?? tag.line ?? tag.node;
}

export function createTagActions(tag, user) {
  const path = encodePath`/v1/tags/${tag.id}`;
  const subject = `${formatConstant(tag.kind)} on ${getTagTarget(tag)}`;
  return createElement(
    "div",
    { class: "actions" },
    tag.owners.includes(user.name)
      ? createConfirmedButton("Remove", subject, () => submitRequest("DELETE", path))
      : createConfirmedButton("Join", subject, () => submitRequest("POST", `${path}/join`)),
  );
}

export function createTagsPage({ user }) {
  const columns = {
    Kind: (tag) => createBadge(tag.kind),
    On: getTagTarget,
    Stations: (tag) =>
      createElement(
        "div",
        { class: "links" },
        tag.stations.map((station) => createStationLink(getStationName(station), station, getTagTarget(tag))),
      ),
    Owners: (tag) => tag.owners.join(", "),
    Note: (tag) => tag.note,
    Added: (tag) => new Date(tag.addedAtWallTimeMs).toLocaleString(),
    "": (tag) => createTagActions(tag, user),
  };
  return createTablePage("tag", [
    createLiveTable("Safety tags and portable earths", columns, () => getResource("/v1/tags")),
  ]);
}
