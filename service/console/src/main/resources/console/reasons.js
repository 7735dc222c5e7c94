// Why a command is refused or permitted, with links to the stations and devices involved.

import { createBadge, createElement, createLongList, createStationLink, formatConstant } from "./dom.js";
import { getStationName } from "./station-names.js";

const COLLAPSED_DEVICE_COUNT = 2;

function createReadingItem(device, station, reading) {
  return [createStationLink(device, station, device), ` is ${formatConstant(reading)}`];
}

export function createLoadList(title, loads) {
  return [createElement("strong", {}, `${title} (${loads.length})`), createLongList(loads)];
}

function createReason(reason) {
  const { code, loads, unknownDevices } = reason;
  const stations = [...new Set([...unknownDevices, ...reason.path].map((element) => element.station))];
  return createElement(
    "div",
    { class: "reason", "data-code": code },
    createElement("p", {}, reason.message),
    createElement(
      "p",
      { class: "muted" },
      createBadge(reason.mode),
      ` ${formatConstant(code)} · ${formatConstant(reason.certainty)}`,
    ),
    loads.length > 0 && createLoadList(code === "LOAD_INTERRUPTION" ? "Loads lost" : "Loads", loads),
    unknownDevices.length > 0 &&
      createLongList(
        unknownDevices.map(({ device, station, cause }) => createReadingItem(device, station, cause)),
        COLLAPSED_DEVICE_COUNT,
      ),
    stations.length > 0 &&
      createElement(
        "div",
        { class: "links" },
        "Show in:",
        stations.map((station) => createStationLink(getStationName(station), station)),
      ),
  );
}

/** `verdict` is a decision, a what-if result, an override, a plan or a schedule step. */
export function createReasons(verdict) {
  return [verdict.reasons.map(createReason), verdict.notes?.map((note) => createElement("p", { class: "note" }, note))];
}

/** Returns why a decision permits its command. */
export function createBasis({ basis }) {
  return (
    basis &&
    createElement(
      "div",
      { class: "basis" },
      createElement("p", {}, basis.summary),
      basis.readings.length > 0 &&
        createElement(
          "details",
          {},
          createElement("summary", {}, `Readings relied on (${basis.readings.length} of ${basis.readingCount})`),
          createLongList(
            basis.readings.map(({ device, station, reading }) => createReadingItem(device, station, reading)),
            Infinity,
          ),
        ),
    )
  );
}
