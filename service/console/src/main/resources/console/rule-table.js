// The mode of each rule, for the grid and for single stations and devices.

import { createActions, findAdministratorObstacle } from "./authority.js";
import { proposeChange } from "./change-dialog.js";
import { createBadge, createButton, formatConstant } from "./dom.js";
import { resolveElement } from "./element-names.js";
import { createLiveTable } from "./live-table.js";
import { loadRuleModes } from "./rule-modes.js";
import { getStationName } from "./station-names.js";

const MODES = ["LOCKED", "OVERRIDABLE", "DO_NOT_CHECK"];

const COLUMNS = {
  Rule: (setting) => formatConstant(setting.rule),
  Mode: (setting) => createBadge(setting.mode),
  For: (setting) => setting.scope,
};

async function loadSettings() {
  const { modes, stations, devices, defaults } = await loadRuleModes();
  const scopes = [
    ...Object.entries(devices).map(([device, settings]) => [`device ${device}`, settings]),
    ...Object.entries(stations).map(([station, settings]) => [`station ${getStationName(station)}`, settings]),
    ["the grid", modes],
    ["the grid, by default", Object.fromEntries(Object.entries(defaults).filter(([rule]) => !(rule in modes)))],
  ];
  return scopes.flatMap(([scope, settings]) => Object.entries(settings).map(([rule, mode]) => ({ rule, mode, scope })));
}

function createOptions(constants) {
  return Object.fromEntries(constants.map((constant) => [constant, formatConstant(constant)]));
}

async function setRuleMode() {
  const { defaults } = await loadRuleModes();
  const fields = [
    { name: "rule", label: "Rule", options: createOptions(Object.keys(defaults)) },
    { name: "mode", label: "Mode", options: { ...createOptions(MODES), "": "remove the setting" } },
    { name: "scope", label: "Station or switch; empty for the whole grid" },
  ];
  proposeChange("Set a rule mode", fields, async ({ rule, mode, scope }) => {
    const element = scope ? await resolveElement(["STATION", "SWITCH"], scope) : null;
    return {
      type: "setRuleMode",
      rule,
      mode: mode || null,
      [element?.kind === "SWITCH" ? "device" : "station"]: element?.id,
    };
  });
}

export function createRuleTable() {
  return createLiveTable("Rule modes", COLUMNS, loadSettings, {
    actions: createActions(findAdministratorObstacle(), createButton("Set a mode…", setRuleMode)),
  });
}
