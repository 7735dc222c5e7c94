// Proposals that await a second administrator, sensors out of service, rule modes, and users with their areas.

import { encodePath, getResource, submitRequest } from "./api.js";
import { describeAction } from "./change-texts.js";
import { createCountdown } from "./countdown.js";
import { createConfirmedButton, JUSTIFICATION_FIELD, openDialog } from "./dialog.js";
import { createBadge, createButton, createElement, formatConstant, showNotification } from "./dom.js";
import { createLiveTable, createTablePage } from "./live-table.js";
import { getStationName } from "./station-names.js";

/** Asks for `fields` and a justification, and proposes the action that `createAction` builds from their values. */
export function proposeChange(title, fields, createAction) {
  openDialog(title, [...fields, JUSTIFICATION_FIELD], "Propose", async (values) => {
    await submitRequest("POST", "/v1/changes", { action: createAction(values), justification: values.justification });
    showNotification("Proposed. A second administrator must approve the change.");
  });
}

function editUser(account) {
  const fields = [
    { name: "allStations", label: "May operate in all stations", type: "checkbox", checked: account.allStations },
    {
      name: "stations",
      label: "Otherwise, one station id on each line",
      multiline: true,
      value: account.stations.join("\n"),
    },
    { name: "disabled", label: "Disabled", type: "checkbox", checked: account.disabled },
  ];
  proposeChange(`Change ${account.name}`, fields, (values) => ({
    type: "updateUser",
    user: {
      ...account,
      allStations: "allStations" in values,
      disabled: "disabled" in values,
      stations: values.stations.split(/\r?\n/).filter(Boolean),
    },
  }));
}

function createChangeActions(change, user) {
  const path = encodePath`/v1/changes/${change.id}`;
  const subject = describeAction(change.action);
  return createElement(
    "div",
    { class: "actions" },
    change.action.type === "issueToken"
      ? createElement("small", {}, "Approve with the CLI, which generates the second share.")
      : change.proposedBy !== user.name &&
          createConfirmedButton("Approve", subject, () => submitRequest("POST", `${path}/approve`)),
    createConfirmedButton("Reject", subject, () => submitRequest("DELETE", path)),
  );
}

async function loadRuleModes() {
  const { modes, stations, devices } = await getResource("/v1/rules");
  const scopes = [
    ["the grid", modes],
    ...Object.entries(stations).map(([station, settings]) => [`station ${getStationName(station)}`, settings]),
    ...Object.entries(devices).map(([device, settings]) => [`device ${device}`, settings]),
  ];
  return scopes.flatMap(([scope, settings]) => Object.entries(settings).map(([rule, mode]) => ({ rule, mode, scope })));
}

const RULE_COLUMNS = {
  Rule: (setting) => formatConstant(setting.rule),
  Mode: (setting) => createBadge(setting.mode),
  For: (setting) => setting.scope,
};

export function createAdministrationPage({ user }) {
  const isAdministrator = user.roles.includes("ADMINISTRATOR");
  const changeColumns = {
    Change: (change) => describeAction(change.action),
    "Proposed by": (change) => change.proposedBy,
    Justification: (change) => change.justification,
    "Expires in": (change) => createCountdown(change.expiresAtLogTimeMs),
    "": (change) => isAdministrator && createChangeActions(change, user),
  };
  const outageColumns = {
    Sensor: (outage) => outage.sensor,
    "Returns in": (outage) => createCountdown(outage.expiresAtLogTimeMs),
    "": ({ sensor }) =>
      isAdministrator &&
      createButton("Return to service…", () =>
        proposeChange(`Return ${sensor} to service`, [], () => ({ type: "resumeSensor", sensor })),
      ),
  };
  const userColumns = {
    User: (account) => [account.name, account.disabled && [" ", createBadge("DISABLED")]],
    Roles: (account) => account.roles.map(formatConstant).join(", "),
    "Area of responsibility": (account) =>
      account.allStations ? "all stations" : account.stations.map(getStationName).join(", "),
    "": (account) => isAdministrator && createButton("Change…", () => editUser(account)),
  };
  return createTablePage("change", [
    createLiveTable("Proposed changes", changeColumns, () => getResource("/v1/changes")),
    createLiveTable("Sensors out of service", outageColumns, () => getResource("/v1/sensor-outages")),
    createLiveTable("Configured rule modes", RULE_COLUMNS, loadRuleModes),
    createLiveTable("Users", userColumns, () => getResource("/v1/users")),
  ]);
}
