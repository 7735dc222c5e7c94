// The parts of an alarm that the live list and the replay share.

import { createBadge, createElement, createLongList, createStationLink, formatTime } from "./dom.js";
import { createLoadLinks } from "./element-names.js";
import { createPageLink } from "./page-parts.js";

const COLLAPSED_SUBJECT_COUNT = 2;
const PRIORITIES = ["CRITICAL", "HIGH", "MEDIUM", "LOW"];
const TAG_ALARM_CODES = ["HELD_SECTION_LIVE", "EARTHED_SECTION_LIVE", "PORTABLE_EARTH_UNSAFE"];

export const ALARM_CODES = [
  "HELD_SECTION_LIVE",
  "EARTHED_SECTION_LIVE",
  "PORTABLE_EARTH_UNSAFE",
  "REPLICA_LOST",
  "REPLICA_DISK_LOW",
  "GATEWAY_LOST",
  "GATEWAY_DISK_FAILED",
  "WRONG_DEVICE_MOVED",
  "COMMAND_IN_DOUBT",
  "REPEATED_TRIP",
  "COMMAND_FAILED",
  "LINK_LOST",
  "COMMON_ADDRESS_LOST",
  "REPLY_CONTRADICTS_EVENT",
  "FOREIGN_MASTER",
  "SCADA_EVENTS_MISSED",
  "LOADS_LOST",
  "TRIP",
  "VOLTAGE_CONTRADICTS_TOPOLOGY",
  "LINK_DEGRADED",
];

export function isAlarmListed({ state, acknowledgedBy, clearedAtWallTimeMs }) {
  return state === "ACTIVE" || (state === "WITHDRAWN" && clearedAtWallTimeMs !== null && !acknowledgedBy);
}

/** Unacknowledged alarms come first, then active ones, the higher priority, and the newer occurrence. */
export function compareAlarms(first, second) {
  return (
    Boolean(first.acknowledgedBy) - Boolean(second.acknowledgedBy) ||
    (second.state === "ACTIVE") - (first.state === "ACTIVE") ||
    PRIORITIES.indexOf(first.priority) - PRIORITIES.indexOf(second.priority) ||
    second.raisedAtWallTimeMs - first.raisedAtWallTimeMs
  );
}

export function createAlarmState({ state, clearedAtWallTimeMs }) {
  return state === "ACTIVE"
    ? createBadge("ACTIVE")
    : [createBadge("RETURNED"), createElement("small", {}, ` ${formatTime(clearedAtWallTimeMs)}`)];
}

export function createAlarmTime({ raisedAtWallTimeMs, firstRaisedAtWallTimeMs }) {
  return [
    createElement("time", {}, formatTime(raisedAtWallTimeMs)),
    raisedAtWallTimeMs - (firstRaisedAtWallTimeMs ?? raisedAtWallTimeMs) >= 1000 &&
      createElement("p", {}, createElement("small", {}, `first ${formatTime(firstRaisedAtWallTimeMs)}`)),
  ];
}

/** The message describes the latest occurrence, whose equipment may have returned before the rest. */
export function formatAlarmMessage({ state, message, points, returnedIds }) {
  return state === "ACTIVE" && points.length > 0 && returnedIds.length > 0
    ? `Still active for ${points.join(", ")}. Latest occurrence: ${message}`
    : message;
}

export function createAlarmSubjects({ code, station, points, elements, returnedIds, circuits }) {
  const describeCircuit = (id) => (Object.hasOwn(circuits, id) ? ` (${circuits[id]})` : "");
  const createSubject = (id) =>
    TAG_ALARM_CODES.includes(code) ? createPageLink(`tag ${id}`, "tags", { text: id }) : id;
  return createLongList(
    [
      ...points.map((point) => [createStationLink(point, station, point), describeCircuit(point)]),
      ...(code === "LOADS_LOST" ? createLoadLinks(elements) : elements.map(createSubject)),
      ...returnedIds.map((id) => createElement("span", { class: "muted" }, `${id}${describeCircuit(id)}: returned`)),
    ],
    COLLAPSED_SUBJECT_COUNT,
  );
}
