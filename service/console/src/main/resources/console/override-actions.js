// The dialogs that request, approve and end an override.

import { encodePath, getUser, postQuery, submitRequest } from "./api.js";
import { JUSTIFICATION_FIELD, openDialog } from "./dialog.js";
import { createBadge, createButton, createElement, formatConstant, showNotification } from "./dom.js";
import { createNote, createSignatures, formatCount } from "./page-parts.js";
import { createLoadList, createReasons } from "./reasons.js";
import { findRuleMode } from "./rule-modes.js";
import { describeCommand } from "./station-names.js";

export function isOverridable({ outcome, reasons }) {
  return outcome === "REFUSED" && reasons.every((reason) => reason.mode === "OVERRIDABLE" && !reason.dependsOnUnknown);
}

/** The key makes `updateChildren` replace a button that acts on another resource. */
function createKeyedButton(key, label, action) {
  const button = createButton(label, action);
  button.dataset.key = key;
  return button;
}

function confirmRequest() {
  showNotification("Override requested. A second operator must approve it on the Overrides page.");
}

export function describeOverrideState({ state, approvedBy, cancellation }) {
  return [
    createBadge(state),
    state === "REQUESTED" && " A second operator must approve it.",
    state === "APPROVED" && ` by ${approvedBy}`,
    cancellation && [` by ${cancellation.user}`, cancellation.reason && `: ${cancellation.reason}`],
  ];
}

/** Returns false if `decision` cannot be overridden. */
export function createOverrideButton(decision, onReply = confirmRequest) {
  const { decisionId } = decision;
  const submit = ({ justification }) =>
    submitRequest("POST", "/v1/overrides", { decisionId, justification }).then(onReply);
  return (
    isOverridable(decision) &&
    decision.reasons.every(({ code }) => findRuleMode(code, decision) !== "LOCKED") &&
    createKeyedButton(decisionId, "Override…", () =>
      openDialog(
        `Override the refusal to ${describeCommand(decision)}`,
        [createElement("div", {}, createReasons(decision)), JUSTIFICATION_FIELD],
        "Request override",
        submit,
      ),
    )
  );
}

function describeColor({ color, certainty }) {
  return `${certainty === "POSSIBLE" ? "possibly " : ""}${formatConstant(color)}`;
}

/** Returns what the command of `override` would do on the present state. */
async function loadEffects({ device, action, synchronize, reasons }) {
  const preview = await postQuery("/v1/what-if", { device, action, synchronize });
  const transitions = Map.groupBy(
    preview.colorChanges,
    ({ before, after }) => `from ${describeColor(before)} to ${describeColor(after)}`,
  );
  const isNew = (reason) => reason.mode === "LOCKED" || reasons.every(({ code }) => code !== reason.code);
  return createElement(
    "section",
    { class: "effects" },
    createElement("h3", {}, "Effects on the present state"),
    transitions.size === 0 && createElement("p", {}, "No section changes color."),
    [...transitions].map(([text, changes]) =>
      createElement("p", {}, `${formatCount(changes.length, "section")} ${text}`),
    ),
    preview.omittedColorChangeCount > 0 &&
      createElement("p", {}, `and ${formatCount(preview.omittedColorChangeCount, "more distant section")}`),
    preview.loadsLost.length > 0 && createNote(createLoadList("Loads lost", preview.loadsLost)),
    createReasons({ ...preview, reasons: preview.reasons.filter(isNew) }),
  );
}

export function createApproveOverrideButton(override) {
  return createKeyedButton(override.id, "Approve…", async () => {
    const details = createElement(
      "div",
      {},
      createSignatures([{ user: override.requestedBy, justification: override.justification }]),
      createReasons(override),
      await loadEffects(override),
    );
    for (const list of details.querySelectorAll("details")) {
      list.open = true;
    }
    openDialog(`Approve: ${describeCommand(override)}`, [details], "Approve", () =>
      submitRequest("POST", encodePath`/v1/overrides/${override.id}/approve`),
    );
  });
}

export function createCancelOverrideButton(override, onReply) {
  const verb = override.requestedBy === getUser().name ? "Withdraw" : "Reject";
  const submit = ({ reason }) =>
    submitRequest("DELETE", encodePath`/v1/overrides/${override.id}`, { reason: reason || null }).then(onReply);
  return createKeyedButton(override.id, `${verb}…`, () =>
    openDialog(
      `${verb} the override to ${describeCommand(override)}`,
      [{ name: "reason", label: "Reason (optional)" }],
      verb,
      submit,
    ),
  );
}
