// The outstanding commands, and the results of the latest ones.

import { encodePath, getResource, submitRequest } from "./api.js";
import { createActions, findStationObstacle } from "./authority.js";
import { CommandFlow, isOutstanding, isRepeatableOpening } from "./command-flow.js";
import { createCountdown } from "./countdown.js";
import { createConfirmedButton, JUSTIFICATION_FIELD, openDialog } from "./dialog.js";
import { createBadge, createButton, createElement, formatTime } from "./dom.js";
import { COMMAND_COLUMNS, createLiveTable, createTablePage } from "./live-table.js";
import { createSignatures } from "./page-parts.js";
import { createBasis, createReasons } from "./reasons.js";
import { describeCommand } from "./station-names.js";

const RESULT_PAGE_ROW_COUNT = 10;
const RESULT_COUNT = 50;

const RELEASE_FIELDS = [
  { name: "driveDisabled", label: "I attest that the device's drive is disabled", type: "checkbox", required: true },
  JUSTIFICATION_FIELD,
];

const PERMIT_COLUMNS = {
  State: (permit) => createBadge(permit.state),
  ...COMMAND_COLUMNS,
  Holder: (permit) => permit.holder,
  Requested: (permit) => formatTime(permit.issuedAtWallTimeMs),
  Detail: (permit) => [
    permit.state === "ISSUED" ? ["Expires in ", createCountdown(permit.expiresAtLogTimeMs)] : permit.detail,
    createSignatures(permit.attestations),
  ],
};

function requirePermitted(decision) {
  if (decision.outcome === "REFUSED") {
    throw new Error(decision.reasons.map((reason) => reason.message).join(" "));
  }
}

async function openDispatchDialog(permit) {
  const issue = await getResource(encodePath`/v1/decisions/${permit.decisionId}`);
  const details = createElement("div", {}, createReasons(issue), createBasis(issue));
  openDialog(`Dispatch: ${describeCommand(permit)}`, [details], "Dispatch", async () => {
    const { device, station, action, synchronize } = permit;
    const flow = new CommandFlow(
      { device, station, action, synchronize },
      () => {},
      () => details.isConnected,
    );
    flow.permit = permit;
    await flow.dispatchPermit();
    requirePermitted(flow.decision);
  });
}

function createIssuedActions(permit, user) {
  const cancelButton = createConfirmedButton("Cancel permit", describeCommand(permit), () =>
    submitRequest("DELETE", encodePath`/v1/permits/${permit.id}`),
  );
  if (permit.holder === user.name) {
    return createActions(
      null,
      createButton("Dispatch…", () => openDispatchDialog(permit)),
      cancelButton,
    );
  }
  const isSupervisor = user.roles.includes("SUPERVISOR");
  return createActions(
    isSupervisor ? findStationObstacle(permit.station) : "Needs its holder or a supervisor.",
    cancelButton,
  );
}

function createReleaseActions(permit, user) {
  const hasSigned = permit.attestations.some((attestation) => attestation.user === user.name);
  const releasePermit = ({ justification }) =>
    submitRequest("POST", encodePath`/v1/permits/${permit.id}/release`, { justification, driveDisabled: true });
  return createActions(
    hasSigned ? "A second operator must sign." : findStationObstacle(permit.station),
    createConfirmedButton("Sign release", describeCommand(permit), releasePermit, [
      createElement("p", {}, permit.detail),
      ...createSignatures(permit.attestations),
      ...RELEASE_FIELDS,
    ]),
  );
}

function createRepeatAction(permit) {
  const repeatOpening = async () => {
    const flow = new CommandFlow({ device: permit.device, station: permit.station, action: permit.action }, () => {});
    await flow.requestPermit(true);
    requirePermitted(flow.decision);
    if (flow.decision.replayed) {
      throw new Error(
        `Your opening of ${formatTime(flow.decision.wallTimeMs)} was dispatched, but its reply was lost. Confirm again only to send another.`,
      );
    }
  };
  return createActions(
    findStationObstacle(permit.station),
    createConfirmedButton("Open again", describeCommand(permit), repeatOpening),
  );
}

function createResultTable(title, filters) {
  const query = new URLSearchParams(filters);
  // Refusals are excluded by the search, because they would fill its page.
  const loadPermits = async (outcome) =>
    (await getResource(`/v1/decisions?${new URLSearchParams({ ...filters, outcome, limit: RESULT_COUNT })}`))
      .currentPermits;
  const loadEndedPermits = async () =>
    Object.values(Object.assign(...(await Promise.all(["PERMITTED", "DISPATCHED"].map(loadPermits)))))
      .filter((permit) => !isOutstanding(permit))
      .sort((first, second) => second.networkVersion - first.networkVersion);
  return createLiveTable(title, PERMIT_COLUMNS, loadEndedPermits, {
    pageRowCount: RESULT_PAGE_ROW_COUNT,
    actions: createElement("a", { href: `#history?${query}` }, "Full history"),
  });
}

export function createPermitsPage({ user }) {
  const getPriority = (permit) => 2 * (permit.state === "IN_DOUBT") + (permit.holder === user.name);
  const columns = {
    ...PERMIT_COLUMNS,
    "": (permit) => [
      permit.state === "ISSUED" && createIssuedActions(permit, user),
      permit.isRepeatable && createRepeatAction(permit),
      permit.state === "IN_DOUBT" && createReleaseActions(permit, user),
    ],
  };
  async function loadPermits() {
    const permits = await getResource("/v1/permits");
    const markRepeatable = async (permit) => ({ ...permit, isRepeatable: await isRepeatableOpening(permit) });
    return (await Promise.all(permits.map(markRepeatable))).sort(
      (first, second) => getPriority(second) - getPriority(first),
    );
  }
  return createTablePage("heartbeat", [
    createLiveTable("Outstanding commands", columns, loadPermits),
    createResultTable("Your latest results", { user: user.name }),
    createResultTable("Latest results of all users", {}),
  ]);
}
