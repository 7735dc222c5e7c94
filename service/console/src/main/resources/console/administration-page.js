// Proposed and ended changes, rule modes, sensors out of service, users and tokens.

import { encodePath, getResource, getUser, submitRequest } from "./api.js";
import { createActions, findAdministratorObstacle } from "./authority.js";
import { proposeChange } from "./change-dialog.js";
import { openApprovalDialog } from "./change-review.js";
import { createChangeResult, describeAction } from "./change-texts.js";
import { createCountdown } from "./countdown.js";
import { createConfirmedButton } from "./dialog.js";
import { createButton, createTabs, formatTime } from "./dom.js";
import { createCursorTable, createLiveTable, createTablePage } from "./live-table.js";
import { createRuleTable } from "./rule-table.js";
import { createTokenTable } from "./token-table.js";
import { createUserTable } from "./user-table.js";

function createChangeActions(change) {
  const path = encodePath`/v1/changes/${change.id}`;
  const subject = describeAction(change.action);
  const isOwn = change.proposedBy === getUser().name;
  return createActions(
    findAdministratorObstacle(),
    !isOwn && createButton("Approve…", () => openApprovalDialog(change)),
    createConfirmedButton(isOwn ? "Withdraw" : "Reject", subject, () => submitRequest("DELETE", path)),
  );
}

const CHANGE_COLUMNS = {
  Change: (change) => describeAction(change.action),
  Justification: (change) => change.justification,
  "Proposed by": (change) => change.proposedBy,
};

function createChangeTables() {
  const proposalColumns = {
    ...CHANGE_COLUMNS,
    "Expires in": (change) => createCountdown(change.expiresAtLogTimeMs),
    "": createChangeActions,
  };
  const historyColumns = {
    Time: (change) => formatTime(change.wallTimeMs),
    ...CHANGE_COLUMNS,
    Result: createChangeResult,
  };
  const listChanges = (page) => page.changes.map(({ change, wallTimeMs }) => ({ ...change, wallTimeMs }));
  return [
    createLiveTable("Proposed changes", proposalColumns, () => getResource("/v1/changes")),
    createCursorTable("Earlier changes", historyColumns, "/v1/change-history", listChanges),
  ];
}

function createOutageTable() {
  const resumeSensor = (sensor) =>
    proposeChange(`Return ${sensor} to service`, [], () => ({ type: "resumeSensor", sensor }));
  const columns = {
    Sensor: (outage) => outage.sensor,
    "Returns in": (outage) => createCountdown(outage.expiresAtLogTimeMs),
    "": ({ sensor }) =>
      createActions(
        findAdministratorObstacle(),
        createButton("Return to service…", () => resumeSensor(sensor)),
      ),
  };
  return createLiveTable("Sensors out of service", columns, () => getResource("/v1/sensor-outages"));
}

const TABLE_FACTORIES_BY_TAB = new Map([
  ["Changes", createChangeTables],
  ["Rules", () => [createRuleTable(), createOutageTable()]],
  ["Users", () => [createUserTable()]],
  ["Tokens", () => [createTokenTable()]],
]);

export function createAdministrationPage({ parameters }) {
  const tabs = createTabs([...TABLE_FACTORIES_BY_TAB.keys()], parameters);
  return createTablePage("change", TABLE_FACTORIES_BY_TAB.get(tabs.selectedName)(), tabs.element);
}
