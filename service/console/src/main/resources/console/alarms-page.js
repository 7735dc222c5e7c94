// The active alarms, and the movements that no command explains. The filters are in the URL.

import { encodePath, getUser, submitRequest } from "./api.js";
import { createActions, findOperatorObstacle, findStationObstacle, hasAuthority } from "./authority.js";
import { createConfirmedButton, JUSTIFICATION_FIELD, openDialog } from "./dialog.js";
import {
  createBadge,
  createButton,
  createElement,
  createLongList,
  createStationLink,
  createTabs,
  formatConstant,
  formatTime,
  showNotification,
  updateChildren,
} from "./dom.js";
import { followList } from "./live-data.js";
import { COMMAND_COLUMNS, createCursorTable, createLiveTable, createTablePage } from "./live-table.js";
import { createFilters, formatCount, listFilterValues, matchesText, STATION_COLUMN } from "./page-parts.js";
import { getStationName } from "./station-names.js";

const MAX_ACKNOWLEDGED_COUNT = 1000;
const COLLAPSED_SUBJECT_COUNT = 2;

/** The codes by decreasing urgency. An acknowledgement ends an occurrence, but not a condition. */
const ALARM_KINDS = {
  HELD_SECTION_LIVE: "occurrence",
  EARTHED_SECTION_LIVE: "occurrence",
  PORTABLE_EARTH_UNSAFE: "condition",
  WRONG_DEVICE_MOVED: "condition",
  COMMAND_IN_DOUBT: "occurrence",
  COMMAND_FAILED: "occurrence",
  VOLTAGE_CONTRADICTS_TOPOLOGY: "condition",
  REPLY_CONTRADICTS_EVENT: "condition",
  FOREIGN_MASTER: "condition",
  REPEATED_TRIP: "occurrence",
  LOADS_LOST: "occurrence",
  TRIP: "occurrence",
};
const ALARM_CODES = Object.keys(ALARM_KINDS);

const FILTERS = [
  {
    name: "code",
    label: "Alarm",
    options: Object.fromEntries([["", "any"], ...ALARM_CODES.map((code) => [code, formatConstant(code)])]),
  },
  { name: "area", label: "Area", options: { "": "whole grid", own: "my area" } },
  { name: "text", label: "Station or equipment" },
];

function compareAlarms(first, second) {
  return (
    Boolean(first.acknowledgedBy) - Boolean(second.acknowledgedBy) ||
    ALARM_CODES.indexOf(first.code) - ALARM_CODES.indexOf(second.code) ||
    second.raisedAtWallTimeMs - first.raisedAtWallTimeMs
  );
}

function createAlarmActions({ id, code, station, networkVersion, acknowledgedBy, attestations }) {
  const obstacle = findStationObstacle(station);
  const hasSigned = attestations.some(({ user }) => user === getUser().name);
  const acknowledgeAlarm = () => submitRequest("POST", encodePath`/v1/alarms/${id}/acknowledge`, { networkVersion });
  const clearAlarm = (values) =>
    submitRequest("POST", encodePath`/v1/alarms/${id}/clear`, { ...values, networkVersion });
  const subject = `${formatConstant(code)} at ${getStationName(station)}`;
  return createElement(
    "div",
    { "data-version": networkVersion },
    acknowledgedBy
      ? createElement("small", {}, `Acknowledged by ${acknowledgedBy}`)
      : createActions(obstacle, createConfirmedButton("Acknowledge", subject, acknowledgeAlarm)),
    attestations.map(({ user, justification }) =>
      createElement("p", { class: "muted" }, `Signed by ${user}: ${justification}`),
    ),
    ALARM_KINDS[code] === "condition" &&
      acknowledgedBy &&
      createActions(
        obstacle ?? (hasSigned ? "A second operator must sign." : null),
        createConfirmedButton("Clear", `${subject}, signature ${attestations.length + 1} of 2`, clearAlarm, [
          JUSTIFICATION_FIELD,
        ]),
      ),
  );
}

const ALARM_COLUMNS = {
  Raised: (alarm) => createElement("time", {}, formatTime(alarm.raisedAtWallTimeMs)),
  Alarm: (alarm) => createBadge(alarm.code),
  ...STATION_COLUMN,
  Equipment: ({ station, points, elements }) =>
    createLongList(
      [...points.map((point) => createStationLink(point, station, point)), ...elements],
      COLLAPSED_SUBJECT_COUNT,
    ),
  Message: (alarm) => createElement("p", {}, alarm.message),
  "": createAlarmActions,
};

/** Acknowledges the alarms of each scope, which has an optional `code` and `station`, up to `networkVersion`. */
async function acknowledgeScopes(scopes, networkVersion) {
  let count = 0;
  for (const scope of scopes) {
    let reply;
    do {
      reply = await submitRequest("POST", "/v1/alarm-acknowledgements", { ...scope, networkVersion });
      count += reply.alarms.length;
    } while (reply.alarms.length === MAX_ACKNOWLEDGED_COUNT);
  }
  showNotification(`Acknowledged ${formatCount(count, "alarm")}.`);
}

function createActiveAlarmsPage(tabs, parameters) {
  let alarms = [];
  const actions = createElement("div");
  const isOwn = (alarm) => hasAuthority(getUser(), alarm.station);
  const listMatching = () =>
    alarms.filter(
      (alarm) =>
        alarm.code === (parameters.get("code") || alarm.code) &&
        (!parameters.get("area") || isOwn(alarm)) &&
        matchesText(parameters, alarm.station, getStationName(alarm.station), alarm.points, alarm.elements),
    );
  const listAcknowledgeable = () => listMatching().filter((alarm) => !alarm.acknowledgedBy && isOwn(alarm));
  const table = createLiveTable("Active alarms", ALARM_COLUMNS, () => listMatching().sort(compareAlarms), { actions });

  function confirmAcknowledgement() {
    const selected = listAcknowledgeable();
    const networkVersion = selected.reduce((highest, alarm) => Math.max(highest, alarm.networkVersion), 0);
    const scopes = parameters.get("text")
      ? selected.map(({ code, station }) => ({ code, station }))
      : [{ code: parameters.get("code") || null }];
    const counts = [...Map.groupBy(selected, (alarm) => alarm.code)].map(([code, group]) =>
      createElement("p", {}, createBadge(code), ` ${group.length}`),
    );
    openDialog(`Acknowledge ${formatCount(selected.length, "alarm")} in your area`, counts, "Acknowledge all", () =>
      acknowledgeScopes(scopes, networkVersion),
    );
  }

  function renderAlarms(newAlarms = alarms) {
    alarms = newAlarms;
    const obstacle =
      findOperatorObstacle() ?? (listAcknowledgeable().length > 0 ? null : "None in your area is unacknowledged.");
    updateChildren(
      actions,
      alarms.length > 0 && createActions(obstacle, createButton("Acknowledge all…", confirmAcknowledgement)),
    );
    table.reloadRows();
  }

  return {
    element: createElement(
      "div",
      { class: "page alarms" },
      tabs,
      createFilters(FILTERS, parameters, renderAlarms),
      table.element,
    ),
    ...followList("/v1/alarms", "alarm", renderAlarms, (alarm) => alarm.state === "ACTIVE"),
  };
}

function createMovementsPage(tabs, parameters) {
  const columns = {
    Time: (movement) => formatTime(movement.wallTimeMs),
    ...STATION_COLUMN,
    Movement: COMMAND_COLUMNS.Command,
    "": ({ omittedCount }) => omittedCount > 0 && `after ${formatCount(omittedCount, "unarchived movement")}`,
  };
  const table = createCursorTable("Uncommanded movements", columns, "/v1/movements", (page) => page.movements);
  const fields = [
    { name: "station", label: "Station" },
    { name: "device", label: "Switch" },
  ];
  const applyFilters = () => table.setQuery([["cause", "UNCOMMANDED"], ...listFilterValues(fields, parameters)]);
  applyFilters();
  return createTablePage("heartbeat", [table], [tabs, createFilters(fields, parameters, applyFilters, "change")]);
}

export function createAlarmsPage({ parameters }) {
  const tabs = createTabs(["Alarms", "Uncommanded movements"], parameters);
  return (tabs.selectedName === "Alarms" ? createActiveAlarmsPage : createMovementsPage)(tabs.element, parameters);
}
