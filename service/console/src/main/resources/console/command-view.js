// Shows the current stage of a CommandFlow, with the buttons that advance it.
//
// The buttons that request a permit come first, so that they do not move when the verdict changes. A permit has no
// button at that position, so that a repeated click neither dispatches nor cancels it.

import { createActions, findOperatorObstacle, findStationObstacle } from "./authority.js";
import { isOpenOverride, isOutstanding } from "./command-flow.js";
import { createCountdown } from "./countdown.js";
import { createBadge, createButton, createElement, formatTime } from "./dom.js";
import {
  createCancelOverrideButton,
  createOverrideButton,
  describeOverrideState,
  isOverridable,
} from "./override-actions.js";
import { createBasis, createLoadList, createReasons, createRefusal, createRisks } from "./reasons.js";
import { createRemedy } from "./remedy-view.js";
import { formatAction } from "./step-report.js";

function createRequestActions(flow, obstacle) {
  const { command, decision, override } = flow;
  const label = decision ? "Request again" : "Request permit";
  return createActions(
    obstacle,
    createButton(
      override?.state === "APPROVED" ? "Request with override" : label,
      () => flow.requestPermit(),
      "primary",
    ),
    command.isLoadBreaking &&
      command.action === "OPEN" &&
      createButton("Open now", () => flow.requestPermit(true), "danger"),
  );
}

function createOverrideStage(flow, obstacle) {
  const { decision, override } = flow;
  const setOverride = (reply) => flow.applyReply({ override: reply });
  const button = isOpenOverride(override)
    ? createCancelOverrideButton(override, setOverride)
    : decision && isOverridable(flow.preview ?? decision) && createOverrideButton(decision, setOverride);
  return [
    override &&
      override.state !== "CONSUMED" &&
      createElement("p", { class: "override" }, "Override ", describeOverrideState(override)),
    button && createActions(obstacle, button),
  ];
}

function createPreview(flow) {
  const { preview, previewError } = flow;
  if (flow.isSending) {
    return createElement("p", { class: "muted" }, "Awaiting the reply…");
  }
  if (!preview) {
    return createElement("p", { class: "muted" }, previewError ?? "Checking…");
  }
  const { colorChanges, loadsLost, reasons } = preview;
  const changeCount = colorChanges.length + (preview.omittedColorChangeCount ?? 0);
  const isListedInReason = reasons.some(
    (reason) => reason.code === "LOAD_INTERRUPTION" && reason.loads.length === loadsLost.length,
  );
  return [
    createElement("p", { class: "preview" }, "Would be ", createBadge(preview.outcome)),
    createRefusal(preview, preview.outcome === "REFUSED" && !flow.permit && createRemedy(flow)),
    loadsLost.length > 0 &&
      !isListedInReason &&
      createElement("div", { class: "note" }, createLoadList("Loads lost", loadsLost)),
    createRisks(preview),
    createElement("p", { class: "muted" }, `Sections that would change color: ${changeCount || "none"}`),
  ];
}

function createOutdatedRefusal(flow) {
  return [
    createElement(
      "details",
      { class: "outdated" },
      createElement("summary", {}, "The cause of this refusal has changed"),
      createReasons(flow.decision),
    ),
    createPreview(flow),
  ];
}

function createPermitStage(flow, obstacle) {
  const { decision, permit } = flow;
  const isIssued = permit.state === "ISSUED";
  return [
    createElement(
      "p",
      { class: "permit" },
      `Permit to ${formatAction(permit)} `,
      createBadge(permit.state),
      isIssued
        ? [" expires in ", createCountdown(permit.expiresAtLogTimeMs)]
        : createElement("small", {}, ` requested ${formatTime(decision.wallTimeMs)}`),
    ),
    permit.detail !== "" && decision.reasons.length === 0 && createElement("p", {}, permit.detail),
    flow.isRefusalOutdated() ? createOutdatedRefusal(flow) : permit.state !== "COMPLETED" && createRefusal(decision),
    isIssued &&
      createActions(
        obstacle,
        createButton("Cancel permit", () => flow.cancelPermit()),
        createButton("Dispatch", () => flow.dispatchPermit(), "danger"),
      ),
    flow.isRepeatable &&
      createActions(
        obstacle,
        createButton("Open again", () => flow.requestPermit(true), "danger"),
      ),
    isOutstanding(permit) && createBasis(decision),
  ];
}

function createRefusalStage(flow, obstacle) {
  const { decision } = flow;
  return [
    createElement(
      "p",
      { class: "decision" },
      createBadge(decision.outcome),
      createElement("small", {}, ` ${formatTime(decision.wallTimeMs)}`),
    ),
    createOverrideStage(flow, obstacle),
    flow.isRefusalOutdated() ? createOutdatedRefusal(flow) : createRefusal(decision, createRemedy(flow)),
  ];
}

/** `stationObstacle` says why the station accepts no command, if so. */
export function createCommandView(flow, stationObstacle = null) {
  const { command, decision, permit, preview } = flow;
  const isDone =
    permit?.state === "COMPLETED" && (preview?.reasons.some(({ code }) => code === "ALREADY_IN_POSITION") ?? true);
  const obstacle = command.station ? findStationObstacle(command.station) : findOperatorObstacle();
  return [
    !isOutstanding(permit) && !isDone && createRequestActions(flow, obstacle ?? stationObstacle),
    decision?.replayed &&
      createElement(
        "p",
        { class: "note" },
        `This is the result of your request of ${formatTime(decision.wallTimeMs)}, whose first reply was lost.`,
      ),
    decision?.replayed &&
      permit?.state === "COMPLETED" &&
      !isDone &&
      createElement(
        "p",
        { class: "reason", role: "alert" },
        `The device is no longer known to be ${command.action === "OPEN" ? "open" : "closed"}, and no new command was sent. Click again to send one.`,
      ),
    permit && createPermitStage(flow, obstacle),
    !permit &&
      (decision ? createRefusalStage(flow, obstacle) : [createOverrideStage(flow, obstacle), createPreview(flow)]),
  ];
}
