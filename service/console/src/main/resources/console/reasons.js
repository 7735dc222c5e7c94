// Why a command is refused or permitted, with links to the stations and devices involved.

import { createBadge, createElement, createLongList, createStationLink, formatConstant } from "./dom.js";
import { createLoadLinks } from "./element-names.js";
import { formatCount } from "./page-parts.js";
import { getStationName } from "./station-names.js";

const COLLAPSED_DEVICE_COUNT = 2;
/** The number of loads that the message of a risk names. */
const NAMED_LOAD_COUNT = 10;
const SENTENCE_BOUNDARY = /(?<=\. )/;

function createReadingItem(device, station, reading) {
  return [
    createStationLink(`${device} at ${getStationName(station)}`, station, device),
    ` is ${formatConstant(reading)}`,
  ];
}

export function createLoadList(title, loads) {
  return [createElement("strong", {}, `${title} (${loads.length})`), createLongList(createLoadLinks(loads))];
}

/** Splits `message` into strings, and links for the texts of `references`. A longer text takes precedence. */
export function linkReferences(message, references = []) {
  let parts = [message];
  for (const { text, station, id } of references.toSorted((first, second) => second.text.length - first.text.length)) {
    const insertLinks = (part) =>
      part.split(text).flatMap((piece, index) => (index === 0 ? piece : [createStationLink(text, station, id), piece]));
    parts = parts.flatMap((part) => (typeof part === "string" ? insertLinks(part) : part));
  }
  return parts;
}

/** The first sentence has the cause and the remedy. A full stop inside a linked name does not end it. */
function createMessage({ message, references }) {
  const parts = linkReferences(message, references).flatMap((part) =>
    typeof part === "string" ? part.split(SENTENCE_BOUNDARY) : part,
  );
  const leadLength = parts.findIndex((part) => typeof part === "string" && part.endsWith(". ")) + 1 || parts.length;
  return [
    createElement("p", { class: "lead" }, parts.slice(0, leadLength)),
    leadLength < parts.length && createElement("p", {}, parts.slice(leadLength)),
  ];
}

function createReason(reason) {
  const { code, loads, unknownDevices } = reason;
  const stations = [...new Set([...unknownDevices, ...reason.path].map((element) => element.station))];
  return createElement(
    "div",
    { class: "reason", "data-code": code },
    createMessage(reason),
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

/** Returns the decisive first reason, then `remedy`, and the other reasons collapsed. */
export function createRefusal(verdict, remedy) {
  const [[firstReason, ...otherReasons], notes] = createReasons(verdict);
  return [
    firstReason,
    remedy,
    otherReasons.length > 0 &&
      createElement(
        "details",
        { class: "other-reasons" },
        createElement("summary", {}, formatCount(otherReasons.length, "more reason")),
        otherReasons,
      ),
    notes,
  ];
}

/** Returns what one further trip would cause after a preview, a schedule or a plan. */
export function createRisks({ risks = [] }) {
  return risks.map(({ kind, message, loads }) =>
    createElement(
      "div",
      { class: "note risk", "data-kind": kind },
      message,
      loads.length > NAMED_LOAD_COUNT &&
        createElement(
          "details",
          {},
          createElement("summary", {}, `All ${loads.length} ids`),
          createLongList(loads, Infinity),
        ),
    ),
  );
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
