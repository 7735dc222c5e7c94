// The steps and other actions that would clear the refusal of a CommandFlow.

import { createButton, createElement, createLongList } from "./dom.js";
import { openRemedyPlan } from "./plan-links.js";
import { createStepLink } from "./step-report.js";

function createSteps({ plan, clearsRefusal }) {
  const createStep = (step, index) => [
    `${index + 1}. `,
    createStepLink(step),
    plan.overrides.some((override) => override.step === index + 1) &&
      createElement("small", {}, " (needs an override)"),
  ];
  return [
    !clearsRefusal && createElement("p", {}, "The command stays refused. These steps have its effect further out:"),
    createLongList(plan.steps.map(createStep)),
    plan.notes.map((note) => createElement("p", { class: "muted" }, note)),
  ];
}

export function createRemedy(flow) {
  const { remedy } = flow;
  if (!remedy) {
    return createElement(
      "div",
      { class: "actions" },
      createButton("What would clear this?", () => flow.loadRemedy()),
    );
  }
  if (remedy.reasons.length > 0 && !remedy.plan && remedy.advice.length === 0) {
    return null;
  }
  return createElement(
    "div",
    { class: "remedy" },
    createElement("h3", {}, "What would clear this"),
    remedy.reasons.length === 0 && createElement("p", {}, "A new request would now be permitted."),
    remedy.plan && [
      createSteps(remedy),
      createElement(
        "p",
        {},
        createButton("Open as a plan", () => openRemedyPlan(flow.command)),
      ),
    ],
    remedy.advice.map((note) => createElement("p", {}, note.message)),
  );
}
