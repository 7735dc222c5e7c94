// The pages by the name in their URL, in the order of the navigation bar.
//
// `title` adds a link, in the menu if `isInMenu`. `counter` names the heartbeat field that the link shows.
// `create({user, parameters})` returns `{element, query, onEvent}`, where `query` selects the page's events. It may add
// `onClose()`, and `worksWithoutQuorum` if the page stays usable while there is no current data.

import { createAdministrationPage } from "./administration-page.js";
import { createAlarmsPage } from "./alarms-page.js";
import { createCommissioningPage } from "./commissioning-page.js";
import { createHealthPage } from "./health-page.js";
import { createHistoryPage } from "./history-page.js";
import { createJournalPage } from "./journal-page.js";
import { createLastKnownPage } from "./last-known-page.js";
import { createOrdersPage } from "./orders-page.js";
import { createOverridesPage } from "./overrides-page.js";
import { createOverviewPage } from "./overview-page.js";
import { createPermitsPage } from "./permits-page.js";
import { createPilotPage } from "./pilot-page.js";
import { createPlansPage } from "./plans-page.js";
import { createReplayPage } from "./replay-page.js";
import { createStationPage } from "./station-page.js";
import { createTagsPage } from "./tags-page.js";

export const PAGES = new Map([
  ["grid", { title: "Grid", create: createOverviewPage }],
  ["station", { create: createStationPage }],
  ["alarms", { title: "Alarms", create: createAlarmsPage, counter: "unacknowledgedAlarmCount" }],
  ["permits", { title: "Commands", create: createPermitsPage, counter: "inDoubtCount" }],
  ["overrides", { title: "Overrides", create: createOverridesPage, counter: "pendingOverrideCount" }],
  ["tags", { title: "Tags", create: createTagsPage }],
  ["orders", { title: "Orders", create: createOrdersPage }],
  ["plans", { title: "Plans", create: createPlansPage }],
  ["history", { title: "History", create: createHistoryPage }],
  ["journal", { title: "Journal", create: createJournalPage }],
  ["replay", { title: "Replay", create: createReplayPage }],
  ["health", { title: "Health", create: createHealthPage, isInMenu: true }],
  ["last-known", { title: "Last known state", create: createLastKnownPage, isInMenu: true }],
  ["commissioning", { title: "Commissioning", create: createCommissioningPage, isInMenu: true }],
  ["pilot", { title: "Shadow pilot", create: createPilotPage, isInMenu: true }],
  ["administration", { title: "Administration", create: createAdministrationPage, isInMenu: true }],
]);
