// What limits the knowledge of a station: link problems, shadow mode and unknown readings.

import { createAge, createCountdown } from "./countdown.js";
import { createElement, createLongList, createStationLink, formatConstant, formatTime } from "./dom.js";

const KNOWN_READINGS = ["OPEN", "CLOSED", "LIVE", "DEAD"];

export const SHADOW_MODE_TEXT = "Shadow mode: the SCADA's commands pass unchecked, and the console cannot switch here.";

function createQuarantineNote({ reason, remedy, endLogTimeMs }) {
  return createElement(
    "p",
    { class: "note" },
    `Unknown: ${reason}, so its replies count in `,
    createCountdown(endLogTimeMs),
    `${remedy ? `; ${remedy}` : ""}. Breakers can still be opened.`,
  );
}

export function createLinkProblems({ problems, quarantine }) {
  const notes = Object.entries(problems).map(([gateway, problem]) =>
    createElement("p", { class: "note" }, `Gateway ${gateway}: ${problem}`),
  );
  return quarantine ? [createQuarantineNote(quarantine), ...notes] : notes;
}

export function createTripList({ station, trips }) {
  const createItem = ({ device, circuit, wallTimeMs }) => [
    createStationLink(device, station, device),
    `${circuit && ` (${circuit})`}, ${formatTime(wallTimeMs)}`,
  ];
  return (
    trips.length > 0 &&
    createElement(
      "section",
      { class: "trips" },
      createElement("h3", {}, `Tripped breakers (${trips.length})`),
      createLongList(trips.map(createItem)),
    )
  );
}

/** `state` is a station event with the `logTimeMs` of its round. */
export function createLastKnownValue(state, point) {
  const lastKnown = state.lastKnown[point];
  return (
    lastKnown &&
    createElement(
      "span",
      { class: "last-known" },
      `was ${formatConstant(lastKnown.value)} `,
      lastKnown.ageMs === null ? "at an unknown time" : [createAge(state.logTimeMs - lastKnown.ageMs), " ago"],
    )
  );
}

export function createUnknownReadings(state) {
  const points = Object.keys(state.readings).filter(
    (point) => !KNOWN_READINGS.includes(state.readings[point]) && !state.sensorsOutOfService.includes(point),
  );
  const createItem = (point) => [
    createStationLink(point, state.station, point),
    " ",
    createLastKnownValue(state, point) ?? "was never known",
  ];
  return (
    points.length > 0 &&
    createElement(
      "section",
      { class: "unknown-readings" },
      createElement("h3", {}, `Unknown readings (${points.length})`),
      createElement("p", { class: "muted" }, "These values are outdated and may be wrong."),
      createLongList(points.map(createItem)),
    )
  );
}
