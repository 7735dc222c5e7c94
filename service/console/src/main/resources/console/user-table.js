// The users with their roles and areas.

import { getResource } from "./api.js";
import { createActions, findAdministratorObstacle } from "./authority.js";
import { proposeChange } from "./change-dialog.js";
import { createBadge, createButton, createElement, formatConstant } from "./dom.js";
import { resolveElement } from "./element-names.js";
import { createLiveTable } from "./live-table.js";
import { getStationName } from "./station-names.js";
import { proposeToken } from "./token-table.js";

const ROLES = ["VIEWER", "OPERATOR", "SUPERVISOR", "ADMINISTRATOR"];
const NEW_ACCOUNT = { roles: ["OPERATOR"], allStations: false, stations: [], disabled: false };

function createAccountFields(account) {
  const createCheckbox = (name, label, checked) => ({ name, label, type: "checkbox", checked });
  return [
    ...ROLES.map((role) => createCheckbox(role, `Role: ${formatConstant(role)}`, account.roles.includes(role))),
    createCheckbox("allStations", "May operate in all stations", account.allStations),
    {
      name: "area",
      label: "Otherwise, one station name or id on each line",
      multiline: true,
      rows: 4,
      value: account.allStations ? "" : account.stations.join("\n"),
    },
    createCheckbox("disabled", "Disabled", account.disabled),
  ];
}

async function readAccount(name, values, knownStations) {
  const roles = ROLES.filter((role) => role in values);
  if (roles.length === 0) {
    throw new Error("Select at least one role.");
  }
  const allStations = "allStations" in values;
  const stations = new Set();
  const lines = values.area.split(/\r?\n/).filter((text) => text.trim());
  if (allStations && lines.length > 0) {
    throw new Error('Stations are listed while "May operate in all stations" is ticked. Untick it, or empty the list.');
  }
  for (const line of lines) {
    stations.add(knownStations.includes(line) ? line : (await resolveElement(["STATION"], line)).id);
  }
  return { name, roles, allStations, stations: [...stations], disabled: "disabled" in values };
}

function createUser() {
  const fields = [{ name: "name", label: "Name", required: true }, ...createAccountFields(NEW_ACCOUNT)];
  proposeChange("Create a user", fields, async (values) => ({
    type: "createUser",
    user: await readAccount(values.name, values, []),
  }));
}

function editUser(account) {
  proposeChange(`Change ${account.name}`, createAccountFields(account), async (values) => ({
    type: "updateUser",
    user: await readAccount(account.name, values, account.stations),
    previous: (await getResource("/v1/status")).formatLevel >= 2 ? account : undefined,
  }));
}

const COLUMNS = {
  User: (account) => [account.name, account.disabled && [" ", createBadge("DISABLED")]],
  Roles: (account) => account.roles.map(formatConstant).join(", "),
  "Area of responsibility": (account) =>
    createElement(
      "p",
      { class: "user-text" },
      account.allStations ? "all stations" : account.stations.map(getStationName).join(", "),
    ),
  "": (account) =>
    !findAdministratorObstacle() &&
    createActions(
      null,
      createButton("Change…", () => editUser(account)),
      createButton("Issue token…", () => proposeToken(account.name)),
    ),
};

export function createUserTable() {
  const loadUsers = async () =>
    (await getResource("/v1/users")).sort((first, second) =>
      first.name.localeCompare(second.name, undefined, { numeric: true }),
    );
  return createLiveTable("Users", COLUMNS, loadUsers, {
    actions: createActions(findAdministratorObstacle(), createButton("Create user…", createUser)),
  });
}
