// The latest commands and movements of one switch.

import { getResource } from "./api.js";
import { createBadge, createElement, formatTime } from "./dom.js";

const ITEM_COUNT = 4;

/** Returns the decisions of `page`, each with the `currentPermit` that it issued or dispatched. */
export function listDecisions(page) {
  return page.decisions.map((decision) => ({ ...decision, currentPermit: page.currentPermits[decision.permitId] }));
}

export function describeCommandInDoubt({ user, permitId }) {
  return `while the command of ${user} to open it (permit ${permitId}) was in doubt`;
}

function describeCause({ cause, user, omittedCount, foundAfterRestore, commandInDoubt }) {
  if (commandInDoubt) {
    return describeCommandInDoubt(commandInDoubt);
  }
  if (foundAfterRestore && cause === "UNCOMMANDED") {
    return "for an unknown reason before a restore";
  }
  const text = { PERMIT: `by ${user}`, RELAYED_COMMAND: "by the SCADA, unchecked", UNCOMMANDED: "without a command" }[
    cause
  ];
  return omittedCount > 0 ? `${text}, after ${omittedCount} movements that were not archived` : text;
}

function describeSource({ certainty, timeTagMs }) {
  const evidence = { INFERRED: "seen only in a poll", POSSIBLE: "may repeat an earlier movement" }[certainty];
  const milliseconds = String(new Date(timeTagMs).getMilliseconds()).padStart(3, "0");
  return [evidence, timeTagMs && `station time ${formatTime(timeTagMs)}.${milliseconds}`].filter(Boolean).join(", ");
}

export function describeMovementCause(movement) {
  const source = movement.source && describeSource(movement.source);
  return source ? `${describeCause(movement)} (${source})` : describeCause(movement);
}

export async function loadSwitchHistory(device) {
  const query = new URLSearchParams({ device, limit: ITEM_COUNT });
  const [page, { movements }] = await Promise.all([
    getResource(`/v1/decisions?${query}`),
    getResource(`/v1/movements?${query}`),
  ]);
  const isLatestOfPermit = ({ permitId }, index, all) =>
    !permitId || all.findIndex((other) => other.permitId === permitId) === index;
  return { device, decisions: listDecisions(page).filter(isLatestOfPermit), movements };
}

function createSection(title, filters, records, describeRecord) {
  return (
    records.length > 0 &&
    createElement(
      "section",
      { class: "switch-history" },
      createElement(
        "h3",
        {},
        title,
        createElement("a", { href: `#history?${new URLSearchParams(filters)}` }, "Show all"),
      ),
      records.map((record) =>
        createElement(
          "p",
          {},
          createElement("time", { class: "muted" }, formatTime(record.wallTimeMs)),
          describeRecord(record),
        ),
      ),
    )
  );
}

export function createSwitchHistory({ device, decisions, movements }) {
  return [
    createSection("Latest commands", { device }, decisions, ({ action, synchronize, user, outcome, currentPermit }) => [
      `${synchronize ? "SYNCHRONIZE" : action} by ${user} `,
      createBadge(currentPermit?.state ?? outcome),
      currentPermit && ` ${currentPermit.detail}`,
    ]),
    createSection(
      "Position history",
      { tab: "Movements", device },
      movements,
      (movement) => `${movement.action === "OPEN" ? "Opened" : "Closed"} ${describeMovementCause(movement)}`,
    ),
  ];
}
