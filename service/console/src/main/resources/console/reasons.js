// The reasons of a refusal, with links to the stations and unknown devices that they involve.

import { createBadge, createElement, createStationLink, formatConstant } from "./dom.js";
import { getStationName } from "./station-names.js";

const MAX_DEVICE_LINKS = 2;
const MAX_STATION_LINKS = 6;

function createUnknownItem({ device, station, cause }) {
  return createElement("li", {}, createStationLink(device, station, device), ` is ${formatConstant(cause)}`);
}

function createReason(reason) {
  const stations = [...new Set([...reason.unknownDevices, ...reason.path].map((element) => element.station))];
  return createElement(
    "div",
    { class: "reason", "data-code": reason.code },
    createElement("p", {}, reason.message),
    createElement(
      "small",
      {},
      createBadge(reason.mode),
      ` ${formatConstant(reason.code)} · ${formatConstant(reason.certainty)}`,
    ),
    reason.unknownDevices.length > 0 &&
      createElement("ul", {}, reason.unknownDevices.slice(0, MAX_DEVICE_LINKS).map(createUnknownItem)),
    stations.length > 0 &&
      createElement(
        "div",
        { class: "links" },
        "Show in:",
        stations.slice(0, MAX_STATION_LINKS).map((station) => createStationLink(getStationName(station), station)),
      ),
  );
}

/** `verdict` is a decision, a what-if result, a plan or a schedule step. */
export function createReasons(verdict) {
  return [verdict.reasons.map(createReason), verdict.notes?.map((note) => createElement("p", { class: "note" }, note))];
}
