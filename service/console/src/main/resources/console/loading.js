// The measured loading of lines and transformers.

import { createElement, createStationLink } from "./dom.js";
import { formatPower } from "./page-parts.js";

const HIGH_PERCENT = 80;
const LISTED_LINE_COUNT = 8;

/** Returns the key of the color of `percent`, which is undefined or negative if it is unknown. */
export function getLoadingLevel(percent) {
  if (!(percent >= 0)) {
    return "unknown";
  }
  return percent > 100 ? "overloaded" : percent > HIGH_PERCENT ? "high" : "normal";
}

function createLoadingRow(label, percent, text) {
  return createElement(
    "div",
    { class: "loading", "data-loading": getLoadingLevel(percent) },
    createElement("span", {}, label),
    createElement("span", { class: "value" }, text),
    createElement("progress", { value: Math.max(0, percent ?? 0), max: 100 }),
  );
}

function createBranchRow(label, { powerMw, ratingMw }) {
  if (powerMw === null) {
    return createLoadingRow(label, undefined, "not measured");
  }
  const percent = (100 * powerMw) / ratingMw;
  return createLoadingRow(label, percent, `${Math.round(percent)}% of ${formatPower(ratingMw)}`);
}

/** Returns the loading of `equipment`, if the station event `state` has one. */
export function createBranchLoading(equipment, state) {
  const loading = state.loadings?.find(({ kind, id }) => kind === equipment.kind && id === equipment.id);
  return loading && createBranchRow(loading.powerMw === null ? "Power" : formatPower(loading.powerMw), loading);
}

export function createStationLoadings({ station, loadings = [] }) {
  return (
    loadings.length > 0 &&
    createElement(
      "section",
      { class: "loadings" },
      createElement("h3", {}, "Loading"),
      loadings.map((row) => createBranchRow(createStationLink(row.name, station, row.id, row.kind), row)),
    )
  );
}

/** `percentsByLine` has the values of the overview, and `createLabel` takes a line's id. */
export function createMostLoadedLines(percentsByLine, createLabel) {
  const lines = [...percentsByLine]
    .filter(([, percent]) => percent > 0)
    .sort(([firstId, first], [secondId, second]) => second - first || (firstId < secondId ? -1 : 1));
  return (
    lines.length > 0 && [
      createElement("h2", {}, "Most loaded lines"),
      lines
        .slice(0, LISTED_LINE_COUNT)
        .map(([id, percent]) => createLoadingRow(createLabel(id), percent, `≤ ${percent}%`)),
    ]
  );
}
