// The dialogs that request, approve and end an override.

import { encodePath, getUser, submitRequest } from "./api.js";
import { JUSTIFICATION_FIELD, openDialog } from "./dialog.js";
import { createBadge, createButton, createElement, showNotification } from "./dom.js";
import { createReasons } from "./reasons.js";
import { describeCommand } from "./station-names.js";

function isOverridable({ outcome, reasons }) {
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

export function createApproveOverrideButton(override) {
  return createKeyedButton(override.id, "Approve…", () => {
    const details = createElement(
      "div",
      {},
      createElement("p", {}, `${override.requestedBy}: ${override.justification}`),
      createReasons(override),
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
