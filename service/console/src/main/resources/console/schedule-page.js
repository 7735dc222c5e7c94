// Checks an uploaded or pasted schedule. Its compressed bytes are in the URL, so a reload checks it again.

import { callApi } from "./api.js";
import { openDialog } from "./dialog.js";
import { createButton, createElement, showError } from "./dom.js";
import { formatUrl } from "./page-parts.js";
import { createScheduleView, createStudy, createStudyPage } from "./schedule-view.js";
import { STUDY_OPTIONS } from "./step-report.js";

const MAX_FILE_BYTES = 1 << 20;
const PASTE_FIELD = {
  name: "text",
  label: "Rows from a spreadsheet, with the header",
  multiline: true,
  required: true,
  placeholder: "device,action,synchronize,note",
};

function transformBytes(content, transformer) {
  return new Response(new Blob([content]).stream().pipeThrough(transformer)).arrayBuffer();
}

async function encodeContent(content) {
  const bytes = new Uint8Array(await transformBytes(content, new CompressionStream("deflate")));
  return btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
}

async function decodeContent(text) {
  if (!text) {
    throw new Error("The file is larger than the limit of 1 MiB.");
  }
  try {
    const bytes = Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
    return await transformBytes(bytes, new DecompressionStream("deflate"));
  } catch {
    throw new Error("The schedule in this URL is incomplete. Open the file again.");
  }
}

/** An oversized `blob` also gets its page, so that no earlier schedule stays on display. */
async function openSchedule(title, blob) {
  location.hash = formatUrl("orders", { title, schedule: blob.size > MAX_FILE_BYTES ? "" : await encodeContent(blob) });
}

export function createUploadButtons() {
  const fileInput = createElement("input", { type: "file", accept: ".csv,.json,.txt", hidden: true });
  fileInput.addEventListener("change", async () => {
    const [file] = fileInput.files;
    await openSchedule(file.name, file).catch(showError);
    fileInput.value = "";
  });
  const pasteRows = () =>
    openDialog("Check a schedule", [PASTE_FIELD], "Check", ({ text }) =>
      openSchedule("Pasted schedule", new Blob([text])),
    );
  return [
    fileInput,
    createButton("Open a CSV or JSON file…", () => fileInput.click()),
    createButton("Paste rows…", pasteRows),
  ];
}

export function createSchedulePage(parameters) {
  const title = parameters.get("title") ?? "Schedule";
  async function checkSchedule() {
    const content = await decodeContent(parameters.get("schedule"));
    return createScheduleView(title, await callApi("POST", "/v1/schedules", content, STUDY_OPTIONS));
  }
  return createStudyPage(
    createElement("div", { class: "actions tabs" }, createUploadButtons()),
    createStudy(title, "Check again", checkSchedule),
  );
}
