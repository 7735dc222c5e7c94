// The alarms that are active or unacknowledged, and the movements that no command explains. The filters are in the URL.

import {
  ALARM_CODES,
  compareAlarms,
  createAlarmState,
  createAlarmSubjects,
  createAlarmTime,
  formatAlarmMessage,
  isAlarmListed,
} from "./alarm-view.js";
import { encodePath, getResource, getUser, submitRequest } from "./api.js";
import { createActions, findOperatorObstacle, findStationObstacle, hasAuthority } from "./authority.js";
import { createConfirmedButton, JUSTIFICATION_FIELD, openDialog } from "./dialog.js";
import {
  createBadge,
  createButton,
  createElement,
  createTabs,
  formatConstant,
  formatTime,
  showNotification,
  updateChildren,
} from "./dom.js";
import { followList } from "./live-data.js";
import { COMMAND_COLUMNS, createCursorTable, createLiveTable, createTablePage } from "./live-table.js";
import {
  createFilterQuery,
  createFilters,
  createPageLink,
  createSignatures,
  formatCount,
  matchesText,
  STATION_COLUMN,
} from "./page-parts.js";
import { getStationName } from "./station-names.js";

const MAX_ACKNOWLEDGED_COUNT = 1000;

const FILTERS = [
  {
    name: "code",
    label: "Alarm",
    options: Object.fromEntries([["", "any"], ...ALARM_CODES.map((code) => [code, formatConstant(code)])]),
  },
  { name: "area", label: "Area", options: { "": "whole grid", own: "my area" } },
  { name: "text", label: "Station or equipment" },
];

function createAlarmActions({
  id,
  code,
  station,
  networkVersion,
  message,
  acknowledgedBy,
  acknowledgedAtWallTimeMs,
  attestations,
}) {
  const obstacle = station ? findStationObstacle(station) : findOperatorObstacle();
  const hasSigned = attestations.some(({ user }) => user === getUser().name);
  const acknowledgeAlarm = () => submitRequest("POST", encodePath`/v1/alarms/${id}/acknowledge`, { networkVersion });
  const clearAlarm = (values) =>
    submitRequest("POST", encodePath`/v1/alarms/${id}/clear`, { ...values, networkVersion });
  const subject = formatConstant(code) + (station && ` at ${getStationName(station)}`);
  return createElement(
    "div",
    { "data-version": networkVersion },
    acknowledgedBy
      ? createElement(
          "small",
          {},
          `Acknowledged by ${acknowledgedBy}`,
          acknowledgedAtWallTimeMs && `, ${formatTime(acknowledgedAtWallTimeMs)}`,
        )
      : createActions(obstacle, createConfirmedButton("Acknowledge", subject, acknowledgeAlarm)),
    createSignatures(attestations),
    acknowledgedBy &&
      createActions(
        obstacle ?? (hasSigned ? "A second operator must sign." : null),
        createConfirmedButton("Clear", `${subject}, signature ${attestations.length + 1} of 2`, clearAlarm, [
          createElement("p", {}, message),
          ...createSignatures(attestations),
          JUSTIFICATION_FIELD,
        ]),
      ),
  );
}

const ALARM_COLUMNS = {
  Priority: (alarm) => alarm.priority && createBadge(alarm.priority),
  Raised: createAlarmTime,
  Alarm: (alarm) => createBadge(alarm.code),
  State: createAlarmState,
  Station: (alarm) => alarm.station && STATION_COLUMN.Station(alarm),
  Equipment: createAlarmSubjects,
  Message: (alarm) => createElement("p", { class: "message" }, formatAlarmMessage(alarm)),
  "": createAlarmActions,
};

/** Acknowledges the alarms of each scope, which has an optional `code` and `station`, up to `networkVersion`. */
async function acknowledgeScopes(scopes, networkVersion) {
  const includeSystem = (await getResource("/v1/status")).formatLevel >= 3 || undefined;
  let count = 0;
  for (const scope of scopes) {
    let reply;
    do {
      reply = await submitRequest("POST", "/v1/alarm-acknowledgements", {
        ...scope,
        networkVersion,
        includeSystem,
      });
      count += reply.alarms.length;
    } while (reply.alarms.length === MAX_ACKNOWLEDGED_COUNT);
  }
  showNotification(`Acknowledged ${formatCount(count, "alarm")}.`);
}

function createActiveAlarmsPage(tabs, parameters) {
  let alarms = [];
  const actions = createElement("div");
  const isOwn = (alarm) => !alarm.station || hasAuthority(getUser(), alarm.station);
  const listMatching = () =>
    alarms.filter(
      (alarm) =>
        alarm.code === (parameters.get("code") || alarm.code) &&
        (!parameters.get("area") || isOwn(alarm)) &&
        matchesText(
          parameters,
          alarm.station,
          getStationName(alarm.station),
          alarm.points,
          alarm.elements,
          Object.values(alarm.circuits),
        ),
    );
  const listAcknowledgeable = () => listMatching().filter((alarm) => !alarm.acknowledgedBy && isOwn(alarm));
  const table = createLiveTable("Alarms", ALARM_COLUMNS, () => listMatching().sort(compareAlarms), { actions });

  function confirmAcknowledgement() {
    const selected = listAcknowledgeable();
    const networkVersion = selected.reduce((highest, alarm) => Math.max(highest, alarm.networkVersion), 0);
    const scopes = parameters.get("text")
      ? selected.map(({ code, station }) => ({ code, station: station || null }))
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
    ...followList("/v1/alarm-summary", "alarm,system_alarm", renderAlarms, isAlarmListed),
  };
}

function createMovementsPage(tabs, parameters) {
  const columns = {
    Time: (movement) => formatTime(movement.wallTimeMs),
    ...STATION_COLUMN,
    Movement: COMMAND_COLUMNS.Command,
    "": ({ omittedCount }) => omittedCount > 0 && `after ${formatCount(omittedCount, "unarchived movement")}`,
  };
  const fields = [
    { name: "station", label: "Station" },
    { name: "device", label: "Switch" },
  ];
  const createQuery = () => [["cause", "UNCOMMANDED"], ...createFilterQuery(fields, parameters)];
  const table = createCursorTable(
    "Uncommanded movements",
    columns,
    "/v1/movements",
    (page) => page.movements,
    createQuery,
  );
  return createTablePage(
    "heartbeat",
    [table],
    [tabs, createFilters(fields, parameters, table.showFirstPage, "change")],
  );
}

export function createAlarmsPage({ parameters }) {
  const tabs = createTabs(["Alarms", "Uncommanded movements"], parameters);
  tabs.element.append(createPageLink("Alarm history", "journal", { kinds: "ALARM" }));
  return (tabs.selectedName === "Alarms" ? createActiveAlarmsPage : createMovementsPage)(tabs.element, parameters);
}
