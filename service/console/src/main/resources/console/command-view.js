// Shows the current stage of a CommandFlow, with the buttons that advance it.

import { createCountdown } from "./countdown.js";
import { JUSTIFICATION_FIELD, openDialog } from "./dialog.js";
import { createBadge, createButton, createElement } from "./dom.js";
import { createReasons } from "./reasons.js";

const MAX_LISTED_LOADS = 12;

function createPreview({ preview, previewError }) {
  if (!preview) {
    return createElement("p", { class: "muted" }, previewError ?? "Checking…");
  }
  const { colorChanges, loadsLost } = preview;
  return [
    createElement("p", { class: "preview" }, "Would be ", createBadge(preview.outcome)),
    createReasons(preview),
    createElement("p", { class: "muted" }, `Sections that would change color: ${colorChanges.length || "none"}`),
    loadsLost.length > 0 &&
      createElement(
        "p",
        { class: "note" },
        `Loads lost (${loadsLost.length}): ${loadsLost.slice(0, MAX_LISTED_LOADS).join(", ")}`,
      ),
  ];
}

function createPermitStage(flow) {
  const { permit } = flow;
  const isIssued = permit.state === "ISSUED";
  return [
    createElement(
      "p",
      { class: "permit" },
      "Permit ",
      createBadge(permit.state),
      isIssued && [" expires in ", createCountdown(permit.expiresAtLogTimeMs)],
    ),
    createElement("p", { class: "muted" }, permit.detail),
    createReasons(flow.decision),
    isIssued &&
      createElement(
        "div",
        { class: "actions" },
        // "Dispatch" is on the opposite side from "Request permit", so that a double click does not dispatch.
        createButton("Cancel permit", () => flow.cancelPermit()),
        createButton("Dispatch", () => flow.dispatchPermit(), "danger"),
      ),
  ];
}

function createRefusalStage(flow) {
  const { decision, override } = flow;
  const requestOverride = () =>
    openDialog(
      `Override the refusal to ${decision.action} ${decision.device}`,
      [JUSTIFICATION_FIELD],
      "Request override",
      (values) => flow.requestOverride(values.justification),
    );
  return [
    createElement(
      "p",
      { class: "decision" },
      createBadge(decision.outcome),
      createElement("small", {}, ` at version ${decision.networkVersion}`),
    ),
    override &&
      createElement(
        "p",
        { class: "override" },
        "Override ",
        createBadge(override.state),
        override.approvedBy ? ` by ${override.approvedBy}` : " A second user must approve it.",
      ),
    createElement(
      "div",
      { class: "actions" },
      override?.state === "APPROVED"
        ? createButton("Request with override", () => flow.requestPermit(), "primary")
        : createButton("Request again", () => flow.requestPermit()),
      flow.isOverridable() && override?.state !== "REQUESTED" && createButton("Override…", requestOverride),
    ),
    createReasons(decision),
  ];
}

export function createCommandView(flow) {
  if (flow.permit) {
    return createPermitStage(flow);
  }
  if (flow.decision) {
    return createRefusalStage(flow);
  }
  // The button comes first, so that it does not move when the preview changes.
  return [
    createElement(
      "div",
      { class: "actions" },
      createButton("Request permit", () => flow.requestPermit(), "primary"),
    ),
    createPreview(flow),
  ];
}
