// Opens the Plans page. The request is in the URL, so a reload plans again on the present state.

import { formatUrl } from "./page-parts.js";

function openPlan(parameters) {
  location.hash = formatUrl(
    "plans",
    Object.entries(parameters).filter(([, value]) => value),
  );
}

export function openOutagePlan({ goal, equipment, id }) {
  openPlan({ goal, equipment, id });
}

export function openRemedyPlan({ device, action, synchronize }) {
  openPlan({ device, action, synchronize });
}

export function openSupplyPlan(load) {
  openPlan({ tab: "Supply", scope: "load", name: load });
}

export function openReversalPlan(order) {
  openPlan({ reverse: order.id, title: order.title, approved: Boolean(order.approver) });
}
