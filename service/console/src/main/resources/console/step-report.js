// Shows the cumulative check of the steps of a schedule, a plan or an order.

import { getUser } from "./api.js";
import { findOperatorObstacle, hasAuthority } from "./authority.js";
import { createBadge, createElement, createStationLink } from "./dom.js";
import { createElementLink } from "./element-names.js";
import { createNote } from "./page-parts.js";
import { createReasons, createRisks } from "./reasons.js";
import { getStationName } from "./station-names.js";

/** The options of a request for a check or a plan. */
export const STUDY_OPTIONS = { timeoutMs: 60_000, followsStream: true };

/** A row is a step with its `number`, and with its `station` and `result` where they are known. */
export const STEP_COLUMNS = {
  Step: (row) => row.number,
  Station: (row) => row.station && getStationName(row.station),
  Command: (row) => [
    `${formatAction(row)} `,
    row.station ? createStationLink(row.device, row.station, row.device, "SWITCH", formatAction(row)) : row.device,
    row.note && createElement("p", { class: "muted" }, row.note),
  ],
};

export function formatAction(step) {
  return step.synchronize ? "SYNCHRONIZE" : step.action;
}

export function createStepLink(step) {
  return [`${formatAction(step)} `, createElementLink("SWITCH", step.device, formatAction(step))];
}

export function createVerdict({ result }) {
  return result && createBadge(result.needsOverride ? "NEEDS_OVERRIDE" : result.outcome);
}

export function listReportRows(report) {
  return report.steps.map((result) => ({ ...result.step, number: result.number, station: result.station, result }));
}

/** Returns "steps 1–3, 7" for the ascending `numbers` 1, 2, 3 and 7. */
export function formatStepNumbers(numbers) {
  const starts = numbers.filter((number, index) => numbers[index - 1] !== number - 1);
  const ends = numbers.filter((number, index) => numbers[index + 1] !== number + 1);
  const ranges = starts.map((start, index) => (start === ends[index] ? start : `${start}–${ends[index]}`));
  return `${numbers.length === 1 ? "step" : "steps"} ${ranges.join(", ")}`;
}

function createRefusedStep(result) {
  return createElement(
    "details",
    { class: "refused-step", open: !result.needsOverride },
    createElement(
      "summary",
      {},
      `Step ${result.number}, ${formatAction(result.step)} ${result.step.device}, `,
      result.needsOverride ? "needs an override" : "is refused",
    ),
    createReasons(result),
  );
}

/** Returns the verdict on all steps with the reasons of each refused one, beginning with the unsafe step. */
export function createConclusion({ safe, executable, steps, risks }) {
  const overridden = steps.filter((result) => result.needsOverride);
  const verdict = executable
    ? [createBadge("NEEDS_OVERRIDE"), ` for ${formatStepNumbers(overridden.map((result) => result.number))}`]
    : [createBadge("UNSAFE"), ` at step ${steps.at(-1).number}; later steps cannot be checked`];
  return [
    createElement(
      "p",
      { class: "study" },
      safe ? createBadge("SAFE") : verdict,
      createElement("small", {}, " · The check covers topology and measured loading, not stability."),
    ),
    !executable && createRefusedStep(steps.at(-1)),
    overridden.map(createRefusedStep),
    createRisks({ risks }),
  ];
}

export function listUnauthorizedRows(rows, user = getUser()) {
  return rows.filter((row) => row.station && !hasAuthority(user, row.station));
}

export function createAuthorityWarning(numbers) {
  return (
    numbers.length > 0 &&
    !findOperatorObstacle() &&
    createNote(`You have no authority for ${formatStepNumbers(numbers)}. Another operator must take over there.`)
  );
}
